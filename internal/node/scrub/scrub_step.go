package scrub

import (
	"bytes"
	"errors"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// scrubCursor is the next fragment to check.
type scrubCursor struct {
	allocation cluster.AllocationID
	// key is that of a history.Reference, or nil at the start of the allocation.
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
			state.cursor = scrubCursor{allocation: allocation}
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
	if s.cursor.key == nil {
		s.recordStart()
		s.scrubber.replicator.CheckCompleteness(s.cursor.allocation)
		s.scrubber.contentComparisons.Add(s.cursor.allocation, 0)
	}
	return (s.recheck != nil || s.scanReferences()) && s.recheckNewReferences()
}

// scanReferences reports whether the cursor has passed the last reference.
func (s *scrubStep) scanReferences() bool {
	for reference := range history.ScanReferences(s.view, s.cursor.allocation, s.cursor.key) {
		if !bytes.Equal(reference.Key, s.cursor.key) {
			s.cursor.key, s.cursor.extent, s.cursor.stripe = bytes.Clone(reference.Key), 0, 0
		}
		s.cost += scheduler.ReadCost / 4
		if s.cost >= scheduler.BurstCost || !s.scrubExtents(&s.cursor, reference.Extents) {
			return false
		}
	}
	return true
}

func (s *scrubStep) scrubExtents(cursor *scrubCursor, extents []history.Extent) bool {
	for ; int(cursor.extent) < len(extents); cursor.extent, cursor.stripe = cursor.extent+1, 0 {
		extent := &extents[cursor.extent]
		cursor.stripe = max(cursor.stripe, erasure.CountStripes(extent.Offset+1)-1)
		for blob := extent.Blob; cursor.stripe < erasure.CountStripes(extent.Offset+extent.Length); cursor.stripe++ {
			if s.cost >= scheduler.BurstCost {
				return false
			}
			s.scrubFragment(cursor, blob)
		}
	}
	return true
}

// scrubFragment also finds a fragment that is absent although no record says so.
func (s *scrubStep) scrubFragment(cursor *scrubCursor, blob history.Blob) {
	store, rebuilder, allocation := s.scrubber.Store, s.scrubber.rebuilder, s.cursor.allocation
	address := wire.FragmentAddress{Blob: blob.ID, Stripe: cursor.stripe, Slot: s.slot}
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
	if err != nil && rebuilder.RequestReplacement(allocation, cursor.key, blob, address) {
		s.DamagedCount++
	}
}
