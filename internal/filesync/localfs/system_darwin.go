package localfs

import (
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	renameExchange  = unix.RENAME_SWAP
	renameNoReplace = unix.RENAME_EXCL
)

func renameAt(directory int, source, target string, flag uint32) error {
	return unix.RenameatxNp(directory, source, directory, target, flag)
}

func getChangeTime(status *syscall.Stat_t) int64 { return status.Ctimespec.Nano() }

// SyncFilesystem writes all files of the filesystem of directory to the disk.
func SyncFilesystem(*os.File) error { return syscall.Sync() }

// StatDirectory does not follow a symbolic link. APFS reuses no inode.
func StatDirectory(path string) Directory {
	info, err := os.Lstat(path)
	if err != nil || !info.IsDir() {
		return Directory{}
	}
	status := info.Sys().(*syscall.Stat_t)
	return Directory{
		Identity: status.Ino, Label: fmt.Sprintf("%x", status.Ino), IsMountRoot: isOnOtherDevice(info, path+"/.."),
		BirthTime: status.Birthtimespec.Nano(),
	}
}

// IsInMemory reports whether path is on a filesystem without writeback.
func IsInMemory(string) bool { return false }

// flushMappedWrites writes the dirty pages of file. Unlike File.Sync, it does not flush the disk's cache.
func flushMappedWrites(file *os.File) {
	// A filesystem that refuses the call is read-only, or has no dirty pages.
	_ = syscall.Fsync(int(file.Fd()))
}

// FindWriter never knows of a writer, because an ordinary process cannot take a lease here.
func FindWriter(string) (isFound, isKnown bool) { return false, false }

func listWritablePaths() map[string]bool { return nil }
