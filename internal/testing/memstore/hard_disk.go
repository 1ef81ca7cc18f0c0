package memstore

import "github.com/picoleta/ostraka/internal/base/kv"

// HardDisk makes a Store a kv.BulkStore. It changes nothing about reads, and is not safe for concurrent use.
type HardDisk struct {
	// IsPresent must be set before a node starts on the store.
	IsPresent   bool
	RepairShare float64
}

// HasBulkDevice implements kv.BulkStore.
func (d *HardDisk) HasBulkDevice() bool { return d.IsPresent }

// GetDiskTimes implements kv.BulkStore, for idle devices.
func (d *HardDisk) GetDiskTimes() []kv.DiskTimes { return make([]kv.DiskTimes, 2) }

// SetRepairShare implements kv.BulkStore.
func (d *HardDisk) SetRepairShare(share float64) { d.RepairShare = share }
