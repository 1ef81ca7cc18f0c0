// Package memstore is a kv.Store in memory, with injectable faults, for tests and the simulator.
package memstore

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// SyncMode says when the writes of a Store become durable.
type SyncMode uint8

const (
	// SyncAutomatic makes each write durable before Write returns.
	SyncAutomatic SyncMode = iota
	// SyncManual leaves writes unsynced until Sync or SyncTo.
	SyncManual
)

const memoryTreeDegree = 16

// opaqueFragmentValue is what readers see for a fragment key, so that code which
// bypasses ReadFragment fails here as it would on a disk.
var opaqueFragmentValue = []byte("opaque")

// memoryEntry is immutable, because clones of a tree share it.
type memoryEntry struct {
	key, value []byte
	unreadable bool
}

func (e memoryEntry) getVisibleValue() []byte {
	if e.value != nil && kv.IsFragmentKey(e.key) {
		return opaqueFragmentValue
	}
	return e.value
}

// unsyncedWrite holds the entries that one write replaced. A nil value means that the key was absent.
type unsyncedWrite struct {
	position kv.Position
	previous []memoryEntry
}

type syncWaiter struct {
	position kv.Position
	done     func()
}

// Store is a deterministic kv.Store. It starts no goroutine:
// callbacks run, in order of registration, inside AfterSync, Sync or SyncTo.
type Store struct {
	HardDisk
	memoryReader // its mutex guards every further field

	mode             SyncMode
	written          kv.Position
	synced           kv.Position
	unsynced         []unsyncedWrite
	waiters          []syncWaiter
	spaceLevel       kv.SpaceLevel
	exhaustedBudget  atomic.Int64
	metadataBudget   atomic.Int64
	largestWriteSize int
	onWrite          func()
	readError        error
}

var _ kv.Store = (*Store)(nil)

// New returns an empty store.
func New(mode SyncMode) *Store {
	tree := btree.NewG(memoryTreeDegree, func(a, b memoryEntry) bool { return bytes.Compare(a.key, b.key) < 0 })
	return &Store{memoryReader: memoryReader{tree: tree}, mode: mode}
}

// Write implements kv.Store.
func (s *Store) Write(mutations []kv.Mutation) kv.Position {
	s.mutex.Lock()
	s.written++
	write := unsyncedWrite{position: s.written}
	for _, mutation := range mutations {
		entry := memoryEntry{key: mutation.Key, value: mutation.Value}
		if kv.IsFragmentKey(entry.key) {
			entry.value = bytes.Clone(entry.value)
		}
		write.previous = append(write.previous, s.replaceEntry(entry))
	}
	if s.mode == SyncAutomatic {
		s.synced = s.written
	} else {
		s.unsynced = append(s.unsynced, write)
	}
	size := 0
	for _, mutation := range mutations {
		size += len(mutation.Value)
	}
	s.largestWriteSize = max(s.largestWriteSize, size)
	onWrite := s.onWrite
	s.mutex.Unlock()
	if onWrite != nil {
		onWrite()
	}
	return write.position
}

// replaceEntry stores entry, or deletes its key if its value is nil, and returns the entry that undoes this.
func (s *Store) replaceEntry(entry memoryEntry) (previous memoryEntry) {
	if entry.value == nil {
		previous, _ = s.tree.Delete(entry)
	} else {
		previous, _ = s.tree.ReplaceOrInsert(entry)
	}
	previous.key = entry.key
	return previous
}

// AfterSync implements kv.Store.
func (s *Store) AfterSync(position kv.Position, done func()) {
	s.mutex.Lock()
	pending := position > s.synced
	if pending {
		s.waiters = append(s.waiters, syncWaiter{position, done})
	}
	s.mutex.Unlock()
	if !pending {
		done()
	}
}

// ReadFragment implements kv.Store.
func (s *Store) ReadFragment(key []byte) ([]byte, error) {
	entry := s.getEntry(key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case entry.value == nil:
		return nil, kv.ErrFragmentAbsent
	case s.readError != nil:
		return nil, s.readError
	case entry.unreadable:
		return nil, kv.ErrFragmentDamaged
	}
	return bytes.Clone(entry.value), nil
}

// NewSnapshot implements kv.Store.
func (s *Store) NewSnapshot() kv.Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &memorySnapshot{memoryReader{tree: s.tree.Clone()}}
}

// GetSpaceLevel implements kv.Store.
func (s *Store) GetSpaceLevel() kv.SpaceLevel {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.spaceLevel
}

// GetCachedView implements kv.Store. Everything is cached; NewCachedView models misses.
func (s *Store) GetCachedView() kv.Store { return s }

// IsNearlyFull implements kv.Store.
func (s *Store) IsNearlyFull() bool { return false }

// SetSpaceLevel sets the result of GetSpaceLevel.
func (s *Store) SetSpaceLevel(level kv.SpaceLevel) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spaceLevel = level
}

// SetWriteHook makes every later Write call onWrite, which a simulator uses to schedule the sync.
func (s *Store) SetWriteHook(onWrite func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.onWrite = onWrite
}

// GetWrittenPosition returns the position of the last write.
func (s *Store) GetWrittenPosition() kv.Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.written
}

// GetSyncedPosition returns the position up to which writes survive a crash.
func (s *Store) GetSyncedPosition() kv.Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.synced
}

// CountUnsyncedWrites returns the number of writes that Crash would lose.
func (s *Store) CountUnsyncedWrites() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unsynced)
}

// Sync makes all present writes durable. Writes made by the callbacks stay unsynced.
func (s *Store) Sync() {
	s.SyncTo(s.GetWrittenPosition())
}

// SyncTo makes the writes up to position durable and runs the callbacks that wait for them.
func (s *Store) SyncTo(position kv.Position) {
	s.mutex.Lock()
	s.synced = max(s.synced, min(position, s.written))
	s.unsynced = slices.DeleteFunc(s.unsynced, func(write unsyncedWrite) bool { return write.position <= s.synced })
	var ready []func()
	s.waiters = slices.DeleteFunc(s.waiters, func(waiter syncWaiter) bool {
		if waiter.position <= s.synced {
			ready = append(ready, waiter.done)
		}
		return waiter.position <= s.synced
	})
	s.mutex.Unlock()
	for _, done := range ready {
		done()
	}
}

// Crash loses every unsynced write and every pending callback. The store is then as after a restart.
func (s *Store) Crash() {
	s.CrashKeeping(0)
}

// CrashKeeping is Crash, except that the first writeCount unsynced writes have reached the disk.
func (s *Store) CrashKeeping(writeCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, write := range slices.Backward(s.unsynced[min(writeCount, len(s.unsynced)):]) {
		for _, entry := range slices.Backward(write.previous) {
			s.replaceEntry(entry)
		}
		s.written = write.position - 1
	}
	s.synced, s.unsynced, s.waiters = s.written, nil, nil
}

// Clone returns an independent copy that shares memory with s. It has the same
// unsynced writes, but no callbacks and no write hook; after Crash it is a disk image.
func (s *Store) Clone() *Store {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &Store{
		memoryReader: memoryReader{tree: s.tree.Clone()},
		mode:         s.mode,
		written:      s.written,
		synced:       s.synced,
		unsynced:     slices.Clone(s.unsynced),
		spaceLevel:   s.spaceLevel,
	}
}

// CorruptFragment flips a bit of the fragment at key, so that ReadFragment
// succeeds and verification fails. It reports whether the fragment exists.
func (s *Store) CorruptFragment(key []byte) bool {
	return s.updateEntry(key, func(entry *memoryEntry) {
		entry.value = bytes.Clone(entry.value)
		entry.value[len(entry.value)/2] ^= 1
	})
}

// DamageFragment makes ReadFragment return kv.ErrFragmentDamaged until key is
// written again. It reports whether the fragment exists.
func (s *Store) DamageFragment(key []byte) bool {
	return s.updateEntry(key, func(entry *memoryEntry) { entry.unreadable = true })
}

// SetReadError makes ReadFragment return err for every fragment that exists, unless err is nil.
func (s *Store) SetReadError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readError = err
}

func (s *Store) updateEntry(key []byte, update func(*memoryEntry)) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry, found := s.tree.Get(memoryEntry{key: key})
	if found {
		update(&entry)
		s.tree.ReplaceOrInsert(entry)
	}
	return found
}

type memoryReader struct {
	mutex sync.Mutex
	tree  *btree.BTreeG[memoryEntry]
}

// Get implements kv.Reader.
func (r *memoryReader) Get(key []byte) []byte {
	return r.getEntry(key).getVisibleValue()
}

// NewIterator implements kv.Reader.
func (r *memoryReader) NewIterator(lower, upper []byte) kv.Iterator {
	return &memoryIterator{reader: r, lower: lower, upper: upper}
}

func (r *memoryReader) getEntry(key []byte) memoryEntry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entry, _ := r.tree.Get(memoryEntry{key: key})
	return entry
}

type memorySnapshot struct {
	memoryReader
}

func (*memorySnapshot) Close() {}

type memoryIterator struct {
	reader       *memoryReader
	lower, upper []byte
	entry        memoryEntry // zero when the iterator is not at a key
}

func (i *memoryIterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, i.lower) < 0 {
		key = i.lower
	}
	return i.moveTo(key, true)
}

func (i *memoryIterator) Next() bool {
	return i.entry.value != nil && i.moveTo(i.entry.key, false)
}

func (i *memoryIterator) moveTo(key []byte, inclusive bool) bool {
	i.reader.mutex.Lock()
	defer i.reader.mutex.Unlock()
	i.entry = memoryEntry{}
	i.reader.tree.AscendRange(memoryEntry{key: key}, memoryEntry{key: i.upper}, func(entry memoryEntry) bool {
		if !inclusive && bytes.Equal(entry.key, key) {
			return true
		}
		i.entry = entry
		return false
	})
	return i.entry.value != nil
}

func (i *memoryIterator) Key() []byte   { return i.entry.key }
func (i *memoryIterator) Value() []byte { return i.entry.getVisibleValue() }
func (i *memoryIterator) Close()        {}

// exhaustedMetadataBudget is GetMetadataBudget at kv.SpaceExhausted.
const exhaustedMetadataBudget = 16 << 10

// SetExhaustedBudget replaces exhaustedMetadataBudget with a positive byteCount.
func (s *Store) SetExhaustedBudget(byteCount int64) { s.exhaustedBudget.Store(byteCount) }

// GetMetadataBudget implements kv.Store.
func (s *Store) GetMetadataBudget() int64 {
	if s.GetSpaceLevel() == kv.SpaceExhausted {
		return cmp.Or(s.exhaustedBudget.Load(), exhaustedMetadataBudget)
	}
	return cmp.Or(s.metadataBudget.Load(), math.MaxInt64)
}

// SetMetadataBudget limits GetMetadataBudget at the other levels of space to a positive byteCount.
func (s *Store) SetMetadataBudget(byteCount int64) { s.metadataBudget.Store(byteCount) }

// GetLargestWriteSize returns the most bytes of values that one Write has had.
func (s *Store) GetLargestWriteSize() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.largestWriteSize
}
