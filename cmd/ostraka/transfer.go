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

	mutex        sync.Mutex // guards the fields below
	summary      transferSummary
	skippedCount int
	failure      error
}

type transferSummary struct {
	// FileCount includes symbolic links.
	FileCount      int64 `json:"files"`
	ByteCount      int64 `json:"bytes"`
	DirectoryCount int64 `json:"directories"`
	UnchangedCount int64 `json:"unchanged"`
	// Version is the one that was read, or written atomically.
	Version uint64 `json:"version,omitempty"`
}

// skipError is the result of a task whose entry cannot be transferred, but which stops no other task.
type skipError struct {
	name  string
	cause error
}

func (e skipError) Error() string { return e.name + ": " + e.cause.Error() }

func newTransferGroup(command *cobra.Command) *transferGroup {
	return &transferGroup{command: command, progress: startProgress(command), budget: semaphore.NewWeighted(transferBudgetBytes)}
}

// startTask runs task, which moves an entry of the given mode and size, in the background. It returns false once a task has failed.
// Running tasks are not cancelled, because that would leave the outcome of their writes unknown.
func (g *transferGroup) startTask(mode fs.FileMode, size int64, task func() error) bool {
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
		g.recordResult(mode, size, task())
	})
	return true
}

func (g *transferGroup) recordResult(mode fs.FileMode, size int64, err error) {
	g.progress.fileCount.Add(1)
	if skipped, isSkipped := errors.AsType[skipError](err); isSkipped {
		g.skipEntry(skipped.name, skipped.cause.Error())
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case err == nil && mode.IsDir():
		g.summary.DirectoryCount++
	case err == nil:
		g.summary.FileCount++
		g.summary.ByteCount += size
	case g.failure == nil, errors.Is(err, client.ErrOutcomeUnknown):
		// Concurrent tasks usually fail for one cause. An unknown outcome decides the exit code.
		g.failure = err
	}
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
	switch {
	case err != nil && summary.FileCount == 0:
		return err
	case err != nil:
		return fmt.Errorf("%s %d files, then stopped: %w", verb, summary.FileCount, err)
	case g.skippedCount > 0:
		return fmt.Errorf("%s %d files, but skipped %d entries", verb, summary.FileCount, g.skippedCount)
	}
	return printResult(g.command, summary, func(output io.Writer) {
		fmt.Fprintf(output, "%s %d files (%s) and %d directories", verb, summary.FileCount, humanize.IBytes(uint64(summary.ByteCount)), summary.DirectoryCount)
		if summary.UnchangedCount > 0 {
			fmt.Fprintf(output, ", %d files unchanged", summary.UnchangedCount)
		}
		if summary.Version > 0 {
			fmt.Fprintf(output, ", version %d", summary.Version)
		}
		fmt.Fprintln(output)
	})
}
