package scrub

import (
	"errors"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// scrubCursor is the next fragment to check.
type scrubCursor struct {
	allocation cluster.AllocationID
	// key is a blob ID, or nil at the start of the allocation. Earlier releases stored a longer key, and extent.
	key            []byte
	extent, stripe uint32
}

// Code implements codec.Value.
func (s *scrubCursor) Code(c *codec.Codec) {
	s.allocation.Code(c)
	c.Bytes(&s.key)
	codec.Uint(c, &s.extent)
	codec.Uint(c, &s.stripe)
}

// scrubStep checks fragments until it has cost scheduler.BurstCost. It locks a replica only to record damage.
type scrubStep struct {
	*scrubState
	scrubber *Scrubber
	view     kv.Snapshot
	slot     cluster.Slot
	cost     time.Duration
}

func (s *Scrubber) scrubNextFragments(state *scrubState) {
	step := scrubStep{scrubState: state, scrubber: s, view: s.Store.NewSnapshot()}
	defer step.view.Close()
	for len(s.allocations) > 0 && step.cost < scheduler.BurstCost {
		allocation := s.allocations[0]
		if state.cursor.allocation != allocation {
			state.cursor, state.page, state.ranges = scrubCursor{allocation: allocation}, referencePage{}, nil
		}
		if step.scrubAllocation() {
			s.allocations = s.allocations[1:]
		}
		isListed := len(s.incomplete) > 0 && s.incomplete[len(s.incomplete)-1] == allocation
		if !isListed && s.Inventory.GetEntry(allocation).MissingFragments > 0 {
			s.incomplete = append(s.incomplete, allocation)
		}
	}
	s.Throttle.RecordCost(scheduler.RoleTarget, step.cost)
}

// scrubAllocation reports whether it has reached the end of the allocation.
func (s *scrubStep) scrubAllocation() bool {
	group, slot := s.scrubber.FindMembership(s.cursor.allocation.Group)
	if group == nil {
		return true
	}
	s.slot, s.cost = slot, s.cost+scheduler.MessageCost
	if len(s.cursor.key) != cluster.UniqueKeyLength {
		s.beginPage(nil)
		s.scrubber.replicator.CheckCompleteness(s.cursor.allocation)
		s.scrubber.contentComparisons.Add(s.cursor.allocation, 0)
		if observe := s.scrubber.ObserveAllocation; observe != nil {
			observe(s.cursor.allocation)
		}
	}
	if s.ranges == nil {
		s.listRanges()
	}
	for ; len(s.ranges) > 0; s.ranges = s.ranges[1:] {
		if !s.scrubRange(&s.ranges[0]) {
			return false
		}
		s.cost += scheduler.ReadCost / 4
	}
	if s.ranges = nil; len(s.page.end) == 0 {
		return true
	}
	// A page of few distinct ranges would otherwise cost nothing, and one step would list the whole allocation.
	s.cost += scheduler.BurstCost
	s.beginPage(s.page.end)
	return false
}

func (s *scrubState) beginPage(start []byte) {
	s.cursor, s.page = scrubCursor{allocation: s.cursor.allocation, key: cluster.UniqueID{}.AppendKey(nil)}, referencePage{start: start}
}

// scrubRange skips the stripes that an earlier range of the blob has covered, and reports whether it has reached the end.
func (s *scrubStep) scrubRange(stripes *stripeRange) bool {
	cursor := &s.cursor
	if cluster.ParseUniqueKey(cursor.key) != stripes.blob.ID {
		cursor.key, cursor.stripe = stripes.blob.ID.AppendKey(nil), 0
	}
	for cursor.stripe = max(cursor.stripe, stripes.first); cursor.stripe < stripes.end; cursor.stripe++ {
		if s.cost >= scheduler.BurstCost {
			return false
		}
		s.scrubFragment(stripes.blob)
	}
	return true
}

// scrubFragment also finds a fragment that is absent although no record says so.
func (s *scrubStep) scrubFragment(blob history.Blob) {
	store, rebuilder, allocation := s.scrubber.Store, s.scrubber.rebuilder, s.cursor.allocation
	address := wire.FragmentAddress{Blob: blob.ID, Stripe: s.cursor.stripe, Slot: s.slot}
	if s.scan != nil {
		if value := store.Get(replica.MakeFragmentKey(allocation, address)); value != nil && s.scan.IsVerified(value) {
			s.CheckedCount++
			s.cost += scheduler.ReadCost / 4
			return
		}
	}
	fragment, err := replica.ReadFragment(kv.GetDirectView(store), allocation, address)
	s.cost += scheduler.ReadCost + time.Duration(len(fragment))*scheduler.ByteCost
	if errors.Is(err, kv.ErrFragmentAbsent) && replica.IsBlobMissing(store, allocation, blob.ID) {
		return
	}
	if err != nil && !kv.NeedsReplacement(err) {
		rebuilder.ObserveReadFailure(allocation, err)
		return
	}
	s.CheckedCount++
	if err != nil && rebuilder.RequestReplacement(allocation, nil, blob, address) {
		s.DamagedCount++
	}
}
