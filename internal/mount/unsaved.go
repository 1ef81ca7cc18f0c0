//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// finalSaveConcurrency is the number of files that a stopping mount saves at a time.
const finalSaveConcurrency = 32

var errStopped = errors.New("the mount has stopped")

// keepUnsavedContent writes what the mount has of a failed save to the cache directory, and logs it. The caller holds the lock of n.
func (f *fileSystem) keepUnsavedContent(n *node, cause error) {
	f.metrics.failedSaveCount.Add(1)
	n.edit.KeepContent(f.config.CacheDirectory, f.config.Logger.With("path", f.describeNode(n), "error", cause))
}

func (f *fileSystem) listEditedNodes() (edited []*node) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for listed := range f.tree.ListNodes() {
		if n := asNode(listed); n.edit != nil && !n.IsUnlinked {
			edited = append(edited, n)
		}
	}
	return edited
}

// finishEdits runs when the mount stops. It publishes no open file, because that may be incomplete.
// Once ctx has ended, saves get closeTimeout, after which cancelSaves ends them.
func (f *fileSystem) finishEdits(ctx context.Context, cancelSaves context.CancelFunc) error {
	defer context.AfterFunc(ctx, func() { time.AfterFunc(closeTimeout, cancelSaves) })()
	var saves errgroup.Group
	saves.SetLimit(finalSaveConcurrency)
	earlierFailureCount := f.metrics.failedSaveCount.Load()
	var openCount atomic.Int64
	for _, n := range f.listEditedNodes() {
		saves.Go(func() error {
			f.finishEdit(n)
			// The lock is kept, so that no later write is accepted.
			if n.acquireLock(context.Background()) == nil && n.edit != nil {
				if n.edit.HasFailed {
					openCount.Add(1)
				} else {
					f.keepUnsavedContent(n, errStopped)
				}
			}
			return nil
		})
	}
	_ = saves.Wait() // No function returns an error.
	if unsavedCount := openCount.Load() + int64(f.metrics.failedSaveCount.Load()-earlierFailureCount); unsavedCount > 0 {
		return fmt.Errorf("files with unsaved changes: %d; the log names their content in %s", unsavedCount, f.config.CacheDirectory)
	}
	return nil
}
