package server

import (
	"context"
	"errors"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/rebuild"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A former member has no replica that could store and serve salvaged fragments, and the controllers release it
// only once the group is complete. So it offers the fragments to its successor.

// maxPolledOffers bounds the requests of one poll. The order of a map varies, so each offer gets its turn.
const maxPolledOffers = 64

// pendingOffer keeps the members from naming a file of its allocation as lost.
type pendingOffer struct {
	// err is a failure in the running pass, or else in the last one.
	err             error
	allowLossProofs func()
	// wasLowOnSpace describes the successor's last reply to a poll.
	wasLowOnSpace bool
}

// observeSuccessor reports whether the offer should be repeated now. After a refusal for lack of space, it waits
// until that lack has ended, because each poll would otherwise cause a pass.
func (o *pendingOffer) observeSuccessor(reply *wire.InspectReply) bool {
	hasGainedSpace := o.wasLowOnSpace && !reply.LowSpace
	o.wasLowOnSpace = reply.LowSpace
	return reply.MissingFragments > 0 && (hasGainedSpace || !errors.Is(o.err, wire.ErrNoSpace))
}

// findFormerGroup returns nil unless the node is a former member with the slot of owner.
func (v *salvage) findFormerGroup(owner replicaSlot) *cluster.Group {
	group := v.server.control.GetGroup(owner.allocation.Group)
	if group == nil || !slices.Contains(group.Former, cluster.SlotHolder{Node: v.server.getID(), Slot: owner.slot}) {
		return nil
	}
	return group
}

// offerToSuccessor does nothing unless the node is a former member. The next pass repeats a failed offer.
func (v *salvage) offerToSuccessor(ctx context.Context, owner replicaSlot, fragments map[wire.FragmentAddress][]byte) {
	s, group := v.server, v.findFormerGroup(owner)
	if group == nil {
		return
	}
	successor, err := group.Members[owner.slot].Node, wire.ErrUnavailable
	if !v.silentNodes[successor] && ctx.Err() == nil {
		release := rebuild.Release{Transport: gatedTransport{s.peers, &s.gate}, Group: group, Allocation: owner.allocation, Slot: owner.slot}
		err = awaitCallback(ctx, func(done func(error)) { release.OfferSalvaged(fragments, done) })
		if err == nil {
			return
		}
		v.silentNodes[successor] = !wire.IsRefusal(err)
		s.config.Logger.Debug("cannot offer salvaged fragments", "allocation", owner.allocation, "node", successor, "error", err)
	}
	if v.pendingOffers[owner] == nil {
		v.pendingOffers[owner] = &pendingOffer{allowLossProofs: s.node.GetRepairer().SuspendLossProofsOf(owner.allocation)}
	}
	v.pendingOffers[owner].err = err
}

func (v *salvage) endOffers(isFinished func(replicaSlot, *pendingOffer) bool) {
	for owner, offer := range v.pendingOffers {
		if isFinished(owner, offer) {
			offer.allowLossProofs()
			delete(v.pendingOffers, owner)
		}
	}
}

// pollSuccessors ends the offers that nobody needs, and reports whether a successor has become ready for another one.
func (v *salvage) pollSuccessors(ctx context.Context) (isPassDue bool) {
	transport, isSilent, requestCount := gatedTransport{v.server.peers, &v.server.gate}, map[cluster.NodeID]bool{}, 0
	v.endOffers(func(owner replicaSlot, offer *pendingOffer) bool {
		group := v.findFormerGroup(owner)
		if group == nil {
			return true
		}
		successor, reply := group.Members[owner.slot].Node, &wire.InspectReply{}
		if isPassDue || isSilent[successor] || requestCount == maxPolledOffers {
			return false
		}
		requestCount++
		isSilent[successor] = awaitCallback(ctx, func(done func(error)) {
			transport.Call(successor, wire.ClassRepair, &wire.Inspect{Allocation: owner.allocation}, reply, done)
		}) != nil
		if isSilent[successor] || reply.Status != wire.StatusOK || !reply.Voting {
			return false
		}
		isPassDue = offer.observeSuccessor(reply)
		return reply.MissingFragments == 0
	})
	return isPassDue
}
