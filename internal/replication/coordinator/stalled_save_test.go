package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// stalledSaveCase describes what happens between the start of the second save and its submission.
type stalledSaveCase struct {
	downSlots, restartedSlots string
	isRecovered, readsBase    bool
}

var stalledSaveCases = map[string]stalledSaveCase{
	"all members run":           {},
	"one member is down":        {downSlots: "9"},
	"three members are down":    {downSlots: "789"},
	"one member restarts":       {restartedSlots: "9"},
	"a recovery commits it":     {isRecovered: true},
	"the second reads its base": {readsBase: true},
}

// stalledWrite starts a write of "x", and gives six members the request that would decide it on seven.
type stalledWrite func(paused *testClient, reachable string) *testWrite

func stallAccept(submission *Submission) stalledWrite {
	return func(paused *testClient, reachable string) *testWrite {
		write := paused.submit(submission)
		paused.prepare(reachable)
		paused.deliver(wire.KindAccept, "012345")
		return write
	}
}

func stallCertify(paused *testClient, reachable string) *testWrite {
	write := paused.put("x", narrowContent)
	paused.prepare(reachable)
	paused.deliver(wire.KindAccept, reachable)
	paused.certify("012345")
	return write
}

// overlapStalledSave returns a save that begins while six members hold another one, whose writer is paused and later succeeds.
func overlapStalledSave(t *testing.T, clusterVersion wire.Version, test stalledSaveCase, stall stalledWrite) *testWrite {
	s := newScenario(t)
	s.clusterVersion = clusterVersion
	origin, paused, reachable := s.newClient(), s.newClient(), allMembers[:len(allMembers)-len(test.downSlots)]
	s.startLogClock(origin)
	paused.setHealth(test.downSlots, wire.HealthDown)
	first := stall(paused, reachable)
	origin.advanceClock(time.Second)

	slow := s.beginSlowPut(origin)
	s.crashMembers(test.restartedSlots)
	if test.isRecovered {
		s.completeWrite(reachable)
	}
	if test.readsBase {
		origin.fixBaseVersion(slow, reachable)
	}
	second := origin.submit(slow)
	origin.run(reachable)
	require.False(t, first.isDone)
	paused.run(reachable)
	first.requireApplied()
	return second
}

func TestStalledSaveOfAPausedWriterConflicts(t *testing.T) {
	for name, test := range stalledSaveCases {
		for _, version := range []wire.Version{4, 5} {
			t.Run(fmt.Sprintf("%s at version %d", name, version), func(t *testing.T) {
				overlapStalledSave(t, version, test, stallAccept(makePut("x", "first"))).requireStatus(history.StatusConflict)
			})
		}
	}
}

// listCertifiedStalls has a write without inline content, like a deletion or the commit of an upload, and one of two rounds.
func listCertifiedStalls() map[string]stalledWrite {
	return map[string]stalledWrite{
		"without content": stallAccept(makeChange(history.Change{Kind: history.ChangePut, Path: "x"})),
		"second round":    stallCertify,
	}
}

func TestStalledCertificateOfAPausedWriterConflicts(t *testing.T) {
	for name, test := range stalledSaveCases {
		for kind, stall := range listCertifiedStalls() {
			t.Run(kind+", "+name, func(t *testing.T) { overlapStalledSave(t, 5, test, stall).requireStatus(history.StatusConflict) })
		}
	}
}

// Below format 5 no commit has a date, so a silent member counts as the seventh: journal/bugs/open-stalled-write-in-format-4.md.
func TestKnownBugStalledCertificateOfFormat4IsReplaced(t *testing.T) {
	for _, stall := range listCertifiedStalls() {
		second := overlapStalledSave(t, 4, stalledSaveCase{downSlots: "9"}, stall)
		require.Equal(t, history.StatusOK, second.result.Status, "the bug is fixed, so this test must require a conflict")
	}
	t.Skip("known bug: below cluster version 5, a save replaces a write whose certificate waits on six members")
}

// The members cannot know when the writer reads their replies.
func TestKnownBugWriteOnSevenMembersIsReplacedBeforeItsWriterReturns(t *testing.T) {
	s := newScenarioOfVersion5(t)
	paused := s.newClient()
	first := paused.put("x", "first")
	paused.prepare(allMembers)
	var readReplies []func()
	for _, message := range paused.takeMessages(wire.KindAccept, firstSeven) {
		done := message.done
		message.done = func(err error) { readReplies = append(readReplies, func() { done(err) }) }
		paused.deliverMessage(message)
	}
	origin := s.newClient()
	second := origin.put("x", "second")
	origin.run(allMembers)
	require.False(t, first.isDone)
	for _, readReply := range readReplies {
		readReply()
	}
	first.requireApplied()
	require.Equal(t, history.StatusOK, second.result.Status, "the bug is fixed, so this test must require a conflict")
	t.Skip("known bug: a write counts as acknowledged once seven members have answered it")
}

func TestBrieflyStalledSaveConflictsBesideASilentMember(t *testing.T) {
	s := newScenarioOfVersion5(t)
	origin := s.newClient()
	s.startLogClock(origin)
	paused, first := s.startWrite("012345", "x", "first")
	origin.advanceClock(time.Millisecond)
	second := origin.put("x", "second")
	origin.run("012345678")
	second.requireStatus(history.StatusConflict)
	paused.run("012345678")
	first.requireApplied()
}

// acknowledgeSave returns the writer of a save that firstSeven have accepted, and whose Commit is still in transit.
func acknowledgeSave(s *scenario) *testClient {
	writer, write := s.startWrite(firstSeven, "x", "first")
	write.requireApplied()
	return writer
}

func TestSaveBeforeTheCommitOfItsPredecessorSucceedsWithoutThreeMembers(t *testing.T) {
	for _, readsBase := range []bool{false, true} {
		s := newScenarioOfVersion5(t)
		origin := s.newClient()
		origin.setHealth("789", wire.HealthDown)
		s.startLogClock(origin)
		writer := acknowledgeSave(s)
		second := makePut("x", "second")
		second.InitStartTime(origin.now)
		origin.advanceClock(time.Millisecond)
		writer.deliver(wire.KindCommit, firstSeven)
		if readsBase {
			origin.fixBaseVersion(second, firstSeven)
		}
		write := origin.submit(second)
		origin.run(firstSeven)
		write.requireApplied()
	}
}
