// Package kv defines the ordered key-value store that a node's replicas live
// in, the partition of its key space, and an overlay of uncommitted writes.
package kv

import (
	"errors"
	"fmt"
)

// Reader is an ordered view of keys. Its methods return no error: a store that
// cannot read its index stops the node, because reporting
// such a key as absent would be a wrong answer.
type Reader interface {
	// Get returns the value of key, or nil if it is absent. Values are never
	// empty. The caller may retain the value, and must not modify it.
	Get(key []byte) []byte
	// NewIterator returns an unpositioned iterator over [lower, upper). The
	// caller must not change keys in that range until it closes the iterator.
	NewIterator(lower, upper []byte) Iterator
}

// Iterator visits keys in ascending order.
type Iterator interface {
	// SeekGE moves to the first key that is at least key and within the bounds, and reports whether one exists.
	SeekGE(key []byte) bool
	// Next moves to the following key, and reports whether one exists.
	Next() bool
	// Key and Value are valid until the iterator moves or is closed.
	Key() []byte
	Value() []byte
	Close()
}

// Snapshot is a Reader that later writes do not affect.
type Snapshot interface {
	Reader
	Close()
}

// Mutation sets Key to Value, or deletes Key if Value is nil.
//
// For a key in SpaceFragment, Value is the fragment. Readers then see an opaque
// value for that key, and Store.ReadFragment returns the fragment.
type Mutation struct {
	Key, Value []byte
}

// Position orders the writes of a store. It increases with each write, also across restarts.
type Position uint64

// SpaceLevel says how full a store's disk is.
type SpaceLevel uint8

const (
	// SpaceAvailable allows every write.
	SpaceAvailable SpaceLevel = iota
	// SpaceLow asks coordinators to refuse new data. Writes in flight are still stored.
	SpaceLow
	// SpaceReserved leaves the remainder for deletes, recovery and compaction.
	SpaceReserved
	// SpaceExhausted also refuses the records of new files, so the member falls behind.
	SpaceExhausted
)

// Errors of Store.ReadFragment.
var (
	ErrFragmentAbsent  = errors.New("fragment is absent")
	ErrFragmentDamaged = errors.New("fragment is damaged")
	// ErrFragmentUnreadable is the ErrFragmentDamaged of a read that the device failed. The stored bytes may be intact.
	ErrFragmentUnreadable = fmt.Errorf("%w or unreadable", ErrFragmentDamaged)
	// ErrDeviceBusy means that the read was not attempted, because its device hangs or has too many. It proves nothing about the fragment.
	ErrDeviceBusy = errors.New("device is busy")
)

// NeedsReplacement reports whether err of Store.ReadFragment concerns the fragment itself, which should then be rebuilt.
// That never justifies a deletion. Any other error, such as a lack of file descriptors, concerns the whole process.
func NeedsReplacement(err error) bool {
	return errors.Is(err, ErrFragmentAbsent) || errors.Is(err, ErrFragmentDamaged)
}

// MayBeIntact reports whether Store.ReadFragment has failed with err although the store may have the correct bytes.
func MayBeIntact(err error) bool {
	return err != nil && (!NeedsReplacement(err) || errors.Is(err, ErrFragmentUnreadable))
}

// Store is the durable state of one node. It is safe for concurrent use.
//
// A crash loses only a suffix of the writes, and none at or before a position
// for which AfterSync has called back.
type Store interface {
	Reader
	// Write applies mutations atomically and in order, and makes them visible
	// before it returns. It does not wait for the disk; the write is synced soon
	// even without AfterSync. The store may retain keys and values, except
	// fragments, but not the mutations slice itself.
	// Without mutations, it stores nothing, and its position covers all earlier writes.
	Write(mutations []Mutation) Position
	// AfterSync calls done once every write up to position is durable. It may
	// call done before it returns. done must not block.
	AfterSync(position Position, done func())
	// ReadFragment returns the fragment at key, which the caller then owns and verifies.
	ReadFragment(key []byte) ([]byte, error)
	// NewSnapshot returns a view of the present keys.
	NewSnapshot() Snapshot
	// GetSpaceLevel is cheap enough to call for each request.
	GetSpaceLevel() SpaceLevel
	// IsNearlyFull reports whether a little more data would make the level SpaceLow.
	IsNearlyFull() bool
	// GetMetadataBudget returns the bytes of keys and values that can be written while enough remains to free space. It is as cheap.
	GetMetadataBudget() int64
	// GetCachedView returns the same store, except that a read panics with ErrUncached instead of waiting
	// for the disk. So do the reads of its iterators and snapshots. Use it inside TryCached.
	GetCachedView() Store
}

// DirectReader is a Store whose ReadFragment may be answered by a cache that hides damage on the disk.
type DirectReader interface {
	// ReadFragmentFromDisk is ReadFragment without that cache. If it finds damage, ReadFragment then finds it too.
	ReadFragmentFromDisk(key []byte) ([]byte, error)
}

// GetDirectView returns store, with DirectReader.ReadFragmentFromDisk as its ReadFragment if it has that method.
func GetDirectView(store Store) Store {
	if reader, hasCache := store.(DirectReader); hasCache {
		return directView{store, reader}
	}
	return store
}

type directView struct {
	Store
	reader DirectReader
}

func (v directView) ReadFragment(key []byte) ([]byte, error) {
	return v.reader.ReadFragmentFromDisk(key)
}
