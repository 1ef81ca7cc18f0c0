package router

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// attachMembers gives the router production nodes, and returns another writer of the allocation.
func (b *testbed) attachMembers(self wire.Home) *nodetest.Client {
	members, config := nodetest.NewCluster(b.t, 1), b.router.config
	config.Environment, config.Self = members.NewClient(testAllocation).Environment, self
	b.clock, b.router = members.Clock, New(config)
	return members.NewClient(testAllocation)
}

func (b *testbed) commitForResult() (result history.Result) {
	isDone := false
	b.router.Commit(makeTestWrite(), func(decided history.Result, err error) {
		require.NoError(b.t, err)
		isDone, result = true, decided
	})
	require.True(b.t, b.clock.AdvanceUntil(time.Minute, func() bool { return isDone }))
	return result
}

// startWithHungHome returns a router whose only other gateway has answered one write, and then hangs.
func startWithHungHome(t *testing.T) (*testbed, *nodetest.Client) {
	b := newTestbedWithGateways(t, 1)
	otherWriter := b.attachMembers(b.router.config.Self)
	b.requireCommit()
	b.gateways[0] = hungGateway
	return b, otherWriter
}

// scheduleWrite submits the result of makeSubmission after delay.
func (b *testbed) scheduleWrite(writer *nodetest.Client, delay time.Duration, makeSubmission func() *coordinator.Submission) {
	b.clock.AfterFunc(delay, func() {
		writer.Coordinator.Submit(makeSubmission(), func(_ history.Result, err error) { require.NoError(b.t, err) })
	})
}

func TestBypassedWriteConflictsWithWriteDuringItsFirstAttempt(t *testing.T) {
	b, otherWriter := startWithHungHome(t)
	b.scheduleWrite(otherWriter, 2*checkInterval, func() *coordinator.Submission { return otherWriter.MakePut("file", "other") })
	require.Equal(t, history.StatusConflict, b.commitForResult().Status)
}

func TestBypassedWriteSucceedsFarBehindItsKnownVersion(t *testing.T) {
	b, otherWriter := startWithHungHome(t)
	for range history.DuplicateWindow + 10 {
		otherWriter.Put("other", "content")
	}
	result := b.commitForResult()
	require.Equal(t, history.StatusOK, result.Status)
	require.False(t, result.Duplicate)
}

func TestLogSearchFindsCopyInLastBatchOfDuplicateWindow(t *testing.T) {
	b, otherWriter := startWithHungHome(t)
	for range history.DuplicateWindow {
		otherWriter.Put("other", "content")
	}
	b.scheduleWrite(otherWriter, time.Millisecond, func() *coordinator.Submission {
		return &coordinator.Submission{Operation: b.getOperation(0, 0), Payloads: b.getRequest(0, 0).Payloads, KnownVersionFixed: true}
	})
	result := b.commitForResult()
	require.Equal(t, history.StatusOK, result.Status)
	require.EqualValues(t, history.DuplicateWindow+1, result.Version)
}

func TestOriginRefreshesOldKnownVersionBeforeForwarding(t *testing.T) {
	b := newTestbedWithGateways(t, 1)
	otherWriter := b.attachMembers(b.router.config.Self)
	for index := range 2 {
		otherWriter.Put("other", "content")
		b.clock.Advance(maxKnownVersionAge)
		b.requireCommit()
		require.EqualValues(t, index+1, b.getOperation(0, index).KnownVersion)
	}
}

func TestFallbackFollowsHolderThatMembersName(t *testing.T) {
	b := newTestbed(t)
	writer := b.attachMembers(b.router.config.Self)
	writer.Coordinator = coordinator.NewCoordinator(writer.Environment, testAllocation, coordinator.Options{Home: b.getHome(0)})
	writer.Put("other", "content")
	for delay := time.Duration(0); delay < RefusalTimeout; delay += 10 * time.Millisecond {
		b.scheduleWrite(writer, delay, func() *coordinator.Submission { return writer.MakePut("other", "content") })
	}
	for rank := range 2 {
		b.gateways[rank].replies = []wire.WriteReply{makeRefusal(wire.ErrUnavailable)}
	}
	require.Less(t, b.requireCommit(), idlePeriod)
	b.requireRequestCounts(2, 1, 0)
}

func TestGoClientTriesMemberAfterLongSearch(t *testing.T) {
	b := newTestbedWithGateways(t, cluster.GatewayID(30))
	b.attachMembers(wire.Home{})
	w := &routedWrite{Write: makeTestWrite(), router: b.router, entry: b.router.coordinators.getEntry(testAllocation)}
	w.attemptCount, w.firstBypassAt = 5, time.Second
	require.NotZero(t, w.chooseRoute(w.firstBypassAt+idlePeriod).home.Node)
}

func TestRepeatedConfirmationRestartsTimeout(t *testing.T) {
	b, write := newTestbed(t), makeTestWrite()
	b.gateways[0] = fakeGateway{writeLatency: 2 * time.Second, replies: slices.Repeat([]wire.WriteReply{makeRefusal(wire.ErrUnconfirmed)}, 4)}
	write.Confirm = func(submission *coordinator.Submission, _ time.Duration, done func(error)) func() {
		submission.ConfirmedEpoch = 1
		done(nil)
		return func() {}
	}
	_, err := b.commitWrite(write)
	require.NoError(t, err)
}

func TestBypassedWriteSucceedsAfterItsKnownVersionIsPruned(t *testing.T) {
	b, otherWriter := startWithHungHome(t)
	for range 2 * history.RetainedRecords {
		otherWriter.Put("other", "content")
	}
	otherWriter.RequireApplied(otherWriter.MakeChange(history.Change{Kind: history.ChangePrune, Version: history.RetainedRecords}))
	require.Equal(t, history.StatusOK, b.commitForResult().Status)
}

func TestBypassedWriteHasAnUnknownOutcomeOnceTheResultsHaveExpired(t *testing.T) {
	b, otherWriter := startWithHungHome(t)
	deletion, pendingCount := history.Change{Kind: history.ChangeDelete, Path: "absent", IgnoreAbsent: true}, 0
	for index := range history.MaxSummarizedResults + 1 {
		pendingCount++
		otherWriter.Coordinator.Submit(otherWriter.MakeChange(deletion), func(_ history.Result, err error) {
			require.NoError(t, err)
			pendingCount--
		})
		if index%256 == 0 {
			require.True(t, b.clock.AdvanceUntil(time.Minute, func() bool { return pendingCount == 0 }))
		}
	}
	for range 2 * history.RetainedRecords {
		otherWriter.RequireApplied(otherWriter.MakeChange(history.Change{Kind: history.ChangePrune, Version: math.MaxUint64}))
	}
	_, err := b.commitWrite(makeTestWrite())
	require.ErrorIs(t, err, wire.ErrOutcomeUnknown)
	require.ErrorContains(t, err, errResultPruned.Error())
}
