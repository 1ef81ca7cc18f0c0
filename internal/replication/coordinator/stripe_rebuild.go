package coordinator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// rebuildWindow is the number of stripes that one check keeps in memory.
	rebuildWindow = 8
	// maxPendingStages bounds the fragments that the transport holds for a member that lags behind the quorum.
	maxPendingStages = 2 * rebuildWindow
)

// stripeRebuild is one item of a stripeCheck that has too few holders. The check's mutex guards it.
type stripeRebuild struct {
	item        int
	blob        history.Blob
	stripe      uint32
	isCommitted bool
	// fragments is nil until all ten are rebuilt.
	fragments *erasure.Fragments
	// sent has the members whose Stage is pending, and those that have answered one since the last timer.
	sent, pending cluster.SlotSet
	// isSkipped means that a staging repair could not fetch the stripe.
	isSkipped bool
}

// advanceRebuilds passes the items that have reached the goal. If mayStart is set, it starts rebuilds for the others.
func (k *stripeCheck) advanceRebuilds(r *checkRound, mayStart bool) {
	r.rebuilds = slices.DeleteFunc(r.rebuilds, func(rebuild *stripeRebuild) bool {
		return rebuild.isSkipped || k.hasReachedGoal(r, rebuild.item)
	})
	for ; r.nextItem < len(r.holders); r.nextItem++ {
		// Former members are not asked what they hold, so each of them may add a fragment.
		isUnreadable := r.holders[r.nextItem].Count()+len(r.group.Former) < cluster.DataCount
		if k.hasReachedGoal(r, r.nextItem) || (k.isStagingRepair && isUnreadable) {
			continue
		}
		if !mayStart || len(r.rebuilds) == rebuildWindow {
			break
		}
		k.startRebuild(r, r.nextItem)
	}
	for _, rebuild := range r.rebuilds {
		for slot := range (r.answered &^ (r.holders[rebuild.item] | r.refused | rebuild.sent)).All() {
			if rebuild.fragments != nil && r.stageCounts[slot] < maxPendingStages {
				k.stageFragment(r, rebuild, slot)
			}
		}
	}
}

func (k *stripeCheck) startRebuild(r *checkRound, item int) {
	ranges, offset := k.request.Ranges, uint32(item)
	for ; offset >= ranges[0].Count; ranges = ranges[1:] {
		offset -= ranges[0].Count
	}
	rebuild := &stripeRebuild{item: item, blob: ranges[0].Blob, stripe: ranges[0].First + offset, isCommitted: ranges[0].IsCommitted}
	r.rebuilds = append(r.rebuilds, rebuild)
	request := StripeRequest{Allocation: k.request.Allocation, Blob: rebuild.blob.ID, Stripe: rebuild.stripe, Class: wire.ClassBulk}
	FetchStripe(k.env, request, func(fragments *erasure.Fragments, err error) {
		if err == nil {
			err = completeStripe(rebuild.blob, rebuild.stripe, fragments)
		}
		k.mutex.Lock()
		defer k.endEvent()
		switch {
		case r != k.round || !slices.Contains(r.rebuilds, rebuild):
		case err == nil:
			rebuild.fragments = fragments
			k.recordProgress()
		case k.isStagingRepair && !errors.Is(err, wire.ErrPermission):
			rebuild.isSkipped = true
		default:
			k.err = err
		}
	})
}

func completeStripe(blob history.Blob, stripe uint32, fragments *erasure.Fragments) error {
	if err := erasure.Rebuild(blob.ID, stripe, fragments, erasure.GetStripeSize(blob.Size, stripe)); err != nil {
		return fmt.Errorf("%w: rebuild stripe %d of blob %v: %w", wire.ErrUnavailable, stripe, blob.ID, err)
	}
	return nil
}

func (k *stripeCheck) stageFragment(r *checkRound, rebuild *stripeRebuild, slot cluster.Slot) {
	rebuild.sent.Add(slot)
	rebuild.pending.Add(slot)
	r.stageCounts[slot]++
	request, reply := &wire.Stage{
		Allocation: k.request.Allocation, Epoch: r.group.Epoch, Committed: rebuild.isCommitted,
		Address: wire.FragmentAddress{Blob: rebuild.blob.ID, Stripe: rebuild.stripe, Slot: slot}, Fragment: rebuild.fragments[slot],
	}, new(wire.StatusReply)
	k.env.Transport.Call(r.group.Members[slot].Node, wire.ClassBulk, request, reply, func(err error) {
		k.mutex.Lock()
		defer k.endEvent()
		if r != k.round {
			return
		}
		rebuild.pending.Remove(slot)
		r.stageCounts[slot]--
		k.recordStatus(r, slot, reply.Status, err)
		switch {
		case r.errors[slot] == nil && !k.hasReachedGoal(r, rebuild.item):
			// A rebuild that a late holder has made unnecessary does not count, or no pass beside a slow holder would.
			k.hasRebuilt = true
			r.holders[rebuild.item].Add(slot)
			k.recordProgress()
		case r.errors[slot] != nil && k.isStagingRepair:
			r.refused.Add(slot)
		}
	})
	k.recordSend(r, slot)
}
