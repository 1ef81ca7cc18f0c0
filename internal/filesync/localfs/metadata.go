package localfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// OwnerPermissions are what a download needs on a directory in which it writes.
const OwnerPermissions fs.FileMode = 0o700

// SetModTime exists because Root.Chtimes follows a link, and overflows outside the years 1678 to 2262. It ignores a zero modTime.
func SetModTime(root *os.Root, name string, modTime time.Time) error {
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

// SetPermissions keeps the setgid and sticky bits, which the allocation does not store.
func SetPermissions(root *os.Root, name string, mode fs.FileMode) error {
	info, err := root.Lstat(name)
	if err != nil || info.Mode().Perm() == mode.Perm() {
		return err
	}
	return root.Chmod(name, info.Mode()&^fs.ModePerm|mode.Perm())
}

// ChangeDirectory calls change while directory has OwnerPermissions, if this account owns it.
func ChangeDirectory(directory string, change func() error) error {
	info, err := os.Stat(directory)
	if err != nil || info.Mode()&OwnerPermissions == OwnerPermissions || os.Chmod(directory, info.Mode()|OwnerPermissions) != nil {
		return change()
	}
	return errors.Join(change(), os.Chmod(directory, info.Mode()))
}

// CopyAccess gives path, which is a file or directory of the CLI, the owner, group and permissions of the directory template.
// An account that may not change them leaves them, and path is then closed to a group that template does not have.
func CopyAccess(path string, template fs.FileInfo) {
	info, err := os.Lstat(path)
	if err != nil || info.Mode().Type() == fs.ModeSymlink {
		return
	}
	mode := template.Mode()&(fs.ModePerm|fs.ModeSetgid) | OwnerPermissions
	if !info.IsDir() {
		mode &= 0o666
	}
	actual, expected := info.Sys().(*syscall.Stat_t), template.Sys().(*syscall.Stat_t)
	if actual.Gid != expected.Gid && os.Lchown(path, -1, int(expected.Gid)) != nil {
		mode = mode&^0o070 | mode&0o007<<3
	}
	if info.Mode()&^fs.ModeType != mode {
		_ = os.Chmod(path, mode)
	}
	if actual.Uid != expected.Uid {
		_ = os.Lchown(path, int(expected.Uid), -1)
	}
}

// SyncPath writes a file, or the entries of a directory, to the disk.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
