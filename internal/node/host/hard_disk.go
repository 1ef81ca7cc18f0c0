package host

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// requestedShareLifetime outlasts the interval between two steps of a throttled rebuild.
const requestedShareLifetime = 10 * time.Second

// repairShare is the highest percentage of the hard disk that a peer has recently asked for.
type repairShare struct {
	mutex       sync.Mutex
	percent     uint8
	requestTime time.Duration
}

// FindHardDisk returns nil unless store has a bulk device.
func FindHardDisk(store kv.Store) kv.BulkStore {
	if bulk, isBulk := store.(kv.BulkStore); isBulk && bulk.HasBulkDevice() {
		return bulk
	}
	return nil
}

// SetRequestedDiskPercent sets the wire.FetchBatch.DiskPercent of this node's requests for runs.
func (h *Host) SetRequestedDiskPercent(percent uint8) { h.requestedDiskPercent.Store(uint32(percent)) }

// GetRequestedDiskPercent returns the value of SetRequestedDiskPercent.
func (h *Host) GetRequestedDiskPercent() uint8 { return uint8(h.requestedDiskPercent.Load()) }

// GrantDiskPercent applies the wire.FetchBatch.DiskPercent of a peer's request. It requires a HardDisk.
func (h *Host) GrantDiskPercent(percent uint8) {
	share, now := &h.repairShare, h.Environment.Clock.GetElapsed()
	share.mutex.Lock()
	defer share.mutex.Unlock()
	if percent >= share.percent || now-share.requestTime > requestedShareLifetime {
		share.percent, share.requestTime = percent, now
		h.HardDisk.SetRepairShare(float64(percent) / 100)
	}
}
