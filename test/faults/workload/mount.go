package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/test/faults/record"
)

const (
	mountFilePrefix = "mount-"
	// mountInterval is the time between the operations of a worker.
	mountInterval = 200 * time.Millisecond
	// flockPeriodLength exceeds a lease, so that others change the file of a paused holder.
	flockPeriodLength = 2 * time.Minute
)

// RunMountClient runs one worker for each method on each of directories, which are mounts with --all, until ctx ends.
// It calls onReady once every worker has had a success.
func RunMountClient(ctx context.Context, recordDirectory string, directories []string, onReady func()) error {
	writer, err := record.NewWriter(recordDirectory, "mounts")
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	var startingWorkers sync.WaitGroup
	startTime := record.GetTime()
	for _, directory := range directories {
		// A mount cannot tell the threads of a process apart, so only one of them saves at a time.
		var saveMutex sync.Mutex
		for _, method := range record.MountWrites {
			startingWorkers.Add(1)
			worker := &mountWorker{writer, directory, method, startTime, new(sync.Mutex), sync.OnceFunc(startingWorkers.Done)}
			if getFileKind(method) == savedFileKind {
				worker.mutex = &saveMutex
			}
			group.Go(func() error { return worker.runOperations(ctx) })
		}
	}
	startingWorkers.Wait()
	onReady()
	return errors.Join(group.Wait(), writer.Close())
}

const savedFileKind = "saved"

// getFileKind is equal for the methods that share their files.
func getFileKind(method record.MountMethod) string {
	if method == record.MountOverwrite || method == record.MountRename || method == record.MountRange {
		return savedFileKind
	}
	return string(method)
}

type mountWorker struct {
	writer    *record.Writer
	directory string
	method    record.MountMethod
	startTime int64
	mutex     *sync.Mutex
	onSuccess func()
}

func (w *mountWorker) runOperations(ctx context.Context) (err error) {
	defer w.onSuccess()
	// All workers wake at the same instants, so that their operations overlap.
	for err == nil && Sleep(ctx, mountInterval-time.Duration(record.GetTime())%mountInterval+rand.N(2*time.Millisecond)) {
		elapsed := record.GetTime() - w.startTime
		allocation, period := sharedAllocations[0], getPeriod(elapsed)
		if w.method == record.MountFlock {
			// With last-writer-wins, only the lock protects the file.
			allocation, period = sharedAllocations[len(sharedAllocations)-1], elapsed/int64(flockPeriodLength)
		}
		name := fmt.Sprintf("%s%d-%d-%s", mountFilePrefix, w.startTime, period, getFileKind(w.method))
		w.mutex.Lock()
		err = errors.Join(w.recordOperation(w.method, allocation, name), w.recordOperation(record.MountRead, allocation, name))
		w.mutex.Unlock()
	}
	return err
}

func (w *mountWorker) recordOperation(method record.MountMethod, allocation, name string) error {
	operation := &record.MountOperation{Mount: filepath.Base(w.directory), Method: method, Path: allocation + "/" + name}
	operation.Begun, operation.Outcome = record.GetTime(), record.OutcomeUnavailable
	// The descriptor keeps all calls on one run of the mount. Between two runs the directory is empty.
	root, err := os.OpenRoot(filepath.Join(w.directory, allocation))
	if err == nil {
		defer io.Closer(root).Close()
		call := &mountCall{root: root, name: name, operation: operation}
		err = call.executeMethod()
		operation.Outcome = call.classifyError(err)
	}
	if operation.Ended = record.GetTime(); err != nil {
		operation.Error = err.Error()
	} else if method != record.MountRead {
		w.onSuccess()
	}
	return w.writer.Append(&record.Event{Mount: operation})
}

func (c *mountCall) classifyError(err error) record.Outcome {
	mayBePruned := time.Duration(record.GetTime()-c.operation.Begun) >= record.Retention
	switch number, _ := errors.AsType[syscall.Errno](err); {
	case err == nil:
		return record.OutcomeOK
	case number == syscall.ESTALE && c.operation.Seed != 0 && !mayBePruned:
		return record.OutcomeConflict
	case !isExplainedByFault(number) && (number != syscall.ESTALE || !mayBePruned):
		return record.OutcomeUnexpected
	case c.operation.Seed != 0:
		return record.OutcomeUnknown
	default:
		return record.OutcomeUnavailable
	}
}

// isExplainedByFault accepts a lost quorum or lock, a killed mount, a lock that stays taken, and the final SIGTERM.
func isExplainedByFault(number syscall.Errno) bool {
	return slices.Contains([]syscall.Errno{syscall.EIO, syscall.ENOTCONN, syscall.ECONNABORTED, syscall.EAGAIN, syscall.EINTR}, number)
}

// readMountFiles records the files that mounts have written in allocation, and their conflict copies.
func readMountFiles(ctx context.Context, writer *record.Writer, allocation *client.Allocation) error {
	var group errgroup.Group
	group.SetLimit(readBackConcurrency)
	for entry, err := range allocation.List(ctx, client.ListOptions{Prefix: mountFilePrefix}) {
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		group.Go(func() error {
			name, _, isCopy := strings.Cut(entry.Path, ".conflict-")
			operation := &record.MountOperation{Method: record.MountFinalRead, Path: allocation.GetName() + "/" + name, Outcome: record.OutcomeOK}
			if isCopy {
				operation.Method = record.MountFinalCopyRead
			}
			content, _, err := allocation.Get(ctx, entry.Path)
			if operation.Seeds, operation.Corruption = parseElements(content); err != nil {
				operation.Outcome, operation.Error = record.OutcomeUnavailable, err.Error()
			}
			return writer.Append(&record.Event{Mount: operation})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return writer.Append(&record.Event{
		Mount: &record.MountOperation{Method: record.MountFinalList, Path: allocation.GetName(), Outcome: record.OutcomeOK},
	})
}
