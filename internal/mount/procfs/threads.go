//go:build linux

package procfs

import (
	"maps"
	"strconv"
	"sync"
	"time"
)

const (
	// threadTimeout is how long a thread ID is taken to name the same thread. The kernel reuses one only after all others.
	threadTimeout = time.Second
	// threadRetention is how long a table keeps an idle thread.
	threadRetention = 2 * time.Minute
)

// ThreadTable finds the process of each thread that sends requests, and keeps a State between them.
// The zero value is empty, and safe for concurrent use.
type ThreadTable[State any] struct {
	mutex   sync.Mutex
	threads map[uint32]*threadRecord[State]
	sweptAt time.Time
}

type threadRecord[State any] struct {
	state              State
	process            Process
	usedAt, resolvedAt time.Time
	// lineage is set in the first thread of a process, which then had lineageInstance.
	lineage         []Relative
	lineageInstance uint64
}

// UpdateThread calls update with the table's mutex held.
func (t *ThreadTable[State]) UpdateThread(threadID uint32, update func(*State)) {
	t.updateRecord(threadID, func(record *threadRecord[State]) { update(&record.state) })
}

func (t *ThreadTable[State]) updateRecord(threadID uint32, update func(*threadRecord[State])) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.threads == nil {
		t.threads = map[uint32]*threadRecord[State]{}
	}
	if now.Sub(t.sweptAt) > threadRetention {
		maps.DeleteFunc(t.threads, func(_ uint32, idle *threadRecord[State]) bool { return now.Sub(idle.usedAt) > threadRetention })
		t.sweptAt = now
	}
	found := t.threads[threadID]
	if found == nil {
		found = new(threadRecord[State])
		t.threads[threadID] = found
	}
	found.usedAt = now
	update(found)
}

// FindProcess returns the process of a thread that acts as userID.
func (t *ThreadTable[State]) FindProcess(threadID, userID uint32) (found Process) {
	var isCurrent bool
	t.updateRecord(threadID, func(sender *threadRecord[State]) {
		found, isCurrent = sender.process, time.Since(sender.resolvedAt) < threadTimeout
	})
	if !isCurrent {
		processID, _ := strconv.Atoi(findStatusField(readThreadStatus(threadID), "Tgid")) // A hidden thread has none.
		found = IdentifyProcess(processID, userID)
		t.FindLineage(found)
		t.updateRecord(threadID, func(sender *threadRecord[State]) { sender.process, sender.resolvedAt = found, time.Now() })
	}
	found.UserID = userID
	return found
}

// FindLineage reads the lineage of p once. FindProcess does that before the mutex of the file system is taken:
// whoever reads the status of an exiting process may have to end its mappings, and then waits for this mount to take their pages.
func (t *ThreadTable[State]) FindLineage(p Process) (lineage []Relative) {
	t.updateRecord(uint32(p.ID), func(first *threadRecord[State]) {
		if first.lineageInstance == p.Instance {
			lineage = first.lineage
		}
	})
	if lineage == nil {
		lineage = ReadLineage(p.ID)
		t.updateRecord(uint32(p.ID), func(first *threadRecord[State]) { first.lineage, first.lineageInstance = lineage, p.Instance })
	}
	return lineage
}
