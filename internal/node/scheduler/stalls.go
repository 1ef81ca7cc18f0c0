package scheduler

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// StallThreshold is how long a task must make no progress to be reported. It exceeds every maximum backoff, so the task was retried.
const StallThreshold = 15 * time.Second

// Stall describes the tasks of one background operation that have made no progress for StallThreshold.
type Stall struct {
	// Operation is a noun, such as "rollback".
	Operation string
	Count     int
	// The other fields describe the task that has waited for longest. It concerns either Allocation or Group.
	Allocation cluster.AllocationID
	Group      cluster.GroupID
	Duration   time.Duration
	// Cause says what the task waits for.
	Cause string
}

// AddWait counts a task that has made no progress for duration, unless that is short. key is its allocation or group.
func (s *Stall) AddWait(key any, duration time.Duration, cause error) {
	if duration < StallThreshold {
		return
	}
	s.Count++
	if duration <= s.Duration {
		return
	}
	s.Duration = duration
	s.Allocation, _ = key.(cluster.AllocationID)
	s.Group, _ = key.(cluster.GroupID)
	if cause != nil {
		s.Cause = cause.Error()
	}
}

// AppendTo adds s to stalls if it counts some task.
func (s *Stall) AppendTo(stalls []Stall) []Stall {
	if s.Count == 0 {
		return stalls
	}
	return append(stalls, *s)
}

// AppendStall adds an element if some task is stalled. cause applies if its failure had no error.
func (q *Queue[K]) AppendStall(stalls []Stall, operation, cause string) []Stall {
	stall, now := Stall{Operation: operation, Cause: cause}, q.env.Clock.GetElapsed()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.failingCount == 0 {
		return stalls
	}
	for key, t := range q.tasks {
		if t.failureCount > 0 {
			stall.AddWait(key, now-t.failingSince, t.lastError)
		}
	}
	return stall.AppendTo(stalls)
}
