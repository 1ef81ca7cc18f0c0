package rebuild

import (
	"cmp"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

// Repair works by blob, but a file may cover only some of its stripes. So a loss is recorded by stripe.

// lostStripes has the stripes of a blob in [first, end). It includes isSuperseded, so that a change of the blob's file changes the value.
type lostStripes struct {
	blob         cluster.UniqueID
	first, end   uint32
	isSuperseded bool
}

// suspectStripes cannot be rebuilt from the fragments of the possible slots.
type suspectStripes struct {
	lostStripes
	possible cluster.SlotSet
}

// addSuspect takes the stripes of one blob in ascending order.
func (p *rebuildPass) addSuspect(stripe *missingStripe, possible cluster.SlotSet) {
	if count := len(p.suspects); count > 0 {
		if last := &p.suspects[count-1]; last.blob == stripe.blob.ID && last.end == stripe.index && last.possible == possible {
			last.end++
			return
		}
	}
	lost := lostStripes{stripe.blob.ID, stripe.index, stripe.index + 1, stripe.blob.IsSuperseded}
	p.suspects = append(p.suspects, suspectStripes{lost, possible})
}

// lossList is sorted by blob and stripe.
type lossList []lostStripes

func sortLosses(losses lossList) {
	slices.SortFunc(losses, func(a, b lostStripes) int { return cmp.Or(a.blob.Compare(b.blob), cmp.Compare(a.first, b.first)) })
}

// findBlob returns the elements of blob.
func (l lossList) findBlob(blob cluster.UniqueID) lossList {
	start, _ := slices.BinarySearchFunc(l, blob, func(lost lostStripes, blob cluster.UniqueID) int { return lost.blob.Compare(blob) })
	end := start
	for end < len(l) && l[end].blob == blob {
		end++
	}
	return l[start:end]
}

func (l lossList) overlapsExtent(extent history.Extent) bool {
	first, end := extent.GetStripeRange()
	return slices.ContainsFunc(l.findBlob(extent.Blob.ID), func(lost lostStripes) bool { return lost.first < end && first < lost.end })
}

func (l lossList) countStripes() (stripeCount uint32) {
	for _, lost := range l {
		stripeCount += lost.end - lost.first
	}
	return stripeCount
}

// dismissUncoveredLosses ends the repair of each of blobs that lacks only lost stripes. No reference may cover those.
// None ever will, because a new reference takes its extents from existing ones.
func (r *Rebuilder) dismissUncoveredLosses(allocation cluster.AllocationID, blobs []cluster.UniqueID, losses lossList) {
	for _, blob := range blobs {
		r.Replicas.WithReplica(allocation, func(locked *replica.Replica) { locked.DismissMissing(blob, losses.findBlob(blob).countStripes()) })
	}
}

// StripeLoss has the lost stripes of a blob in [First, End).
type StripeLoss struct {
	Allocation cluster.AllocationID
	Blob       cluster.UniqueID
	First, End uint32
}

// ListStripeLosses omits each allocation with over MaxUnrebuildableFiles ranges. It reads only memory.
func (r *Rebuilder) ListStripeLosses() (losses []StripeLoss) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for allocation, stalled := range r.stalledRebuilds {
		for index := 0; index < len(stalled.losses) && len(stalled.losses) <= MaxUnrebuildableFiles; index++ {
			lost := stalled.losses[index]
			losses = append(losses, StripeLoss{allocation, lost.blob, lost.first, lost.end})
		}
	}
	return losses
}

// DismissStripeLosses is dismissUncoveredLosses for a data allocation, of which only the owner has the references.
// It takes all lost ranges of each blob.
func (r *Rebuilder) DismissStripeLosses(losses []StripeLoss) {
	byAllocation := map[cluster.AllocationID]lossList{}
	for _, lost := range losses {
		byAllocation[lost.Allocation] = append(byAllocation[lost.Allocation], lostStripes{blob: lost.Blob, first: lost.First, end: lost.End})
	}
	for allocation, list := range byAllocation {
		sortLosses(list)
		var blobs []cluster.UniqueID
		for _, lost := range list {
			blobs = append(blobs, lost.blob)
		}
		r.dismissUncoveredLosses(allocation, slices.Compact(blobs), list)
	}
}
