package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// singleTimerClock has one pending callback, which its test calls.
type singleTimerClock struct {
	wire.Clock
	now, due time.Duration
	callback func()
}

func (c *singleTimerClock) GetElapsed() time.Duration { return c.now }

func (c *singleTimerClock) AfterFunc(delay time.Duration, callback func()) wire.Timer {
	c.due, c.callback = c.now+delay, callback
	return nil
}

// This is the schedule of TestStarvedGatewayReportsItsDelayWithoutAFailedWrite, without the time of its scrapes.
func TestDelayOfAStarvedProcessIsHighAfterEachPause(t *testing.T) {
	const pauseDuration, runDuration, settlingPauseCount = 150 * time.Millisecond, 50 * time.Millisecond, 20
	clock := new(singleTimerClock)
	meter := &delayMeter{clock: clock}
	for pauseIndex := range 100 {
		meter.keepRunning(clock.now)
		clock.now += pauseDuration
		end := clock.now + runDuration
		for clock.due <= end {
			clock.now = max(clock.now, clock.due)
			clock.callback()
		}
		clock.now = end
		if pauseIndex >= settlingPauseCount {
			require.GreaterOrEqual(t, meter.getDelay(), 10*time.Millisecond, "after pause %d", pauseIndex)
		}
	}
}
