package workingcopy

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func getChangeTime(status *syscall.Stat_t) int64 { return status.Ctim.Nano() }

func syncFilesystem(directory *os.File) error { return unix.Syncfs(int(directory.Fd())) }

// statDirectory does not follow a symbolic link. The birth time tells a new directory from a deleted one whose inode it reuses.
func statDirectory(path string) directoryStatus {
	var status unix.Statx_t
	var filesystem unix.Statfs_t
	info, err := os.Lstat(path)
	if err != nil || !info.IsDir() || unix.Statfs(path, &filesystem) != nil {
		return directoryStatus{}
	}
	// Where a kernel or a sandbox lacks statx, status stays zero.
	_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &status)
	directory := directoryStatus{isMountRoot: status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 || isOnOtherDevice(info, path+"/..")}
	inode := info.Sys().(*syscall.Stat_t).Ino
	if filesystem.Type == unix.MSDOS_SUPER_MAGIC || filesystem.Type == unix.EXFAT_SUPER_MAGIC {
		inode = 0 // Each mount assigns other numbers.
	}
	if status.Mask&unix.STATX_BTIME == 0 {
		// The ID of a filesystem can change at a restart, so it is used only here.
		directory.identity = fmt.Sprintf("%x fsid %x", inode, filesystem.Fsid.Val)
		return directory
	}
	directory.birthTime = time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
	directory.identity = fmt.Sprintf("%x %x", inode, directory.birthTime)
	return directory
}

// IsInMemory reports whether path is on a filesystem without writeback, where a write through a mapping need not change a file's times.
func IsInMemory(path string) bool {
	var filesystem unix.Statfs_t
	return unix.Statfs(path, &filesystem) == nil && filesystem.Type == unix.TMPFS_MAGIC
}

// FlushMappedWrites makes the next write through a shared mapping change the times of file. A write to a dirty page does not.
func FlushMappedWrites(file *os.File) {
	// A filesystem that refuses the call is read-only, or has no dirty pages.
	_ = unix.Fdatasync(int(file.Fd()))
}
