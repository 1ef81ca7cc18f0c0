//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/picoleta/ostraka/internal/engine/content"
)

const (
	unsavedDirectoryName = "unsaved"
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

// finishEdits runs when the mount stops. It publishes no open file, because that may be incomplete.
// Saves in progress get closeTimeout, after which cancelSaves ends them.
func (f *fileSystem) finishEdits(cancelSaves context.CancelFunc) error {
	defer time.AfterFunc(closeTimeout, cancelSaves).Stop()
	var edited []*node
	f.runLocked(func() {
		for _, n := range f.nodes {
			if n.edit != nil && !n.isUnlinked {
				edited = append(edited, n)
			}
		}
	})
	unsavedCount := 0
	for _, n := range edited {
		f.finishEdit(n)
		// The lock is kept, so that no later write is accepted.
		if n.acquireLock(context.Background()) == nil && n.edit != nil {
			unsavedCount++
			if !n.edit.hasFailed {
				f.keepUnsavedContent(n, errStopped)
			}
		}
	}
	if unsavedCount > 0 {
		return fmt.Errorf("open files with unsaved changes: %d; the log names their content in %s", unsavedCount, f.config.CacheDirectory)
	}
	return nil
}
