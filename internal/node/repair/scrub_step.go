package repair

import (
	"bytes"
	"errors"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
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

// scrubStep checks fragments until it has cost burstCost. It locks a replica only to record damage.
type scrubStep struct {
	*scrubState
	repairer *Repairer
	view     kv.Snapshot
	slot     cluster.Slot
	cost     time.Duration
}

func (r *Repairer) scrubNextFragments(state *scrubState) {
	s, step := &r.scrubber, scrubStep{scrubState: state, repairer: r, view: r.Store.NewSnapshot()}
	defer step.view.Close()
	for len(s.allocations) > 0 && step.cost < burstCost {
		allocation := s.allocations[0]
		if state.cursor.allocation != allocation {
			state.cursor = scrubCursor{allocation: allocation}
		}
		if step.scrubAllocation() {
			s.allocations = s.allocations[1:]
		}
		isListed := len(s.incomplete) > 0 && s.incomplete[len(s.incomplete)-1] == allocation
		if !isListed && r.inventory.getEntry(allocation).missingFragments > 0 {
			s.incomplete = append(s.incomplete, allocation)
		}
	}
	r.throttle.recordCost(roleTarget, step.cost)
}

// scrubAllocation reports whether it has reached the end of the allocation.
func (s *scrubStep) scrubAllocation() bool {
	group, slot := s.repairer.findMembership(s.cursor.allocation.Group)
	if group == nil {
		return true
	}
	s.slot, s.cost = slot, s.cost+messageCost
	if s.cursor.key == nil {
		s.recordStart()
		s.repairer.checkCompleteness(s.cursor.allocation)
		s.repairer.contentComparisons.add(s.cursor.allocation, 0)
	}
	return (s.recheck != nil || s.scanReferences()) && s.recheckNewReferences()
}

// scanReferences reports whether the cursor has passed the last reference.
func (s *scrubStep) scanReferences() bool {
	for reference := range history.ScanReferences(s.view, s.cursor.allocation, s.cursor.key) {
		if !bytes.Equal(reference.Key, s.cursor.key) {
			s.cursor.key, s.cursor.extent, s.cursor.stripe = bytes.Clone(reference.Key), 0, 0
		}
		s.cost += readCost / 4
		if s.cost >= burstCost || !s.scrubExtents(&s.cursor, reference.Extents) {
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
			if s.cost >= burstCost {
				return false
			}
			s.scrubFragment(cursor, blob)
		}
	}
	return true
}

// scrubFragment also finds a fragment that is absent although no record says so.
func (s *scrubStep) scrubFragment(cursor *scrubCursor, blob history.Blob) {
	r, allocation := s.repairer, s.cursor.allocation
	address := wire.FragmentAddress{Blob: blob.ID, Stripe: cursor.stripe, Slot: s.slot}
	fragment, err := replica.ReadFragment(kv.GetDirectView(r.Store), allocation, address)
	s.cost += readCost + time.Duration(len(fragment))*byteCost
	if errors.Is(err, kv.ErrFragmentAbsent) && replica.IsBlobMissing(r.Store, allocation, blob.ID) {
		return
	}
	if err != nil && !kv.NeedsReplacement(err) {
		r.ObserveReadFailure(allocation, err)
		return
	}
	s.CheckedCount++
	if err != nil && r.requestReplacement(allocation, cursor.key, blob, address) {
		s.DamagedCount++
	}
}
