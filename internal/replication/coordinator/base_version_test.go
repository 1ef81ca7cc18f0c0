package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestWriteConflictsWithAKeptBatchThatWasNotAcknowledged(t *testing.T) {
	s := newScenario(t)
	holder, firstWrite := s.startWrite("012345", "x", "first")
	other := s.newClient()
	secondWrite := other.put("x", "second")
	other.run(allMembers)
	holder.run(allMembers)

	firstWrite.requireApplied()
	secondWrite.requireStatus(history.StatusConflict)
	s.requireContent(allMembers, "x", "first")
}

// The first round of this recovery decides only the deletion, which a certificate covers.
func TestWriteDuringARecoveryFollowsTheAcknowledgedKeptBatches(t *testing.T) {
	s := newScenario(t)
	first := s.decideWrite(allMembers, "deleted", "base")
	first.deliver(wire.KindCommit, allMembers)
	first.submit(makeChange(history.Change{Kind: history.ChangeDelete, Path: "deleted"}))
	acknowledged := first.put("x", "first")
	first.deliver(wire.KindAccept, allMembers)
	acknowledged.requireApplied()

	second := s.newClient()
	second.put("y", narrowContent)
	second.prepare(allMembers)
	second.deliver(wire.KindAccept, allMembers)
	require.EqualValues(t, 2, second.GetKnownVersion())
	second.advanceClock(time.Millisecond)
	later := second.put("x", "second")
	second.advanceClock(time.Millisecond)
	second.run(allMembers)
	later.requireApplied()
}

func TestOldDiskCausesNoConflict(t *testing.T) {
	for holders, oldDisks := range map[string]string{allMembers: "01", firstEight: "01", firstSeven: "0"} {
		s := newScenario(t)
		s.decideWrite(holders, "x", "first")
		s.revertMembers(oldDisks)

		other := s.newClient()
		secondWrite := other.put("x", "second")
		other.run(allMembers)
		secondWrite.requireApplied()
	}
}

func TestFastPathWriteOfEarlierReleaseCausesNoConflict(t *testing.T) {
	s := newScenario(t)
	s.storeEarlierFastPathWrite(firstEight, "x", "first")
	other := s.newClient()
	secondWrite := other.put("x", "second")
	other.run(allMembers)
	secondWrite.requireApplied()
}

func TestFastPathEndsAtItsLimit(t *testing.T) {
	for _, slowMembers := range []string{"0", "012"} {
		client := newScenario(t).newClient()
		client.setHealth(slowMembers, wire.HealthSlow)
		write := client.put("x", "content")
		client.prepare(allMembers)
		client.deliver(wire.KindAccept, allMembers)
		require.False(t, write.isDone, "members report this batch as unacknowledged until they have its certificate")
		client.certify(allMembers)
		write.requireApplied()
	}
}

func TestContendedWriteConflictsWithTheWinnerAtItsNextCoordinator(t *testing.T) {
	s := newScenario(t)
	loser := s.decideWrite(allMembers, "x", "base")
	winner, winningWrite := s.startWrite("012345", "x", "winner")
	submission := s.beginSlowPut(loser)
	submission.PreemptionLimit = 1
	write := loser.submit(submission)
	loser.deliver(wire.KindAccept, allMembers)
	require.ErrorIs(t, write.err, wire.ErrContended)

	winner.run(allMembers)
	winningWrite.requireApplied()
	write = loser.submit(submission)
	loser.run(allMembers)
	write.requireStatus(history.StatusConflict)
}

func TestCurrentVersionIncludesAWriteToAnotherPrefix(t *testing.T) {
	s := newScenario(t)
	writer := s.decideWrite(allMembers, "other/x", "acknowledged")
	reader := s.newClient()
	var version uint64
	options := ReadOptions{Query: history.Query{Kind: history.QueryList, Path: "listed/"}, WithCurrentVersion: true}
	reader.Read(options, func(result *ReadResult, err error) {
		require.NoError(t, err)
		version = result.Answer.Version
	})
	reader.deliver(wire.KindRead, allMembers)

	// A write that follows the first replies stays undecided, and does not delay the listing.
	writer.put("other/y", "later")
	writer.deliver(wire.KindAccept, "012345")
	reader.deliver(wire.KindRead, allMembers)
	require.EqualValues(t, 1, version)
}
