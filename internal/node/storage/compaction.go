package storage

import (
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/kv"
)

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

// Compact reclaims dead space now, at full speed. The store also does this on its own.
func (s *Store) Compact() error {
	if err := s.Checkpoint(); err != nil {
		return err
	}
	return s.compactSegments(func(*device) compactionPolicy { return manualPolicy })
}

// compactSegments runs rounds until no segment is worth rewriting. Each round ends
// with a checkpoint, so no pack with unrecorded fragments exists when segments are removed.
func (s *Store) compactSegments(getPolicy policySource) (err error) {
	s.compactor.mutex.Lock()
	defer s.compactor.mutex.Unlock()
	defer func() {
		for _, d := range s.devices {
			if err != nil {
				d.forecast.reset(0)
			}
		}
	}()
	maps.DeleteFunc(s.compactor.attempted, func(_ segmentID, attemptTime time.Time) bool {
		return time.Since(attemptTime) >= s.options.limits.relocationRetryDelay
	})
	if getPolicy(s.main).includesActive {
		// The rotation and its checkpoint may need the space of the segments that are dead already.
		if _, err := s.removeDeadSegments(getPolicy); err != nil {
			return err
		}
		if err := s.rotateSparseSegment(getPolicy(s.main)); err != nil {
			return err
		}
	}
	for {
		closed, err := s.removeDeadSegments(getPolicy)
		if err != nil {
			return err
		}
		rounds := s.planRounds(closed, getPolicy)
		if len(rounds) == 0 {
			return s.restoreReserve()
		}
		if err := s.runRounds(rounds, getPolicy); err != nil {
			return err
		}
	}
}

func (s *Store) runRounds(rounds []round, getPolicy policySource) (err error) {
	var victims []*segment
	firstSerial := s.bulkSerial.getValue()
	for _, planned := range rounds {
		if err == nil {
			victims, err = append(victims, planned.victims...), s.relocateSegments(planned, getPolicy)
		}
	}
	if err := errors.Join(err, s.Checkpoint()); err != nil {
		return err
	}
	for _, victim := range victims {
		s.compactor.attempted[victim.id] = time.Now()
	}
	if s.bulkSerial.getValue() == firstSerial {
		return nil
	}
	return s.bulk.queue.runOperation(kv.PriorityCompaction, s.advanceBulkSerial)
}

// restoreReserve creates the reserve file, except in a store that is smaller than the file. It removes one that exceeds Options.Capacity.
func (s *Store) restoreReserve() error {
	if s.main.getQuotaFreeBytes() < reserveFileSize+2*s.getHeadroom() {
		s.directory.releaseReserve()
		return nil
	}
	if s.getUsedBytes()-s.main.indexSize.Load() < reserveFileSize || s.GetSpaceLevel() != kv.SpaceAvailable {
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

// removeDeadSegments returns the closed segments that may become victims. It pauses, because a filesystem
// may discard the freed blocks at once, and the log's syncs then wait for the disk.
func (s *Store) removeDeadSegments(getPolicy policySource) (remaining []segmentUsage, err error) {
	for _, usage := range s.listClosedSegments() {
		if usage.liveBytes != 0 {
			if s.compactor.attempted[usage.id].IsZero() {
				remaining = append(remaining, usage)
			}
			continue
		}
		start := time.Now()
		remove := func() error { return s.segments.removeSegment(usage.segment) }
		if err := usage.device.queue.runOperation(kv.PriorityCompaction, remove); err != nil {
			return nil, err
		}
		usage.device.forecast.recordProgress(-usage.size.Load(), -usage.size.Load())
		delete(s.compactor.attempted, usage.id)
		if err := s.pauseAfterWork(start, getPolicy); err != nil {
			return nil, err
		}
	}
	s.sampleFreeSpace()
	return remaining, nil
}
