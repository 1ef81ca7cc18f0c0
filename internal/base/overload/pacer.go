package overload

import (
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// Slowing the sequential callers fails no call, so other callers wait only if that does not suffice: from severeDelay,
	// or already from crowdedDelay if there are so many clients that one call of each exceeds the time of a quick answer.
	severeDelay     = 200 * time.Millisecond
	crowdedDelay    = 60 * time.Millisecond
	crowdedInterval = 800 * time.Millisecond
	// criticalDelay is the only one at which a sequential caller is refused.
	criticalDelay = 700 * time.Millisecond

	// sequenceGap is the time after the end of a step in which a new call counts as its successor.
	sequenceGap = 2 * time.Millisecond
	// Each successor adds 1 to a score, and each other call subtracts independentPenalty. From sequentialScore, the client is sequential.
	sequentialScore, independentPenalty, maxScore = 2, 2, 6

	// maxWait is the longest wait of a call. It leaves time for a quorum within the 5 s that a refusal may take.
	maxWait = 3 * time.Second
	// openLoopWait replaces maxWait for a caller that waiting does not slow. Its backlog would only grow, and make every call late.
	openLoopWait = 400 * time.Millisecond
	// openLoopPeriod follows each sign of such a caller.
	openLoopPeriod = 20 * time.Second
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
	// GetReport returns the present load of the servers.
	GetReport func() Report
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
	score                    int
	hasTimer                 bool
}

// NewPacer returns a Pacer, which needs no cleanup.
func NewPacer(config PacerConfig) *Pacer {
	p := &Pacer{config: config, lastEndAt: config.GetElapsed() - time.Hour}
	for index := range p.startTimes {
		p.startTimes[index] = p.lastEndAt
	}
	return p
}

// TryAdmit admits a call that need not wait.
func (p *Pacer) TryAdmit() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.config.GetElapsed()
	if now-p.lastEndAt <= sequenceGap {
		p.score = min(p.score+1, maxScore)
	} else {
		p.score = max(p.score-independentPenalty, 0)
	}
	if now < p.getDueTime(p.config.GetReport()) || len(p.waiting) > 0 {
		return false
	}
	p.recordStart(now)
	return true
}

// Enqueue follows a failed TryAdmit. It calls resume once, without the lock, possibly before it returns. resume must not block.
func (p *Pacer) Enqueue(resume func(isAdmitted bool)) {
	p.mutex.Lock()
	now := p.config.GetElapsed()
	// Calls that arrive together are the threads of one job, which may well wait.
	if count := len(p.waiting); count > 0 && now-max(p.lastEndAt, p.waiting[count-1].arrivedAt) > sequenceGap {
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

func (p *Pacer) isSequential() bool { return p.score >= sequentialScore }

func isSevere(report Report) bool {
	return report.Delay >= severeDelay || (report.Delay >= crowdedDelay && report.Interval >= crowdedInterval)
}

func (p *Pacer) getDueTime(report Report) time.Duration {
	if !p.isSequential() && !isSevere(report) {
		return math.MinInt64
	}
	interval := report.Interval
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
	report := p.config.GetReport()
	isOpenLoop, timeout := now < p.openLoopUntil && !p.isSequential(), maxWait
	if isOpenLoop {
		timeout = openLoopWait
	}
	var ended []waitingCall
	endWait := func(index int, isAdmitted bool) {
		p.waiting[index].isAdmitted = isAdmitted
		ended, p.waiting = append(ended, p.waiting[index]), slices.Delete(p.waiting, index, index+1)
	}
	for len(p.waiting) > 0 && now >= p.getDueTime(report) {
		if p.recordStart(now); isOpenLoop {
			endWait(len(p.waiting)-1, true)
		} else {
			endWait(0, true)
		}
	}
	for len(p.waiting) > 0 && now-p.waiting[0].arrivedAt >= timeout {
		endWait(0, p.isSequential() && report.Delay < criticalDelay)
		p.lastEndAt = now
	}
	if len(p.waiting) > 0 && !p.hasTimer {
		p.hasTimer = true
		p.config.Schedule(min(p.getDueTime(report)-now, pollInterval), p.handleTimer)
	}
	p.mutex.Unlock()
	for _, call := range ended {
		call.resume(call.isAdmitted)
	}
}
