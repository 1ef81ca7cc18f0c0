package scheduler

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The throttle measures work as nominal CPU time, and limits it to a share of one core.
// journal/repair-throttle.md has the measurements behind these values.
const (
	// minShare is the floor, which guarantees progress under any load.
	minShare     = 0.05
	initialShare = 0.1
	maxShare     = 4.0
	// writeCredit raises the floor for each foreground write, by the cost of repairing one. A backlog grows with
	// the rate of writes, so with a fixed floor a busy node would need many times the length of its outage.
	writeCredit = 100 * time.Microsecond
	// The share changes by one of these factors in each adjustmentInterval in which it limited work.
	increaseFactor     = 1.2
	decreaseFactor     = 0.5
	adjustmentInterval = 100 * time.Millisecond
	// increaseDelay keeps the share from rising at first, so that the backlog of a short outage causes no burst.
	// A node with few clients has too few samples to see the delay that it causes on a shared machine.
	increaseDelay = 3 * time.Second
	// shareLifetime is the time without limited work after which the share says nothing about the present load.
	shareLifetime = 2 * time.Second

	// IdleTimeout is the time without a foreground request after which nothing is throttled.
	IdleTimeout = 250 * time.Millisecond
	// BurstCost is the work that starts at once. It is large enough to share messages and Wake-ups.
	BurstCost = 3 * time.Millisecond
	// maxDebtPeriod bounds how long one expensive item delays the next.
	maxDebtPeriod = 2 * time.Second

	// A sample is late if it exceeds twice the usual latency by lateMargin.
	lateMargin = 2 * time.Millisecond
	// Above these percentages of late samples in one interval, the node is congested.
	maxLateWritePercent  = 5
	maxLateWakeUpPercent = 25
	// So it is while clients and compaction, which stores what a rebuild writes, take more than this of its hard disk.
	maxDiskUtilization = 0.8
	// maxDeadlineShare bounds the floor that deadlines set.
	maxDeadlineShare = 1.0
)

// The nominal costs of work.
const (
	MessageCost        = 50 * time.Microsecond
	ByteCost           = 2 * time.Nanosecond
	ReadCost           = 15 * time.Microsecond
	BatchCopyCost      = 40 * time.Microsecond
	FragmentRepairCost = 50 * time.Microsecond
	RecoveryCost       = time.Millisecond
)

// Role selects a token bucket, so that serving peers cannot starve the node's own repair.
type Role uint8

// The target of a repair stores what a source sends.
const (
	RoleTarget Role = iota
	RoleSource
	roleCount
)

// Throttle paces background work while the node, or a peer that it reads from, serves clients.
// The share rises while foreground latency is unaffected, and halves when it is.
type Throttle struct {
	clock wire.Clock
	// fixedShare replaces the adaptive share, unless it is 0.
	fixedShare float64
	// requestTime is that of the last foreground request. peerLoadTime is that of the last reply from a loaded source.
	requestTime, peerLoadTime atomic.Int64
	writes, wakeUps           latencySignal
	isPaused                  atomic.Bool

	mutex      sync.Mutex
	share      float64
	adjustedAt time.Duration
	// resetAt is when share was last set to initialShare.
	resetAt time.Duration
	// Work of each role may start while its balance is not negative.
	balances   [roleCount]time.Duration
	refilledAt time.Duration
	// deadlineShare is a further floor.
	deadlineShare float64
	// getDiskTimes may be nil. diskTime is the sample of adjustedAt.
	getDiskTimes func() kv.DiskTimes
	diskTime     time.Duration
}

// latencySignal counts the samples that are far above the usual latency. Concurrent samples may overwrite each other's estimate.
type latencySignal struct {
	// usual follows the lower quartile, which congestion hardly moves.
	usual                  atomic.Int64
	sampleCount, lateCount atomic.Int64
}

func (s *latencySignal) addSample(latency time.Duration) {
	usual := time.Duration(s.usual.Load())
	switch step := 1 + usual/256; {
	case usual == 0:
		usual = latency
	case latency > usual:
		usual += step
	default:
		usual = max(usual-3*step, 1)
	}
	s.usual.Store(int64(usual))
	s.sampleCount.Add(1)
	if latency > 2*usual+lateMargin {
		s.lateCount.Add(1)
	}
}

// resetAndCheckLateness reports whether more than percent of the samples since the last call were late.
func (s *latencySignal) resetAndCheckLateness(percent int64) bool {
	return 100*s.lateCount.Swap(0) > percent*s.sampleCount.Swap(0)
}

// NewThrottle presumes load, because clients find a node that has just started only after a while.
func NewThrottle(clock wire.Clock, fixedShare float64) *Throttle {
	now := clock.GetElapsed()
	t := &Throttle{
		clock: clock, fixedShare: fixedShare, share: initialShare, adjustedAt: now, resetAt: now, refilledAt: now,
		balances: [roleCount]time.Duration{BurstCost, BurstCost},
	}
	if fixedShare > 0 {
		t.share = fixedShare
	}
	t.requestTime.Store(int64(now - IdleTimeout))
	t.peerLoadTime.Store(int64(now))
	t.wakeUps.usual.Store(1)
	return t
}

// FollowDisk makes the share fall while the node's hard disk is saturated. It must precede all other calls.
func (t *Throttle) FollowDisk(getDiskTimes func() kv.DiskTimes) { t.getDiskTimes = getDiskTimes }

// SetDeadlineShare sets the share below which a rebuild would miss its deadline. A fixed share ignores it.
func (t *Throttle) SetDeadlineShare(share float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deadlineShare = min(share, maxDeadlineShare)
}

// ObserveRequest must be called for each request of a client.
func (t *Throttle) ObserveRequest() {
	now := t.clock.GetElapsed()
	// Most requests only read the shared cache line.
	if now-time.Duration(t.requestTime.Load()) > IdleTimeout/16 {
		t.requestTime.Store(int64(now))
	}
}

// ObserveWrite must be called when a write that began at start is durable.
func (t *Throttle) ObserveWrite(start time.Duration) {
	t.writes.addSample(t.clock.GetElapsed() - start)
}

// HasClients reports whether this node has served a client recently.
func (t *Throttle) HasClients() bool {
	return t.clock.GetElapsed()-time.Duration(t.requestTime.Load()) < IdleTimeout
}

// ObservePeerLoad extends the throttling to a target that clients do not use yet,
// because it may share a machine or a link with nodes that they do use.
func (t *Throttle) ObservePeerLoad() { t.peerLoadTime.Store(int64(t.clock.GetElapsed())) }

// IsActive reports whether work is limited now.
func (t *Throttle) IsActive() bool {
	if t.fixedShare > 0 {
		return t.fixedShare <= maxShare
	}
	return t.HasClients() || t.clock.GetElapsed()-time.Duration(t.peerLoadTime.Load()) < IdleTimeout
}

// SelectLimit returns the limit that applies now.
func (t *Throttle) SelectLimit(whenIdle, underLoad int) int {
	if t.IsActive() {
		return underLoad
	}
	return whenIdle
}

// GetShare returns 0 if work is not limited.
func (t *Throttle) GetShare() float64 {
	if !t.IsActive() {
		return 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.share
}

// GetDelay returns 0 if work may start, and otherwise the time until a burst of it may.
func (t *Throttle) GetDelay(role Role) time.Duration {
	if !t.IsActive() {
		return 0
	}
	now := t.clock.GetElapsed()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.refill(now)
	if t.balances[role] >= 0 {
		return 0
	}
	t.adjustShare(now)
	// The limit lets the caller notice that the load has ended.
	return min(time.Duration(float64(BurstCost-t.balances[role])/t.share), IdleTimeout)
}

// RecordCost accounts for work that has started.
func (t *Throttle) RecordCost(role Role, cost time.Duration) {
	if !t.IsActive() {
		return
	}
	now := t.clock.GetElapsed()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.refill(now)
	t.balances[role] = max(t.balances[role]-cost, -time.Duration(t.share*float64(maxDebtPeriod)))
}

func (t *Throttle) refill(now time.Duration) {
	if now <= t.refilledAt {
		return
	}
	for role := range t.balances {
		t.balances[role] = min(t.balances[role]+time.Duration(t.share*float64(now-t.refilledAt)), 2*BurstCost)
	}
	t.refilledAt = now
}

func (t *Throttle) adjustShare(now time.Duration) {
	if t.fixedShare > 0 || now-t.adjustedAt < adjustmentInterval {
		return
	}
	floor := min(max(float64(t.writes.sampleCount.Load())*float64(writeCredit)/float64(now-t.adjustedAt), minShare), maxShare)
	areWritesLate, areWakeUpsLate := t.writes.resetAndCheckLateness(maxLateWritePercent), t.wakeUps.resetAndCheckLateness(maxLateWakeUpPercent)
	isDiskSaturated := t.resetAndCheckDisk(now - t.adjustedAt)
	switch {
	case now-t.adjustedAt > shareLifetime:
		t.share, t.resetAt = initialShare, now
	case areWritesLate || areWakeUpsLate || isDiskSaturated:
		t.share *= decreaseFactor
	case now-t.resetAt >= increaseDelay:
		t.share = min(t.share*increaseFactor, maxShare)
	}
	t.share, t.adjustedAt = max(t.share, floor, t.deadlineShare), now
}

// resetAndCheckDisk reports whether the hard disk was saturated in the interval since the last call.
func (t *Throttle) resetAndCheckDisk(interval time.Duration) bool {
	if t.getDiskTimes == nil {
		return false
	}
	times, previous := t.getDiskTimes(), t.diskTime
	t.diskTime = times[kv.PriorityForeground] + times[kv.PriorityCompaction]
	return float64(t.diskTime-previous) > maxDiskUtilization*float64(interval)
}

// observeWakeUp samples the lateness of a timer. It shows the wait for a core, which a request suffers before the node sees it.
func (t *Throttle) observeWakeUp(due time.Duration) {
	t.wakeUps.addSample(t.clock.GetElapsed() - due)
}

// RunPaced charges cost, and calls work when the earlier work of role is paid for.
// The delay is at most IdleTimeout, so no request of a peer times out on it.
func (t *Throttle) RunPaced(role Role, cost time.Duration, work func()) {
	delay := t.GetDelay(role)
	t.RecordCost(role, cost)
	if delay == 0 {
		work()
		return
	}
	due := t.clock.GetElapsed() + delay
	t.clock.AfterFunc(delay, func() {
		t.observeWakeUp(due)
		work()
	})
}

// IsPaused reports whether an operator has paused background work.
func (t *Throttle) IsPaused() bool { return t.isPaused.Load() }

// SetPaused applies an operator's order, and reports whether it ends a pause.
func (t *Throttle) SetPaused(isPaused bool) (isResumed bool) {
	return t.isPaused.Swap(isPaused) && !isPaused
}
