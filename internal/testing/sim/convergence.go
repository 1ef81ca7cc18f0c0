package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// convergenceTimeout allows for several periodic comparisons, which repair needs if every hint was lost.
	convergenceTimeout = 5 * time.Minute
	minPollInterval    = 200 * time.Millisecond
	// lateMessageDelay is the longest time for which the fault phase leaves a message or a retry under way.
	lateMessageDelay = 9 * time.Second
)

// waitUntilConverged requires that all members reach the decided state, with exactly its fragments.
func (g *placementGroup) waitUntilConverged() {
	g.clock.Advance(lateMessageDelay)
	startedAt := g.clock.GetElapsed()
	for err := g.findDivergence(); err != nil; err = g.findDivergence() {
		elapsed := g.clock.GetElapsed() - startedAt
		if elapsed > convergenceTimeout {
			g.failf("convergence: %v", err)
		}
		g.clock.Advance(minPollInterval + elapsed/4)
	}
	g.checkLineages()
	g.logf("converged")
}

func (g *placementGroup) findDivergence() error {
	for _, c := range slices.Concat(g.clients, g.collectors) {
		if !c.isDead && c.pendingCount > 0 {
			return fmt.Errorf("%s has %d requests that have not returned", c.name, c.pendingCount)
		}
	}
	for _, model := range g.models {
		for slot := range cluster.AllSlots.All() {
			if err := g.compareReplica(model, g.getMember(slot)); err != nil {
				return fmt.Errorf("%s, allocation %v: %w", g.getMember(slot).process.name, model.id, err)
			}
		}
		err := g.compareFragments(model)
		if len(model.locations) == 0 {
			err = cmp.Or(err, model.findNeedlessKeptFile())
		}
		if err != nil {
			return fmt.Errorf("allocation %v: %w", model.id, err)
		}
	}
	return nil
}

func (g *placementGroup) compareReplica(model *allocationModel, m *machine) error {
	header, expected := m.disk.getHeader(model), model.getLatest().state
	switch {
	case !m.process.node.IsReady() || header.Installing || m.disk.CountUnsyncedWrites() > 0:
		return fmt.Errorf("ready %t, installing %t, %d unsynced writes",
			m.process.node.IsReady(), header.Installing, m.disk.CountUnsyncedWrites())
	case !header.IsVoting(model.id, g.getGroup().Members[g.slots[m]].JoinEpoch):
		return fmt.Errorf("member was admitted at epoch %d, and is joining", header.AdmittedEpoch)
	case header.State != expected || len(header.TailWithoutFragments) > 0:
		return fmt.Errorf("version %d with %d tentative batches, expected version %d",
			header.State.Head.Version, len(header.TailWithoutFragments), expected.Head.Version)
	case !expected.Deleted && hashReplicatedKeys(m.disk, model.id) != hashReplicatedKeys(model.store, model.id):
		return fmt.Errorf("keys at version %d differ from the decided ones", expected.Head.Version)
	}
	return nil
}

// compareFragments requires each live blob on all members, unless faults have destroyed it, and no other fragment.
func (g *placementGroup) compareFragments(model *allocationModel) error {
	isLive := map[cluster.UniqueID]bool{}
	var divergence error
	for _, blob := range model.listLiveBlobs() {
		isLive[blob.ID] = true
		for stripe := range erasure.CountStripes(blob.Size) {
			divergence = cmp.Or(g.compareStripe(model, blob.ID, stripe), divergence)
		}
		divergence = cmp.Or(g.findNeedlessRepair(model, blob), divergence)
	}
	for slot := range cluster.AllSlots.All() {
		for key := range kv.ScanPrefix(g.getMember(slot).disk, kv.MakeKey(kv.SpaceFragment, model.id, 0)) {
			_, address := replica.ParseFragmentKey(key)
			if erasure.IsExtraSlot(address.Slot) {
				return fmt.Errorf("slot %d has an extra fragment of blob %v, and no tentative batch", slot, address.Blob)
			}
			if !isLive[address.Blob] {
				return fmt.Errorf("slot %d has a fragment of blob %v, which nothing names", slot, address.Blob)
			}
		}
	}
	return divergence
}

// findNeedlessRepair requires that a blob whose fragments are all intact does not count as missing.
func (g *placementGroup) findNeedlessRepair(model *allocationModel, blob history.Blob) error {
	for slot := range cluster.AllSlots.All() {
		store := g.getMember(slot).disk
		isNeedless := replica.IsBlobMissing(store, model.id, blob.ID)
		for stripe := range erasure.CountStripes(blob.Size) {
			isNeedless = isNeedless && store.hasFragment(model.id, wire.FragmentAddress{Blob: blob.ID, Stripe: stripe, Slot: slot})
		}
		if isNeedless {
			return fmt.Errorf("slot %d has not taken back its intact fragments of blob %v", slot, blob.ID)
		}
	}
	return nil
}

func (g *placementGroup) compareStripe(model *allocationModel, id cluster.UniqueID, index uint32) (divergence error) {
	stripe := model.getStripe(id, index)
	for slot := range cluster.AllSlots.All() {
		if stripe.isLost || g.getMember(slot).disk.hasFragment(model.id, wire.FragmentAddress{Blob: id, Stripe: index, Slot: slot}) {
			continue
		}
		stripe.isLost = g.getFragmentSlots(model, id, index).Count() < cluster.DataCount
		// An acknowledged write survives the loss of any one member.
		if stripe.isLost && g.lossSlots.Count() < 2 {
			g.failf("durability: stripe %d of blob %v is lost, although only slots %010b lost data", index, id, g.lossSlots)
		}
		if !stripe.isLost {
			divergence = fmt.Errorf("slot %d lacks an intact fragment of stripe %d of blob %v", slot, index, id)
		}
	}
	return divergence
}

// getFragmentSlots returns the slots of which a running node has an intact fragment of the stripe.
func (g *placementGroup) getFragmentSlots(model *allocationModel, blob cluster.UniqueID, stripe uint32) (slots cluster.SlotSet) {
	for _, id := range g.getGroup().GetNodes() {
		m := g.machines[id]
		address := wire.FragmentAddress{Blob: blob, Stripe: stripe, Slot: g.slots[m]}
		if id != g.getGroup().Incoming.Node && !m.process.isDead && m.disk.hasFragment(model.id, address) {
			slots.Add(g.slots[m])
		}
	}
	return slots
}

func hashReplicatedKeys(reader kv.Reader, allocation cluster.AllocationID) (hash uint64) {
	for _, space := range kv.ReplicatedSpaces {
		for key, value := range kv.ScanPrefix(reader, kv.MakeKey(space, allocation, 0)) {
			hash = xxh3.HashSeed(value, xxh3.HashSeed(key, hash))
		}
	}
	return hash
}
