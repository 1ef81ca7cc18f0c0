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

// overlapStalledSave returns a save that begins while six members hold another one, whose writer is paused and later succeeds.
func overlapStalledSave(t *testing.T, clusterVersion wire.Version, test stalledSaveCase) *testWrite {
	s := newScenario(t)
	s.clusterVersion = clusterVersion
	origin, paused, reachable := s.newClient(), s.newClient(), allMembers[:len(allMembers)-len(test.downSlots)]
	s.startLogClock(origin)
	paused.setHealth(test.downSlots, wire.HealthDown)
	first := paused.put("x", "first")
	paused.prepare(reachable)
	paused.deliver(wire.KindAccept, "012345")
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
				overlapStalledSave(t, version, test).requireStatus(history.StatusConflict)
			})
		}
	}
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
