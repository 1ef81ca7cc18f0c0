package scheduler

import (
	"sync"
	"sync/atomic"
	"time"
)

// Progress measures the rate of finished work since the last sample but one.
type Progress struct {
	itemCount, byteCount atomic.Int64

	mutex            sync.Mutex
	previous, latest progressSample
}

type progressSample struct {
	time                 time.Duration
	itemCount, byteCount int64
}

// NewProgress returns a Progress whose measurement begins at now.
func NewProgress(now time.Duration) *Progress {
	return &Progress{previous: progressSample{time: now}, latest: progressSample{time: now}}
}

// AddItems counts finished work.
func (p *Progress) AddItems(count int) { p.itemCount.Add(int64(count)) }

// AddBytes counts the size of rebuilt fragments.
func (p *Progress) AddBytes(count int64) { p.byteCount.Add(count) }

// CountBytes returns their total.
func (p *Progress) CountBytes() int64 { return p.byteCount.Load() }

// TakeSample must be called periodically.
func (p *Progress) TakeSample(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.previous, p.latest = p.latest, progressSample{now, p.itemCount.Load(), p.byteCount.Load()}
}

// GetRate returns the finished items per second.
func (p *Progress) GetRate(now time.Duration) float64 {
	return p.computeRate(now, &p.itemCount, &p.previous.itemCount)
}

// GetByteRate returns the rebuilt bytes per second.
func (p *Progress) GetByteRate(now time.Duration) float64 {
	return p.computeRate(now, &p.byteCount, &p.previous.byteCount)
}

func (p *Progress) computeRate(now time.Duration, count *atomic.Int64, previousCount *int64) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return float64(count.Load()-*previousCount) / max(now-p.previous.time, TimerResolution).Seconds()
}
