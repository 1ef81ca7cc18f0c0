package coordinator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func requireConverged(s *scenario) {
	s.t.Helper()
	expected := s.getMember(0).replica.Inspect()
	for slot := range cluster.AllSlots.All() {
		actual := s.getMember(slot).replica.Inspect()
		require.Equal(s.t, expected.Committed, actual.Committed)
		require.Equal(s.t, expected.StateDigest, actual.StateDigest)
		require.Zero(s.t, actual.TentativeBatches)
		require.True(s.t, actual.Voting)
	}
}

func TestRecoveryCompletesAtSixAndRollsBackBelow(t *testing.T) {
	for holderCount := 1; holderCount < cluster.MemberCount; holderCount++ {
		t.Run(fmt.Sprint(holderCount), func(t *testing.T) {
			s := newScenario(t)
			s.startWrite(allMembers[:holderCount], "x", "X")
			partial := s.getMember(0).loadTail(t)[0]
			s.crashMembers(allMembers)
			s.completeWrite(allMembers)

			requireConverged(s)
			page := s.getMember(9).replica.FetchHistory(&wire.FetchHistory{})
			last, err := history.ParseBatch(page.Batches[len(page.Batches)-1])
			require.NoError(t, err)
			if holderCount >= cluster.DataCount {
				require.Empty(t, last.Undone)
				require.Equal(t, cluster.MemberCount, countFragments(s, partial.InlineBlobs[0].ID))
				s.requireContent("456789", "x", "X")
			} else {
				require.Equal(t, []cluster.UniqueID{partial.ID}, last.Undone)
				require.Zero(t, countFragments(s, partial.InlineBlobs[0].ID))
				s.requireContent(allMembers, "x", "")
			}
		})
	}
}

func TestRecoveryRollsBackBatchWithDamagedSixthFragment(t *testing.T) {
	for damaged, expected := range map[string]string{"012": "X", "0123": ""} {
		s := newScenario(t)
		s.startWrite("012345", "x", "X")
		blob := s.getMember(0).loadTail(t)[0].InlineBlobs[0].ID
		for slot := range parseSlots(damaged).All() {
			store := s.getMember(slot).store
			require.True(t, store.CorruptFragment(makeExtraKey(blob, slot)))
			if slot < 3 {
				require.True(t, store.CorruptFragment(replica.MakeFragmentKey(testAllocation, wire.FragmentAddress{Blob: blob, Slot: slot})))
			}
		}
		s.completeWrite(allMembers)
		requireConverged(s)
		s.requireContent("012345", "x", expected)
		s.requireContent(allMembers, "x", expected)
	}
}

func TestRecoveryEndsWithDamagedFragmentAndThreeJoiningMembers(t *testing.T) {
	s := newScenario(t)
	s.startWrite("012345", "x", "X")
	holder := s.getMember(0)
	require.True(t, holder.store.CorruptFragment(replica.MakeFragmentKey(testAllocation, wire.FragmentAddress{
		Blob: holder.loadTail(t)[0].InlineBlobs[0].ID, Slot: holder.replica.GetHeader().Slot,
	})))
	s.replaceMembers("789")
	s.completeWrite(allMembers)
	requireConverged(s)
}

func TestFailedRecoveriesDoNotLengthenTheTailWithoutLimit(t *testing.T) {
	s := newScenario(t)
	for range 2 * wire.MaxTailBatches {
		s.startWrite("012345", "x", "X")
	}
	require.Len(t, s.getMember(0).loadTail(t), wire.MaxRecoveryBatches)
	s.completeWrite(allMembers)
	requireConverged(s)
	s.requireContent(allMembers, "x", "X")
}

func TestMembersAtTheUndoneLimitResumeAfterACommit(t *testing.T) {
	s := newScenario(t)
	for range 3 * wire.MaxUndoneBatches {
		s.startWrite("01234", "x", "X")
	}
	// The member retains the fragments of one batch more than the limit. Empty batches have displaced that one from the tail.
	member := s.getMember(0)
	require.Equal(t, wire.MaxUndoneBatches+1, member.replica.GetHeader().CountUndone())
	require.Len(t, member.loadTail(t), 1)
	require.Empty(t, member.loadTail(t)[0].InlineBlobs)
	client := s.newClient()
	client.Recover(func(err error) { require.NoError(t, err) })
	client.run(allMembers)
	require.Zero(t, s.getMember(0).replica.GetHeader().CountUndone())
	s.completeWrite(firstSeven)
}

func TestMemberAtTheUndoneLimitRefusesFragments(t *testing.T) {
	s := newScenario(t)
	member := s.getMember(0)
	// These coordinators have no reply from the member, so their batches keep their fragments.
	sendWrite := func() wire.Status {
		client := s.newClient()
		client.put("x", "X")
		client.prepare(lastSeven)
		return member.replica.Accept(decodeRequest[wire.Accept](t, client.takeMessages(wire.KindAccept, "0")[0])).Status
	}
	for range wire.MaxUndoneBatches + 1 {
		require.Equal(t, wire.StatusOK, sendWrite())
	}
	require.Equal(t, wire.StatusBacklogged, sendWrite())
	require.Equal(t, wire.MaxUndoneBatches, member.replica.GetHeader().CountUndone())
}

func TestWriterGetsPastTheUndoneLimitWithoutAMembersRecovery(t *testing.T) {
	s := newScenario(t)
	for range 3 * wire.MaxUndoneBatches {
		s.startWrite("01234", "x", "X")
	}
	s.completeWrite(firstSeven)
	require.Zero(t, s.getMember(0).replica.GetHeader().CountUndone())
}

func TestMemberInAnotherSlotAnswersOldAcceptWithItsEpoch(t *testing.T) {
	s := newScenario(t)
	client, _ := s.startWrite("", "x", "X")
	member := s.getMember(0)
	member.replica.SetMembership(replica.Membership{Slot: 1, JoinEpoch: 3})
	reply := member.replica.Accept(decodeRequest[wire.Accept](t, client.takeMessages(wire.KindAccept, "0")[0]))
	require.Equal(t, wire.StatusPreempted, reply.Status)
	require.Equal(t, cluster.Epoch(3), reply.Promised.Epoch)
}

func TestWriteWithoutInlineFragmentsTakesOneRound(t *testing.T) {
	s := newScenario(t)
	client := s.decideWrite(allMembers, "x", "X")
	write := client.submit(makeChange(history.Change{Kind: history.ChangeDelete, Path: "x"}))
	client.deliver(wire.KindAccept, lastSeven)
	write.requireApplied()
}

func TestCertifiedPathStartsAtOnceForThreeSlowMembers(t *testing.T) {
	s := newScenario(t)
	client := s.decideWrite(allMembers, "x", "X")
	client.setHealth("789", wire.HealthSlow)
	write := client.put("y", "Y")
	client.deliver(wire.KindAccept, firstSeven)
	client.deliver(wire.KindCertify, firstSeven)
	write.requireApplied()
}

func TestDecidedBatchIsRetainedOnlyBrieflyForSlowMembers(t *testing.T) {
	for health, expectedAge := range map[wire.Health]time.Duration{wire.HealthUp: maxRetainedAge, wire.HealthSlow: maxSlowRetainedAge} {
		client := newScenario(t).decideWrite(allMembers, "x", "X")
		client.health[8], client.health[9] = wire.HealthSlow, health
		write := client.put("y", "Y")
		client.deliver(wire.KindAccept, firstEight)
		client.deliver(wire.KindCertify, firstEight)
		write.requireApplied()

		client.advanceClock(expectedAge - 1)
		require.False(t, client.IsIdle(), "health %d", health)
		client.advanceClock(1)
		require.True(t, client.IsIdle(), "health %d", health)
	}
}

func TestConcurrentWritesShareBatches(t *testing.T) {
	s := newScenario(t)
	client := s.decideWrite(allMembers, "x", "X")
	var writes []*testWrite
	for i := range 100 {
		writes = append(writes, client.put(fmt.Sprint(i), "content"))
	}
	client.run(allMembers)
	for _, write := range writes {
		write.requireApplied()
	}
	require.Equal(t, uint64(1+maxUndecidedBatches+1), client.GetKnownVersion())
	require.True(t, client.IsIdle())
}

func TestBatchesOfABusyAllocationAreSpreadOverTheDecisionTime(t *testing.T) {
	const decisionTime = 4 * time.Millisecond
	s := newScenario(t)
	client := s.decideWrite(allMembers, "x", "X")
	client.term.decisionTime = decisionTime
	for i := range 100 {
		client.put(fmt.Sprint(i), "content")
	}
	require.Len(t, client.term.getUndecided(), unpacedBatches)

	client.advanceClock(decisionTime / pacedBatches)
	undecided := client.term.getUndecided()
	require.Len(t, undecided, unpacedBatches+1)
	require.Len(t, undecided[unpacedBatches].submissions, 100-unpacedBatches)
}

func TestOverlappingWritesConflict(t *testing.T) {
	s := newScenario(t)
	client := s.decideWrite(allMembers, "x", "X")
	first, second := client.put("x", "first"), client.put("x", "second")
	client.run(allMembers)
	first.requireApplied()
	second.requireStatus(history.StatusConflict)
}

func TestSequentialWritesOfTwoCoordinatorsNeverConflict(t *testing.T) {
	s := newScenario(t)
	clients := []*testClient{s.newClient(), s.newClient()}
	for i := range 6 {
		write := clients[i%2].put("x", fmt.Sprint(i))
		clients[i%2].run(allMembers)
		write.requireApplied()
	}
	s.requireContent(allMembers, "x", "5")
}

func TestPreemptionWithoutAQuorumDoesNotExtendTheTimeout(t *testing.T) {
	s := newScenario(t)
	client := s.decideWrite(allMembers, "x", "X")
	client.run(allMembers)
	write, start := client.put("y", "Y"), client.now
	client.advanceClock(3 * time.Second)
	// Another coordinator fences the 4 members that are left, and they refuse the Accept.
	rival := s.newClient()
	rival.put("z", "Z")
	rival.deliver(wire.KindPrepare, "0123")
	for ; client.now < start+5*time.Second; client.advanceClock(retryInterval) {
		client.deliver(0, "0123")
	}
	require.ErrorIs(t, write.err, wire.ErrOutcomeUnknown)
}

func TestWriteIsRefusedWithFourMembersDown(t *testing.T) {
	s := newScenario(t)
	client := s.decideWrite(allMembers, "x", "X")
	client.run(allMembers)
	for slot := range parseSlots("6789").All() {
		client.health[slot] = wire.HealthDown
	}
	write := client.put("y", "Y")
	for end := client.now + 2*refusalDelay; client.now < end; client.advanceClock(retryInterval) {
		for _, message := range client.takeMessages(0, "6789") {
			message.done(errors.New("connection refused"))
		}
		require.Empty(t, client.takeMessages(wire.KindAccept, allMembers))
		client.deliver(0, "012345")
	}
	require.ErrorIs(t, write.err, wire.ErrUnavailable)
	require.ErrorContains(t, write.err, "needs 7 of 10 nodes and has 6 (node ID 7: connection refused;")
	s.requireContent("012345", "x", "X")
}

func TestSentWriteWithoutQuorumHasUnknownOutcome(t *testing.T) {
	s := newScenario(t)
	client, write := s.startWrite("012345", "x", "X")
	client.advanceClock(5 * time.Second)
	require.ErrorIs(t, write.err, wire.ErrOutcomeUnknown)
	require.NotErrorIs(t, write.err, wire.ErrUnavailable)
}

func TestRevokedKeyGetsPermissionError(t *testing.T) {
	s := newScenario(t)
	client := s.decideWrite(allMembers, "x", "X")
	client.run(allMembers)
	client.isDenied = true
	write, read := client.put("y", "Y"), client.get("x")
	client.run(allMembers)
	require.ErrorIs(t, write.err, wire.ErrPermission)
	require.ErrorIs(t, read.err, wire.ErrPermission)
}

func TestWithdrawReportsWhetherWriteWasSent(t *testing.T) {
	s := newScenario(t)
	client := s.newClient()
	queued := client.put("x", "X")
	require.True(t, client.Withdraw(queued.submission))
	require.False(t, queued.submission.MayBeApplied())

	client, sent := s.startWrite("0", "y", "Y")
	require.True(t, client.Withdraw(sent.submission))
	require.True(t, sent.submission.MayBeApplied())
	client.run(allMembers)
	require.False(t, sent.isDone)
	require.False(t, client.Withdraw(sent.submission))
}

func TestFullDisksRefuseDataAndAllowDeletes(t *testing.T) {
	s := newScenario(t)
	setSpaceLevel := func(level kv.SpaceLevel) {
		for slot := range parseSlots("0123").All() {
			s.getMember(slot).store.SetSpaceLevel(level)
		}
	}
	client := s.decideWrite(allMembers, "x", "X")
	setSpaceLevel(kv.SpaceLow)
	client.put("y", "Y")
	client.run(allMembers)

	setSpaceLevel(kv.SpaceReserved)
	refused, deletion := client.put("z", "Z"), client.submit(makeChange(history.Change{Kind: history.ChangeDelete, Path: "x"}))
	client.run(allMembers)
	require.ErrorIs(t, refused.err, wire.ErrNoSpace)
	deletion.requireApplied()

	setSpaceLevel(kv.SpaceAvailable)
	resumed := client.put("z", "Z")
	client.run(allMembers)
	resumed.requireApplied()
}

func TestStagingOnReplacedMemberDoesNotCount(t *testing.T) {
	s := newScenario(t)
	submission, _ := stageBlob(s, "x", "X")
	s.replaceMembers("0")
	client := s.newClient()
	write := client.submit(submission)
	client.run(allMembers)
	require.ErrorIs(t, write.err, wire.ErrUnconfirmed)
}

func TestReadRecoversTailOfCrashedWriter(t *testing.T) {
	s := newScenario(t)
	s.startWrite("01234567", "x", "X")
	s.requireContent(allMembers, "x", "X")
}

func TestLaterBatchesDoNotDelayARead(t *testing.T) {
	var rule readRule
	for slot := range parseSlots("012345").All() {
		rule.addReply(slot, &wire.ReadReply{Tentative: makeTentative(1)})
	}
	require.False(t, rule.isResolved())
	rule.addReply(0, &wire.ReadReply{Committed: 1, Tentative: makeTentative(2)})
	require.True(t, rule.isResolved())
}

func TestFileWithFiveFragmentsIsUnavailable(t *testing.T) {
	s := newScenario(t)
	s.decideWrite(allMembers, "x", "old")
	s.decideWrite(firstSeven, "x", "new").deliver(wire.KindCommit, firstSeven)
	s.completeWrite(lastSeven)
	client := s.newClient()
	read := client.get("x")
	client.run("23456789")
	require.ErrorIs(t, read.err, wire.ErrUnavailable)
}

func TestStateTransferReplacesStateAndKeepsPromise(t *testing.T) {
	s := newScenario(t)
	s.decideWrite(allMembers, "x", "X").deliver(wire.KindCommit, allMembers)
	s.startWrite("9", "undone", "U")
	target := s.getMember(9)
	promised, undoneBlob := target.replica.GetHeader().Promised, target.loadTail(t)[0].InlineBlobs[0].ID
	s.decideWrite(firstSeven, "y", "Y").run(firstSeven)

	transfer := s.getMember(0).replica.OpenStateTransfer()
	defer transfer.Close()
	require.True(t, target.replica.BeginStateTransfer(transfer.State))
	target.store.Sync()
	s.crashMembers("9")
	require.Equal(t, wire.StatusNotReady, target.replica.Inspect().Status)
	require.False(t, target.replica.BeginStateTransfer(history.State{}))
	require.True(t, target.replica.BeginStateTransfer(transfer.State))
	var after []byte
	for entries := transfer.ReadPage(after, 1); len(entries) > 0; entries = transfer.ReadPage(after, 1) {
		storePage(t, target.replica, &replica.StateTransferPage{After: after, Entries: entries})
		after = entries[0].Key
	}
	storePage(t, target.replica, &replica.StateTransferPage{After: after, IsLast: true})
	require.NoError(t, target.replica.FinishStateTransfer())

	require.Equal(t, promised, target.replica.GetHeader().Promised)
	require.Equal(t, uint64(1), target.replica.Inspect().MissingFragments)
	require.Zero(t, countFragments(s, undoneBlob))
	s.completeWrite(allMembers)
	requireConverged(s)
	s.requireContent("456789", "x", "X")
}

func TestWithdrawnWriteInUnsentBatchMayBeApplied(t *testing.T) {
	s := newScenario(t)
	client, write := s.startWrite("", "x", "X")
	for _, message := range client.takeMessages(wire.KindAccept, allMembers) {
		message.done(wire.ErrNotSent)
	}
	require.True(t, client.Withdraw(write.submission))
	require.True(t, write.submission.MayBeApplied())
}

func TestWriteThatLosesItsFirstBallotConflictsWithTheWinner(t *testing.T) {
	for name, isRejected := range map[string]bool{"Prepare is rejected": true, "Prepare is promised": false} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			loser, winner := s.newClient(), s.newClient()
			losingWrite, winningWrite := loser.put("x", "loser"), winner.put("x", "winner")
			s.startLogClock(loser)
			// The overlap exceeds the travel time of a request in run.
			loser.advanceClock(2 * retryInterval)
			if isRejected {
				winner.deliver(wire.KindPrepare, "012345")
			}
			loser.deliver(wire.KindPrepare, "012345")
			winner.run(allMembers)
			winningWrite.requireApplied()

			loser.run(allMembers)
			losingWrite.requireStatus(history.StatusConflict)
			s.requireContent(allMembers, "x", "winner")
		})
	}
}

func TestWriteThatLosesItsFirstBallotDoesNotConflictWithAnEarlierWrite(t *testing.T) {
	s := newScenario(t)
	s.decideWrite(firstSeven, "x", "earlier")
	later, other := s.newClient(), s.newClient()
	write := later.put("x", "later")
	other.put("y", "Y")
	other.deliver(wire.KindPrepare, allMembers)
	later.deliver(wire.KindPrepare, "456789")

	later.run(allMembers)
	write.requireApplied()
}

func TestWritesConflictAtTheVersionOfARolledBackBatch(t *testing.T) {
	s := newScenario(t)
	s.startWrite("01", "y", "Y")
	client := s.newClient()
	first, second := client.put("x", "first"), client.put("x", "second")
	client.run(allMembers)
	first.requireApplied()
	second.requireStatus(history.StatusConflict)
}

func TestLateRepliesDoNotExtendTheStallTimeout(t *testing.T) {
	s := newScenario(t)
	client := s.decideWrite(allMembers, "x", "X")
	first, second := client.put("y", "Y"), client.put("z", "Z")
	accepts := client.takeMessages(wire.KindAccept, allMembers)
	client.advanceClock(2 * time.Second)
	for _, message := range accepts[:cluster.MemberCount] {
		client.deliverMessage(message)
	}
	first.requireApplied()
	client.advanceClock(stallTimeout - 2*time.Second)
	require.ErrorIs(t, second.err, wire.ErrOutcomeUnknown)
}

func TestAcceptThatEveryMemberRefusedIsNoCopy(t *testing.T) {
	s := newScenario(t)
	client := s.decideWrite(allMembers, "x", "X")
	s.completeWrite(allMembers)
	write := client.put("y", "Y")
	client.run(allMembers)
	write.requireApplied()
	require.False(t, write.submission.IsRepeated())
}

func TestQuorumOfOldPromisesDoesNotRestartTheStallTimeout(t *testing.T) {
	s := newScenario(t)
	client := s.newClient()
	write := client.put("x", "X")
	client.deliver(wire.KindPrepare, "012345")
	client.advanceClock(2 * time.Second)
	for _, message := range client.takeMessages(wire.KindPrepare, "6789") {
		message.done(wire.ErrNotSent)
		client.advanceClock(retryInterval)
		client.deliver(wire.KindPrepare, "6")
	}
	client.advanceClock(stallTimeout - client.now)
	require.ErrorIs(t, write.err, wire.ErrOutcomeUnknown)
}

func TestOnlyTheHeadOfAStateTransferIsKnownToBeDecided(t *testing.T) {
	s := newScenario(t)
	s.completeWrite(firstSeven)
	source, straggler := s.getMember(0).replica, s.getMember(9).replica
	_, isDecided := straggler.GetStateTransferHead()
	require.False(t, isDecided)

	require.True(t, straggler.BeginStateTransfer(source.GetHeader().State))
	head, isDecided := straggler.GetStateTransferHead()
	require.True(t, isDecided)
	require.Equal(t, source.GetCommitted(), head)

	s.startWrite("0", "y", "Y")
	source.DiscardState()
	_, isDecided = source.GetStateTransferHead()
	require.False(t, isDecided, "the head is tentative")
}
