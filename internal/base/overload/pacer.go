package overload

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxWait is the longest wait of a call. It leaves time for a quorum within the 5 s that a refusal may take.
	maxWait = 3 * time.Second
	// openLoopWait replaces maxWait for a caller that waiting does not slow. Its backlog would only grow, and make every call late.
	openLoopWait = 400 * time.Millisecond
	// openLoopPeriod follows each sign of such a caller.
	openLoopPeriod = 20 * time.Second
	// sequenceGap is the time after the end of a step in which a new call counts as its successor.
	sequenceGap = 5 * time.Millisecond
	// pollInterval lets a waiting call notice a lower report.
	pollInterval = 100 * time.Millisecond

	// burstCount calls pass without a wait after burstFactor intervals with no more calls than that, so a light user is not slowed.
	burstCount  = 4
	burstFactor = 3 * burstCount
	// Each interval is multiplied by a random factor from 0.7 to 1.3, so that the clients do not start together.
	minJitterPercent, jitterPercentRange = 70, 61
)

// PacerConfig configures a Pacer.
type PacerConfig struct {
	// GetInterval returns the present Report.Interval of the servers.
	GetInterval func() time.Duration
	// GetElapsed is a monotonic clock, and Schedule calls task once after delay.
	GetElapsed func() time.Duration
	Schedule   func(delay time.Duration, task func())
	Random     func() uint64
}

type waitingCall struct {
	arrivedAt  time.Duration
	resume     func(isAdmitted bool)
	isAdmitted bool
}

// Pacer spaces the starts of one client's calls to a group of servers.
// It is safe for concurrent use, and has a timer only while calls wait.
type Pacer struct {
	config PacerConfig

	mutex sync.Mutex
	// startTimes has those of the last admitted calls, newest first.
	startTimes    [burstCount]time.Duration
	jitterPercent uint64
	// waiting is in order of arrival.
	waiting                  []waitingCall
	lastEndAt, openLoopUntil time.Duration
	hasTimer                 bool
}

// NewPacer returns a Pacer, which needs no cleanup.
func NewPacer(config PacerConfig) *Pacer {
	p := &Pacer{config: config}
	for index := range p.startTimes {
		p.startTimes[index] = config.GetElapsed() - time.Hour
	}
	return p
}

// TryAdmit admits a call that need not wait.
func (p *Pacer) TryAdmit() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.config.GetElapsed()
	if len(p.waiting) > 0 || now < p.getDueTime() {
		return false
	}
	p.recordStart(now)
	return true
}

// Enqueue follows a failed TryAdmit. It calls resume once, without the lock, possibly before it returns. resume must not block.
func (p *Pacer) Enqueue(resume func(isAdmitted bool)) {
	p.mutex.Lock()
	now := p.config.GetElapsed()
	if len(p.waiting) > 0 && now-p.lastEndAt > sequenceGap {
		p.openLoopUntil = now + openLoopPeriod
	}
	p.waiting = append(p.waiting, waitingCall{arrivedAt: now, resume: resume})
	p.dispatchAndUnlock(now)
}

// RecordEnd follows each step of an admitted call.
func (p *Pacer) RecordEnd() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastEndAt = p.config.GetElapsed()
}

func (p *Pacer) getDueTime() time.Duration {
	interval := p.config.GetInterval()
	return min(p.startTimes[0]+interval*time.Duration(p.jitterPercent)/100, p.startTimes[burstCount-1]+burstFactor*interval)
}

func (p *Pacer) recordStart(now time.Duration) {
	copy(p.startTimes[1:], p.startTimes[:])
	p.startTimes[0], p.jitterPercent = now, minJitterPercent+p.config.Random()%jitterPercentRange
}

func (p *Pacer) handleTimer() {
	p.mutex.Lock()
	p.hasTimer = false
	p.dispatchAndUnlock(p.config.GetElapsed())
}

func (p *Pacer) dispatchAndUnlock(now time.Duration) {
	isOpenLoop, timeout := now < p.openLoopUntil, maxWait
	if isOpenLoop {
		timeout = openLoopWait
	}
	var ended []waitingCall
	endWait := func(index int, isAdmitted bool) {
		p.waiting[index].isAdmitted = isAdmitted
		ended, p.waiting = append(ended, p.waiting[index]), slices.Delete(p.waiting, index, index+1)
	}
	for len(p.waiting) > 0 && now >= p.getDueTime() {
		if p.recordStart(now); isOpenLoop {
			endWait(len(p.waiting)-1, true)
		} else {
			endWait(0, true)
		}
	}
	for len(p.waiting) > 0 && now-p.waiting[0].arrivedAt >= timeout {
		endWait(0, false)
	}
	if len(p.waiting) > 0 && !p.hasTimer {
		p.hasTimer = true
		p.config.Schedule(min(p.getDueTime()-now, pollInterval), p.handleTimer)
	}
	p.mutex.Unlock()
	for _, call := range ended {
		call.resume(call.isAdmitted)
	}
}
