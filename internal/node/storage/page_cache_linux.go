package storage

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Raw system calls keep the goroutine's processor, and do not wake the runtime's monitor thread.

// readCached fills buffer, which is not empty, if the page cache has the bytes. It never waits for the disk.
func readCached(descriptor uintptr, buffer []byte, offset int64) cacheResult {
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	low, high := uintptr(offset), uintptr(offset>>32)
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1, low, high, unix.RWF_NOWAIT)
	switch {
	case int(count) == len(buffer):
		return cacheHit
	case errno == 0 || errno == unix.EAGAIN:
		return cacheMissed
	}
	return cacheUnknown
}

// writeCached copies data, which is not empty, to the page cache. That rarely waits, but ext4 has no flag to forbid it.
// It reports whether all bytes were written. If not, the caller repeats the call through vfs.File, which names the error.
func writeCached(descriptor uintptr, data []byte, offset int64) bool {
	vector := unix.Iovec{Base: &data[0]}
	vector.SetLen(len(data))
	count, _, _ := unix.RawSyscall6(unix.SYS_PWRITEV, descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), 0)
	return int(count) == len(data)
}
