package overload_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/overload"
	"github.com/picoleta/ostraka/internal/testing/virtualtime"
)

type pacerFixture struct {
	*overload.Pacer
	clock    *virtualtime.Clock
	interval time.Duration
	// waits has those of the admitted calls.
	waits        []time.Duration
	refusalCount int
}

func newPacerFixture(interval time.Duration) *pacerFixture {
	f := &pacerFixture{clock: virtualtime.NewClock(), interval: interval}
	f.Pacer = overload.NewPacer(overload.PacerConfig{
		GetInterval: func() time.Duration { return f.interval }, GetElapsed: f.clock.GetElapsed, Random: rand.New(rand.NewPCG(1, 2)).Uint64,
		Schedule: func(delay time.Duration, task func()) { f.clock.AfterFunc(delay, task) },
	})
	return f
}

// startCall takes 10 ms once it is admitted, and then runs onEnd.
func (f *pacerFixture) startCall(onEnd func()) {
	arrivedAt := f.clock.GetElapsed()
	resume := func(isAdmitted bool) {
		if !isAdmitted {
			f.refusalCount++
			return
		}
		f.waits = append(f.waits, f.clock.GetElapsed()-arrivedAt)
		f.clock.AfterFunc(10*time.Millisecond, func() {
			f.RecordEnd()
			onEnd()
		})
	}
	if f.TryAdmit() {
		resume(true)
	} else {
		f.Enqueue(resume)
	}
}

func (f *pacerFixture) repeatCalls() { f.startCall(f.repeatCalls) }

func TestSequentialCallersAreSlowedAndNotRefused(t *testing.T) {
	f := newPacerFixture(500 * time.Millisecond)
	f.repeatCalls()
	for range 2 {
		f.clock.Advance(10 * time.Millisecond)
		f.repeatCalls()
	}
	f.clock.Advance(time.Minute)
	require.Zero(t, f.refusalCount)
	require.InDelta(t, 120, len(f.waits), 12)
}

func TestOpenLoopCallerGetsItsShareWithoutABacklog(t *testing.T) {
	f := newPacerFixture(time.Second)
	for range 600 {
		f.startCall(func() {})
		f.clock.Advance(100 * time.Millisecond)
	}
	f.clock.Advance(time.Second)
	require.InDelta(t, 60, len(f.waits), 8)
	require.Equal(t, 600, len(f.waits)+f.refusalCount)
	for _, wait := range f.waits {
		require.LessOrEqual(t, wait, 100*time.Millisecond)
	}
}

func TestLightUserDoesNotWait(t *testing.T) {
	f := newPacerFixture(time.Second)
	for range 5 {
		f.startCall(func() { f.startCall(func() { f.startCall(func() {}) }) })
		f.clock.Advance(15 * time.Second)
	}
	require.Equal(t, make([]time.Duration, 15), f.waits)
}

func TestLowerReportEndsAWait(t *testing.T) {
	f := newPacerFixture(8 * time.Second)
	for range 5 {
		f.startCall(func() {})
	}
	f.clock.Advance(time.Second)
	require.Len(t, f.waits, 4)
	f.interval = 0
	f.clock.Advance(100 * time.Millisecond)
	require.Len(t, f.waits, 5)
}
