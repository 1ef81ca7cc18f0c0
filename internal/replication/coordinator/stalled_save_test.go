package coordinator

import (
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
		origin.ReadWithBase(history.Query{Kind: history.QueryFile, Path: "x"}, slow.startedAt, 0, func(result *ReadResult, err error) {
			require.NoError(t, err)
			slow.Operation.BaseVersion, slow.Operation.IsBaseUncertain = result.Base.Version, result.Base.IsUncertain
			slow.BaseVersionFixed = true
		})
		origin.run(reachable)
		require.True(t, slow.BaseVersionFixed)
	}
	second := origin.submit(slow)
	origin.run(reachable)
	require.False(t, first.isDone)
	paused.run(reachable)
	first.requireApplied()
	return second
}

func TestStalledSaveOfAPausedWriterConflicts(t *testing.T) {
	overlapStalledSave(t, 5, stalledSaveCase{}).requireStatus(history.StatusConflict)
	for name, test := range stalledSaveCases {
		t.Run(name+" at version 4", func(t *testing.T) { overlapStalledSave(t, 4, test).requireStatus(history.StatusConflict) })
	}
}

// The members cannot tell these cases from a save that seven had acknowledged: journal/bugs/stalled-save-is-replaced.md.
func TestStalledSaveOfAPausedWriterIsNotReplaced(t *testing.T) {
	for name, test := range stalledSaveCases {
		t.Run(name, func(t *testing.T) { overlapStalledSave(t, 5, test).requireStatus(history.StatusBaseUncertain) })
	}
}

func TestAcknowledgedSaveWithoutACommitIsUncertainOnlyWithoutSevenHolders(t *testing.T) {
	for reachable, expected := range map[string]history.Status{firstSeven: history.StatusOK, "123456789": history.StatusBaseUncertain} {
		s := newScenarioOfVersion5(t)
		origin := s.newClient()
		s.startLogClock(origin)
		_, first := s.startWrite(firstSeven, "x", "first")
		first.requireApplied()
		origin.advanceClock(time.Second)
		second := origin.put("x", "second")
		origin.run(reachable)
		second.requireStatus(expected)
		repetition := origin.put("x", "second")
		origin.run(reachable)
		repetition.requireApplied()
	}
}

// The first save's writer is paused, and its seventh member is down.
func TestKnownBugBrieflyStalledSaveIsReplaced(t *testing.T) {
	s := newScenarioOfVersion5(t)
	origin := s.newClient()
	s.startLogClock(origin)
	paused, first := s.startWrite("012345", "x", "first")
	origin.advanceClock(maxCommitDelay / 2)
	second := origin.put("x", "second")
	origin.run("012345678")
	second.requireApplied()
	paused.run("012345678")
	first.requireApplied()
	t.Skip("known bug: a save on six members counts as acknowledged for 500 ms, unless four witnesses that lack it answer Prepare")
}
