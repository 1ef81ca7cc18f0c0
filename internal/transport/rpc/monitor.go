package rpc

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// monitor enforces the timeouts of many connections with one timer. Its goroutine exists
// only while one of them is dialing or has a call pending, so an idle pool never wakes up.
type monitor struct {
	getInterval func() time.Duration

	mutex     sync.Mutex
	added     []*clientConnection
	isRunning bool
	// dueAt is when the goroutine should end its round. resumedAt is the end of the last pause that it has noticed.
	dueAt, resumedAt time.Duration
}

// minPause is the lateness of a monitor from which this process counts as having been suspended.
const minPause = time.Second

// getResumeTime returns the end of this process's last pause, or 0. Other timers may fire before the monitor's own.
func (m *monitor) getResumeTime(now time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.detectPause(now)
	return m.resumedAt
}

// detectPause requires m.mutex.
func (m *monitor) detectPause(now time.Duration) {
	if m.isRunning && now-m.dueAt >= minPause {
		m.resumedAt, m.dueAt = now, now
	}
}

func (m *monitor) addConnection(connection *clientConnection) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.added = append(m.added, connection)
	if !m.isRunning {
		m.isRunning, m.dueAt = true, getElapsed()+m.getInterval()
		go m.run()
	}
}

func (m *monitor) run() {
	var connections []*clientConnection
	for isRunning := true; isRunning; {
		interval := m.getInterval()
		time.Sleep(interval)
		m.mutex.Lock()
		connections = append(connections, m.added...)
		m.added = slices.Delete(m.added, 0, len(m.added))
		m.mutex.Unlock()

		now := getElapsed()
		connections = slices.DeleteFunc(connections, func(c *clientConnection) bool { return !c.checkProgress(now, interval) })

		m.mutex.Lock()
		isRunning = len(connections)+len(m.added) > 0
		now = getElapsed()
		m.detectPause(now)
		m.isRunning, m.dueAt = isRunning, now+m.getInterval()
		m.mutex.Unlock()
	}
}

// startMonitoring requires c.mutex.
func (c *clientConnection) startMonitoring() {
	if !c.monitored {
		c.monitored = true
		c.health.hasProgress = true // The monitor's present interval began earlier.
		c.monitor.addConnection(c)
	}
}

// checkProgress runs after each interval, and reports whether the connection needs further checks.
// Silence is counted in intervals, not read from the clock, so a pause of this process is not blamed on the peer.
func (c *clientConnection) checkProgress(now, interval time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expireCalls(now)
	isDialing := c.stream == nil
	if c.closed || (!isDialing && !c.draining && len(c.pending) == 0 && c.health.silence == 0 && !c.health.isStalled.Load()) {
		c.monitored = false
		return false
	}
	if c.isDelivering.Load() {
		// The reader is in a callback, so input may be waiting.
		c.health.endSilence()
	}
	allowance := c.peer.getAllowance(now)
	if c.health.recordInterval(interval, c.peer.pool.getSilenceLimit(now)+allowance, isDialing) && c.class != wire.ClassProbe {
		// The server may be delaying its replies on purpose, but it answers a ping at once. Probes and watches have their own timeouts.
		c.sendPingLocked()
	}
	// On a saturated link, silence says nothing about a connection. Repair can wait for its timeout.
	mayBeDropped := (c.class == wire.ClassForeground || c.class == wire.ClassBulk) &&
		!isDialing && c.peer.pool.getSilenceLimit(now) == minSilence
	if c.health.silence >= c.callTimeout/2+allowance {
		go c.failAfterSilence(mayBeDropped && c.class == wire.ClassForeground)
		return false
	}
	if mayBeDropped && !c.hasTrialDial && !c.isServerBusy.Load() && c.health.silence >= c.getTrialDelay()+allowance &&
		c.peer.pool.trials.tryAcquire(now, c.getTrialDelay()) {
		c.hasTrialDial = true
		go c.replaceIfDropped()
	}
	return true
}

func (c *clientConnection) failAfterSilence(affectsOthers bool) {
	cause := fmt.Errorf("%w: nothing received for %v", ErrTimeout, c.callTimeout/2)
	if affectsOthers {
		c.peer.closeUnusedConnections(cause)
	}
	c.fail(cause)
}

// expireCalls requires c.mutex.
func (c *clientConnection) expireCalls(now time.Duration) {
	var expired map[uint64]pendingCall
	if len(c.pending) == 0 {
		c.lastFinishedID = c.lastCallID
	}
	for ; c.lastFinishedID < c.lastCallID; c.lastFinishedID++ {
		callID := c.lastFinishedID + 1
		call, found := c.pending[callID]
		if !found {
			continue
		}
		if now-call.startedAt < c.callTimeout || now-c.peer.getProgressTime(call.startedAt) < c.callTimeout {
			break
		}
		if expired == nil {
			expired = map[uint64]pendingCall{}
		}
		expired[callID] = call
		delete(c.pending, callID)
	}
	if expired != nil {
		// A request that is still queued will be written, so none of these counts as never sent.
		go failCalls(expired, math.MaxUint64, c.peer.wrapError(fmt.Errorf("%w: no reply within %v", ErrTimeout, c.callTimeout)))
	}
}
