package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestSpareRequestsHideTwoSilentMembers(t *testing.T) {
	s := newScenario(t)
	s.decideWrite(allMembers, "x", "X").deliver(wire.KindCommit, allMembers)
	reader := s.newClient()
	reader.sendsSpares = true
	read := reader.get("x")
	reader.deliver(wire.KindRead, "234567")
	read.requireContent("X")
	require.Empty(t, reader.takeMessages(wire.KindRead, "89"))
}

func TestLaterCommitRaisesReadVersionOnlyToCandidate(t *testing.T) {
	var rule readRule
	for slot := range parseSlots("012345").All() {
		rule.addReply(slot, &wire.ReadReply{Committed: 4, Tentative: makeTentative(5), AnswerVersion: 4})
	}
	require.False(t, rule.isResolved())
	rule.addReply(0, &wire.ReadReply{Committed: 4, Tentative: makeTentative(5), AnswerVersion: 9})
	require.True(t, rule.isResolved())
	require.Equal(t, uint64(5), rule.version)
}

func TestMemberThatCommittedCandidateCountsAsHolder(t *testing.T) {
	var rule readRule
	for slot := range parseSlots("012345").All() {
		reply := &wire.ReadReply{RunID: witnessRunID}
		if slot < 2 {
			reply.Tentative = makeTentative(1)
		}
		rule.addReply(slot, reply)
	}
	rule.addReply(6, &wire.ReadReply{RunID: witnessRunID, Committed: 1, AnswerVersion: 1})
	require.Equal(t, uint64(1), rule.version)
}

func TestAnswerWithMostFragmentsIsChosen(t *testing.T) {
	older, newer := cluster.UniqueID{Origin: 1, Sequence: 1}, cluster.UniqueID{Origin: 1, Sequence: 2}
	var rule readRule
	for slot := range parseSlots("0123456").All() {
		reply := &wire.ReadReply{Committed: 1, AnswerVersion: 1, Answer: []byte{1}, Blob: older, Fragment: []byte{1}}
		if slot == 0 {
			reply.AnswerVersion, reply.Blob = 2, newer
		}
		rule.addReply(slot, reply)
	}
	require.Equal(t, older, rule.chooseAnswer(cluster.UniqueID{}).Blob)
	require.Equal(t, newer, rule.chooseAnswer(newer).Blob)
	rule.version = 2
	require.Equal(t, newer, rule.chooseAnswer(older).Blob)
}

func TestWaitingReadsShareOneRecovery(t *testing.T) {
	s := newScenario(t)
	s.startWrite("01234567", "x", "X")
	reader := s.newClient()
	var reads []*testRead
	for range 50 {
		reads = append(reads, reader.get("x"))
	}
	reader.run(allMembers)
	for _, read := range reads {
		read.requireContent("X")
	}
	require.Equal(t, uint64(1), reader.termCount)
}

func TestNewBallotPostponesRecoveryOfRead(t *testing.T) {
	env := newScenario(t).newClient().env
	var schedule recoverySchedule
	require.False(t, schedule.claimIfDue(env, cluster.Ballot{Counter: 1}, 0, 0))
	require.False(t, schedule.claimIfDue(env, cluster.Ballot{Counter: 2}, time.Second, 0))
	require.True(t, schedule.claimIfDue(env, cluster.Ballot{Counter: 2}, 2*time.Second, 0))
	require.False(t, schedule.claimIfDue(env, cluster.Ballot{Counter: 2}, 3*time.Second, 0))
}

// witnessRunID is the run of each member in the results of makeTentative.
const witnessRunID = 1

func makeTentative(versions ...uint64) (batches []wire.TentativeBatch) {
	for _, version := range versions {
		witnesses := cluster.RunIDs(slices.Repeat([]cluster.RunID{witnessRunID}, cluster.MemberCount))
		batches = append(batches, wire.TentativeBatch{Head: history.Head{Version: version}, Witnesses: witnesses})
	}
	return batches
}
