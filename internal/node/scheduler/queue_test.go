package scheduler

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/virtualtime"
)

type queueFixture struct {
	*Queue[string]
	clock   *virtualtime.Clock
	started []string
	running map[string]func(Outcome)
}

func newQueueFixture(concurrency int) *queueFixture {
	f := &queueFixture{clock: virtualtime.NewClock(), running: map[string]func(Outcome){}}
	env := &wire.Environment{Clock: f.clock, Random: rand.New(rand.NewPCG(1, 2)).Uint64}
	f.Queue = NewQueue(env, concurrency, time.Second, func(key string, done func(Outcome)) {
		f.started, f.running[key] = append(f.started, key), done
	})
	return f
}

func (f *queueFixture) finishTask(key string, result Outcome) {
	f.running[key](result)
	f.clock.Advance(0)
}

func TestQueueBoundsConcurrencyAndPrefersUrgentTasks(t *testing.T) {
	f := newQueueFixture(2)
	for _, key := range []string{"a", "b", "c", "d"} {
		f.Add(key, 0)
	}
	require.Empty(t, f.started)
	f.clock.Advance(time.Minute)
	f.Add("d", Urgent)
	f.finishTask("a", Finished)
	require.Equal(t, []string{"a", "b", "d"}, f.started)
}

func TestQueueRepeatsTaskThatIsAddedDuringItsRun(t *testing.T) {
	f := newQueueFixture(2)
	f.Add("a", 0)
	f.clock.Advance(0)
	f.Add("a", 0)
	f.Add("a", time.Hour)
	f.clock.Advance(time.Minute)
	require.Len(t, f.started, 1)
	f.finishTask("a", Finished)
	f.finishTask("a", Finished)
	require.Len(t, f.started, 2)
	require.Zero(t, f.CountProgressingTasks())
	require.Zero(t, f.clock.CountTimers())
}

func TestQueueBacksOffOnlyTheFailedTask(t *testing.T) {
	f := newQueueFixture(1)
	f.Add("failing", 0)
	for runCount := 1; runCount <= 10; runCount++ {
		require.True(t, f.clock.AdvanceUntil(time.Second+TimerResolution, func() bool { return len(f.started) == runCount }))
		f.finishTask("failing", Failed)
	}
	require.Greater(t, f.clock.GetElapsed(), 2*time.Second)
	require.Zero(t, f.CountProgressingTasks())
	f.Add("other", 0)
	f.clock.Advance(0)
	require.Equal(t, "other", f.started[len(f.started)-1])
}
