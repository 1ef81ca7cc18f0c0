//go:build linux

package edits

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/picoleta/ostraka/internal/engine/content"
)

const (
	unsavedDirectoryName = "unsaved"
	// MaxLoggedRanges bounds the ranges that one message lists.
	MaxLoggedRanges = 16
)

// KeepContent follows a failed save. It writes what the mount has of the draft to cacheDirectory, and logs that.
func (e *Edit) KeepContent(cacheDirectory string, logger *slog.Logger) {
	unsavedPath, missing, err := exportDraft(e.Draft, filepath.Join(cacheDirectory, unsavedDirectoryName))
	if err != nil {
		logger.Error("save failed, and its content could not be kept", "cache_error", err)
		return
	}
	e.RemoveKeptContent(logger)
	e.unsavedPath = unsavedPath
	if len(missing) == 0 {
		logger.Error("save failed; its content is kept", "unsaved_file", unsavedPath)
		return
	}
	logger.Error("save failed; its content is kept, with zeros for the ranges that were unchanged or streamed", "unsaved_file", unsavedPath,
		"missing_range_count", len(missing), "first_missing_ranges", missing[:min(len(missing), MaxLoggedRanges)])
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

// RemoveKeptContent deletes the file of an earlier failure, once a later attempt has stored or kept the edit.
func (e *Edit) RemoveKeptContent(logger *slog.Logger) {
	if e.unsavedPath != "" && os.Remove(e.unsavedPath) == nil {
		logger.Info("removed the content of a failed save, which a later attempt includes", "removed_file", e.unsavedPath)
	}
}
