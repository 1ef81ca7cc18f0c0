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

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

var errIsDirectory = errors.New("is a directory")

// createRoot opens directory, creating it if necessary.
func createRoot(directory string) (*os.Root, error) {
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return nil, err
	}
	return os.OpenRoot(directory)
}

// countMissingDirectories returns how many directories createRoot would create.
func countMissingDirectories(directory string) (count int) {
	for directory = filepath.Clean(directory); directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
		if _, err := os.Lstat(directory); !errors.Is(err, os.ErrNotExist) {
			break
		}
		count++
	}
	return count
}

// replaceFileIn is replaceFile within directory, which is created if necessary.
func replaceFileIn(directory, name string, metadata fileMetadata, write func(io.Writer) error) (*workingcopy.Local, error) {
	root, err := createRoot(directory)
	if err != nil {
		return nil, err
	}
	defer func() { _ = root.Close() }()
	replacement := localReplacement{root: root, name: name, metadata: metadata, write: write}
	err = replacement.replaceFile()
	return replacement.written, err
}

// localReplacement gives name, which has one component, the content that write produces. After an error, name is unchanged.
type localReplacement struct {
	root     *os.Root
	name     string
	metadata fileMetadata
	// Unless isModeExact, a replacement acts like cp: the umask applies to a new file, and a replaced file keeps its permissions.
	isModeExact bool
	write       func(io.Writer) error
	// rename, unless nil, replaces the plain rename of the complete temporary file, and can cancel the replacement.
	rename func(temporaryName string) error

	digest workingcopy.Digest
	// written is the result: the state of the temporary file, so that an edit directly after the rename differs from it.
	written *workingcopy.Local
}

func (r *localReplacement) getPath() string { return filepath.Join(r.root.Name(), r.name) }

func (r *localReplacement) writeContent(output io.Writer) error {
	hash := xxh3.New()
	err := r.write(io.MultiWriter(output, hash))
	r.digest = hash.Sum128().Bytes()
	return err
}

func (r *localReplacement) replaceFile() error {
	permissions, isModeExact := os.FileMode(0o666), r.isModeExact && r.metadata.HasMode
	if r.metadata.HasMode {
		permissions = r.metadata.Mode.Perm()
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
	err = r.writeContent(file)
	if err == nil && (isReplacement || isModeExact) {
		err = file.Chmod(permissions)
	}
	if err == nil && isReplacement {
		err = file.Sync() // A power loss must not destroy both the old and the new content.
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = setModTime(r.root, temporaryName, r.metadata.ModTime)
	}
	return r.publishTemporary(temporaryName, err)
}

// replaceLink makes name a symbolic link, with the content as its target.
func (r *localReplacement) replaceLink() error {
	if previous, err := r.root.Lstat(r.name); err == nil && previous.IsDir() {
		return fmt.Errorf("%s %w", r.getPath(), errIsDirectory)
	}
	var target strings.Builder
	if err := r.writeContent(&target); err != nil {
		return err
	}
	temporaryName := makeTemporaryName()
	if err := r.root.Symlink(target.String(), temporaryName); err != nil {
		return fmt.Errorf("create %s: %w", r.getPath(), err)
	}
	return r.publishTemporary(temporaryName, setModTime(r.root, temporaryName, r.metadata.ModTime))
}

// setModTime exists because Root.Chtimes follows a link, and overflows outside the years 1678 to 2262.
func setModTime(root *os.Root, name string, modTime time.Time) error {
	if modTime.IsZero() {
		return nil
	}
	timespec, err := unix.TimeToTimespec(modTime)
	if err != nil {
		return err
	}
	directory, err := root.Open(filepath.Dir(name))
	if err != nil {
		return err
	}
	defer func() { _ = directory.Close() }()
	times := []unix.Timespec{unix.NsecToTimespec(time.Now().UnixNano()), timespec}
	if err := unix.UtimesNanoAt(int(directory.Fd()), filepath.Base(name), times, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return &os.PathError{Op: "set the time of", Path: name, Err: err}
	}
	return nil
}

var temporaryNamePattern = regexp.MustCompile(`^\.ostraka-[A-Z2-7]{26,}$`)

func makeTemporaryName() string { return ".ostraka-" + rand.Text() }

// publishTemporary renames temporaryName to name if err is nil, and otherwise removes it.
func (r *localReplacement) publishTemporary(temporaryName string, err error) error {
	var info os.FileInfo
	if err == nil {
		info, err = r.root.Lstat(temporaryName)
	}
	if err == nil && r.rename != nil {
		err = r.rename(temporaryName)
	} else if err == nil {
		err = r.root.Rename(temporaryName, r.name)
	}
	if err == nil {
		r.written = workingcopy.NewLocal(info)
		r.written.Digest = r.digest
		updateChangeTime(r.root, r.name, r.written)
		return nil
	}
	if removeErr := r.root.Remove(temporaryName); !errors.Is(removeErr, os.ErrNotExist) {
		return errors.Join(err, removeErr)
	}
	return err
}

// updateChangeTime follows the rename of written to name, which has changed that time.
func updateChangeTime(root *os.Root, name string, written *workingcopy.Local) {
	if info, err := root.Lstat(name); err == nil {
		written.ChangeTime = workingcopy.NewLocal(info).ChangeTime
	}
}

// writeDevice writes to a device or a pipe, such as /dev/null, which a rename would replace.
func writeDevice(path string, write func(io.Writer) error) error {
	flags := os.O_WRONLY
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		flags |= os.O_APPEND // It is the file of a descriptor, such as /dev/fd/3.
	}
	device, err := os.OpenFile(path, flags, 0)
	if err != nil {
		return err
	}
	enlargePipe(device)
	return errors.Join(write(device), device.Close())
}
