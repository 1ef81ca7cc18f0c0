package coordinator

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

const (
	runSourceCount = 1024
	// runSourceLifetime lets a file that is read repeatedly return to its data shards.
	runSourceLifetime = 10 * time.Second
)

// runSources has the members that served a stripe of a disk run. They have cached the others, and any further member would read all.
type runSources struct {
	blob      cluster.UniqueID
	first     uint32
	slots     cluster.SlotSet
	createdAt time.Duration
}

// findRunSources requires the mutex. It replaces an entry that has expired, or belongs to another run.
func (l *MemberLatencies) findRunSources(request *StripeRequest, now time.Duration) *runSources {
	if l.runs == nil {
		l.runs = make([]runSources, runSourceCount)
	}
	entry := &l.runs[(request.Blob.Sequence+uint64(request.DiskRun.First))%runSourceCount]
	if entry.blob != request.Blob || entry.first != request.DiskRun.First || now-entry.createdAt > runSourceLifetime {
		*entry = runSources{blob: request.Blob, first: request.DiskRun.First, createdAt: now}
	}
	return entry
}

// swapRunSources returns the slots that have delivered the last stripe of request's run, and replaces them unless slots is empty.
func (l *MemberLatencies) swapRunSources(request *StripeRequest, slots cluster.SlotSet, now time.Duration) (previous cluster.SlotSet) {
	if l == nil || request.DiskRun.Count == 0 {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry := l.findRunSources(request, now)
	if previous = entry.slots; slots != 0 {
		entry.slots = slots
	}
	return previous
}
