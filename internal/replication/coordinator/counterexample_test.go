package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Each test in this file is a schedule that loses data or gives a wrong answer
// if one rule is left out. journal/commit-rule.md lists them by the same names.

func TestSixRepliesNeverWait(t *testing.T) {
	s := newScenario(t)
	s.storeEarlierFastPathWrite("01236789", "x", "X")
	s.replaceMembers("9")
	s.revertMembers("01")

	client := s.newClient()
	write := client.put("y", "Y")
	client.run("0123459")
	require.ErrorIs(t, write.err, wire.ErrUnavailable)
	require.ErrorIs(t, write.err, errTooFewFragments)
	s.completeWrite(allMembers)
	s.requireContent(allMembers, "x", "X")
}

func TestSixRepliesDecideIfAllOthersAreJoining(t *testing.T) {
	s := newScenario(t)
	s.startWrite("01", "x", "X")
	s.crashMembers(allMembers)
	s.replaceMembers("6789")
	s.completeWrite(allMembers)
	s.requireContent(allMembers, "x", "")
}

func TestReadQuorumFive(t *testing.T) {
	s := newScenario(t)
	staleReader := s.newClient()
	s.replaceMembers("9")
	s.decideWrite("0123459", "x", "X")
	s.revertFirstMember()

	read := staleReader.get("x")
	staleReader.askOnly("06789")
	require.False(t, read.isDone)
	staleReader.group = s.group
	staleReader.run(allMembers)
	read.requireContent("X")
}

// decideTwoWrites decides x and y on the first seven members, which commit neither.
func decideTwoWrites(s *scenario) *testClient {
	client := s.decideWrite(firstSeven, "x", "X")
	write := client.put("y", "Y")
	client.deliver(wire.KindAccept, firstSeven)
	client.certify(firstSeven)
	write.requireApplied()
	return client
}

func TestShortCertificate(t *testing.T) {
	// With all replies, the fragments of y can be rebuilt, so its Accept would be valid without a certificate.
	for _, repliers := range []string{"0123789", allMembers} {
		s := newScenario(t)
		decideTwoWrites(s)
		second := s.newClient()
		second.put("z", "Z")
		second.prepare(repliers)
		second.deliver(wire.KindAccept, "0")

		s.completeWrite("0123789")
		s.requireContent(allMembers, "y", "Y")
	}
}

func TestOptionalCertificate(t *testing.T) {
	s := newScenario(t)
	s.decideWrite(firstSeven, "x", "X")
	s.replaceMembers("3456")
	s.getMember(0).store.SetReadError(kv.ErrFragmentUnreadable)
	s.startWrite("3456", "y", "Y")
	s.crashMembers("3456")

	s.completeWrite(lastSeven)
	require.Equal(t, uint64(1), s.getMember(3).replica.Inspect().MissingFragments, "x is kept, although only 4 of its fragments are readable")
}

func TestOptionalCertificateWithFragments(t *testing.T) {
	s := newScenario(t)
	s.decideWrite(firstSeven, "x", "X")
	for _, slot := range []string{"3", "4", "5", "6"} {
		s.replaceMembers(slot)
		s.startWrite(slot, "y", "Y")
	}

	s.completeWrite(lastSeven)
	s.requireContent(allMembers, "x", "X")
}

func TestMissingIsNotCovered(t *testing.T) {
	s := newScenario(t)
	first, _ := s.startWrite(firstSeven, "x", narrowContent)
	// Member 7 accepts x without its fragment, and a higher ballot then replaces its certificate.
	message := first.takeMessages(wire.KindAccept, "7")[0]
	accept := decodeRequest[wire.Accept](t, message)
	accept.Certified, accept.Batches[0] = 1, wire.BatchPayload{Encoded: accept.Batches[0].Encoded, WithoutFragments: true}
	require.Equal(t, wire.StatusOK, s.getMember(7).replica.Accept(accept).Status)
	higher := accept.Ballot
	higher.Counter++
	require.Equal(t, wire.StatusOK, s.getMember(7).replica.Certify(&wire.Certify{Ballot: higher}).Status)

	s.completeWrite("0123478")
	s.requireContent(allMembers, "x", narrowContent)
}

// stageBlob stores a staged blob on the first seven members, and returns the write that names it.
func stageBlob(s *scenario, path, content string) (*Submission, cluster.UniqueID) {
	blob := history.Blob{ID: cluster.NewIDSource(s.random.Uint64).NewID(), Size: int64(len(content))}
	fragments := erasure.Encode(blob.ID, 0, []byte(content))
	for slot := range parseSlots(firstSeven).All() {
		request := &wire.Stage{Epoch: s.group.Epoch, Address: wire.FragmentAddress{Blob: blob.ID, Slot: slot}, Fragment: fragments[slot]}
		require.Equal(s.t, wire.StatusOK, s.getMember(slot).replica.Stage(request))
	}
	submission := makeChange(history.Change{
		Kind: history.ChangePut, Path: path, Content: history.Content{Size: blob.Size, Staged: []history.Blob{blob}},
	})
	submission.ConfirmedEpoch = s.group.Epoch
	return submission, blob.ID
}

func TestStagedBlobExpires(t *testing.T) {
	s := newScenario(t)
	client := s.newClient()
	named, namedBlob := stageBlob(s, "named", "N")
	abandoned, abandonedBlob := stageBlob(s, "abandoned", "A")
	client.submit(named)
	client.submit(makeChange(history.Change{Kind: history.ChangeAbortBlob, Blob: namedBlob}))
	client.submit(makeChange(history.Change{Kind: history.ChangeAbortBlob, Blob: abandonedBlob}))
	late := client.submit(abandoned)
	client.run(allMembers)

	late.requireStatus(history.StatusBlobAborted)
	s.requireContent("012345", "named", "N")
	require.Zero(t, countFragments(s, abandonedBlob))
}

func TestStagedBlobCollectedWithBatch(t *testing.T) {
	s := newScenario(t)
	first := s.newClient()
	submission, blob := stageBlob(s, "x", "X")
	write := first.submit(submission)
	first.prepare(allMembers)
	first.deliver(wire.KindAccept, "012")
	s.completeWrite(allMembers)

	first.run(allMembers)
	require.ErrorIs(t, write.err, wire.ErrUnconfirmed)
	require.Equal(t, 7, countFragments(s, blob))
	first.Submit(submission, func(result history.Result, err error) { write.result, write.err = result, err })
	first.run(allMembers)
	write.requireApplied()
	require.Equal(t, 7, countFragments(s, blob))
	s.requireContent(allMembers, "x", "X")
}

func countFragments(s *scenario, blob cluster.UniqueID) (count int) {
	for slot := range cluster.AllSlots.All() {
		if _, err := replica.ReadFragment(s.getMember(slot).store, testAllocation, wire.FragmentAddress{Blob: blob, Slot: slot}); err == nil {
			count++
		}
	}
	return count
}

func TestShortcutUsesReplyState(t *testing.T) {
	leader := &leadership{ballot: cluster.Ballot{Epoch: 1, Counter: 5}, decided: history.Head{Version: 3}}
	rule := readRule{leadership: leader}
	for slot := range parseSlots("012345").All() {
		rule.addReply(slot, &wire.ReadReply{Promised: leader.ballot, Committed: 2, Tentative: makeTentative(3, 4)})
	}
	require.True(t, rule.isResolved())
	require.Equal(t, uint64(3), rule.version)
}

func TestShortcutBeforeDecision(t *testing.T) {
	s := newScenario(t)
	s.decideWrite(firstSeven, "x", "X")
	second := s.newClient()
	second.put("y", "Y")
	second.prepare(allMembers)
	read := second.get("x")
	second.askOnly(allMembers)
	require.False(t, read.isDone)
	second.run(allMembers)
	read.requireContent("X")
}

func TestShortcutAfterPreemption(t *testing.T) {
	s := newScenario(t)
	first := s.decideWrite(allMembers, "x", "old")
	s.decideWrite(lastSeven, "x", "new")
	read := first.get("x")
	first.run(allMembers)
	read.requireContent("new")
}

func TestMetadataOnlyCatchUp(t *testing.T) {
	s := newScenario(t)
	client, _ := s.startWrite("0", "x", "X")
	accept := decodeRequest[wire.Accept](t, client.takeMessages(wire.KindAccept, "1")[0])
	accept.Batches[0] = wire.BatchPayload{Encoded: accept.Batches[0].Encoded, WithoutFragments: true}
	require.Equal(t, wire.StatusInvalid, s.getMember(1).replica.Accept(accept).Status)
}

func TestJoiningAcceptsOldEpoch(t *testing.T) {
	s := newScenario(t)
	first, delayed := s.startWrite("0123", "x", "X")
	s.decideWrite(firstSeven, "x", "Y")
	s.wipeMembers("56")
	first.deliver(wire.KindAccept, "56789")
	require.False(t, delayed.isDone)
	require.Zero(t, s.getMember(5).replica.GetHead().Version)
}

func TestJoiningIsNotSilent(t *testing.T) {
	s := newScenario(t)
	s.decideWrite(firstSeven, "x", "X")
	s.replaceMembers("12")
	s.completeWrite(allMembers)
	require.Equal(t, uint64(2), s.getMember(0).replica.GetCommitted().Version, "x is kept")
}

func TestEpochFromRejection(t *testing.T) {
	s := newScenario(t)
	stale := s.newClient()
	s.replaceMembers("01")
	s.decideWrite(allMembers, "x", "X")
	s.revertFirstMember()

	write := stale.put("y", "Y")
	stale.run(allMembers)
	require.ErrorIs(t, write.err, wire.ErrUnavailable)
	stale.group = s.group
	write = stale.put("y", "Y")
	stale.run(allMembers)
	write.requireApplied()
	s.requireContent(allMembers, "x", "X")
}

func TestReplanInSameBallot(t *testing.T) {
	s := newScenario(t)
	client := s.newClient()
	client.put("x", "X")
	client.prepare(firstSeven)
	first := decodeRequest[wire.Accept](t, client.takeMessages(wire.KindAccept, "0")[0])
	// Late replies and a timeout must not produce a second chain under the ballot.
	client.deliver(wire.KindPrepare, "789")
	client.takeMessages(0, allMembers)
	client.advanceClock(stallTimeout)
	client.put("y", "Y")
	client.prepare(allMembers)
	second := decodeRequest[wire.Accept](t, client.takeMessages(wire.KindAccept, "0")[0])
	require.True(t, first.Ballot.IsBelow(second.Ballot))
}

func TestAcceptUndoesCommitted(t *testing.T) {
	s := newScenario(t)
	first, _ := s.startWrite("", "x", "old")
	s.decideWrite(firstSeven, "x", "new").deliver(wire.KindCommit, firstSeven)
	s.copyCommitted("9", "0")
	committed := s.getMember(9).replica.GetCommitted()

	reply := s.getMember(9).replica.Accept(decodeRequest[wire.Accept](t, first.takeMessages(wire.KindAccept, "9")[0]))
	require.Equal(t, wire.StatusSuperseded, reply.Status)
	require.Equal(t, committed, s.getMember(9).replica.GetHead())
}

func TestAbsenceProvesRollback(t *testing.T) {
	s := newScenario(t)
	first := s.newClient()
	submission := makePut("x", "X")
	submission.Operation.Conditions = []history.Condition{{Kind: history.ConditionAbsent, Path: "x"}}
	write := first.submit(submission)
	first.prepare(allMembers)
	first.deliver(wire.KindAccept, "012345")
	s.decideWrite(allMembers, "y", "Y")

	first.run(allMembers)
	write.requireApplied()
	require.Equal(t, uint64(1), write.result.Version, "the result is that of the kept batch")
}

func TestDecideWithoutCertificate(t *testing.T) {
	s := newScenario(t)
	client, write := s.startWrite(firstSeven, "x", "X")
	require.False(t, write.isDone)
	client.certify("012345")
	require.False(t, write.isDone)
	client.certify("6")
	write.requireApplied()
	s.completeWrite(lastSeven)
	s.requireContent(allMembers, "x", "X")
}

func TestRecoveryKeepsFastPathWriteOfEarlierRelease(t *testing.T) {
	s := newScenario(t)
	s.storeEarlierFastPathWrite(firstEight, "x", "X")
	s.revertMembers("01")
	s.completeWrite("0123489")
	s.requireContent("012389", "x", "X")
	s.requireContent(allMembers, "x", "X")
}

func TestDeleteAtUndo(t *testing.T) {
	s := newScenario(t)
	first, _ := s.startWrite(firstSeven, "x", "X")
	first.certify("0")
	second := s.newClient()
	second.put("y", "Y")
	second.prepare(lastSeven)
	second.deliver(wire.KindAccept, "56")

	s.completeWrite("0123789")
	s.completeWrite(allMembers)
	s.requireContent("012356", "x", "X")
}

func TestReadSkipsTentative(t *testing.T) {
	s := newScenario(t)
	writer := s.decideWrite(allMembers, "x", "X")
	reader := s.newClient()
	read := reader.get("x")
	reader.deliver(wire.KindRead, allMembers)
	require.False(t, read.isDone)
	writer.deliver(wire.KindCommit, allMembers)
	reader.deliver(wire.KindRead, allMembers)
	read.requireContent("X")
}

func TestJoiningVotesAtOnce(t *testing.T) {
	s := newScenario(t)
	s.decideWrite(allMembers, "x", "X")
	s.replaceMembers("01")
	client := s.newClient()
	write := client.put("y", "Y")
	client.run(firstSeven)
	require.ErrorIs(t, write.err, wire.ErrUnavailable)
	s.requireContent(allMembers, "x", "X")

	s = newScenario(t)
	s.decideWrite(firstSeven, "x", "X")
	s.replaceMembers("012")
	reader := s.newClient()
	read := reader.get("x")
	reader.askOnly("012789")
	require.False(t, read.isDone)
}

func TestReadQuorumFour(t *testing.T) {
	s := newScenario(t)
	s.decideWrite(firstSeven, "x", "X")
	s.revertFirstMember()
	reader := s.newClient()
	read := reader.get("x")
	reader.askOnly("0789")
	require.False(t, read.isDone)
	reader.run(allMembers)
	read.requireContent("X")
}

func TestLongestHistoryWins(t *testing.T) {
	s := newScenario(t)
	first := s.decideWrite(allMembers, "base", "B")
	first.deliver(wire.KindCommit, allMembers)
	first.put("x1", "X1")
	first.put("x2", "X2")
	first.deliver(wire.KindAccept, "0")
	s.decideWrite(lastSeven, "y", "Y")

	s.completeWrite(firstSeven)
	s.requireContent(allMembers, "y", "Y")
	s.requireContent(allMembers, "x1", "")
}

func TestRollbackBelowSeven(t *testing.T) {
	s := newScenario(t)
	s.decideWrite(firstSeven, "x", "X")
	s.revertFirstMember()
	s.completeWrite("0123789")
	s.requireContent(allMembers, "x", "X")
}

func TestNoClipping(t *testing.T) {
	s := newScenario(t)
	first := s.decideWrite(allMembers, "base", "B")
	first.deliver(wire.KindCommit, allMembers)
	first.putEmpty("x1")
	first.putEmpty("x2")
	first.deliver(wire.KindAccept, "0")
	require.Equal(t, uint64(3), s.getMember(0).replica.GetHeader().Certificate.Version)

	s.decideWrite(lastSeven, "y", "Y").deliver(wire.KindCommit, lastSeven)
	s.copyCommitted("0", "3")
	require.Equal(t, uint64(1), s.getMember(0).replica.GetHeader().Certificate.Version)
}

func TestAnyCertificateKeeps(t *testing.T) {
	s := newScenario(t)
	first := s.newClient()
	first.putEmpty("x")
	first.prepare(firstSeven)
	first.deliver(wire.KindAccept, "456")
	s.decideWrite("0123789", "y", "Y")

	s.completeWrite(firstSeven)
	s.requireContent(allMembers, "y", "Y")
}

func TestCopyTruncatesTail(t *testing.T) {
	s := newScenario(t)
	first := s.decideWrite(allMembers, "base", "B")
	first.deliver(wire.KindCommit, allMembers)
	first.put("x", "X")
	write := first.put("y", "Y")
	first.deliver(wire.KindAccept, firstSeven)
	first.certify(firstSeven)
	write.requireApplied()
	source := s.getMember(6).replica
	require.True(t, source.Commit(s.getMember(6).loadTail(t)[0].GetHead()))
	s.copyCommitted("01", "6")

	s.completeWrite("0123789")
	s.requireContent(allMembers, "y", "Y")
}

func TestDecodeIgnoresBlobID(t *testing.T) {
	s := newScenario(t)
	writer := s.decideWrite(allMembers, "x", makeContent("a"))
	writer.put("x", makeContent("b"))
	writer.deliver(wire.KindAccept, allMembers)
	writer.takeMessages(wire.KindCommit, lastSeven)
	writer.deliver(wire.KindCommit, "012")
	s.requireContent("012345", "x", makeContent("b"))
}
