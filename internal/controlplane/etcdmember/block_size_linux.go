package etcdmember

import "syscall"

// getBlockSize returns the unit of the block counts in status.
func getBlockSize(status *syscall.Statfs_t) uint64 { return uint64(status.Frsize) }
