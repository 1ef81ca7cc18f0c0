package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func (s *scenario) requireUndecidable(slots string) {
	s.t.Helper()
	client := s.newClient()
	write, read := client.put("unrelated", "content"), client.get("x")
	client.run(slots)
	require.ErrorIs(s.t, write.err, errTooFewFragments)
	require.ErrorIs(s.t, read.err, wire.ErrUnavailable)
}

// storeEarlierFastPathWrite leaves a write on eight receivers, which a coordinator of an earlier release has then acknowledged.
func (s *scenario) storeEarlierFastPathWrite(receivers, path, content string) {
	require.Len(s.t, receivers, len(firstEight))
	s.startWrite(receivers, path, content)
}

// startDeletion starts to delete x, which it first writes. All members prepare, and only receivers accept.
func (s *scenario) startDeletion(receivers string) (*testClient, *testWrite) {
	s.decideWrite(allMembers, "x", "X").deliver(wire.KindCommit, allMembers)
	client := s.newClient()
	deletion := client.submit(makeChange(history.Change{Kind: history.ChangeDelete, Path: "x"}))
	client.prepare(allMembers)
	client.deliver(wire.KindAccept, receivers)
	return client, deletion
}

func TestFastPathWriteSurvivesOldDisks(t *testing.T) {
	for _, test := range []struct{ oldDisks, reachable string }{
		{"01", firstSeven}, {"012", "01234567"}, {"0123", firstSeven}, {"0123", "012345678"},
	} {
		s := newScenario(t)
		_, write := s.startWrite(allMembers, "x", "X")
		write.requireApplied()
		s.revertMembers(test.oldDisks)
		s.completeWrite(test.reachable)
		s.requireContent(allMembers, "x", "X")
	}
}

func TestWriteOnFewerThanTenMembersSurvivesOldDisks(t *testing.T) {
	for _, test := range []struct{ holders, oldDisks, reachable string }{
		{firstEight, "012", allMembers}, {firstEight, "012", "01234589"}, {"012345678", "0123", allMembers}, {firstSeven, "012", allMembers},
	} {
		s := newScenario(t)
		s.decideWrite(test.holders, "x", "X")
		s.revertMembers(test.oldDisks)
		s.completeWrite(test.reachable)
		s.requireContent(allMembers, "x", "X")
	}
}

func TestFastPathNeedsAllMembers(t *testing.T) {
	client, write := newScenario(t).startWrite("012345678", "x", "X")
	require.False(t, write.isDone)
	client.deliver(wire.KindAccept, "9")
	write.requireApplied()
}

func TestWriteSurvivesTwoImagesFromAfterItsPrepare(t *testing.T) {
	s := newScenario(t)
	client, write := s.startWrite("", "x", "X")
	firstImage, secondImage := s.getMember(0).store.Clone(), s.getMember(1).store.Clone()
	client.deliver(wire.KindAccept, allMembers)
	write.requireApplied()

	s.getMember(0).restart(firstImage)
	s.getMember(1).restart(secondImage)
	s.requireContent(firstSeven, "x", "X")
}

func TestDeletionOnSevenMembersSurvivesTwoOldDisks(t *testing.T) {
	for _, reachable := range []string{"0123789", allMembers} {
		s := newScenario(t)
		_, deletion := s.startDeletion(firstSeven)
		deletion.requireApplied()
		s.revertMembers("01")
		reader := s.newClient()
		read := reader.get("x")
		reader.askOnly("012789")
		require.False(t, read.isDone, "one of these six members has the deletion")
		s.requireContent(reachable, "x", "")
	}
}

func TestPutWithTwoReachableHoldersIsNotRolledBack(t *testing.T) {
	s := newScenario(t)
	s.decideWrite(firstSeven, "x", "X")
	s.revertMembers("01")
	s.completeWrite("0123789")
	reader := s.newClient()
	read := reader.get("x")
	reader.run(allMembers)
	require.ErrorIs(t, read.err, wire.ErrUnavailable)
}

func TestWriteSurvivesTransientWrongChecksumsBesideOldDisk(t *testing.T) {
	s := newScenario(t)
	_, write := s.startWrite(allMembers, "x", "acknowledged")
	write.requireApplied()
	s.requireSurvivalOfWrongChecksums()

	s = newScenario(t)
	s.storeNarrowBatch(allMembers, "x", "acknowledged")
	s.requireSurvivalOfWrongChecksums()
}

func (s *scenario) requireSurvivalOfWrongChecksums() {
	s.revertFirstMember()
	for slot := range parseSlots("1234").All() {
		s.getMember(slot).store.SetReadError(kv.ErrFragmentDamaged)
	}
	other := s.newClient()
	other.putEmpty("y")
	other.prepare(allMembers)
	for slot := range parseSlots("1234").All() {
		s.getMember(slot).store.SetReadError(nil)
	}
	other.run(allMembers)
	s.requireContent(allMembers, "x", "acknowledged")
}

func TestMembersThatLostTheirPromiseDecideNothingForALowerBallot(t *testing.T) {
	s := newScenario(t)
	lower, deletion := s.startDeletion("23456")
	firstImage, secondImage := s.getMember(0).store.Clone(), s.getMember(1).store.Clone()
	higher := s.newClient()
	higher.put("y", "Y")
	higher.prepare("0156789")
	s.getMember(0).restart(firstImage)
	s.getMember(1).restart(secondImage)
	lower.deliver(wire.KindAccept, "01")
	require.False(t, deletion.isDone, "the higher ballot is rolling the deletion back")
}

func TestVotesOfEarlierRunsDoNotUndoABatchThatARecoveryKept(t *testing.T) {
	s := newScenario(t)
	s.startDeletion("23456")
	firstImage, secondImage := s.getMember(0).store.Clone(), s.getMember(1).store.Clone()
	lower, higher := s.newClient(), s.newClient()
	lower.put("y", "Y")
	higher.put("z", "Z")
	higher.deliver(wire.KindPrepare, "01")
	s.getMember(0).restart(firstImage)
	s.getMember(1).restart(secondImage)
	lower.prepare(firstSeven)
	lower.deliver(wire.KindAccept, firstSeven)
	require.EqualValues(t, 2, lower.GetKnownVersion(), "the deletion is decided")

	higher.run(allMembers)
	s.requireContent(allMembers, "x", "")
}

func TestFastPathBatchProtectsItsUncertifiedParent(t *testing.T) {
	s := newScenario(t)
	client := s.decideWrite(allMembers, "base", "B")
	client.deliver(wire.KindCommit, allMembers)
	client.put("narrow", narrowContent)
	narrowAccepts := client.takeMessages(wire.KindAccept, allMembers)
	parent := client.put("x", "X")
	for _, message := range narrowAccepts {
		client.deliverMessage(message)
	}
	client.advanceClock(maxCertifyDelay)
	client.put("y", "Y")
	client.deliver(wire.KindAccept, allMembers)
	parent.requireApplied()
	s.revertMembers("01")
	s.requireContent(firstSeven, "x", "X")
}

func TestTenRestartedMembersRollBackBelowSixHolders(t *testing.T) {
	s := newScenario(t)
	s.startWrite("01234", "x", "X")
	s.crashMembers(allMembers)
	s.completeWrite(allMembers)
	s.requireContent(allMembers, "x", "")
}

func TestRestartOfMembersCostsOneBallotAndIsNoPreemption(t *testing.T) {
	for _, isMapCurrent := range []bool{false, true} {
		s := newScenario(t)
		client := s.decideWrite(allMembers, "x", "X")
		client.run(allMembers)
		s.crashMembers("01234")
		if isMapCurrent {
			client.runIDs = s.newClient().runIDs
		}
		submission := makePut("y", "Y")
		submission.PreemptionLimit = 1
		write := client.submit(submission)
		client.run(allMembers)
		write.requireApplied()
		require.EqualValues(t, 2, client.termCount)
		require.Equal(t, !isMapCurrent, submission.IsRepeated())
	}
}

// The controllers supersede a second process only after four other members have the epoch of the first change.
func TestSupersededProcessesAcknowledgeNoUnreadableWrite(t *testing.T) {
	s := newScenario(t)
	outdated := s.newClient()
	s.replaceMembers("0")
	first := outdated.put("x", "acknowledged")
	outdated.run(firstSeven)
	first.requireApplied()
	s.completeWrite(allMembers)
	s.requireContent(allMembers, "x", "acknowledged")

	s = newScenario(t)
	outdated = s.newClient()
	s.replaceMembers("0")
	for slot := range parseSlots("6789").All() {
		s.getMember(slot).replica.RaisePromiseToEpoch(s.group.Epoch)
	}
	s.replaceMembers("1")
	second := outdated.put("x", "refused")
	outdated.run(firstSeven)
	require.ErrorIs(t, second.err, wire.ErrUnavailable)
}
