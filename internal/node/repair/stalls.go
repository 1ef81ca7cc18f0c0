package repair

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// StallThreshold is how long a task must make no progress to be reported. It exceeds every maximum backoff, so the task was retried.
const StallThreshold = 15 * time.Second

const needsQuorum = "it needs 7 members that answer, of which 6 vote"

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

// appendStall adds an element if some task is stalled. cause applies if its failure had no error.
func (q *queue[K]) appendStall(stalls []Stall, operation, cause string) []Stall {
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

// AppendStall adds an element if some task has kept failing. Its Cause is the text of the task's last error.
func (s *Scheduler[K]) AppendStall(stalls []Stall, operation string) []Stall {
	return s.queue.appendStall(stalls, operation, "")
}

// ListStalls reads only memory. It omits the catch-ups, because one that fails ends, and schedules a comparison.
func (r *Repairer) ListStalls() (stalls []Stall) {
	stalls = r.appendRollbackStall(stalls)
	if r.isPaused.Load() {
		return stalls
	}
	stalls = r.comparisons.appendStall(stalls, "comparison", "too few members answer")
	stalls = r.listings.appendStall(stalls, "listing of allocations", "the controllers do not answer")
	stalls = r.installations.appendStall(stalls, "state transfer", "no member supplies a state transfer")
	stalls = r.truncationRepairs.appendStall(stalls, "replacement of a replica that lacks keys", "fewer than two members have all keys")
	stalls = r.audits.appendStall(stalls, "audit", "the members have different states, and too few of them agree")
	// In a backlog, an admission also fails while it waits for its turn.
	if r.progress.getRate(r.Environment.Clock.GetElapsed()) == 0 {
		stalls = r.admissions.appendStall(stalls, "admission", needsQuorum)
	}
	return r.appendRebuildStall(stalls)
}

// appendRollbackStall measures the age of the tails. The tasks do not keep failing, because each yields to the other members' attempts.
func (r *Repairer) appendRollbackStall(stalls []Stall) []Stall {
	stall, now := Stall{Operation: "rollback", Cause: needsQuorum}, r.Environment.Clock.GetElapsed()
	r.visitAllEntries(func(entry *inventoryEntry) {
		if entry.hasTail {
			stall.AddWait(entry.allocation, now-entry.progressTime, nil)
		}
	})
	return stall.AppendTo(stalls)
}

// appendRebuildStall omits the allocations with a lost file, which GetUnrebuildableFiles reports.
func (r *Repairer) appendRebuildStall(stalls []Stall) []Stall {
	stall := Stall{Operation: "rebuild", Cause: "the members that answer have too few fragments, or the disk has no space for them"}
	now := r.Environment.Clock.GetElapsed()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for allocation, stalled := range r.stalledRebuilds {
		if len(stalled.files) == 0 {
			stall.AddWait(allocation, now-stalled.since, nil)
		}
	}
	return stall.AppendTo(stalls)
}
