// Package localfs reads and replaces local files without losing a concurrent save.
package localfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// timestampResolution is that of FAT, the coarsest among common filesystems.
const timestampResolution = 2 * time.Second

// Directory describes the directory that is at a path now. It is zero if there is none.
type Directory struct {
	// Identity differs between directories that have one path in turn.
	Identity uint64
	// Label is the text by which the records of earlier releases knew the directory.
	Label       string
	IsMountRoot bool
	// BirthTime is in Unix nanoseconds, or 0 if the filesystem has none.
	BirthTime int64
}

// NewLocal converts the result of a stat call that has just returned.
func NewLocal(info fs.FileInfo) *plan.Local {
	local := &plan.Local{Mode: info.Mode() & (fs.ModeType | fs.ModePerm), ModTime: plan.MakeTimestamp(info.ModTime())}
	if !info.IsDir() {
		status := info.Sys().(*syscall.Stat_t)
		local.Size, local.ChangeTime, local.Inode = info.Size(), getChangeTime(status), status.Ino
		local.HasHardLinks = status.Nlink > 1
		local.IsRecent = time.Since(info.ModTime()).Abs() < timestampResolution
	}
	return local
}

// StatFile does not follow a symbolic link. It returns nil without an error if path does not exist.
func StatFile(path string) (*plan.Local, error) {
	info, err := os.Lstat(path)
	if IsAbsent(err) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return NewLocal(info), nil
}

// CheckCanBeDirectory returns the error of os.MkdirAll if a file or a dangling link has taken path or one of its parents.
func CheckCanBeDirectory(path string) error {
	for path = strings.TrimRight(path, "/"); path != ""; path = strings.TrimRight(path, "/") {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			if info, statErr := os.Stat(path); statErr != nil || !info.IsDir() {
				return &fs.PathError{Op: "mkdir", Path: path, Err: syscall.ENOTDIR}
			}
			return nil
		}
		path, _ = filepath.Split(path)
	}
	return nil
}

// IsAbsent reports whether err proves that a path does not exist.
func IsAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// IsSymbolicLink reports whether path itself is one.
func IsSymbolicLink(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode().Type() == fs.ModeSymlink
}

// IsOpenForWriting is false where FindWriter does not know.
func IsOpenForWriting(path string) bool {
	isFound, _ := FindWriter(path)
	return isFound
}

func isOnOtherDevice(info fs.FileInfo, otherPath string) bool {
	other, err := os.Stat(otherPath)
	return err == nil && other.Sys().(*syscall.Stat_t).Dev != info.Sys().(*syscall.Stat_t).Dev
}

// ResolveDirectory returns an absolute path without symbolic links for a directory that need not exist.
// It does not clean directory first, because "link/.." is not ".".
func ResolveDirectory(directory string) (string, error) {
	if !filepath.IsAbs(directory) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		directory = workingDirectory + "/" + directory
	}
	resolved, err := filepath.EvalSymlinks(directory)
	if !errors.Is(err, fs.ErrNotExist) {
		return resolved, err
	}
	parent, name := filepath.Split(strings.TrimRight(directory, "/"))
	resolved, err = ResolveDirectory(parent)
	return filepath.Join(resolved, name), err
}

// OpenContent returns what the allocation stores for path: its bytes, the target of a link, or nothing for a directory.
func OpenContent(path string, fileType fs.FileMode) (io.ReadCloser, error) {
	switch fileType {
	case fs.ModeDir:
		return io.NopCloser(strings.NewReader("")), nil
	case fs.ModeSymlink:
		target, err := os.Readlink(path)
		return io.NopCloser(strings.NewReader(target)), err
	default:
		file, err := os.Open(path)
		if err == nil {
			flushMappedWrites(file)
		}
		return file, err
	}
}

// HashContent returns the zero Digest if path is unreadable.
func HashContent(path string, fileType fs.FileMode) plan.Digest {
	content, err := OpenContent(path, fileType)
	if err != nil {
		return plan.Digest{}
	}
	defer content.Close()
	hash := xxh3.New()
	if _, err := io.Copy(hash, content); err != nil {
		return plan.Digest{}
	}
	return hash.Sum128().Bytes()
}
