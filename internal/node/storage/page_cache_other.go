//go:build !linux

package storage

// Without Linux's system calls, all I/O goes through vfs.File.

func readCached(uintptr, []byte, int64) cacheResult { return cacheUnknown }
func writeCached(uintptr, []byte, int64) bool       { return false }
