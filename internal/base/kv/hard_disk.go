package kv

// HardDiskStore is a Store that may keep fragments on a hard disk.
type HardDiskStore interface {
	// IsHardDiskBusy reports whether a further ReadFragment from that disk would wait for another.
	IsHardDiskBusy() bool
}

// IsOnBusyHardDisk reports whether a read of the fragment at key would lengthen the queue of a hard disk.
func IsOnBusyHardDisk(store Store, key []byte) bool {
	disk, hasDisk := store.(HardDiskStore)
	return hasDisk && disk.IsHardDiskBusy() && store.IsOnBulkDevice(store.Get(key))
}
