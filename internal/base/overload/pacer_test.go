package overload_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/overload"
	"github.com/picoleta/ostraka/internal/testing/virtualtime"
)

const mildDelay, highDelay = 40 * time.Millisecond, 300 * time.Millisecond

type pacerFixture struct {
	*overload.Pacer
	clock  *virtualtime.Clock
	report overload.Report
	// waits has those of the admitted calls.
	waits        []time.Duration
	refusalCount int
}

func newPacerFixture(delay, interval time.Duration) *pacerFixture {
	f := &pacerFixture{clock: virtualtime.NewClock(), report: overload.Report{Delay: delay, Interval: interval}}
	f.Pacer = overload.NewPacer(overload.PacerConfig{
		GetReport:  func() overload.Report { return f.report },
		GetElapsed: f.clock.GetElapsed, Random: rand.New(rand.NewPCG(1, 2)).Uint64,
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
	f := newPacerFixture(mildDelay, 500*time.Millisecond)
	f.repeatCalls()
	for range 2 {
		f.clock.Advance(10 * time.Millisecond)
		f.repeatCalls()
	}
	f.clock.Advance(time.Minute)
	require.Zero(t, f.refusalCount)
	require.InDelta(t, 120, len(f.waits), 16)
}

func TestOpenLoopCallerGetsItsShareWithoutABacklog(t *testing.T) {
	f := newPacerFixture(highDelay, time.Second)
	for range 600 {
		f.startCall(func() {})
		// This is no multiple of the pacer's timer, whose refusals would then precede each call.
		f.clock.Advance(97 * time.Millisecond)
	}
	require.LessOrEqual(t, slices.Max(f.waits), 100*time.Millisecond)
	f.clock.Advance(time.Second)
	require.InDelta(t, 60, len(f.waits), 8)
	require.Equal(t, 600, len(f.waits)+f.refusalCount)
}

func TestManyThreadsWaitAndAreNotRefused(t *testing.T) {
	f := newPacerFixture(highDelay, time.Second)
	for range 16 {
		f.repeatCalls()
	}
	f.clock.Advance(time.Minute)
	require.Zero(t, f.refusalCount)
	require.LessOrEqual(t, len(f.waits), 16*60/3+60)
}

func TestIndependentCallsDoNotWaitInAMildOverload(t *testing.T) {
	f := newPacerFixture(mildDelay, time.Second)
	for range 100 {
		f.startCall(func() {})
		f.clock.Advance(50 * time.Millisecond)
	}
	require.Equal(t, make([]time.Duration, 100), f.waits)
}

func TestLightUserDoesNotWait(t *testing.T) {
	f := newPacerFixture(highDelay, time.Second)
	for range 5 {
		f.startCall(func() { f.startCall(func() { f.startCall(func() {}) }) })
		f.clock.Advance(15 * time.Second)
	}
	require.Equal(t, make([]time.Duration, 15), f.waits)
}

func TestLowerReportEndsAWait(t *testing.T) {
	f := newPacerFixture(highDelay, 8*time.Second)
	for range 5 {
		f.startCall(func() {})
	}
	f.clock.Advance(time.Second)
	require.Len(t, f.waits, 4)
	f.report = overload.Report{}
	f.clock.Advance(100 * time.Millisecond)
	require.Len(t, f.waits, 5)
}
