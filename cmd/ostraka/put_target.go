package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

// checkNoFileHasName refuses to create the directory path, or one above it, beside a file or link, which downloads would then skip.
// It accepts a file that also exists in earlier, which may be nil.
func checkNoFileHasName(ctx context.Context, allocation, earlier *client.Allocation, path string) error {
	for name := strings.TrimSuffix(path, "/"); name != ""; name = getParentName(name) {
		paths, err := findStoredForms(ctx, allocation, name)
		if err != nil || slices.Contains(paths, makePrefix(name)) {
			return err
		}
		isAccepted := len(paths) == 0
		if !isAccepted && earlier != nil {
			if isAccepted, err = hasFile(ctx, earlier, paths[0]); err != nil {
				return err
			}
		}
		if !isAccepted {
			return fmt.Errorf("%w: %s is not a directory; delete it, or run the command on its parent directory",
				client.ErrConflict, formatRemote(allocation, paths[0]))
		}
	}
	return nil
}

// checkSingleTarget keeps a working copy's file from giving a name two file types. Any other put may do that, as in S3.
func checkSingleTarget(ctx context.Context, allocation *client.Allocation, local, path string) error {
	resolved, err := filepath.EvalSymlinks(local)
	if err != nil {
		return nil
	}
	w, err := findWorkingCopy(ctx, allocation, resolved, path)
	if errors.Is(err, client.ErrUnavailable) {
		return err // The put would wait for the quorum a second time.
	}
	if w == nil {
		return nil // The put, or the update of the record, reports the cause of any other error.
	}
	paths, err := findStoredForms(ctx, allocation, path)
	switch {
	case err != nil || slices.Contains(paths, path):
		return err
	case slices.Contains(paths, makePrefix(path)):
		return fmt.Errorf("%w: %s is a directory; delete it, or give the file another name", client.ErrConflict, formatRemote(allocation, path))
	default:
		return checkNoFileHasName(ctx, allocation, nil, getParentName(path))
	}
}

// isDeletedLink reports whether a working copy has recorded the symbolic link local as path, where nothing is stored now.
func isDeletedLink(ctx context.Context, allocation *client.Allocation, local, path string) (bool, error) {
	if !isSymbolicLink(local) {
		return false, nil
	}
	if w, err := findWorkingCopy(ctx, allocation, local, path); w == nil || !w.hasLinkBase() {
		return false, err
	}
	paths, err := findStoredForms(ctx, allocation, path)
	return len(paths) == 0, err
}

func (w *workingCopy) hasLinkBase() bool {
	return w.record.GetBase(&workingcopy.File{Name: w.localName, Type: fs.ModeSymlink}) != nil
}
