//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/engine/content"
)

const (
	unsavedDirectoryName = "unsaved"
	// finalSaveConcurrency is the number of files that a stopping mount saves at a time.
	finalSaveConcurrency = 32
	maxLoggedRanges      = 16
)

var errStopped = errors.New("the mount has stopped")

// keepUnsavedContent writes what the mount has of a failed save to the cache directory, and logs it. The caller holds the lock of n.
func (f *fileSystem) keepUnsavedContent(n *node, cause error) {
	f.metrics.failedSaveCount.Add(1)
	logger := f.config.Logger.With("path", f.describeNode(n), "error", cause)
	unsavedPath, missing, err := exportDraft(n.edit.draft, filepath.Join(f.config.CacheDirectory, unsavedDirectoryName))
	if err != nil {
		logger.Error("save failed, and its content could not be kept", "cache_error", err)
		return
	}
	f.removeUnsavedContent(n.edit)
	n.edit.unsavedPath = unsavedPath
	if len(missing) == 0 {
		logger.Error("save failed; its content is kept", "unsaved_file", unsavedPath)
		return
	}
	logger.Error("save failed; its content is kept, with zeros for the ranges that were unchanged or streamed", "unsaved_file", unsavedPath,
		"missing_range_count", len(missing), "first_missing_ranges", missing[:min(len(missing), maxLoggedRanges)])
}

func exportDraft(draft *content.Draft, directory string) (path string, missing []content.Range, err error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", nil, err
	}
	file, err := os.CreateTemp(directory, time.Now().UTC().Format(timeLayout)+"-")
	if err != nil {
		return "", nil, err
	}
	missing, err = draft.Export(file)
	if err = errors.Join(err, file.Truncate(draft.GetSize()), file.Sync(), file.Close()); err != nil {
		return "", nil, errors.Join(err, os.Remove(file.Name()))
	}
	return file.Name(), missing, nil
}

// removeUnsavedContent deletes the file of an earlier failure, once a later attempt has stored or kept the edit.
func (f *fileSystem) removeUnsavedContent(e *edit) {
	if e.unsavedPath != "" && os.Remove(e.unsavedPath) == nil {
		f.config.Logger.Info("removed the content of a failed save, which a later attempt includes", "removed_file", e.unsavedPath)
	}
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
				if n.edit.hasFailed {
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
