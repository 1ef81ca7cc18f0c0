package main

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

const maxAttemptCount = 10

// latencyRecorder is safe for concurrent use.
type latencyRecorder struct {
	mutex        sync.Mutex
	latencies    []time.Duration
	failureCount int
	lastError    error
}

func (r *latencyRecorder) recordResult(dueTime time.Time, err error) {
	latency := time.Since(dueTime)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latencies = append(r.latencies, latency)
	if err != nil {
		r.failureCount, r.lastError = r.failureCount+1, err
	}
}

// repeatUntilSuccess records each attempt, and gives up after maxAttemptCount.
func (r *latencyRecorder) repeatUntilSuccess(attempt func() error) (err error) {
	for range maxAttemptCount {
		startTime := time.Now()
		err = attempt()
		if r.recordResult(startTime, err); err == nil {
			break
		}
	}
	return err
}

// takeSummary returns a clause that starts with a semicolon, and forgets the latencies.
func (r *latencyRecorder) takeSummary(label string) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	latencies := r.latencies
	if r.latencies = nil; len(latencies) == 0 {
		return ""
	}
	slices.Sort(latencies)
	getPercentile := func(percent int) time.Duration {
		return latencies[(len(latencies)-1)*percent/100].Round(100 * time.Microsecond)
	}
	summary := fmt.Sprintf("; %d %s, p50 %v, p99 %v, max %v, %d failed",
		len(latencies), label, getPercentile(50), getPercentile(99), getPercentile(100), r.failureCount)
	if r.lastError != nil {
		summary += fmt.Sprintf(" (%.120s)", r.lastError)
	}
	return summary
}
