package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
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
	return replaceFile(root, name, metadata, false, write)
}

// replaceFile gives name the content that write produces. After an error, name is unchanged.
// Unless isModeExact, it acts like cp: the umask applies to a new file, and a replaced file keeps its permissions.
func replaceFile(root *os.Root, name string, metadata fileMetadata, isModeExact bool, write func(io.Writer) error) error {
	permissions, isModeExact := os.FileMode(0o666), isModeExact && metadata.hasMode
	if metadata.hasMode {
		permissions = metadata.mode.Perm()
	}
	previous, err := root.Lstat(name)
	if err == nil && previous.IsDir() {
		return fmt.Errorf("%s %w", filepath.Join(root.Name(), name), errIsDirectory)
	}
	isReplacement := err == nil && previous.Mode().IsRegular()
	if isReplacement && !isModeExact {
		permissions = previous.Mode().Perm() // A private file stays private.
	}
	temporaryName := makeTemporaryName()
	file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, permissions)
	if err != nil {
		return fmt.Errorf("create %s: %w", filepath.Join(root.Name(), name), err)
	}
	err = write(file)
	if err == nil && (isReplacement || isModeExact) {
		err = file.Chmod(permissions)
	}
	if err == nil && isReplacement {
		err = file.Sync() // A power loss must not destroy both the old and the new content.
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = root.Chtimes(temporaryName, time.Time{}, metadata.modTime)
	}
	return publishTemporary(root, temporaryName, name, err)
}

// replaceLink makes name a symbolic link to target.
func replaceLink(root *os.Root, name, target string, modTime time.Time) error {
	if previous, err := root.Lstat(name); err == nil && previous.IsDir() {
		return fmt.Errorf("%s %w", filepath.Join(root.Name(), name), errIsDirectory)
	}
	temporaryName := makeTemporaryName()
	if err := root.Symlink(target, temporaryName); err != nil {
		return fmt.Errorf("create %s: %w", filepath.Join(root.Name(), name), err)
	}
	return publishTemporary(root, temporaryName, name, setLinkTime(root, temporaryName, modTime))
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

func makeTemporaryName() string { return ".ostraka-" + rand.Text() }

// publishTemporary renames temporaryName to name if err is nil, and otherwise removes it.
func publishTemporary(root *os.Root, temporaryName, name string, err error) error {
	if err == nil {
		err = root.Rename(temporaryName, name)
	}
	if err != nil {
		return errors.Join(err, root.Remove(temporaryName))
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
