// Package pebblestore is the rejected alternative to internal/node/storage: a node's kv.Store on plain Pebble, with its
// write-ahead log and with fragments as values. build.sh builds a binary whose nodes use it, and
// journal/throughput.md has the comparison. It has no space accounting and panics on any error.
package pebblestore

import (
	"bytes"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/storage"
)

// ErrLostState is never returned. It completes the interface of internal/node/storage.
var ErrLostState = storage.ErrLostState

// Options is ignored.
type Options = storage.Options

// Store applies writes without a sync, and syncs the write-ahead log once for all that wait.
type Store struct {
	reader
	db            *pebble.DB
	synced        atomic.Uint64
	wakeup        chan struct{}
	notifications chan struct{}
	syncer        sync.WaitGroup

	mutex    sync.Mutex
	position kv.Position
	waiters  []func()
}

// Open uses the cache and memtable sizes of internal/node/storage.
func Open(path string, _ Options) (*Store, error) {
	options := &pebble.Options{CacheSize: 96 << 20, MemTableSize: 32 << 20, L0StopWritesThreshold: 1000, LBaseMaxBytes: 128 << 20}
	options.CompactionConcurrencyRange = func() (int, int) { return 1, 2 }
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open(path, options)
	if err != nil {
		return nil, err
	}
	s := &Store{reader: reader{db}, db: db, wakeup: make(chan struct{}, 1), notifications: make(chan struct{}, 1)}
	s.position = kv.Position(time.Now().UnixNano())
	s.synced.Store(uint64(s.position))
	s.syncer.Go(s.runSyncer)
	return s, nil
}

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func signalChannel(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// Write implements kv.Store.
func (s *Store) Write(mutations []kv.Mutation) kv.Position {
	batch := s.db.NewBatch()
	for _, mutation := range mutations {
		if mutation.Value == nil {
			checkError(batch.Delete(mutation.Key, nil))
		} else {
			checkError(batch.Set(mutation.Key, mutation.Value, nil))
		}
	}
	checkError(errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.position++
	return s.position
}

// AfterSync implements kv.Store.
func (s *Store) AfterSync(_ kv.Position, done func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiters = append(s.waiters, done)
	signalChannel(s.wakeup)
}

func (s *Store) runSyncer() {
	for range s.wakeup {
		s.mutex.Lock()
		waiters, position := s.waiters, s.position
		s.waiters = nil
		s.mutex.Unlock()
		if len(waiters) == 0 {
			continue
		}
		checkError(s.db.LogData(nil, pebble.Sync))
		s.synced.Store(uint64(position))
		signalChannel(s.notifications)
		for _, done := range waiters {
			done()
		}
	}
}

// ReadFragment implements kv.Store.
func (s *Store) ReadFragment(key []byte) ([]byte, error) {
	if fragment := s.Get(key); fragment != nil {
		return fragment, nil
	}
	return nil, kv.ErrFragmentAbsent
}

// NewSnapshot implements kv.Store.
func (s *Store) NewSnapshot() kv.Snapshot { return snapshot{reader{s.db.NewSnapshot()}} }

// GetSpaceLevel implements kv.Store.
func (*Store) GetSpaceLevel() kv.SpaceLevel { return kv.SpaceAvailable }

// IsNearlyFull implements kv.Store.
func (*Store) IsNearlyFull() bool { return false }

// WaitForUploadCapacity does nothing, because Pebble has its own write stalls.
func (*Store) WaitForUploadCapacity(int) {}

// GetCachedView implements kv.Store. Unlike the contract, its reads wait for the disk.
func (s *Store) GetCachedView() kv.Store { return s }

// ProbeDevice reports no error, because the comparison runs on intact disks.
func (*Store) ProbeDevice() error { return nil }

// CheckFiles reports no error.
func (*Store) CheckFiles() error { return nil }

// GetCompactionError reports no error.
func (*Store) GetCompactionError() error { return nil }

// GetUsage reports an empty disk.
func (*Store) GetUsage() storage.Usage { return storage.Usage{Capacity: 1 << 40, Available: 1 << 40} }

// GetSyncedPosition returns the position of the last sync.
func (s *Store) GetSyncedPosition() kv.Position { return kv.Position(s.synced.Load()) }

// GetSyncNotifications returns a channel that holds a value after each sync.
func (s *Store) GetSyncNotifications() <-chan struct{} { return s.notifications }

// Close ends the syncer and closes the database.
func (s *Store) Close() error {
	close(s.wakeup)
	s.syncer.Wait()
	return s.db.Close()
}

type reader struct{ source pebble.Reader }

func (r reader) Get(key []byte) []byte {
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	checkError(err)
	defer func() { checkError(closer.Close()) }()
	return bytes.Clone(value)
}

func (r reader) NewIterator(lower, upper []byte) kv.Iterator {
	base, err := r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	checkError(err)
	return iterator{base}
}

type iterator struct{ *pebble.Iterator }

func (i iterator) Close() { checkError(i.Iterator.Close()) }

type snapshot struct{ reader }

func (s snapshot) Close() { checkError(s.source.Close()) }

// GetMetadataBudget implements kv.Store.
func (*Store) GetMetadataBudget() int64 { return math.MaxInt64 }

// GetLogStall returns nil, because this store panics on an exhausted resource instead of waiting.
func (*Store) GetLogStall() error { return nil }

// GetExhaustion returns nil, as GetLogStall does.
func (*Store) GetExhaustion() error { return nil }

// FinishStartup has no effect, because this store reserves no space for a start.
func (*Store) FinishStartup() {}

// SetForeignBytes has no effect, because this store has no capacity.
func (*Store) SetForeignBytes(int64) {}
