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
	overlapStalledSave(t, 5, stalledSaveCase{}).requireStatus(history.StatusConflict)
	for name, test := range stalledSaveCases {
		t.Run(name+" at version 4", func(t *testing.T) { overlapStalledSave(t, 4, test).requireStatus(history.StatusConflict) })
	}
}

// See journal/bugs/stalled-save-is-replaced.md.
func TestKnownBugStalledSaveOfAPausedWriterIsReplaced(t *testing.T) {
	for name, test := range stalledSaveCases {
		t.Run(name, func(t *testing.T) { overlapStalledSave(t, 5, test).requireApplied() })
	}
	t.Skip("known bug: a save on six members counts as acknowledged unless four witnesses of the tentative batch answer Prepare")
}
