package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/semaphore"
)

// Small files are bound by latency and run many at a time. Large ones each hold stream buffers, so few do.
const (
	parallelSmallFiles = 128
	parallelLargeFiles = 4
	largeFileSize      = 1 << 20
)

// transferGroup runs the per-file tasks of a recursive command.
type transferGroup struct {
	command  *cobra.Command
	capacity *semaphore.Weighted
	tasks    sync.WaitGroup

	mutex        sync.Mutex // guards the fields below
	summary      transferSummary
	skippedCount int
	failures     []error
}

type transferSummary struct {
	FileCount int64 `json:"files"`
	ByteCount int64 `json:"bytes"`
}

func newTransferGroup(command *cobra.Command) *transferGroup {
	return &transferGroup{command: command, capacity: semaphore.NewWeighted(parallelSmallFiles)}
}

// startTask runs task, which moves size bytes, in the background. It returns false once a task has failed.
// Running tasks are not cancelled, because that would leave the outcome of their writes unknown.
func (g *transferGroup) startTask(size int64, task func() error) bool {
	weight := int64(1)
	if size > largeFileSize {
		weight = parallelSmallFiles / parallelLargeFiles
	}
	_ = g.capacity.Acquire(context.Background(), weight) // It fails only if its context ends.
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.failures) > 0 {
		g.capacity.Release(weight)
		return false
	}
	g.tasks.Go(func() {
		defer g.capacity.Release(weight)
		g.recordResult(size, task())
	})
	return true
}

func (g *transferGroup) recordResult(size int64, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err != nil {
		g.failures = append(g.failures, err)
		return
	}
	g.summary.FileCount++
	g.summary.ByteCount += size
}

// skipEntry reports an entry that cannot be transferred. The command goes on, and fails at its end.
func (g *transferGroup) skipEntry(name, reason string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.skippedCount++
	g.command.PrintErrf("ostraka: skipped %s: %s\n", escapeText(name), reason)
}

// finish waits for the tasks and prints the summary. listErr is the error, if any, that ended the enumeration of files.
func (g *transferGroup) finish(verb string, listErr error) error {
	g.tasks.Wait()
	if err := errors.Join(append(g.failures, listErr)...); err != nil {
		if g.summary.FileCount == 0 {
			return err
		}
		return fmt.Errorf("%s %d files, then stopped: %w", verb, g.summary.FileCount, err)
	}
	if g.skippedCount > 0 {
		return fmt.Errorf("%s %d files, but skipped %d entries", verb, g.summary.FileCount, g.skippedCount)
	}
	return printResult(g.command, g.summary, func(output io.Writer) {
		fmt.Fprintf(output, "%s %d files, %s\n", verb, g.summary.FileCount, humanize.IBytes(uint64(g.summary.ByteCount)))
	})
}
