// Package storage is the durable kv.Store of a node.
//
// A write is appended to the log and applied to a memtable. Group commit syncs
// the log. A checkpoint turns a frozen memtable into one table of the index
// (Pebble), together with the log address at which replay must start. Fragments
// stay in segment files, and the index holds their locations. Compaction copies
// live fragments from sparse segments into pack segments. With a bulk device, it also moves
// the large fragments of each closed log segment there.
//
// These invariants hold at every crash point:
//   - A frame of the log is written only after every earlier frame is synced.
//   - The index refers only to synced bytes.
//   - A segment is removed only when the checkpoint has no fragment in it and replay starts after it.
//
// docs/formats.md describes the files, and journal/node-storage.md the measurements.
package storage

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Options configures a Store. The zero value is valid.
type Options struct {
	// FS carries all I/O. The default is the operating system's filesystem.
	FS vfs.FS
	// BulkDirectory, if set, is an existing directory on a second device, to which large fragments move.
	// A store that was once opened with it needs it from then on.
	BulkDirectory string
	// Capacity, if positive, is a quota in bytes that GetSpaceLevel applies besides the disk's free space.
	// With a BulkDirectory, it applies to that device alone.
	Capacity int64
	// MemorySize is the memory of the node in bytes, from which the index's cache and filter are sized. 0 selects their minimum.
	MemorySize int64
	// OnFatal is called once, on any goroutine, when the store cannot continue:
	// after a failed write or sync, or with an error for IsDamage. It
	// must end the process; if it returns, the failed call blocks forever. The default panics.
	OnFatal func(error)
	// VerifyFragment reports whether a fragment is intact. Compaction asks it about the fragments of a frame with a wrong
	// checksum, and moves only the intact ones, because the next read of the others may be correct.
	// A segment scan asks it about each fragment. The default accepts none.
	VerifyFragment func(key, fragment []byte) bool
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// DisablesIndexJobs stops Pebble's background statistics and compactions, for tests that control each read of a table.
	DisablesIndexJobs bool

	limits limits
}

// limits holds the sizes and delays that tests reduce.
type limits struct {
	// minSegmentSize is the size of a small store's segments. They grow with the store.
	minSegmentSize int64
	// Fragments from minBulkFragmentSize move to the bulk device.
	minBulkFragmentSize int
	// memtableSize and replaySize each trigger a checkpoint, and so bound memory and start-up time.
	memtableSize      int64
	replaySize        int64
	cacheSlotCount    int
	minFilterCapacity int64
	// lazySyncDelay bounds how long a write stays unsynced if nothing waits for it.
	lazySyncDelay time.Duration
	// maintenanceInterval is the period of the timer that runs until the store is idle and checkpointed.
	maintenanceInterval time.Duration
	// readRetryTimeout is how long a read of the index is repeated while the device fails it.
	readRetryTimeout time.Duration
	// relocationRetryDelay separates two attempts to empty a segment that has a damaged or unreadable fragment.
	relocationRetryDelay time.Duration
}

var defaultLimits = limits{
	minSegmentSize:       4 << 20,
	minBulkFragmentSize:  17 << 10,
	memtableSize:         32 << 20,
	replaySize:           256 << 20,
	cacheSlotCount:       1 << 18,
	minFilterCapacity:    1 << 17,
	lazySyncDelay:        100 * time.Millisecond,
	maintenanceInterval:  5 * time.Second,
	readRetryTimeout:     10 * time.Second,
	relocationRetryDelay: time.Hour,
}

func (o Options) fillDefaults() Options {
	o.FS = cmp.Or(o.FS, vfs.Default)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.limits = cmp.Or(o.limits, defaultLimits)
	if o.VerifyFragment == nil {
		o.VerifyFragment = func(_, _ []byte) bool { return false }
	}
	if o.OnFatal == nil {
		o.OnFatal = func(err error) { panic(err) }
	}
	return o
}
