package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/kv"
)

const (
	// packFrameSize is what a relocation scans between syncs and pauses.
	packFrameSize = 1 << 20
	// installBatchSize is the number of locations that change in one acquisition of the write lock.
	installBatchSize = 32
)

// move is a fragment that has a copy in the pack.
type move struct {
	key            []byte
	source, target location
	// generation is the store's generation when source was last seen to be current.
	generation uint64
}

// relocation copies live fragments into packs. The new locations go to the
// memtable but not to the log: until the next checkpoint, a crash reverts to the sources.
type relocation struct {
	store        *Store
	getPolicy    func() compactionPolicy
	writer       segmentWriter
	frame        frame
	moves        []move // of the records in frame
	scannedBytes int
	workStart    time.Time
}

// relocateSegments gives each generation its own packs, so that long-lived fragments are not copied again with short-lived ones.
func (s *Store) relocateSegments(victims []*segment, getPolicy func() compactionPolicy) error {
	r := &relocation{store: s, getPolicy: getPolicy, writer: segmentWriter{segments: s.segments, salt: s.salt}, workStart: time.Now()}
	slices.SortStableFunc(victims, func(a, b *segment) int { return cmp.Compare(a.generation, b.generation) })
	for _, victim := range victims {
		err := r.selectPack(min(victim.generation+1, maxGeneration))
		if err == nil {
			err = r.copySegment(victim)
		}
		if err != nil {
			return errors.Join(err, r.writer.closeSegment())
		}
	}
	return errors.Join(r.flushFrame(), r.writer.closeSegment())
}

// selectPack begins a pack, unless the present one has generation and is not full.
func (r *relocation) selectPack(generation int) error {
	s := r.store
	if pack := r.writer.segment; pack != nil && pack.generation == generation && pack.size.Load() < s.getSegmentSize()/2 {
		return nil
	}
	if err := r.flushFrame(); err != nil {
		return err
	}
	s.compactor.lastPack = s.compactor.lastPack.getNext()
	r.frame = newFrame(s.compactor.lastPack.getStart(), r.frame.data)
	return r.writer.createSegment(&segment{id: s.compactor.lastPack, generation: generation})
}

// copySegment finds the live fragments of victim through its own records.
func (r *relocation) copySegment(victim *segment) error {
	reader := r.store.segments.newFrameReader(victim, 0, r.store.salt)
	for {
		err := reader.readFrame()
		if err == nil {
			err = reader.frame.visitRecords(r.copyIfLive)
		}
		if err != nil {
			r.store.options.Logger.Warn("segment is damaged; its fragments are located through the index", "error", err)
			return r.copyThroughIndex(victim)
		}
		if reader.frame.isEmpty() {
			return nil
		}
		if err := r.countScannedBytes(len(reader.frame.data)); err != nil {
			return err
		}
	}
}

// copyThroughIndex scans the locations of all fragments. A damaged or unreadable fragment stays,
// and keeps its segment until it is replaced or deleted.
func (r *relocation) copyThroughIndex(victim *segment) error {
	if err := r.flushFrame(); err != nil {
		return err
	}
	for key, encoded := range kv.ScanRange(r.store, fragmentLowerBound, fragmentUpperBound) {
		scannedBytes := len(key)
		if source := parseLocation(encoded); source.address.getSegment() == victim.id {
			fragment := make([]byte, source.length)
			scannedBytes += len(fragment)
			if _, err := r.store.segments.readAt(fragment, source.address); err == nil && r.store.options.VerifyFragment(key, fragment) {
				r.copyIfLive(key, fragment, source)
			}
		}
		if err := r.countScannedBytes(scannedBytes); err != nil {
			return err
		}
	}
	return nil
}

func (r *relocation) copyIfLive(key, value []byte, source location) {
	if len(value) == 0 || !kv.IsFragmentKey(key) {
		return
	}
	if generation, isCurrent := r.store.isCurrentLocation(key, source); isCurrent {
		r.moves = append(r.moves, move{bytes.Clone(key), source, r.frame.appendRecord(key, value), generation})
		r.store.space.forecast.recordProgress(0, source.countLiveBytes(key))
	}
}

// countScannedBytes flushes and pauses after each packFrameSize bytes.
func (r *relocation) countScannedBytes(count int) error {
	r.scannedBytes += count
	r.store.space.forecast.recordProgress(int64(count), 0)
	if r.scannedBytes < packFrameSize {
		return nil
	}
	if err := r.flushFrame(); err != nil {
		return err
	}
	err := r.store.sleep(time.Since(r.workStart) * time.Duration(r.getPolicy().pauseFactor))
	r.scannedBytes, r.workStart = 0, time.Now()
	return err
}

// flushFrame syncs the copies, and then makes them the fragments' locations.
func (r *relocation) flushFrame() error {
	if r.frame.isEmpty() {
		return nil
	}
	if err := r.writer.commitFrame(&r.frame); err != nil {
		err = fmt.Errorf("write a pack at %v: %w", r.frame.address, err)
		if isDeviceError(err) {
			r.store.fail(err)
		}
		return err
	}
	for batch := range slices.Chunk(r.moves, installBatchSize) {
		for len(batch) > 0 {
			batch = r.store.recheckMoves(r.store.installMoves(batch))
		}
	}
	r.frame, r.moves = newFrame(r.frame.getEnd(), r.frame.data), r.moves[:0]
	return nil
}

// isCurrentLocation bypasses the cache, which a scan would flush.
func (s *Store) isCurrentLocation(key []byte, source location) (generation uint64, isCurrent bool) {
	s.mutex.RLock()
	encoded, found := s.memtables.findValue(key, hashKey(key))
	generation = s.generation
	s.mutex.RUnlock()
	if !found {
		encoded = s.loadEntry(s.index.db, key, readBlocking).value
	}
	return generation, encoded != nil && parseLocation(encoded) == source
}

// installMoves applies the moves whose keys have not changed. It returns those
// for which a checkpoint has made that undecidable without reading the index.
func (s *Store) installMoves(moves []move) (undecided []move) {
	s.lockForWrite()
	defer s.mutex.Unlock()
	for _, move := range moves {
		// A memtable never has a location in a victim, because victims precede the checkpoint.
		if _, isChanged := s.memtables.findValue(move.key, hashKey(move.key)); isChanged {
			continue
		}
		if move.generation == s.generation {
			s.setLocation(move.key, move.target)
		} else {
			undecided = append(undecided, move)
		}
	}
	return undecided
}

// recheckMoves returns the moves whose sources are still current.
func (s *Store) recheckMoves(moves []move) (current []move) {
	for _, move := range moves {
		var isCurrent bool
		move.generation, isCurrent = s.isCurrentLocation(move.key, move.source)
		if isCurrent {
			current = append(current, move)
		}
	}
	return current
}
