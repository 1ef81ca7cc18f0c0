package kv

import "time"

// Priority orders the operations that wait for a device. The log and the index never wait, because every request depends on them.
type Priority uint8

// The priorities, from the highest. PriorityCompaction includes the migration to the bulk device.
const (
	PriorityForeground Priority = iota
	PriorityRepair
	PriorityCompaction
	PriorityScrub
	PriorityCount
)

func (p Priority) String() string {
	return [...]string{"foreground", "repair", "compaction", "scrub"}[p]
}

// DiskTimes has the time for which each priority has occupied a device.
type DiskTimes [PriorityCount]time.Duration

// BulkStore is a Store that may keep its large fragments on a hard disk.
type BulkStore interface {
	HasBulkDevice() bool
	// GetDiskTimes returns the use of the main device, and then that of the bulk device if the store has one.
	GetDiskTimes() []DiskTimes
	// SetRepairShare sets the part of the bulk device's time that PriorityRepair gets under any load. The store bounds it.
	SetRepairShare(share float64)
}

// FragmentResult is the result of Store.ReadFragment.
type FragmentResult struct {
	Fragment []byte
	Err      error
}

// RunReader is a Store that reads adjacent fragments with one seek.
type RunReader interface {
	// ReadFragments reads in the order of the disk, and returns the results by key. It omits the keys beyond byteLimit, and may omit others.
	ReadFragments(keys [][]byte, priority Priority, byteLimit int) map[string]FragmentResult
}

// PreloadFragments returns a view of store whose first ReadFragment of each of keys needs no further wait, as far as they fit in byteLimit.
// The view is not safe for concurrent use.
func PreloadFragments(store Store, keys [][]byte, priority Priority, byteLimit int) Store {
	if reader, readsRuns := store.(RunReader); readsRuns {
		if results := reader.ReadFragments(keys, priority, byteLimit); len(results) > 0 {
			return preloadedView{store, results}
		}
	}
	return store
}

type preloadedView struct {
	Store
	results map[string]FragmentResult
}

// ReadFragment returns each result once, because the caller then owns the fragment.
func (v preloadedView) ReadFragment(key []byte) ([]byte, error) {
	result, isPreloaded := v.results[string(key)]
	if !isPreloaded {
		return v.Store.ReadFragment(key)
	}
	delete(v.results, string(key))
	return result.Fragment, result.Err
}

// SegmentScanner is a Store that can verify its fragments in the order of its disks.
type SegmentScanner interface {
	// OpenSegmentScan continues from a result of SegmentScan.EncodeProgress, or begins a scan if progress is not one.
	OpenSegmentScan(progress []byte) SegmentScan
}

// SegmentScan is one pass over what a store had when the pass began. It needs no Close, and is not safe for concurrent use.
type SegmentScan interface {
	// VerifyNextRun waits for the disk, with PriorityScrub, and returns the bytes that it has read.
	VerifyNextRun() int64
	IsFinished() bool
	// IsVerified takes the value of a fragment's key. It reports whether the finished scan has found that fragment
	// intact, or it was written since the scan began. The caller must read any other fragment to know its state.
	IsVerified(value []byte) bool
	EncodeProgress() []byte
}
