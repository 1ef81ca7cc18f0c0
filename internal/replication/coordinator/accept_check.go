package coordinator

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// acceptCheck is a confirmation that rides on the Accepts of an operation's batch. It takes no part in the decision:
// an operation that it does not confirm is applied all the same, and its origin confirms it before the acknowledgement.
type acceptCheck struct {
	env       *wire.Environment
	group     *cluster.Group
	startedAt time.Duration
	requests  []wire.CheckStripes

	mutex    sync.Mutex
	answered cluster.SlotSet
	// holders has one element for each item of each request.
	holders [][]cluster.SlotSet
	// done and timer are set from the decision until the verdict.
	done  func(isConfirmed bool)
	timer wire.Timer
}

// addAcceptChecks returns the checks of the writes that enter a new batch.
func (c *Coordinator) addAcceptChecks(t *term, writes []*Submission) (checks []*acceptCheck) {
	for _, s := range writes {
		if s.acceptCheck = nil; s.AcceptChecks == (wire.AcceptChecks{}) {
			continue
		}
		k := &acceptCheck{env: c.env, group: t.group, startedAt: c.now}
		if s.AcceptChecks.Staged {
			ranges, isShort := listStagedRanges(&s.Operation)
			if !isShort {
				continue
			}
			k.addRequest(wire.CheckStripes{Allocation: c.allocation, Ranges: ranges})
		}
		if s.AcceptChecks.Shared {
			k.addRequest(wire.CheckStripes{Allocation: c.allocation, Decided: history.Head{Version: t.getAcknowledgedVersion()}})
		}
		s.acceptCheck, checks = k, append(checks, k)
	}
	return checks
}

// listStagedRanges returns the stripes that operation has staged in its own group, and whether one Accept can check them.
func listStagedRanges(operation *history.Operation) (ranges []wire.StripeRange, isShort bool) {
	stripeCount := 0
	for index := range operation.Changes {
		for _, blob := range operation.Changes[index].Content.Staged {
			if !blob.IsRemote() {
				ranges = append(ranges, makeStripeRange(history.Extent{Blob: blob, Length: blob.Size}, false))
				stripeCount += int(ranges[len(ranges)-1].Count)
			}
		}
	}
	return ranges, stripeCount > 0 && stripeCount <= wire.MaxAcceptStripes
}

func (k *acceptCheck) addRequest(request wire.CheckStripes) {
	request.Epoch = k.group.Epoch
	k.requests, k.holders = append(k.requests, request), append(k.holders, make([]cluster.SlotSet, request.CountItems()))
}

// attachChecks adds the checks of entries to request, as far as they fit, and returns those.
func attachChecks(request *wire.Accept, entries []*chainEntry) (attached []*acceptCheck) {
	for _, entry := range entries {
		for _, k := range entry.acceptChecks {
			if len(request.Checks)+len(k.requests) <= wire.MaxAcceptChecks {
				request.Checks, attached = append(request.Checks, k.requests...), append(attached, k)
			}
		}
	}
	return attached
}

// recordCheckReplies must not hold the coordinator's lock, because it may end submissions.
func recordCheckReplies(attached []*acceptCheck, slot cluster.Slot, reply *wire.AcceptReply, err error) {
	var replies []wire.CheckStripesReply
	if err == nil && reply.Status == wire.StatusOK {
		replies = reply.Checks
	}
	for _, k := range attached {
		k.mutex.Lock()
		k.answered.Add(slot)
		for index := 0; index < len(k.holders) && len(replies) > 0; index, replies = index+1, replies[1:] {
			for item := range k.holders[index] {
				if replies[0].IsHeld(item) {
					k.holders[index][item].Add(slot)
				}
			}
		}
		k.endEvent()
	}
}

// awaitConfirmation returns done, delayed until the replies to Accept have confirmed an applied s, or no prompt one can.
func awaitConfirmation(s *Submission, done func(history.Result, error)) func(history.Result, error) {
	if s.IsConfirmed, s.acceptCheck = false, nil; s.AcceptChecks == (wire.AcceptChecks{}) {
		return done
	}
	return func(result history.Result, err error) {
		k := s.acceptCheck
		if k == nil || err != nil || result.Status != history.StatusOK {
			done(result, err)
			return
		}
		k.mutex.Lock()
		defer k.endEvent()
		k.done = func(isConfirmed bool) {
			s.IsConfirmed = isConfirmed
			done(result, nil)
		}
		k.timer = k.env.Clock.AfterFunc(max(k.env.Clock.GetElapsed()-k.startedAt, k.env.Transport.GetHedgeDelay()), k.handleTimer)
	}
}

func (k *acceptCheck) handleTimer() {
	k.mutex.Lock()
	defer k.endEvent()
	k.answered = cluster.AllSlots
}

func (k *acceptCheck) endEvent() {
	done := k.done
	isConfirmed := done != nil && k.isConfirmedWith(0)
	if done == nil || (!isConfirmed && k.isConfirmedWith(selectHealthy(k.env.Transport, k.group, cluster.AllSlots&^k.answered))) {
		k.mutex.Unlock()
		return
	}
	k.done = nil
	k.timer.Stop()
	k.mutex.Unlock()
	done(isConfirmed)
}

// isConfirmedWith assumes that the members in further hold everything.
// Shared content needs a spare holder, because unlike a fragment that was just staged, none of it has been verified.
func (k *acceptCheck) isConfirmedWith(further cluster.SlotSet) bool {
	for index, items := range k.holders {
		isShared := len(k.requests[index].Ranges) == 0
		for _, holders := range items {
			if holders |= further; holders.Count() < cluster.WriteQuorum || (isShared && lacksSpareHolder(holders)) {
				return false
			}
		}
	}
	return true
}
