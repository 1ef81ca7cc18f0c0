package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime/debug"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/semaphore"

	"github.com/picoleta/ostraka/client"
)

// A task takes its size from a budget, within bounds. So 256 small files, which are bound
// by latency, run at a time, but only 4 large ones, which each hold stream buffers.
const (
	transferBudgetBytes = 32 << 20
	// fileOverheadBytes take about as long as the fixed cost of a file.
	fileOverheadBytes = transferBudgetBytes / 256
	maxTaskBytes      = transferBudgetBytes / 4
)

// streamMemoryLimit exceeds the buffers of one stream, which are bounded also when 3 nodes lag.
const streamMemoryLimit = 160 << 20

// limitStreamMemory keeps the garbage collector from doubling those buffers. It is for a command that moves one file.
func limitStreamMemory() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(streamMemoryLimit)
	}
}

// transferGroup runs the per-file tasks of a recursive command.
type transferGroup struct {
	command  *cobra.Command
	progress *progressBar
	budget   *semaphore.Weighted
	tasks    sync.WaitGroup

	mutex         sync.Mutex // guards the fields below
	summary       transferSummary
	skippedCount  int
	conflictCount int
	failure       error
}

type transferSummary struct {
	// FileCount includes symbolic links.
	FileCount      int64 `json:"files"`
	ByteCount      int64 `json:"bytes"`
	DirectoryCount int64 `json:"directories"`
	UnchangedCount int64 `json:"unchanged"`
	// KeptCount is the number of files that changed only at the destination.
	KeptCount    int64 `json:"kept,omitempty"`
	DeletedCount int64 `json:"deleted,omitempty"`
	// Version is the one that was read, or written atomically.
	Version  uint64          `json:"version,omitempty"`
	IsDryRun bool            `json:"dry_run,omitempty"`
	Changes  []plannedChange `json:"changes,omitempty"`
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

var errWorkingCopyConflict = fmt.Errorf("%w with changes at the destination", client.ErrConflict)

func newTransferGroup(command *cobra.Command) *transferGroup {
	return &transferGroup{command: command, progress: startProgress(command), budget: semaphore.NewWeighted(transferBudgetBytes)}
}

// startTask runs task, which moves an entry of the given mode and size, in the background. It returns false once a task has failed.
// Running tasks are not cancelled, because that would leave the outcome of their writes unknown.
func (g *transferGroup) startTask(mode fs.FileMode, size int64, task func() error) bool {
	return g.startWithinBudget(size, func() { g.recordResult(mode, size, task()) })
}

// startDeletion is startTask for a task that deletes an entry.
func (g *transferGroup) startDeletion(mode fs.FileMode, task func() error) bool {
	return g.startWithinBudget(0, func() {
		if err := task(); err != nil {
			g.recordError(err)
		} else {
			g.countDeletion(mode)
		}
	})
}

func (g *transferGroup) startWithinBudget(size int64, task func()) bool {
	weight := min(max(size, fileOverheadBytes), maxTaskBytes)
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

func (g *transferGroup) recordResult(mode fs.FileMode, size int64, err error) {
	g.progress.fileCount.Add(1)
	if err != nil {
		g.recordError(err)
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if mode.IsDir() {
		g.summary.DirectoryCount++
	} else {
		g.summary.FileCount++
		g.summary.ByteCount += size
	}
}

func (g *transferGroup) countDeletion(mode fs.FileMode) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !mode.IsDir() {
		g.summary.DeletedCount++
	}
}

func (g *transferGroup) recordError(err error) {
	if skipped, isSkipped := errors.AsType[skipError](err); isSkipped {
		g.skipEntry(skipped.name, skipped.cause.Error())
		return
	}
	if conflict, isConflict := errors.AsType[conflictError](err); isConflict {
		g.reportConflict(conflict.name, conflict.reason)
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// Concurrent tasks usually fail for one cause. An unknown outcome decides the exit code.
	if g.failure == nil || errors.Is(err, client.ErrOutcomeUnknown) {
		g.failure = err
	}
}

// reportConflict names a file that both sides keep as it is. The command goes on, and ends with exitConflict.
func (g *transferGroup) reportConflict(name, reason string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.conflictCount++
	g.progress.printMessage("conflict: %s: %s", name, reason)
}

// skipEntry reports an entry that cannot be transferred. The command goes on, and fails at its end.
func (g *transferGroup) skipEntry(name, reason string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.skippedCount++
	g.progress.printMessage("skipped %s: %s", name, reason)
}

// waitForTasks returns the failure, if any, of the tasks so far.
func (g *transferGroup) waitForTasks() error {
	g.tasks.Wait()
	return g.failure
}

// finish prints the summary, or returns err with the progress so far. No task may be running.
func (g *transferGroup) finish(verb string, err error) error {
	g.progress.stop()
	summary := &g.summary
	if summary.IsDryRun {
		verb = "would have " + verb
	}
	applied := fmt.Sprintf("%s %d files", verb, summary.FileCount)
	if summary.DeletedCount > 0 {
		applied += fmt.Sprintf(" and deleted %d", summary.DeletedCount)
	}
	switch {
	case err != nil && summary.FileCount+summary.DeletedCount == 0:
		return err
	case err != nil:
		return fmt.Errorf("%s, then stopped: %w", applied, err)
	case g.conflictCount > 0:
		err = fmt.Errorf("%s, but left %d: %w", applied, g.conflictCount, errWorkingCopyConflict)
	case g.skippedCount > 0:
		err = fmt.Errorf("%s, but skipped %d entries", applied, g.skippedCount)
	}
	if err != nil && !summary.IsDryRun {
		return err
	}
	printSummary := printWriteResult
	if summary.IsDryRun {
		printSummary = printResult
	}
	return errors.Join(err, printSummary(g.command, summary, func(output io.Writer) { summary.writeText(output, verb) }))
}

func (s *transferSummary) writeText(output io.Writer, verb string) {
	writePlannedChanges(output, s.Changes)
	fmt.Fprintf(output, "%s %d files (%s) and %d directories", verb, s.FileCount, humanize.IBytes(uint64(s.ByteCount)), s.DirectoryCount)
	if s.DeletedCount > 0 {
		fmt.Fprintf(output, ", %d files deleted", s.DeletedCount)
	}
	if s.UnchangedCount > 0 {
		fmt.Fprintf(output, ", %d files unchanged", s.UnchangedCount)
	}
	if s.KeptCount > 0 {
		fmt.Fprintf(output, ", %d files changed only at the destination", s.KeptCount)
	}
	if s.Version > 0 {
		fmt.Fprintf(output, ", version %d", s.Version)
	}
	fmt.Fprintln(output)
}
