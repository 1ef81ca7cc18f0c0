package storage

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// maxVictimCount bounds how long a round keeps segments that it has already emptied.
const maxVictimCount = 32

// compactionPolicy says which segments are worth rewriting, and how fast.
type compactionPolicy struct {
	maxLiveFraction float64
	// pauseFactor is the ratio of pauses to work.
	pauseFactor int
	// includesActive allows closing the active log segment early.
	includesActive bool
}

// A log segment of small files is about half metadata, which is dead after the
// checkpoint. A busy store leaves it alone, because its fragments may yet be deleted.
var (
	busyPolicy     = compactionPolicy{maxLiveFraction: 0.35, pauseFactor: 3}
	quietPolicy    = compactionPolicy{maxLiveFraction: 0.8, pauseFactor: 1, includesActive: true}
	lowSpacePolicy = compactionPolicy{maxLiveFraction: 0.9, includesActive: true}
	// fullPolicy copies up to 49 bytes for each that it frees.
	fullPolicy = compactionPolicy{maxLiveFraction: 0.98, includesActive: true}
)

// lowSpaceReserveCount is the available space, in reserves, from which lowSpacePolicy applies. Saves are refused only at two.
const lowSpaceReserveCount = 4

type compactor struct {
	wakeup    chan struct{}
	lastError atomic.Pointer[error]
	// mutex serializes compactions and guards the fields below.
	mutex sync.Mutex
	// lastPack only increases, because reuse of an ID could misdirect a read that is in progress.
	lastPack segmentID
	// attempted holds the victims that still exist, with the time of their round. They have a damaged or unreadable live fragment.
	attempted map[segmentID]time.Time
}

// segmentUsage is a segment with its live bytes at the last checkpoint.
type segmentUsage struct {
	*segment
	liveBytes int64
}

func (u segmentUsage) getLiveFraction() float64 {
	return float64(u.liveBytes) / float64(max(u.size.Load(), 1))
}

func (s *Store) choosePolicy() compactionPolicy {
	switch {
	case s.GetSpaceLevel() != kv.SpaceAvailable:
		return fullPolicy
	case s.getSampledUsage().Available < lowSpaceReserveCount*s.getReserveSize():
		return lowSpacePolicy
	case s.isQuiet.Load():
		return quietPolicy
	}
	return busyPolicy
}

// Compact reclaims dead space now, at full speed. The store also does this on its own.
func (s *Store) Compact() error {
	if err := s.Checkpoint(); err != nil {
		return err
	}
	return s.compactSegments(func() compactionPolicy { return lowSpacePolicy })
}

// compactSegments runs rounds until no segment is worth rewriting. Each round ends
// with a checkpoint, so no pack with unrecorded fragments exists when segments are removed.
func (s *Store) compactSegments(getPolicy func() compactionPolicy) error {
	s.compactor.mutex.Lock()
	defer s.compactor.mutex.Unlock()
	maps.DeleteFunc(s.compactor.attempted, func(_ segmentID, attemptTime time.Time) bool {
		return time.Since(attemptTime) >= s.options.limits.relocationRetryDelay
	})
	if getPolicy().includesActive {
		// The rotation and its checkpoint may need the space of the segments that are dead already.
		if _, err := s.removeDeadSegments(getPolicy()); err != nil {
			return err
		}
		if err := s.rotateSparseSegment(getPolicy()); err != nil {
			return err
		}
	}
	for {
		closed, err := s.removeDeadSegments(getPolicy())
		if err != nil {
			return err
		}
		victims := s.chooseVictims(closed, getPolicy())
		if len(victims) == 0 {
			return s.restoreReserve()
		}
		if err := errors.Join(s.relocateSegments(victims, getPolicy), s.Checkpoint()); err != nil {
			return err
		}
		for _, victim := range victims {
			s.compactor.attempted[victim.id] = time.Now()
		}
	}
}

// restoreReserve creates the reserve file, except in a store that is smaller than the file. It removes one that exceeds Options.Capacity.
func (s *Store) restoreReserve() error {
	if s.options.Capacity > 0 && s.getQuotaFreeBytes() < reserveFileSize+2*s.getHeadroom() {
		s.directory.releaseReserve()
		return nil
	}
	if s.segments.totalSize.Load() < reserveFileSize || s.GetSpaceLevel() != kv.SpaceAvailable {
		return nil
	}
	return s.directory.createReserve()
}

// getMinReclaimedBytes returns the least gain that justifies a round and its checkpoint.
func (s *Store) getMinReclaimedBytes() int64 {
	return min(s.options.limits.minSegmentSize, s.getSegmentSize()) / 4
}

// rotateSparseSegment closes the active log segment if it is worth rewriting.
func (s *Store) rotateSparseSegment(policy compactionPolicy) error {
	// A rotation raises the synced position, which must not move before the first write.
	if _, end := s.log.getPendingRange(); end == s.openedPosition || s.isFilesystemFull() {
		return nil
	}
	s.checkpointer.stateMutex.Lock()
	start := s.checkpointer.state.replayStart
	liveBytes := s.checkpointer.liveBytes[start.getSegment()]
	s.checkpointer.stateMutex.Unlock()
	if start.getOffset()-liveBytes <= s.getMinReclaimedBytes() || float64(liveBytes) > policy.maxLiveFraction*float64(start.getOffset()) {
		return nil
	}
	if err := s.log.rotatePast(start.getSegment()); err != nil {
		return err
	}
	return s.Checkpoint()
}

// listClosedSegments returns the segments that replay does not read.
func (s *Store) listClosedSegments() (closed []segmentUsage) {
	c := &s.checkpointer
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	for _, segment := range s.segments.listSegments() {
		if segment.id.isPack() || segment.id < c.state.replayStart.getSegment() {
			closed = append(closed, segmentUsage{segment, c.liveBytes[segment.id]})
		}
	}
	return closed
}

// removeDeadSegments returns the closed segments that remain. It pauses, because a filesystem
// may discard the freed blocks at once, and the log's syncs then wait for the disk.
func (s *Store) removeDeadSegments(policy compactionPolicy) (remaining []segmentUsage, err error) {
	for _, usage := range s.listClosedSegments() {
		if usage.liveBytes != 0 {
			remaining = append(remaining, usage)
			continue
		}
		start := time.Now()
		if err := s.segments.removeSegment(usage.segment); err != nil {
			return nil, err
		}
		delete(s.compactor.attempted, usage.id)
		if err := s.sleep(time.Since(start) * time.Duration(policy.pauseFactor)); err != nil {
			return nil, err
		}
	}
	s.sampleFreeSpace()
	return remaining, nil
}

// chooseVictims returns the sparsest segments whose live fragments fill about one pack.
func (s *Store) chooseVictims(closed []segmentUsage, policy compactionPolicy) (victims []*segment) {
	packSize, minReclaimedBytes := s.getSegmentSize(), s.getMinReclaimedBytes()
	closed = slices.DeleteFunc(closed, func(usage segmentUsage) bool {
		// Small segments join any round, so that they do not accumulate.
		isDense := usage.getLiveFraction() > policy.maxLiveFraction && usage.size.Load() >= minReclaimedBytes
		return isDense || !s.compactor.attempted[usage.id].IsZero()
	})
	slices.SortFunc(closed, func(a, b segmentUsage) int { return cmp.Compare(a.getLiveFraction(), b.getLiveFraction()) })
	if policy == fullPolicy {
		// The free space may hold only one victim.
		minReclaimedBytes /= 16
	}
	var liveBytes, deadBytes int64
	for _, usage := range closed {
		isFull := deadBytes > minReclaimedBytes && (liveBytes >= packSize || len(victims) >= maxVictimCount)
		// The pack must leave disk space for the checkpoint that makes the victims dead.
		if isFull || liveBytes+usage.liveBytes > s.getFilesystemFreeBytes()/2 {
			break
		}
		victims = append(victims, usage.segment)
		liveBytes += usage.liveBytes
		deadBytes += usage.size.Load() - usage.liveBytes
	}
	if deadBytes <= minReclaimedBytes {
		return nil
	}
	return victims
}
