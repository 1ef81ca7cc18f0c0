package limiter

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const serviceTime = 10 * time.Millisecond

type testAdmission struct{ *Admission[string] }

func newTestAdmission(capacity, groupCapacity int, lease time.Duration) testAdmission {
	startTime := time.Now()
	return testAdmission{NewAdmission[string](AdmissionConfig{
		Capacity: capacity, GroupCapacity: groupCapacity, Lease: lease, GetElapsed: func() time.Duration { return time.Since(startTime) },
		Schedule: func(delay time.Duration, task func()) { time.AfterFunc(delay, task) },
	})}
}

// runWork waits without a limit if timeout is 0.
func (a testAdmission) runWork(group, flow string, timeout, duration time.Duration) (delay time.Duration, isAdmitted bool) {
	arrivedAt, resumed := a.config.GetElapsed(), make(chan bool, 1)
	ticket := &Ticket{Flow: flow, Cost: 1, Resume: func(isAdmitted bool) { resumed <- isAdmitted }}
	if timeout != 0 {
		ticket.Deadline = arrivedAt + timeout
	}
	isAdmitted = a.Admit(group, ticket) || <-resumed
	if delay = a.config.GetElapsed() - arrivedAt; isAdmitted {
		time.Sleep(duration)
		a.Release(ticket)
	}
	return delay, isAdmitted
}

func TestBurstIsAbsorbedAndDelaysNeitherOtherGroupsNorOtherFlows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTestAdmission(20, 10, 0)
		var burst sync.WaitGroup
		var admittedCount atomic.Int32
		for range 1500 {
			burst.Go(func() {
				if _, isAdmitted := a.runWork("film", "farm", 2*time.Second, serviceTime); isAdmitted {
					admittedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		delay, _ := a.runWork("library", "farm", 0, 0)
		require.Zero(t, delay)
		delay, _ = a.runWork("film", "editor", 0, 0)
		require.Equal(t, serviceTime, delay)
		burst.Wait()
		require.EqualValues(t, 1500, admittedCount.Load())
	})
}

func TestLastingOverloadServesNewWorkQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTestAdmission(10, 20, 0)
		var work sync.WaitGroup
		var quickCount atomic.Int32
		// The capacity is 1,000 a second. The last 3,000 arrive within one second.
		for index := range 9000 {
			work.Go(func() {
				if delay, isAdmitted := a.runWork("film", "", time.Second, serviceTime); isAdmitted && delay <= serviceTime && index >= 6000 {
					quickCount.Add(1)
				}
			})
			time.Sleep(time.Second / 3000)
		}
		require.True(t, a.GetLoad().IsOverloaded)
		work.Wait()
		require.Greater(t, quickCount.Load(), int32(950))
		time.Sleep(overloadPeriod)
		require.Zero(t, a.GetLoad())
	})
}

func TestOverloadOfOneGroupIsNotThatOfAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTestAdmission(2, 1, 0)
		require.True(t, a.Admit("film", &Ticket{Cost: 1}))
		delay, isAdmitted := a.runWork("film", "", time.Second, 0)
		require.False(t, isAdmitted)
		require.Equal(t, time.Second, delay)
		require.False(t, a.GetLoad().IsOverloaded)
	})
}

func TestStalledWorkBlocksOthersOnlyForItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, stalled := newTestAdmission(1, 1, time.Second), &Ticket{Cost: 1}
		require.True(t, a.Admit("film", stalled))
		delay, _ := a.runWork("film", "", 0, 0)
		require.Equal(t, time.Second, delay)
		a.Release(stalled)
		require.Zero(t, a.GetLoad())
	})
}

func TestRandomWorkEndsAndLeavesNoState(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			drawDuration := func(limit int) time.Duration { return time.Duration(random.IntN(limit)) * serviceTime }
			a := newTestAdmission(1+random.IntN(8), 1+random.IntN(4), drawDuration(4))
			var work sync.WaitGroup
			for range 300 {
				group, flow, timeout, duration := fmt.Sprint(random.IntN(5)), fmt.Sprint(random.IntN(3)), drawDuration(10), drawDuration(20)
				work.Go(func() {
					if delay, _ := a.runWork(group, flow, timeout, duration); timeout != 0 && delay > timeout+expiryInterval {
						t.Errorf("seed %d: delay %v exceeds timeout %v", seed, delay, timeout)
					}
				})
				time.Sleep(drawDuration(2))
			}
			work.Wait()
			time.Sleep(overloadPeriod)
			require.Zero(t, a.GetLoad())
			require.Empty(t, a.groups)
			require.False(t, a.hasTimer)
		})
	}
}

func BenchmarkAdmission(b *testing.B) {
	a := newTestAdmission(1024, 256, 0)
	b.ReportAllocs()
	for b.Loop() {
		a.runWork("film", "", 0, 0)
	}
}
