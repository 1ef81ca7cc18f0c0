package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

var errIsDirectory = errors.New("is a directory")

// createRoot opens directory, creating it if necessary.
func createRoot(directory string) (*os.Root, error) {
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return nil, err
	}
	return os.OpenRoot(directory)
}

// replaceFileIn is replaceFile within directory, which is created if necessary.
func replaceFileIn(directory, name string, metadata fileMetadata, write func(io.Writer) error) error {
	root, err := createRoot(directory)
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }()
	replacement := localReplacement{root: root, name: name, metadata: metadata, write: write}
	return replacement.replaceFile()
}

// localReplacement gives name, which has one component, the content that write produces. After an error, name is unchanged.
type localReplacement struct {
	root     *os.Root
	name     string
	metadata fileMetadata
	// Unless isModeExact, a replacement acts like cp: the umask applies to a new file, and a replaced file keeps its permissions.
	isModeExact bool
	write       func(io.Writer) error
	// beforeRename, unless nil, runs when the temporary file is complete, and can cancel the replacement.
	beforeRename func(temporaryName string) error
}

func (r *localReplacement) getPath() string { return filepath.Join(r.root.Name(), r.name) }

func (r *localReplacement) replaceFile() error {
	permissions, isModeExact := os.FileMode(0o666), r.isModeExact && r.metadata.hasMode
	if r.metadata.hasMode {
		permissions = r.metadata.mode.Perm()
	}
	previous, err := r.root.Lstat(r.name)
	if err == nil && previous.IsDir() {
		return fmt.Errorf("%s %w", r.getPath(), errIsDirectory)
	}
	isReplacement := err == nil && previous.Mode().IsRegular()
	if isReplacement && !isModeExact {
		permissions = previous.Mode().Perm() // A private file stays private.
	}
	temporaryName := makeTemporaryName()
	file, err := r.root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, permissions)
	if err != nil {
		return fmt.Errorf("create %s: %w", r.getPath(), err)
	}
	err = r.write(file)
	if err == nil && (isReplacement || isModeExact) {
		err = file.Chmod(permissions)
	}
	if err == nil && isReplacement {
		err = file.Sync() // A power loss must not destroy both the old and the new content.
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = r.root.Chtimes(temporaryName, time.Time{}, r.metadata.modTime)
	}
	return r.publishTemporary(temporaryName, err)
}

// replaceLink makes name a symbolic link, with the content as its target.
func (r *localReplacement) replaceLink() error {
	if previous, err := r.root.Lstat(r.name); err == nil && previous.IsDir() {
		return fmt.Errorf("%s %w", r.getPath(), errIsDirectory)
	}
	var target strings.Builder
	if err := r.write(&target); err != nil {
		return err
	}
	temporaryName := makeTemporaryName()
	if err := r.root.Symlink(target.String(), temporaryName); err != nil {
		return fmt.Errorf("create %s: %w", r.getPath(), err)
	}
	return r.publishTemporary(temporaryName, setLinkTime(r.root, temporaryName, r.metadata.modTime))
}

// setLinkTime exists because Root.Chtimes would follow the link. name has one component.
func setLinkTime(root *os.Root, name string, modTime time.Time) error {
	if modTime.IsZero() {
		return nil
	}
	timespec, err := unix.TimeToTimespec(modTime)
	if err != nil {
		return err
	}
	directory, err := root.Open(".")
	if err != nil {
		return err
	}
	defer func() { _ = directory.Close() }()
	return unix.UtimesNanoAt(int(directory.Fd()), name, []unix.Timespec{timespec, timespec}, unix.AT_SYMLINK_NOFOLLOW)
}

var temporaryNamePattern = regexp.MustCompile(`^\.ostraka-[A-Z2-7]{26,}$`)

func makeTemporaryName() string { return ".ostraka-" + rand.Text() }

// publishTemporary renames temporaryName to name if err is nil, and otherwise removes it.
func (r *localReplacement) publishTemporary(temporaryName string, err error) error {
	if err == nil && r.beforeRename != nil {
		err = r.beforeRename(temporaryName)
	}
	if err == nil {
		err = r.root.Rename(temporaryName, r.name)
	}
	if err != nil {
		return errors.Join(err, r.root.Remove(temporaryName))
	}
	return nil
}

// writeDevice writes to a device or a pipe, such as /dev/null, which a rename would replace.
func writeDevice(path string, write func(io.Writer) error) error {
	device, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	enlargePipe(device)
	return errors.Join(write(device), device.Close())
}
