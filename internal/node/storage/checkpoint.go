package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// The index keeps its own state below firstUserKey.
var (
	checkpointKey   = []byte("\x00c")
	liveBytesPrefix = []byte("\x00l")
	firstUserKey    = []byte{1}

	fragmentLowerBound = []byte{byte(kv.SpaceFragment)}
	fragmentUpperBound = kv.GetPrefixEnd(fragmentLowerBound)
)

// checkpointState is the part of the log that a checkpoint covers.
type checkpointState struct {
	// replayStart is the start of the frame that was pending when the memtable was
	// frozen. The index may have its first records, and applying them again is harmless.
	replayStart address
	// synced is the end of the last record in the index. The log cannot end before it.
	synced address
}

// checkpointer mirrors the index's own state.
type checkpointer struct {
	wakeup chan struct{}
	// isRequested makes a wake-up cause a checkpoint although the memtable is not full.
	isRequested atomic.Bool
	// runMutex serializes checkpoints and guards frozenState and nextFilter.
	runMutex    sync.Mutex
	frozenState checkpointState
	// nextFilter is the filter that is being rebuilt, or nil.
	nextFilter *keyFilter

	// state and liveBytes change under both mutexes, and may be read under either.
	stateMutex sync.Mutex
	state      checkpointState
	// liveBytes is exact: a segment is absent if and only if the index has no fragment in it.
	liveBytes map[segmentID]int64
}

func (c *checkpointer) loadState(x *index, segments *segmentSet) error {
	c.state = checkpointState{firstLogSegment.getStart(), firstLogSegment.getStart()}
	c.liveBytes = make(map[segmentID]int64)
	iterator, err := x.db.NewIter(&pebble.IterOptions{UpperBound: firstUserKey})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if key, value := iterator.Key(), iterator.Value(); slices.Equal(key, checkpointKey) {
			c.state = checkpointState{address(binary.BigEndian.Uint64(value)), address(binary.BigEndian.Uint64(value[8:]))}
		} else {
			c.liveBytes[segmentID(binary.BigEndian.Uint32(key[len(liveBytesPrefix):]))] = int64(binary.BigEndian.Uint64(value))
		}
	}
	if err := iterator.Close(); err != nil {
		return err
	}
	// Pebble reads a damaged manifest as an older one, whose segments may since have been removed.
	for id, liveBytes := range c.liveBytes {
		switch stored := segments.getSegment(id); {
		case stored == nil:
			return fmt.Errorf("segment %s has live fragments but is missing", id.getFileName())
		case stored.device != segments.main && !id.isPack() && stored.size.Load() < liveBytes:
			// Earlier releases extended a log segment on the bulk device without raising the serial.
			return fmt.Errorf("segment %s is old: it has %d bytes, and %d are live", stored.getPath(), stored.size.Load(), liveBytes)
		}
	}
	return nil
}

// Checkpoint syncs all earlier writes and moves them into the index. The store
// does this on its own; an explicit call only makes it happen now.
func (s *Store) Checkpoint() error {
	s.checkpointer.runMutex.Lock()
	defer s.checkpointer.runMutex.Unlock()
	// A failed checkpoint leaves its memtable frozen.
	if err := s.ingestFrozenMemtable(); err != nil {
		return err
	}
	// Syncing first leaves nothing to replay if no write follows.
	_, end := s.log.getPendingRange()
	if err := s.log.waitForSync(end); err != nil {
		return err
	}
	s.freezeMemtable()
	return s.ingestFrozenMemtable()
}

// makeNextMemtable gives a busy store's memtable its final size, because writers would wait for the table to grow.
func (s *Store) makeNextMemtable() *memtable {
	slotCount := minSlotCount
	s.mutex.RLock()
	if active := s.memtables[0]; active.exceedsLimits(&s.options.limits, 1) {
		slotCount = len(active.slots)
	}
	s.mutex.RUnlock()
	return newMemtable(slotCount)
}

func (s *Store) freezeMemtable() {
	next := s.makeNextMemtable()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var state checkpointState
	state.replayStart, state.synced = s.log.getPendingRange()
	if s.memtables[0].appliedBytes > 0 || state != s.checkpointer.state {
		s.checkpointer.frozenState = state
		s.memtables = memtableStack{next, s.memtables[0]}
		s.memtableFrozen.Broadcast()
	}
}

func (s *Store) ingestFrozenMemtable() error {
	s.mutex.RLock()
	memtables := s.memtables
	s.mutex.RUnlock()
	if len(memtables) == 1 {
		return nil
	}
	c, frozen := &s.checkpointer, memtables[1]
	if err := s.log.waitForSync(c.frozenState.synced); err != nil {
		return err
	}
	changes := s.computeLiveByteChanges(frozen)
	err := s.indexStall.retryOperation(func() error {
		return s.index.ingestTable(func(add func(key, value []byte)) {
			c.addStateEntries(changes, add)
			for item := range frozen.scanEntries(nil, nil) {
				add(item.key, item.value)
			}
		})
	})
	if errors.Is(err, errClosed) {
		return err
	} else if err != nil {
		s.fail(fmt.Errorf("write a checkpoint: %w", err))
	}
	c.advanceState(changes)
	s.publishKeys(frozen)
	s.sampleMainDevice() // The samples must count the new table before they stop counting its memtable.

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.memtables = memtableStack{s.memtables[0]}
	s.sampleMemtableSize()
	s.generation++
	return nil
}

// publishKeys updates the filters and the cache for an ingested memtable, before readers stop consulting it.
func (s *Store) publishKeys(frozen *memtable) {
	filter, nextFilter := s.filter.Load(), s.checkpointer.nextFilter
	for item := range frozen.scanEntries(nil, nil) {
		hash := hashKey(item.key)
		s.cache.removeEntry(item.key, hash)
		if item.value != nil {
			filter.addKey(item.key, hash)
			nextFilter.addKey(item.key, hash)
		}
	}
}

func (c *checkpointer) setNextFilter(filter *keyFilter) {
	c.runMutex.Lock()
	defer c.runMutex.Unlock()
	c.nextFilter = filter
}

// computeLiveByteChanges compares the fragments of frozen with the index. Doing
// that here, in key order, keeps a read of the old location out of Write.
func (s *Store) computeLiveByteChanges(frozen *memtable) map[segmentID]int64 {
	changes := make(map[segmentID]int64)
	addChange := func(key, encoded []byte, sign int64) {
		source := parseLocation(encoded)
		changes[source.address.getSegment()] += sign * source.countLiveBytes(key)
	}
	iterator, err := s.index.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	s.checkIndexRead(err)
	for item := range frozen.scanEntries(fragmentLowerBound, fragmentUpperBound) {
		// With Pebble's default comparer, the prefix is the whole key.
		if s.filter.Load().mayContain(item.key, hashKey(item.key)) && iterator.SeekPrefixGE(item.key) {
			addChange(item.key, iterator.Value(), -1)
		}
		s.checkIndexRead(iterator.Error())
		if item.value != nil {
			addChange(item.key, item.value, +1)
		}
	}
	s.checkIndexRead(iterator.Close())
	return changes
}

func (c *checkpointer) addStateEntries(changes map[segmentID]int64, add func(key, value []byte)) {
	replayStart := binary.BigEndian.AppendUint64(nil, uint64(c.frozenState.replayStart))
	add(checkpointKey, binary.BigEndian.AppendUint64(replayStart, uint64(c.frozenState.synced)))
	for _, id := range slices.Sorted(maps.Keys(changes)) {
		var value []byte
		if liveBytes := c.liveBytes[id] + changes[id]; liveBytes != 0 {
			value = binary.BigEndian.AppendUint64(nil, uint64(liveBytes))
		}
		add(binary.BigEndian.AppendUint32(slices.Clone(liveBytesPrefix), uint32(id)), value)
	}
}

func (c *checkpointer) advanceState(changes map[segmentID]int64) {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	c.state = c.frozenState
	for id, change := range changes {
		c.liveBytes[id] += change
		if c.liveBytes[id] == 0 {
			delete(c.liveBytes, id)
		}
	}
}
