package apply

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/picoleta/ostraka/client"
)

// A task takes its size from a budget, within bounds. So 256 small files, which are bound
// by latency, run at a time, but only 4 large ones, which each hold stream buffers.
const (
	transferBudgetBytes = 32 << 20
	// FileOverheadBytes take about as long as the fixed cost of a file.
	FileOverheadBytes = transferBudgetBytes / 256
	maxTaskBytes      = transferBudgetBytes / 4
)

// Group runs the per-file tasks of a recursive command.
type Group struct {
	Progress Progress
	budget   *semaphore.Weighted
	tasks    sync.WaitGroup

	mutex   sync.Mutex // guards the fields below
	Summary Summary
	failure error
}

// Summary counts what a command has done.
type Summary struct {
	// FileCount includes symbolic links.
	FileCount      int64 `json:"files"`
	ByteCount      int64 `json:"bytes"`
	DirectoryCount int64 `json:"directories"`
	UnchangedCount int64 `json:"unchanged"`
	// KeptCount is the number of files that changed only at the destination.
	KeptCount    int64 `json:"kept,omitempty"`
	DeletedCount int64 `json:"deleted,omitempty"`
	// Version is the one that was read, or written atomically.
	Version       uint64   `json:"version,omitempty"`
	IsDryRun      bool     `json:"dry_run,omitempty"`
	Changes       []Change `json:"changes,omitempty"`
	SkippedCount  int      `json:"-"`
	ConflictCount int      `json:"-"`
	// UnavailableCount is the number of skipped files whose content has too few reachable fragments.
	UnavailableCount int `json:"-"`
}

// Change is one line of the result of a dry run.
type Change struct {
	Action string `json:"action"`
	Path   string `json:"path"`
}

// DeleteAction is the Change.Action of a deletion.
const DeleteAction = "delete"

// Progress shows a transfer to the user. Its methods are safe for concurrent use.
type Progress interface {
	// Writer counts transferred bytes.
	io.Writer
	AddTotal(fileCount, byteCount int64)
	AddDone(fileCount, byteCount int64)
	PrintMessage(format string, arguments ...any)
}

// skipError is the result of a task whose entry cannot be transferred, but which stops no other task.
type skipError struct {
	name  string
	cause error
}

func (e skipError) Error() string { return e.name + ": " + e.cause.Error() }

// conflictError is the result of a task whose file has changed at the destination. It stops no other task.
type conflictError struct{ name, reason string }

func (e conflictError) Error() string { return e.name + ": " + e.reason }

// ErrConflict means that a command has left the files that it named as conflicts.
var ErrConflict = fmt.Errorf("%w with changes at the destination", client.ErrConflict)

// NewGroup returns a Group without tasks.
func NewGroup(progress Progress) *Group {
	return &Group{Progress: progress, budget: semaphore.NewWeighted(transferBudgetBytes)}
}

// StartTask runs task, which moves an entry of the given mode and size, in the background. It returns false once a task has failed.
// Running tasks are not cancelled, because that would leave the outcome of their writes unknown.
func (g *Group) StartTask(mode fs.FileMode, size int64, task func() error) bool {
	return g.startWithinBudget(size, func() { g.recordResult(mode, size, task()) })
}

// startDeletion is StartTask for a task that deletes an entry.
func (g *Group) startDeletion(mode fs.FileMode, task func() error) bool {
	return g.startWithinBudget(0, func() {
		if err := task(); err != nil {
			g.recordError(err)
		} else {
			g.countDeletion(mode)
		}
	})
}

func (g *Group) startWithinBudget(size int64, task func()) bool {
	weight := min(max(size, FileOverheadBytes), maxTaskBytes)
	_ = g.budget.Acquire(context.Background(), weight) // It fails only if its context ends.
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.failure != nil {
		g.budget.Release(weight)
		return false
	}
	g.tasks.Go(func() {
		defer g.budget.Release(weight)
		task()
	})
	return true
}

func (g *Group) recordResult(mode fs.FileMode, size int64, err error) {
	g.Progress.AddDone(1, 0)
	if err != nil {
		g.recordError(err)
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if mode.IsDir() {
		g.Summary.DirectoryCount++
	} else {
		g.Summary.FileCount++
		g.Summary.ByteCount += size
	}
}

func (g *Group) countDeletion(mode fs.FileMode) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !mode.IsDir() {
		g.Summary.DeletedCount++
	}
}

func (g *Group) recordError(err error) {
	if skipped, isSkipped := errors.AsType[skipError](err); isSkipped {
		g.SkipEntry(skipped.name, skipped.cause.Error())
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if errors.Is(skipped.cause, client.ErrUnavailable) {
			g.Summary.UnavailableCount++
		}
		return
	}
	if conflict, isConflict := errors.AsType[conflictError](err); isConflict {
		g.ReportConflict(conflict.name, conflict.reason)
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// Concurrent tasks usually fail for one cause. An unknown outcome decides the exit code.
	if g.failure == nil || errors.Is(err, client.ErrOutcomeUnknown) {
		g.failure = err
	}
}

// ReportConflict names a file that both sides keep as it is. The command goes on, and ends with ErrConflict.
func (g *Group) ReportConflict(name, reason string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.Summary.ConflictCount++
	g.Progress.PrintMessage("conflict: %s: %s", name, reason)
}

// SkipEntry reports an entry that cannot be transferred. The command goes on, and fails at its end.
func (g *Group) SkipEntry(name, reason string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.Summary.SkippedCount++
	g.Progress.PrintMessage("skipped %s: %s", name, reason)
}

// WaitForTasks returns the failure, if any, of the tasks so far.
func (g *Group) WaitForTasks() error {
	g.tasks.Wait()
	return g.failure
}
