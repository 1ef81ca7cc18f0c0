package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine"
)

// A gateway that stops in order hands its failed attempts to the others. One that ends without that has crashed, and a repetition
// without a known first attempt then replaces no recent change at all. That fails a client that rewrites its own files,
// so a crash needs evidence: the silence of a gateway that has asked or answered since its last handover.
// journal/sdk-repetitions.md has the cost of simpler rules.

const (
	// handoverTimeout lets the connection to a gateway that has just started be established. A peer that is gone delays the exit that long.
	handoverTimeout       = 2 * time.Second
	handoverRetryInterval = 50 * time.Millisecond
	// maxHandoverDelay is the round-trip time above which a handover is repeated. Its receiver keeps the earliest start of each call.
	maxHandoverDelay = 100 * time.Millisecond
)

type crashDetector struct {
	mutex sync.Mutex
	// servingIDs are the gateways that have answered since their last handover, and so owe another.
	servingIDs []cluster.GatewayID
	// answerTimes has the time at which each of servingIDs was added.
	answerTimes map[cluster.GatewayID]time.Time
	// contactTimes has the time of the last question of each gateway since its last handover.
	// It covers a process that ends before it has answered a poll.
	contactTimes map[cluster.GatewayID]time.Time
	// handoverCount invalidates the answers to polls that a handover has overlapped.
	handoverCount int
	lastCrashTime time.Time
	isStopping    bool
}

func (d *crashDetector) listServingIDs() []cluster.GatewayID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.servingIDs)
}

// listExpectedIDs returns the gateways whose silence is evidence of a crash. One can occur twice.
func (d *crashDetector) listExpectedIDs() []cluster.GatewayID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	ids := slices.Clone(d.servingIDs)
	for id, contactTime := range d.contactTimes {
		if time.Since(contactTime) < maxRepetitionDelay {
			ids = append(ids, id)
		}
	}
	return ids
}

func (d *crashDetector) recordContact(id cluster.GatewayID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.contactTimes == nil {
		d.contactTimes = map[cluster.GatewayID]time.Time{}
	}
	d.contactTimes[id] = time.Now()
}

func (d *crashDetector) answerGateway(id cluster.GatewayID) (isStopping, hasSeenCrash bool) {
	d.recordContact(id)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isStopping, time.Since(d.lastCrashTime) < maxRepetitionDelay
}

// isKnownToRun reports whether id may expect the handover of this gateway.
func (d *crashDetector) isKnownToRun(id cluster.GatewayID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Contains(d.servingIDs, id) || !d.contactTimes[id].IsZero()
}

// forgetGateway needs d.mutex.
func (d *crashDetector) forgetGateway(id cluster.GatewayID) {
	d.servingIDs = slices.DeleteFunc(d.servingIDs, func(other cluster.GatewayID) bool { return other == id })
	delete(d.contactTimes, id)
}

// hasCrashEvidence takes expectedIDs from before the question, because a gateway that has started meanwhile was not asked.
func (d *crashDetector) hasCrashEvidence(expectedIDs []cluster.GatewayID, answers []engine.RemoteClientWrite) bool {
	for _, id := range d.listExpectedIDs() {
		hasAnswered := slices.ContainsFunc(answers, func(answer engine.RemoteClientWrite) bool { return answer.Gateway == id })
		if !hasAnswered && slices.Contains(expectedIDs, id) {
			return true
		}
	}
	return d.getCrashAge() < maxRepetitionDelay ||
		slices.ContainsFunc(answers, func(answer engine.RemoteClientWrite) bool { return answer.HasSeenCrash })
}

// getCrashAge returns maxRepetitionDelay without a recent crash.
func (d *crashDetector) getCrashAge() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return min(time.Since(d.lastCrashTime), maxRepetitionDelay)
}

func (d *crashDetector) recordCrash(crashTime time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if crashTime.After(d.lastCrashTime) {
		d.lastCrashTime = crashTime
	}
}

// recordRestarts counts a process as crashed if it owes a handover and its successor has answered. askedAt precedes the question,
// so a delay cannot make a process seem younger. The limit on Uptime excludes the drift of the clocks.
func (d *crashDetector) recordRestarts(askedAt time.Time, answers []engine.RemoteClientWrite) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, answer := range answers {
		startTime := askedAt.Add(-answer.Uptime)
		if answer.Uptime < maxRepetitionDelay && slices.Contains(d.servingIDs, answer.Gateway) &&
			startTime.After(d.answerTimes[answer.Gateway]) && startTime.After(d.lastCrashTime) {
			d.lastCrashTime = startTime
		}
	}
}

func (d *crashDetector) recordHandover(sender cluster.GatewayID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.handoverCount++
	d.forgetGateway(sender)
}

// pollGateways asks only the gateways whose state in the map differs from servingIDs. It must not run concurrently with itself.
func (d *crashDetector) pollGateways(gateways []cluster.Gateway, fetchAnswer func(*cluster.Gateway) *engine.RemoteClientWrite) {
	// A removed gateway is no longer listed, and has had no time for a handover.
	for _, id := range d.listServingIDs() {
		if !slices.ContainsFunc(gateways, func(gateway cluster.Gateway) bool { return gateway.ID == id }) {
			gateways = append(gateways, cluster.Gateway{ID: id})
		}
	}
	var polls sync.WaitGroup
	defer polls.Wait()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	handoverCount := d.handoverCount
	for _, gateway := range gateways {
		if gateway.Up != slices.Contains(d.servingIDs, gateway.ID) {
			polls.Go(func() { d.recordPoll(&gateway, fetchAnswer(&gateway), handoverCount) })
		}
	}
}

func (d *crashDetector) recordPoll(gateway *cluster.Gateway, answer *engine.RemoteClientWrite, handoverCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case handoverCount != d.handoverCount:
	case gateway.Up && answer != nil && !answer.IsStopping:
		d.servingIDs = append(d.servingIDs, gateway.ID)
		if d.answerTimes == nil {
			d.answerTimes = map[cluster.GatewayID]time.Time{}
		}
		d.answerTimes[gateway.ID] = time.Now()
	case !gateway.Up && answer == nil:
		d.forgetGateway(gateway.ID)
		d.lastCrashTime = time.Now()
	}
}

func (h *handler) pollPeers(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, gatewayPollInterval) {
		h.crashes.pollGateways(h.engine.ListOtherGateways(), func(gateway *cluster.Gateway) *engine.RemoteClientWrite {
			// The end of ctx must not resemble a gateway without an answer.
			return h.engine.FetchClientWrite(context.WithoutCancel(ctx), gateway, cluster.UniqueID{})
		})
	}
}

func (h *handler) newClientWriteMemory() engine.ClientWriteMemory {
	return engine.ClientWriteMemory{
		FindWrite: func(sender cluster.GatewayID, id cluster.UniqueID) engine.ClientWrite {
			write := h.findClientWrite(id)
			write.IsStopping, write.HasSeenCrash = h.crashes.answerGateway(sender)
			return write
		},
		AcceptHandover: func(sender cluster.GatewayID, attempts []engine.FailedAttempt, crashAge time.Duration) {
			h.openCalls.addFailedAttempts(attempts, time.Now())
			h.crashes.recordCrash(time.Now().Add(-crashAge))
			h.crashes.recordHandover(sender)
		},
	}
}

// handOverAttempts must follow the last S3 request and the last poll. A later question would make the peers expect another handover.
func (h *handler) handOverAttempts(ctx context.Context) {
	h.crashes.mutex.Lock()
	h.crashes.isStopping = true
	h.crashes.mutex.Unlock()
	crashAge := h.crashes.getCrashAge()
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	var handovers sync.WaitGroup
	defer handovers.Wait()
	for _, gateway := range h.engine.ListOtherGateways() {
		if !gateway.Up && !h.crashes.isKnownToRun(gateway.ID) {
			continue
		}
		handovers.Go(func() {
			for isPending := true; isPending; isPending = wait.Sleep(ctx, handoverRetryInterval) {
				sentAt := time.Now()
				err := h.engine.HandOverAttempts(ctx, gateway.ID, h.openCalls.listFailedAttempts(), crashAge)
				if (err == nil && time.Since(sentAt) < maxHandoverDelay) || (err != nil && !h.crashes.isKnownToRun(gateway.ID)) {
					return
				}
			}
		})
	}
}

// listFailedAttempts includes those that other gateways have handed over, so they outlast a rolling restart.
// The local ones come last, because the receiver retains only the end of a long list. It merges entries with the same ID.
func (c *openCalls) listFailedAttempts() (attempts []engine.FailedAttempt) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, source := range []*recentMap[cluster.UniqueID, failedCall]{&c.handedOver, &c.failed} {
		calls := map[cluster.UniqueID]failedCall{}
		maps.Copy(calls, source.earlier)
		maps.Copy(calls, source.recent)
		for id, call := range calls {
			if failureAge := time.Since(call.failureTime); failureAge < maxRepetitionDelay {
				// An attempt that is too old to be listed can still have the call's earliest start.
				local, _ := c.failed.findValue(id)
				handedOver, _ := c.handedOver.findValue(id)
				call.start = mergeCallStarts(local.start, handedOver.start)
				attempts = append(attempts, engine.FailedAttempt{ID: id, Age: time.Since(call.start.time), FailureAge: failureAge})
			}
		}
	}
	return attempts[max(0, len(attempts)-2*minEndedCallCount):]
}

// addFailedAttempts counts none as a first attempt. Each start is late by the unbounded delay of the handover,
// so the rules for an unknown first attempt must apply in addition.
func (c *openCalls) addFailedAttempts(attempts []engine.FailedAttempt, sentAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, attempt := range attempts {
		call, _ := c.handedOver.findValue(attempt.ID)
		call.start = mergeCallStarts(call.start, callStart{time: sentAt.Add(-attempt.Age)})
		if failureTime := sentAt.Add(-attempt.FailureAge); failureTime.After(call.failureTime) {
			call.failureTime = failureTime
		}
		c.handedOver.setValue(attempt.ID, call, minEndedCallCount)
	}
}
