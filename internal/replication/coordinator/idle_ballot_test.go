package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// newIdleWriter returns a client with the options of a Go client, whose ballot has been idle for idleTime.
func (s *scenario) newIdleWriter(idleTime time.Duration) *testClient {
	client := s.newClient()
	client.options = Options{MaxIdleTime: time.Second}
	client.countRounds(allMembers, &client.put("x", "first").isDone)
	client.advanceClock(idleTime)
	s.wallTime = s.wallTime.Add(idleTime)
	return client
}

func TestIdleBallotIsTriedOnlyFromVersion5AndForALimitedTime(t *testing.T) {
	for _, test := range []struct {
		clusterVersion wire.Version
		idleTime       time.Duration
		roundCount     int
	}{{5, time.Minute, 1}, {5, maxFallbackIdleTime + time.Second, 2}, {4, time.Minute, 2}} {
		s := newScenario(t)
		s.clusterVersion = test.clusterVersion
		client := s.newIdleWriter(test.idleTime)
		require.Equal(t, test.roundCount, client.countRounds(allMembers, &client.put("x", "second").isDone), "%+v", test)
	}
}

func TestReadConfirmsAnIdleBallot(t *testing.T) {
	client := newScenario(t).newIdleWriter(time.Hour)
	client.countRounds(allMembers, &client.get("x").isDone)
	require.Equal(t, 1, client.countRounds(allMembers, &client.put("x", "second").isDone))
}

func TestRefusedAcceptIsThePrepareOfTheNextBallot(t *testing.T) {
	s := newScenarioOfVersion5(t)
	client := s.newIdleWriter(time.Minute)
	s.decideWrite(allMembers, "y", "other").deliver(wire.KindCommit, allMembers)
	submission := makePut("x", "second")
	submission.PreemptionLimit = 1
	write := client.submit(submission)
	client.deliver(wire.KindAccept, firstSeven)
	require.Empty(t, client.takeMessages(wire.KindPrepare, allMembers))
	client.deliver(wire.KindAccept, firstSeven)
	write.requireApplied()
	s.requireContent(allMembers, "y", "other")
}

func TestMembersThatTookTheIdleBallotGetAPrepare(t *testing.T) {
	s := newScenarioOfVersion5(t)
	client := s.newIdleWriter(time.Minute)
	s.decideWrite(firstSeven, "y", "other")
	write := client.put("x", "second")
	client.deliver(wire.KindAccept, "0123")
	client.deliver(wire.KindAccept, "789")
	require.Len(t, client.takeMessages(wire.KindPrepare, "789"), 3)
	client.run(allMembers)
	write.requireApplied()
	s.requireContent(allMembers, "y", "other")
	s.requireContent(allMembers, "x", "second")
}

func TestBallotOfAnUnusedFallbackIsNotTakenAgain(t *testing.T) {
	s := newScenarioOfVersion5(t)
	client := s.newIdleWriter(time.Minute)
	write := client.put("x", "second")
	fallback := decodeRequest[wire.Accept](t, client.takeMessages(wire.KindAccept, "9")[0]).Fallback
	client.countRounds(firstSeven, &write.isDone)
	s.wallTime = s.wallTime.Add(-time.Hour)
	client.Recover(func(error) {})
	require.True(t, fallback.Ballot.IsBelow(decodeRequest[wire.Prepare](t, client.takeMessages(wire.KindPrepare, "0")[0]).Ballot))
}

// Three members never answer, so each may hold the first copy.
func TestReplacedCopyDoesNotMakeAWriteStale(t *testing.T) {
	s := newScenarioOfVersion5(t)
	client, other := s.newIdleWriter(time.Minute), s.newClient()
	for version := range uint64(2 * history.RetainedRecords) {
		other.countRounds(allMembers, &other.submit(makeChange(history.Change{Kind: history.ChangePrune, Version: version})).isDone)
	}
	write := client.put("x", "second")
	client.countRounds(firstSeven, &write.isDone)
	write.requireApplied()
	require.False(t, write.submission.IsRepeated())
}

func TestCopyThatARecoveryHasCommittedIsNotAppliedAgain(t *testing.T) {
	for _, pruneCount := range []uint64{1, 2 * history.RetainedRecords} {
		s := newScenarioOfVersion5(t)
		client, other := s.newIdleWriter(time.Minute), s.newClient()
		write := client.put("x", "second")
		client.deliver(wire.KindAccept, "456789")
		for version := range pruneCount {
			other.countRounds(allMembers, &other.submit(makeChange(history.Change{Kind: history.ChangePrune, Version: version})).isDone)
		}
		client.countRounds(allMembers, &write.isDone)
		require.NoError(t, write.err)
		require.True(t, write.submission.IsRepeated())
		require.True(t, write.result.Duplicate || write.result.Status == history.StatusStale, "%+v", write.result)
	}
}

func TestPrepareAheadWritesNothingUnlessItFindsATail(t *testing.T) {
	s := newScenarioOfVersion5(t)
	client := s.newClient()
	client.PrepareAhead()
	client.deliver(wire.KindPrepare, allMembers)
	require.Empty(t, client.messages)
	require.True(t, client.IsIdle())
	require.Equal(t, 1, client.countRounds(allMembers, &client.put("x", "X").isDone))

	for _, holders := range []string{firstSeven, "01234"} {
		s.startWrite(holders, "x", holders)
		client = s.newClient()
		client.PrepareAhead()
		client.run(allMembers)
		require.Empty(t, s.getMember(0).loadTail(t))
		s.requireContent(allMembers, "x", firstSeven)
	}
}
