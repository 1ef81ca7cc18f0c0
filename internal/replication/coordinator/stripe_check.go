package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/quorum"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// checkRetryInterval paces requests to a member that failed, and checks for a newer map.
	checkRetryInterval = 50 * time.Millisecond
	// maxForegroundItems bounds a check on the foreground connection, where a longer scan would delay small requests.
	maxForegroundItems = 256
)

var errCanceled = errors.New("check of the stripes was canceled")

// stripeCheck finds the holders of the items of one CheckStripes, and rebuilds the stripes that have too few.
//
// It has one of two goals. A confirmation needs WriteQuorum holders for each item, and fails otherwise.
// A staging repair gives each stripe to every member that answers, and skips what it cannot rebuild or store.
//
// Each event updates the state and then runs advance, which derives from the state alone what to send.
type stripeCheck struct {
	env             *wire.Environment
	request         wire.CheckStripes
	isStagingRepair bool
	done            func(checkResult, error)

	mutex sync.Mutex
	// round is nil while the map lacks the group.
	round *checkRound
	// The check fails after timeout without progress. Progress is a fetched stripe, or a fragment that a stripe needed.
	progressAt, timeout time.Duration
	timer               wire.Timer
	hasRebuilt          bool
	// awaitsSpareHolder delays the end for prompt replies, while an item has only WriteQuorum holders.
	awaitsSpareHolder bool
	// err ends the check at the end of the event that sets it.
	err        error
	isFinished bool
}

// checkResult describes a check that reached its goal.
type checkResult struct {
	group *cluster.Group
	// holders has one element for each item.
	holders    []cluster.SlotSet
	hasRebuilt bool
}

// checkRound is the state of a check under one epoch. A newer map replaces it, so replies of different epochs never add up.
type checkRound struct {
	group     *cluster.Group
	startedAt time.Duration
	// lastSentAt follows the start of the last call that repeated no failed one.
	lastSentAt time.Duration
	holders    []cluster.SlotSet
	// asked has the members whose CheckStripes is pending or answered, and those that failed since the last timer.
	asked, pending, answered cluster.SlotSet
	// errors has each member's last failure, of CheckStripes or of Stage.
	errors SlotErrors
	// nextItem is the first item that has neither reached the goal nor entered rebuilds.
	nextItem int
	rebuilds []*stripeRebuild
	// stageCounts has the number of pending Stage calls of each member.
	stageCounts [cluster.MemberCount]int
	// slowMemberDeadline is 0 until only a spare holder is missing.
	slowMemberDeadline time.Duration
	// refused has the members to which a staging repair sends no further fragment.
	refused cluster.SlotSet
}

// start calls done once, never before it returns. timeout applies until the first progress.
func (k *stripeCheck) start(timeout time.Duration) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.progressAt, k.timeout = k.env.Clock.GetElapsed(), timeout
	k.timer = k.env.Clock.AfterFunc(checkRetryInterval, k.handleTimer)
	k.askMembers()
}

func (k *stripeCheck) cancel() {
	k.mutex.Lock()
	defer k.endEvent()
	k.err = errCanceled
}

func (k *stripeCheck) endEvent() {
	mustFinish := !k.isFinished && (k.err != nil || k.advance())
	k.isFinished = k.isFinished || mustFinish
	round, hasRebuilt, err := k.round, k.hasRebuilt, k.err
	if mustFinish {
		k.timer.Stop()
		// Late replies then change nothing that done receives.
		k.round = nil
	}
	k.mutex.Unlock()
	switch {
	case !mustFinish:
	case err != nil:
		k.done(checkResult{}, err)
	default:
		k.done(checkResult{group: round.group, holders: round.holders, hasRebuilt: hasRebuilt}, nil)
	}
}

// advance reports whether the check has ended.
func (k *stripeCheck) advance() bool {
	k.askMembers()
	r := k.round
	if r == nil {
		return false
	}
	isSettled := k.hasAwaitedReplies(r)
	if k.isStagingRepair && !isSettled {
		// The goal depends on who answers.
		return false
	}
	if isSettled && len(k.request.Ranges) == 0 && !k.hasReachedGoal(r, 0) {
		k.err = ErrContentIncomplete
		return true
	}
	k.advanceRebuilds(r, isSettled)
	if !r.isComplete() {
		return false
	}
	return !k.awaitsSpareHolder || !slices.ContainsFunc(r.holders, lacksSpareHolder) || (isSettled && !k.awaitSlowMembers(r))
}

// awaitSlowMembers gives pending members that respond a further quarter of the round, because a verification would take a whole one.
// A distant client takes all members for slow until its estimates have risen.
func (k *stripeCheck) awaitSlowMembers(r *checkRound) (isWaiting bool) {
	now, health := k.env.Clock.GetElapsed(), getGroupHealth(k.env.Transport, r.group)
	if r.pending&^r.errors.FindFailed(nil)&health.slow&^health.silent == 0 {
		return false
	}
	if r.slowMemberDeadline == 0 {
		delay := min((now-r.startedAt)/4, checkRetryInterval)
		r.slowMemberDeadline = now + delay
		k.timer.Reset(delay)
	}
	return now < r.slowMemberDeadline
}

func (r *checkRound) isComplete() bool { return r.nextItem == len(r.holders) && len(r.rebuilds) == 0 }

func lacksSpareHolder(holders cluster.SlotSet) bool { return holders.Count() <= cluster.WriteQuorum }

func (k *stripeCheck) hasReachedGoal(r *checkRound, item int) bool {
	if k.isStagingRepair {
		return r.answered&^(r.holders[item]|r.refused) == 0
	}
	return r.holders[item].Count() >= cluster.WriteQuorum
}

// hasAwaitedReplies reports whether enough members have answered for a rebuild to help, and no prompt reply could still spare it.
func (k *stripeCheck) hasAwaitedReplies(r *checkRound) bool {
	if r.answered.Count() < cluster.WriteQuorum {
		return false
	}
	if k.env.Clock.GetElapsed()-r.startedAt >= 4*k.env.Transport.GetHedgeDelay()+bulkHedgeDelay {
		return true
	}
	return selectHealthy(k.env.Transport, r.group, r.pending&^r.errors.FindFailed(nil)) == 0
}

// askMembers begins a round if the map has a newer epoch, and sends the requests that are due.
func (k *stripeCheck) askMembers() {
	group := k.env.Directory.GetGroup(k.request.Allocation.Group)
	if group != nil && (k.round == nil || group.Epoch > k.round.group.Epoch) {
		k.round = &checkRound{group: group, startedAt: k.env.Clock.GetElapsed(), holders: make([]cluster.SlotSet, k.request.CountItems())}
	}
	if k.round == nil {
		return
	}
	for slot := range (cluster.AllSlots &^ k.round.asked).All() {
		k.askMember(k.round, slot)
	}
}

func (k *stripeCheck) askMember(r *checkRound, slot cluster.Slot) {
	r.asked.Add(slot)
	r.pending.Add(slot)
	class := wire.ClassForeground
	if k.isStagingRepair || len(r.holders) > maxForegroundItems {
		class = wire.ClassBulk
	}
	request, reply := k.request, new(wire.CheckStripesReply)
	request.Epoch = r.group.Epoch
	k.env.Transport.Call(r.group.Members[slot].Node, class, &request, reply, func(err error) {
		k.mutex.Lock()
		defer k.endEvent()
		if r != k.round {
			return
		}
		r.pending.Remove(slot)
		k.recordStatus(r, slot, reply.Status, err)
		if r.errors[slot] != nil {
			return
		}
		r.answered.Add(slot)
		for item := range r.holders {
			if reply.IsHeld(item) {
				r.holders[item].Add(slot)
			}
		}
	})
	k.recordSend(r, slot)
}

func (k *stripeCheck) recordSend(r *checkRound, slot cluster.Slot) {
	if r.errors[slot] == nil {
		r.lastSentAt = k.env.Clock.GetElapsed()
	}
}

func (k *stripeCheck) findProgress(r *checkRound) time.Duration {
	return findTransferProgress(k.env.Transport, r.group, cluster.WriteQuorum, r.getBlockingHolders(), r.lastSentAt)
}

func (k *stripeCheck) recordStatus(r *checkRound, slot cluster.Slot, status wire.Status, transportError error) {
	r.errors[slot] = wire.GetReplyError(status, transportError)
	if status == wire.StatusNotMember {
		k.env.Directory.RequestRefresh()
	}
	if r.errors.getDenied().Count() > quorum.ToleratedCount {
		k.err = wire.ErrPermission
	}
}

func (k *stripeCheck) recordProgress() {
	k.progressAt, k.timeout = k.env.Clock.GetElapsed(), stallTimeout
}

func (k *stripeCheck) handleTimer() {
	k.mutex.Lock()
	defer k.endEvent()
	if k.isFinished {
		return
	}
	k.timer.Reset(checkRetryInterval)
	r, stallDuration := k.round, k.env.Clock.GetElapsed()-k.progressAt
	if r == nil {
		k.env.Directory.RequestRefresh()
		if stallDuration >= k.timeout {
			k.err = makeStaleMapError(k.request.Allocation)
		}
		return
	}
	if r.isComplete() {
		// Only the wait for a spare holder remains, which must not fail the check.
		k.awaitsSpareHolder = stallDuration < k.timeout/4
		return
	}
	isRefused := stallDuration >= refusalDelay && k.isQuorumUnreachable(r)
	if isRefused || (stallDuration >= k.timeout && k.env.Clock.GetElapsed()-k.findProgress(r) >= k.timeout) {
		k.err = k.describeStall(r)
		return
	}
	r.asked = r.pending | r.answered
	for _, rebuild := range r.rebuilds {
		rebuild.sent = rebuild.pending
	}
}

// getBlockingHolders returns the members that count for the item which the check waits for.
func (r *checkRound) getBlockingHolders() cluster.SlotSet {
	if len(r.rebuilds) > 0 {
		return r.holders[r.rebuilds[0].item]
	}
	return r.answered
}

// isQuorumUnreachable reports whether too many members are certainly down or full.
func (k *stripeCheck) isQuorumUnreachable(r *checkRound) bool {
	possible := cluster.AllSlots &^ (r.errors.FindFailed(wire.ErrNotSent) | r.errors.FindFailed(wire.ErrNoSpace))
	return (possible | r.getBlockingHolders()).Count() < cluster.WriteQuorum
}

func (k *stripeCheck) describeStall(r *checkRound) error {
	action := "a write"
	if len(r.rebuilds) > 0 {
		action = fmt.Sprintf("stripe %d of blob %v", r.rebuilds[0].stripe, r.rebuilds[0].blob.ID)
	}
	err := r.errors.MakeQuorumError(r.group, action, cluster.WriteQuorum, r.getBlockingHolders())
	if r.errors.FindFailed(wire.ErrNoSpace) != 0 {
		// The text alone is kept, because the error must have one class.
		return fmt.Errorf("%w: %s", wire.ErrNoSpace, err.Error())
	}
	return err
}
