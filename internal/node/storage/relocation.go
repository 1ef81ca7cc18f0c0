package storage

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/kv"
)

const (
	// packFrameSize is what a relocation scans between syncs and pauses.
	packFrameSize = 1 << 20
	// maxPackFrameSize replaces it without pauses, when the latency of the syncs would limit the rate of saves.
	maxPackFrameSize = 8 << 20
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

// relocation copies the live fragments of a round into packs. The new locations go to the
// memtable but not to the log: until the next checkpoint, a crash reverts to the sources.
type relocation struct {
	round
	store     *Store
	getPolicy policySource
	// packs has a writer for each device.
	packs        []*packWriter
	scannedBytes int
	// copiedBytes counts the fragments since the last countScannedBytes. They enter the forecast when their copies take space.
	copiedBytes int
	workStart   time.Time
	// unsorted has the fragments of a migration that await their copy.
	unsorted   []checkedMove
	bulkReader sequentialReader
}

func (s *Store) relocateSegments(c *compactor, planned round, getPolicy policySource) error {
	r := &relocation{round: planned, store: s, getPolicy: getPolicy, workStart: time.Now()}
	r.bulkReader.priority = kv.PriorityCompaction
	for _, d := range s.devices {
		writer := segmentWriter{segments: s.segments, salt: s.salt}
		r.packs = append(r.packs, &packWriter{store: s, compactor: c, device: d, source: r.victims[0].device, writer: &writer})
	}
	err := r.copyVictims()
	if err == nil {
		err = r.finishPacks()
	}
	for _, pack := range r.packs {
		err = errors.Join(err, pack.writer.closeSegment())
	}
	return err
}

// finishPacks makes the copies of all fragments that were found so far their locations.
func (r *relocation) finishPacks() error {
	err := r.copyInKeyOrder()
	for _, pack := range r.packs {
		if err == nil {
			err = pack.finishPack()
		}
	}
	return err
}

func (r *relocation) copyVictims() error {
	for _, victim := range r.victims {
		for _, pack := range r.packs {
			if err := pack.finishIfFull(); err != nil {
				return err
			}
		}
		if err := r.copySegment(victim); err != nil {
			return err
		}
	}
	return nil
}

// copySegment finds the live fragments of victim through its own records.
func (r *relocation) copySegment(victim *segment) error {
	var reader *frameReader
	if victim.device == r.store.main {
		reader = r.store.segments.newFrameReader(victim, 0, r.store.salt)
	} else {
		reader = r.bulkReader.readFramesFrom(victim, 0, r.store.salt)
	}
	for {
		err := reader.readFrame()
		if err == nil {
			err = reader.frame.visitRecords(r.copyIfLive)
		}
		if err != nil {
			return r.copyThroughIndex(victim, err)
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
// A power cut can leave an intact pack without a seal, or with a torn last frame. So an invalid
// frame of a pack is logged as damage only if a live fragment has not been reached before it.
func (r *relocation) copyThroughIndex(victim *segment, frameErr error) error {
	logDamage := sync.OnceFunc(func() {
		r.store.options.Logger.Warn("segment is damaged; its fragments are located through the index", "error", frameErr)
	})
	if !victim.id.isPack() || !errors.Is(frameErr, errInvalidFrame) {
		logDamage()
	}
	// The scan must not find the fragments that have a copy already.
	if err := r.finishPacks(); err != nil {
		return err
	}
	for key, encoded := range kv.ScanRange(r.store, fragmentLowerBound, fragmentUpperBound) {
		scannedBytes := len(key)
		if source := parseLocation(encoded); source.address.getSegment() == victim.id {
			logDamage()
			fragment := make([]byte, source.length)
			scannedBytes += len(fragment)
			err := r.store.segments.readInTurn(fragment, source.address, kv.PriorityCompaction)
			if err == nil && r.store.options.VerifyFragment(key, fragment) {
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
	generation, isCurrent := r.store.isCurrentLocation(key, source)
	if !isCurrent {
		return
	}
	r.copiedBytes += int(source.countLiveBytes(key))
	switch copied := (move{key: bytes.Clone(key), source: source, generation: generation}); {
	case len(value) < r.minBulkSize:
		r.packs[0].appendFragment(copied, value)
	case r.victims[0].device == r.store.main:
		r.unsorted = append(r.unsorted, checkedMove{copied, xxh3.Hash(value)})
	default:
		// The victim is sorted already, and reading it in any other order would seek.
		r.packs[1].appendFragment(copied, value)
	}
}

func (r *relocation) countScannedBytes(count int) error {
	r.victims[0].device.forecast.recordProgress(int64(count-r.copiedBytes), 0)
	r.copiedBytes = 0
	if len(r.unsorted) >= maxSortedCount {
		if err := r.copyInKeyOrder(); err != nil {
			return err
		}
	}
	return r.paceWork(count)
}

// paceWork flushes and pauses after each packFrameSize bytes.
func (r *relocation) paceWork(byteCount int) error {
	r.scannedBytes += byteCount
	if r.scannedBytes < packFrameSize || (r.scannedBytes < maxPackFrameSize && r.store.getPauseFactor(r.getPolicy) == 0) {
		return nil
	}
	share := minCompactionShare
	if r.store.getPauseFactor(r.getPolicy) == 0 {
		share = urgentCompactionShare
	}
	r.store.getLastDevice().queue.setShare(kv.PriorityCompaction, share)
	if err := r.flushFrames(); err != nil {
		return err
	}
	err := r.store.pauseAfterWork(r.workStart, r.getPolicy)
	r.scannedBytes, r.workStart = 0, time.Now()
	return err
}

func (r *relocation) flushFrames() error {
	for _, pack := range r.packs {
		if err := pack.flushFrame(); err != nil {
			return err
		}
	}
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
