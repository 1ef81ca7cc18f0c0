package localfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const (
	renameExchange  = unix.RENAME_EXCHANGE
	renameNoReplace = unix.RENAME_NOREPLACE
	zfsMagic        = 0x2fc12fc1
)

// leaseFilesystems refuse a read lease only beside a writer. NFS and SMB also refuse one that their server has not delegated.
var leaseFilesystems = []uint32{
	unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC,
	unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, zfsMagic,
}

func renameAt(directory int, source, target string, flag uint32) error {
	return unix.Renameat2(directory, source, directory, target, uint(flag))
}

func getChangeTime(status *syscall.Stat_t) int64 { return status.Ctim.Nano() }

// SyncFilesystem writes all files of the filesystem of directory to the disk, and reports the errors since directory was opened.
func SyncFilesystem(directory *os.File) error { return unix.Syncfs(int(directory.Fd())) }

// StatDirectory does not follow a symbolic link.
// The birth time, or else the file handle, tells a new directory from a deleted one whose inode it reuses.
func StatDirectory(path string) Directory {
	var status unix.Statx_t
	var filesystem unix.Statfs_t
	info, err := os.Lstat(path)
	if err != nil || !info.IsDir() {
		return Directory{}
	}
	// Where a kernel or a sandbox lacks a call, its result stays zero.
	_ = unix.Statfs(path, &filesystem)
	_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &status)
	directory := Directory{IsMountRoot: status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 || isOnOtherDevice(info, path+"/..")}
	inode := info.Sys().(*syscall.Stat_t).Ino
	isFAT := filesystem.Type == unix.MSDOS_SUPER_MAGIC || filesystem.Type == unix.EXFAT_SUPER_MAGIC
	if isFAT {
		inode = 0 // Each mount assigns other numbers.
	}
	var generation []byte
	if status.Mask&unix.STATX_BTIME != 0 {
		directory.BirthTime = time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
		directory.Label = fmt.Sprintf("%x %x", inode, directory.BirthTime)
	} else {
		directory.Label = fmt.Sprintf("%x fsid %x", inode, filesystem.Fsid.Val)
		if handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, 0); err == nil && !isFAT {
			generation = handle.Bytes()
		}
	}
	directory.Identity = xxh3.HashString(directory.Label + string(generation))
	return directory
}

// IsInMemory reports whether path is on a filesystem without writeback, where a write through a mapping need not change a file's times.
func IsInMemory(path string) bool {
	var filesystem unix.Statfs_t
	return unix.Statfs(path, &filesystem) == nil && filesystem.Type == unix.TMPFS_MAGIC
}

// flushMappedWrites makes the next write through a shared mapping change the times of file. A write to a dirty page does not.
func flushMappedWrites(file *os.File) {
	// A filesystem that refuses the call is read-only, or has no dirty pages.
	_ = unix.Fdatasync(int(file.Fd()))
}

// FindWriter reports whether a process can write to the regular file at path through a descriptor or a mapping.
// That is unknown on other filesystems than leaseFilesystems, and for another user's file.
func FindWriter(path string) (isFound, isKnown bool) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK|unix.O_NOFOLLOW, 0)
	if err != nil {
		return false, false
	}
	defer func() { _ = file.Close() }() // This releases the lease.
	var filesystem unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &filesystem) != nil || !slices.Contains(leaseFilesystems, uint32(filesystem.Type)) {
		return false, false
	}
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	isFound = errors.Is(err, unix.EAGAIN)
	return isFound, isFound || err == nil
}

// listWritablePaths returns the files that the visible processes have open for writing.
func listWritablePaths() map[string]bool {
	paths := map[string]bool{}
	links, _ := filepath.Glob("/proc/[0-9]*/fd/*")
	for _, link := range links {
		if target, err := os.Readlink(link); err == nil && filepath.IsAbs(target) {
			// The permissions of the link are the access mode of the descriptor.
			if info, err := os.Lstat(link); err == nil && info.Mode()&0o200 != 0 {
				paths[target] = true
			}
		}
	}
	return paths
}
