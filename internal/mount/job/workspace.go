//go:build linux

package job

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/mount/pinned"
)

// These are in the cache directory.
const (
	workspacesName = "jobs"
	keptOutputName = "unpublished"
)

// These are in a workspace. The last is the overlay file system's own.
const (
	lowerName = "lower"
	upperName = "upper"
	workName  = "work"
)

// The overlay file system marks directories with extended attributes that have one of these prefixes.
const (
	trustedOverlayPrefix = "trusted.overlay."
	userOverlayPrefix    = "user.overlay."
)

// workspace is the local directory of one job. It is locked while the job runs, so a later job can delete that of a killed one.
type workspace struct {
	path   string
	lock   *os.File
	logger *slog.Logger
	// overlayPrefix is trustedOverlayPrefix only for root, who can so rename the directories of the lower layer.
	overlayPrefix string
	// hasOutputToKeep means that the upper layer could not be moved out.
	hasOutputToKeep bool
}

// createWorkspace gives the upper layer the mode and the time of root, because the overlay shows those.
func createWorkspace(cacheDirectory string, root *pinned.Entry, logger *slog.Logger) (*workspace, error) {
	parent, err := filepath.Abs(filepath.Join(cacheDirectory, workspacesName))
	if err == nil {
		err = os.MkdirAll(parent, 0o700)
	}
	if err != nil {
		return nil, err
	}
	removeAbandonedWorkspaces(parent, logger)
	w := &workspace{logger: logger}
	for w.lock == nil {
		if w.path, err = os.MkdirTemp(parent, time.Now().UTC().Format("20060102T150405Z-")); err != nil {
			return nil, err
		}
		// Another job may take the directory for abandoned until it is locked.
		if w.lock, err = lockDirectory(w.path); err != nil {
			return nil, err
		}
	}
	for _, name := range []string{lowerName, upperName, workName} {
		err = errors.Join(err, os.Mkdir(w.getPath(name), 0o700))
	}
	err = errors.Join(err, w.selectOverlayPrefix())
	upper := w.getPath(upperName)
	if err = errors.Join(err, os.Chmod(upper, root.Mode), os.Chtimes(upper, root.ModTime, root.ModTime)); err != nil {
		w.removeFiles()
		return nil, err
	}
	return w, nil
}

func (w *workspace) getPath(name string) string { return filepath.Join(w.path, name) }

func (w *workspace) selectOverlayPrefix() (err error) {
	for _, w.overlayPrefix = range []string{trustedOverlayPrefix, userOverlayPrefix} {
		if err = unix.Setxattr(w.path, w.overlayPrefix+"probe", []byte("y"), 0); err == nil {
			return nil
		}
	}
	return fmt.Errorf("set an extended attribute: %w; %s", err, upperLayerAdvice)
}

// lockDirectory returns nil if another process has locked or removed it.
func lockDirectory(path string) (*os.File, error) {
	directory, err := os.Open(path)
	if err == nil {
		if err = unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
			_, err = os.Lstat(path)
		}
		if err == nil {
			return directory, nil
		}
		_ = directory.Close() // It was only read.
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.EWOULDBLOCK) {
		err = nil
	}
	return nil, err
}

func removeAbandonedWorkspaces(parent string, logger *slog.Logger) {
	entries, _ := os.ReadDir(parent) // The creation of the new workspace reports an error.
	for _, entry := range entries {
		path := filepath.Join(parent, entry.Name())
		if lock, _ := lockDirectory(path); lock != nil {
			(&workspace{path: path, lock: lock, logger: logger}).removeFiles()
		}
	}
}

func (w *workspace) removeFiles() {
	defer func() { _ = w.lock.Close() }() // It was only read.
	if w.hasOutputToKeep || os.RemoveAll(w.path) == nil {
		return
	}
	if err := errors.Join(walkWithPermission(w.path, func(string, fs.DirEntry) error { return nil }), os.RemoveAll(w.path)); err != nil {
		w.logger.Warn("could not delete the files of a job", "error", err)
	}
}

// walkWithPermission first gives the owner all permissions on each directory.
func walkWithPermission(root string, visit func(path string, entry fs.DirEntry) error) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			err = grantAccess(path, unix.R_OK|unix.W_OK|unix.X_OK)
		}
		if err != nil {
			return err
		}
		return visit(path, entry)
	})
}

// grantAccess adds the bits of access(2) in mask to the owner's permissions, unless this process has that access.
func grantAccess(path string, mask uint32) error {
	var status unix.Stat_t
	if unix.Access(path, mask) == nil {
		return nil
	}
	if err := unix.Lstat(path, &status); err != nil {
		return &fs.PathError{Op: "lstat", Path: path, Err: err}
	}
	return os.Chmod(path, fs.FileMode(status.Mode|mask<<6).Perm())
}

// keepOutput returns the directory that has the upper layer from now on, without its marks of deletions.
func (w *workspace) keepOutput() (string, error) {
	upper, parent := w.getPath(upperName), filepath.Join(filepath.Dir(filepath.Dir(w.path)), keptOutputName)
	kept := filepath.Join(parent, filepath.Base(w.path))
	cleanupErr := walkWithPermission(upper, func(path string, entry fs.DirEntry) error {
		if entry.Type()&fs.ModeCharDevice != 0 {
			return os.Remove(path)
		}
		return nil
	})
	if err := errors.Join(os.MkdirAll(parent, 0o700), os.Rename(upper, kept)); err != nil {
		w.hasOutputToKeep = true
		return upper, fmt.Errorf("%w; the next job with this cache directory deletes it", err)
	}
	return kept, cleanupErr
}
