package storage

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Raw system calls keep the goroutine's processor, and do not wake the runtime's monitor thread.

// readCached fills buffer, which is not empty, if the page cache has the bytes.
//
// RWF_NOWAIT alone would submit the missing pages to the device, and sleep while its queue is full. So cachestat, which starts
// no I/O, decides first. Where that cannot tell, the read is an ordinary system call, whose sleep frees the processor.
func readCached(descriptor uintptr, buffer []byte, offset int64) cacheResult {
	isResident, isKnown := checkResidency(descriptor, offset, len(buffer))
	if !isResident && isKnown && hasOwnPageCache(descriptor) {
		return cacheMissed
	}
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	low, high := uintptr(offset), uintptr(offset>>32)
	var count uintptr
	var errno unix.Errno
	if isResident {
		count, _, errno = unix.RawSyscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1, low, high, unix.RWF_NOWAIT)
	} else {
		count, _, errno = unix.Syscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1, low, high, unix.RWF_NOWAIT)
	}
	switch {
	case int(count) == len(buffer):
		return cacheHit
	case errno == 0 || errno == unix.EAGAIN:
		return cacheMissed
	}
	return cacheUnknown
}

var pageSize = int64(os.Getpagesize())

// checkResidency reports whether the page cache has every page of a range. That is unknown before Linux 6.5.
func checkResidency(descriptor uintptr, offset int64, length int) (isResident, isKnown bool) {
	pages := unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}
	var statistics unix.Cachestat_t
	_, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT,
		descriptor, uintptr(unsafe.Pointer(&pages)), uintptr(unsafe.Pointer(&statistics)), 0, 0, 0)
	pageCount := (offset+int64(length)-1)/pageSize - offset/pageSize + 1
	return errno == 0 && int64(statistics.Cache) >= pageCount, errno == 0
}

// hasOwnPageCache is false for filesystems such as overlayfs and ZFS, on which cachestat misses cached bytes.
func hasOwnPageCache(descriptor uintptr) bool {
	var status unix.Statfs_t
	kinds := []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC}
	return unix.Fstatfs(int(descriptor), &status) == nil && slices.Contains(kinds, uint32(status.Type))
}

// writeCached copies data, which is not empty, to the page cache. That rarely waits, but ext4 has no flag to forbid it.
// It reports whether all bytes were written. If not, the caller repeats the call through vfs.File, which names the error.
func writeCached(descriptor uintptr, data []byte, offset int64) bool {
	vector := unix.Iovec{Base: &data[0]}
	vector.SetLen(len(data))
	count, _, _ := unix.RawSyscall6(unix.SYS_PWRITEV, descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), 0)
	return int(count) == len(data)
}
