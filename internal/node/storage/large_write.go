package storage

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// A write of 400,000 keys would hold the mutex for hundreds of milliseconds, and each other write's sync would carry its 40 MB.
// So a large write bypasses the log: it becomes one table of the index, which Pebble ingests atomically. journal/large-renames.md.

// requiredCheckpointKey is in the log, but in no memtable. Its value is the least checkpointState.synced that the index must have.
// Pebble reads a damaged manifest as an older one, and a replay from there would silently lack the large write.
var requiredCheckpointKey = []byte("\x00r")

// isLargeWrite is false with a fragment, whose data needs the log, and whose key the compactor may write at any time.
func (s *Store) isLargeWrite(mutations []kv.Mutation) bool {
	minCount := s.options.limits.minIngestedKeys
	return minCount > 0 && len(mutations) >= minCount &&
		!slices.ContainsFunc(mutations, func(mutation kv.Mutation) bool { return kv.IsFragmentKey(mutation.Key) })
}

// ingestWrite makes mutations durable, or returns errClosed. A concurrent write of one of their keys counts as the later one.
func (s *Store) ingestWrite(mutations []kv.Mutation) (kv.Position, error) {
	table := newMemtable(2 << bits.Len(uint(len(mutations))))
	for _, mutation := range mutations {
		table.setEntry(mutation.Key, mutation.Value)
	}
	// A reader would otherwise sort the keys, under the mutex.
	table.order.visitKeys(nil, nil, func(reference) bool { return true })

	c := &s.checkpointer
	c.runMutex.Lock()
	defer c.runMutex.Unlock()
	// Afterwards, neither a memtable nor a replay has an earlier value of these keys.
	if err := s.runCheckpoint(); err != nil {
		return 0, err
	}
	c.frozenState = checkpointState{replayStart: c.state.replayStart, synced: s.logRequiredCheckpoint(0)}
	s.mutex.Lock()
	s.memtables = memtableStack{s.memtables[0], table}
	s.sampleMemtableSize()
	s.mutex.Unlock()
	if err := s.ingestFrozenMemtable(); err != nil {
		return 0, err
	}
	return kv.Position(s.logRequiredCheckpoint(c.state.synced)), nil
}

func (s *Store) logRequiredCheckpoint(synced address) (end address) {
	record := kv.Mutation{Key: requiredCheckpointKey, Value: binary.BigEndian.AppendUint64(nil, uint64(synced))}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.armMaintenanceTimer()
	_, end = s.log.appendRecords([]kv.Mutation{record}, nil)
	return end
}

// replayFrame applies the records of a frame.
func (s *Store) replayFrame(f *frame) error {
	var required address
	err := f.visitRecords(func(key, value []byte, source location) {
		if slices.Equal(key, requiredCheckpointKey) {
			required = max(required, address(binary.BigEndian.Uint64(value)))
		} else {
			s.applyRecord(key, value, source)
		}
	})
	if err == nil && required > s.checkpointer.state.synced {
		return fmt.Errorf("the index ends at %v, but has ingested a write at %v", s.checkpointer.state.synced, required)
	}
	return err
}
