package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// createRoot opens directory, creating it if necessary.
func createRoot(directory string) (*os.Root, error) {
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return nil, err
	}
	return os.OpenRoot(directory)
}

// replaceFileIn is replaceFile within directory, which is created if necessary.
func replaceFileIn(directory, name string, write func(io.Writer) error) error {
	root, err := createRoot(directory)
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }()
	return replaceFile(root, name, write)
}

// replaceFile gives name the content that write produces. After an error, name is unchanged.
func replaceFile(root *os.Root, name string, write func(io.Writer) error) error {
	permissions := os.FileMode(0o666)
	previous, err := root.Lstat(name)
	if err == nil && previous.IsDir() {
		return fmt.Errorf("%s is a directory", filepath.Join(root.Name(), name))
	}
	isReplacement := err == nil && previous.Mode().IsRegular()
	if isReplacement {
		permissions = previous.Mode().Perm() // A private file stays private.
	}
	temporaryName := filepath.Join(filepath.Dir(name), ".ostraka-"+rand.Text())
	file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, permissions)
	if err != nil {
		return fmt.Errorf("create %s: %w", filepath.Join(root.Name(), name), err)
	}
	err = write(file)
	if err == nil && isReplacement {
		// The umask must not narrow the permissions, nor a power loss destroy both the old and the new content.
		err = errors.Join(file.Chmod(permissions), file.Sync())
	}
	if err = errors.Join(err, file.Close()); err == nil {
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
	return errors.Join(write(device), device.Close())
}
