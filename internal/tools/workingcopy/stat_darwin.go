package workingcopy

import (
	"fmt"
	"os"
	"syscall"
)

func getChangeTime(status *syscall.Stat_t) int64 { return status.Ctimespec.Nano() }

func syncFilesystem(*os.File) error { return syscall.Sync() }

// statDirectory does not follow a symbolic link. APFS reuses no inode, and a program can change the birth time, so that is omitted.
func statDirectory(path string) directoryStatus {
	info, err := os.Lstat(path)
	if err != nil || !info.IsDir() {
		return directoryStatus{}
	}
	return directoryStatus{identity: fmt.Sprintf("%x", info.Sys().(*syscall.Stat_t).Ino), isMountRoot: isOnOtherDevice(info, path+"/..")}
}

// IsInMemory reports whether path is on a filesystem without writeback.
func IsInMemory(string) bool { return false }

// FlushMappedWrites writes the dirty pages of file. Unlike File.Sync, it does not flush the disk's cache.
func FlushMappedWrites(file *os.File) {
	// A filesystem that refuses the call is read-only, or has no dirty pages.
	_ = syscall.Fsync(int(file.Fd()))
}
