package router

import (
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// A home is starved if its scheduling delay is at least minStarvedDelay, and starvedFactor times that of the next home.
	// A cause that both share moves nothing, and a write never moves further than to the next home.
	minStarvedDelay = 3 * time.Millisecond
	starvedFactor   = 4
	// queueDivisor converts the queueing delay of a gateway with many clients, whose timers may well be punctual.
	queueDivisor = 8
	// delayLifetime is the age up to which a report is evidence for that.
	delayLifetime = 3 * time.Second
	// starvationLifetime applies to the report of the starved home. It ends within the tenure of a new home, whose first backlog queues.
	starvationLifetime = time.Second
	// delayTickCount is the number of ticks that the moving average spans.
	delayTickCount = 32
)

// delayMeter measures the mean lateness of a gateway's timer. That shows a process that the machine denies its CPU.
// It does not rise with the gateway's own load, because a timer runs ahead of queued requests, so moved writes do not take it along.
type delayMeter struct {
	clock     wire.Clock
	isRunning atomic.Bool
	// usedAt is an elapsed time. The meter stops idlePeriod after it, so an idle gateway does not wake up.
	usedAt  atomic.Int64
	average atomic.Int64
}

func (m *delayMeter) getDelay() time.Duration { return time.Duration(m.average.Load()) }

// keepRunning accompanies each write and each probe.
func (m *delayMeter) keepRunning(now time.Duration) {
	// The store is rare, so that all cores can share the cache line.
	if now-time.Duration(m.usedAt.Load()) > checkInterval {
		m.usedAt.Store(int64(now))
	}
	if !m.isRunning.Load() && m.isRunning.CompareAndSwap(false, true) {
		m.scheduleTick(now)
	}
}

func (m *delayMeter) scheduleTick(scheduledAt time.Duration) {
	m.clock.AfterFunc(checkInterval, func() {
		now := m.clock.GetElapsed()
		// The cap keeps one long pause, which the failure detector handles, from counting as starvation.
		lateness := min(now-scheduledAt-checkInterval, minSilentChecks*checkInterval)
		m.average.Add(int64((lateness - m.getDelay()) / delayTickCount))
		if now-time.Duration(m.usedAt.Load()) < idlePeriod {
			m.scheduleTick(now)
		} else {
			m.isRunning.Store(false)
		}
	})
}

// recordActivity measures only a gateway, because no other process is a write's first choice.
func (r *Router) recordActivity(now time.Duration) {
	if r.config.Self.Gateway != 0 {
		r.delay.keepRunning(now)
	}
}

// getDelay returns the last report of home, and its age.
func (r *Router) getDelay(home wire.Home, now time.Duration) (delay, age time.Duration) {
	if home == r.config.Self {
		return r.delay.getDelay(), 0
	}
	reporter := r.getPeer(home)
	delay = time.Duration(reporter.delay.Load())
	if home.Gateway != 0 {
		delay = max(delay, r.config.GatewayLoad.GetRankedReport([]cluster.GatewayID{home.Gateway}, 1, now).Delay/queueDivisor)
	}
	return delay, now - time.Duration(reporter.repliedAt.Load())
}

// GetSchedulingDelay returns the value that this gateway reports to origins.
func (r *Router) GetSchedulingDelay() time.Duration { return r.delay.getDelay() }
