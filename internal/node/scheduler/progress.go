package scheduler

import (
	"sync"
	"sync/atomic"
	"time"
)

// Progress measures the rate of finished work since the last sample but one.
type Progress struct {
	itemCount atomic.Int64

	mutex            sync.Mutex
	previous, latest progressSample
}

type progressSample struct {
	time      time.Duration
	itemCount int64
}

// NewProgress returns a Progress whose measurement begins at now.
func NewProgress(now time.Duration) *Progress {
	return &Progress{previous: progressSample{time: now}, latest: progressSample{time: now}}
}

// AddItems counts finished work.
func (p *Progress) AddItems(count int) { p.itemCount.Add(int64(count)) }

// TakeSample must be called periodically.
func (p *Progress) TakeSample(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.previous, p.latest = p.latest, progressSample{now, p.itemCount.Load()}
}

// GetRate returns the finished items per second.
func (p *Progress) GetRate(now time.Duration) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return float64(p.itemCount.Load()-p.previous.itemCount) / max(now-p.previous.time, TimerResolution).Seconds()
}
