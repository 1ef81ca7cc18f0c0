package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine"
)

func TestCrashNeedsEvidence(t *testing.T) {
	up, down := []cluster.Gateway{{ID: 1, Up: true}}, []cluster.Gateway{{ID: 1}}
	answer := &engine.RemoteClientWrite{Gateway: 1}
	stoppingAnswer := &engine.RemoteClientWrite{Gateway: 1, ClientWrite: engine.ClientWrite{IsStopping: true}}
	poll := func(d *crashDetector, gateways []cluster.Gateway, answer *engine.RemoteClientWrite) {
		d.pollGateways(gateways, func(*cluster.Gateway) *engine.RemoteClientWrite { return answer })
	}
	for name, test := range map[string]struct {
		prepare         func(d *crashDetector)
		isCrashExpected bool
	}{
		"serving":      {func(d *crashDetector) { poll(d, up, answer) }, true},
		"never heard":  {func(d *crashDetector) { poll(d, up, nil) }, false},
		"handover":     {func(d *crashDetector) { poll(d, up, answer); d.recordHandover(1) }, false},
		"late poll":    {func(d *crashDetector) { d.recordHandover(1); poll(d, up, stoppingAnswer) }, false},
		"next process": {func(d *crashDetector) { d.recordHandover(1); poll(d, up, answer) }, true},
		"overlapped poll": {func(d *crashDetector) {
			d.pollGateways(up, func(*cluster.Gateway) *engine.RemoteClientWrite { d.recordHandover(1); return answer })
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			var d crashDetector
			test.prepare(&d)
			poll(&d, down, answer)
			require.False(t, d.hasCrashEvidence(d.listExpectedIDs(), []engine.RemoteClientWrite{*answer}), "down in the map, but answering")
			require.False(t, d.hasCrashEvidence(nil, nil), "first heard after the question")
			require.Equal(t, test.isCrashExpected, d.hasCrashEvidence(d.listExpectedIDs(), nil), "silent")
			poll(&d, down, nil)
			_, hasSeenCrash := d.answerGateway(2)
			d.recordHandover(2)
			require.Equal(t, test.isCrashExpected, hasSeenCrash, "down")
			require.Equal(t, test.isCrashExpected, d.hasCrashEvidence(nil, nil), "down")
			d.lastCrashTime = d.lastCrashTime.Add(-maxRepetitionDelay)
			require.False(t, d.hasCrashEvidence(d.listExpectedIDs(), nil), "down for maxRepetitionDelay")
		})
	}
	answer.HasSeenCrash = true
	require.True(t, new(crashDetector).hasCrashEvidence(nil, []engine.RemoteClientWrite{*answer}), "seen by a peer")
}

func TestRecentAttemptsAreHandedOn(t *testing.T) {
	var calls openCalls
	id := cluster.UniqueID{Sequence: 1}
	calls.addFailedAttempts([]engine.FailedAttempt{
		{ID: id, Age: time.Hour}, {ID: id}, {ID: cluster.UniqueID{Sequence: 2}, Age: time.Hour, FailureAge: maxRepetitionDelay},
	}, time.Now())
	require.False(t, calls.findStart(id).isFirstAttempt, "a start that may be late must not disable the rules for a lost attempt")
	attempts := calls.listFailedAttempts()
	require.Len(t, attempts, 1)
	require.Equal(t, id, attempts[0].ID)
	require.GreaterOrEqual(t, attempts[0].Age, time.Hour)
}

func TestLongAttemptIsHandedOver(t *testing.T) {
	var calls openCalls
	calls.endAttempt(&request{callStart: callStart{time.Now().Add(-time.Hour), true}}, true)
	require.Len(t, calls.listFailedAttempts(), 1)
}

func TestRestartWithoutHandoverIsACrash(t *testing.T) {
	for _, test := range []struct {
		uptime                       time.Duration
		hasHandover, isCrashExpected bool
	}{{time.Second, false, true}, {time.Second, true, false}, {time.Minute, false, false}} {
		var d crashDetector
		answers := []engine.RemoteClientWrite{{Gateway: 1, Uptime: test.uptime}}
		d.recordPoll(&cluster.Gateway{ID: 1, Up: true}, &answers[0], 0)
		if test.hasHandover {
			d.recordHandover(1)
		}
		d.recordRestarts(d.answerTimes[1].Add(2*time.Second), answers)
		require.Equal(t, test.isCrashExpected, d.hasCrashEvidence(d.listExpectedIDs(), answers), "%+v", test)
	}
}

func TestHandoverIncludesARecentCrash(t *testing.T) {
	h := new(handler)
	acceptHandover := h.newClientWriteMemory().AcceptHandover
	acceptHandover(1, nil, maxRepetitionDelay)
	require.False(t, h.crashes.hasCrashEvidence(nil, nil))
	acceptHandover(1, nil, time.Second)
	acceptHandover(2, nil, maxRepetitionDelay)
	require.True(t, h.crashes.hasCrashEvidence(nil, nil))
}

func TestCrashBeforeTheFirstPollIsEvident(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d crashDetector
		d.answerGateway(1)
		d.pollGateways([]cluster.Gateway{{ID: 1}}, func(*cluster.Gateway) *engine.RemoteClientWrite { return nil })
		require.True(t, d.hasCrashEvidence(d.listExpectedIDs(), nil), "silent")
		require.False(t, d.hasCrashEvidence(d.listExpectedIDs(), []engine.RemoteClientWrite{{Gateway: 1}}), "a late connection")
		time.Sleep(maxRepetitionDelay)
		require.False(t, d.hasCrashEvidence(d.listExpectedIDs(), nil), "silent for maxRepetitionDelay")
		d.answerGateway(1)
		d.recordHandover(1)
		require.False(t, d.hasCrashEvidence(d.listExpectedIDs(), nil), "silent after a handover")
	})
}

func TestKnownBugCrashOfAnUnheardGatewayLeavesNoEvidence(t *testing.T) {
	var d crashDetector
	for _, isUp := range []bool{true, false} {
		d.pollGateways([]cluster.Gateway{{ID: 1, Up: isUp}}, func(*cluster.Gateway) *engine.RemoteClientWrite { return nil })
	}
	require.False(t, d.hasCrashEvidence(d.listExpectedIDs(), nil), "the bug no longer shows")
	t.Skip("known bug: a gateway that is cut off from its peers from its start to its end, and stays down, leaves no evidence")
}

func TestKnownBugRemovalOfARunningGatewayCountsAsACrash(t *testing.T) {
	var d crashDetector
	d.recordPoll(&cluster.Gateway{ID: 1, Up: true}, &engine.RemoteClientWrite{Gateway: 1}, 0)
	d.pollGateways(nil, func(*cluster.Gateway) *engine.RemoteClientWrite { return nil })
	require.True(t, d.hasCrashEvidence(nil, nil), "the bug no longer shows")
	t.Skip("known bug: a removed gateway cannot hand its attempts over, so their repetitions get 500 for a recently changed key")
}

func TestLargeHandoverEvictsNoLocalAttempt(t *testing.T) {
	var calls openCalls
	local := &request{attempt: 1, callStart: callStart{time.Now(), true}}
	calls.endAttempt(local, true)
	attempts := make([]engine.FailedAttempt, 2*minEndedCallCount)
	for index := range attempts {
		attempts[index].ID.Sequence = local.getCallID().Sequence + 1 + uint64(index)
	}
	calls.addFailedAttempts(attempts, time.Now())
	require.Equal(t, local.callStart, calls.findStart(local.getCallID()))

	attempts = calls.listFailedAttempts()
	require.Equal(t, 2*minEndedCallCount, len(attempts))
	var receiver openCalls
	receiver.addFailedAttempts(attempts, time.Now())
	require.NotZero(t, receiver.findStart(local.getCallID()), "the next handover must retain the local attempt too")
}

func TestOnlyAFirstAttemptReplacesAHandedOverStart(t *testing.T) {
	for _, attempt := range []uint32{1, 2} {
		var calls openCalls
		local := &request{attempt: attempt, callStart: callStart{time.Now(), attempt == 1}}
		startTime := local.callStart.time
		calls.addFailedAttempts([]engine.FailedAttempt{{ID: local.getCallID(), Age: time.Hour}}, time.Now())
		calls.endAttempt(local, true)
		require.Equal(t, attempt == 1, calls.findStart(local.getCallID()).time.Equal(startTime), "attempt %d", attempt)
	}
}

func TestHandoverKeepsTheStartOfAnExpiredHandedOverAttempt(t *testing.T) {
	var calls openCalls
	id, firstTime, secondTime := cluster.UniqueID{Sequence: 1}, time.Now().Add(-130*time.Second), time.Now().Add(-65*time.Second)
	calls.failed.setValue(id, failedCall{callStart{time: secondTime}, secondTime}, minEndedCallCount)
	calls.handedOver.setValue(id, failedCall{callStart{time: firstTime}, firstTime}, minEndedCallCount)
	attempts := calls.listFailedAttempts()
	require.Len(t, attempts, 1)
	require.GreaterOrEqual(t, attempts[0].Age, 130*time.Second)
}

func TestHandoverKeepsTheStartOfAnExpiredLocalAttempt(t *testing.T) {
	var calls openCalls
	id, startTime := cluster.UniqueID{Sequence: 1}, time.Now().Add(-time.Hour)
	calls.failed.setValue(id, failedCall{start: callStart{startTime, true}, failureTime: startTime}, minEndedCallCount)
	calls.addFailedAttempts([]engine.FailedAttempt{{ID: id}}, time.Now())
	attempts := calls.listFailedAttempts()
	require.Len(t, attempts, 1)
	require.GreaterOrEqual(t, attempts[0].Age, time.Hour)
}
