package storage

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// compactor runs one round after another. A store with a bulk device has a second one, which standby.go describes.
type compactor struct {
	// devices begins with the main one.
	devices []*device
	// isNeeded is checked before each round.
	isNeeded  func() bool
	wakeup    chan struct{}
	lastError atomic.Pointer[error]
	// mutex serializes compactions and guards the fields below.
	mutex sync.Mutex
	// claimed has the victims and the new packs of the present rounds.
	claimed []*segment
	// attempted holds the victims that still exist, with the time of their round. They have a damaged or unreadable live fragment.
	attempted map[segmentID]time.Time
}

func newCompactor(devices []*device, isNeeded func() bool) *compactor {
	return &compactor{devices: devices, isNeeded: isNeeded, wakeup: make(chan struct{}, 1), attempted: make(map[segmentID]time.Time)}
}

// claimSegment hides target from the other compactor until the round's checkpoint. It fails if that has claimed it.
func (c *compactor) claimSegment(target *segment) bool {
	isClaimed := target.isClaimed.CompareAndSwap(false, true)
	if isClaimed {
		c.claimed = append(c.claimed, target)
	}
	return isClaimed
}

func (c *compactor) releaseSegments() {
	for _, claimed := range c.claimed {
		claimed.isClaimed.Store(false)
	}
	c.claimed = nil
}

// Compact reclaims dead space now, at full speed. The store also does this on its own.
func (s *Store) Compact() error {
	if err := s.Checkpoint(); err != nil {
		return err
	}
	return s.compactSegments(s.compactor, func(*device) compactionPolicy { return manualPolicy })
}

// compactSegments runs rounds until no segment is worth rewriting. Each round ends with a checkpoint,
// and its packs are claimed until then, so none with unrecorded fragments is removed.
func (s *Store) compactSegments(c *compactor, getPolicy policySource) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer func() {
		for _, d := range c.devices {
			if err != nil {
				d.forecast.reset(0)
			}
		}
	}()
	maps.DeleteFunc(c.attempted, func(_ segmentID, attemptTime time.Time) bool {
		return time.Since(attemptTime) >= s.options.limits.relocationRetryDelay
	})
	if getPolicy(s.main).includesActive {
		// The rotation and its checkpoint may need the space of the segments that are dead already.
		if _, err := s.removeDeadSegments(c, getPolicy); err != nil {
			return err
		}
		if err := s.rotateSparseSegment(getPolicy(s.main)); err != nil {
			return err
		}
	}
	for c.isNeeded() {
		closed, err := s.removeDeadSegments(c, getPolicy)
		if err != nil {
			return err
		}
		rounds := s.planRounds(c.devices, closed, getPolicy)
		if len(rounds) == 0 {
			return s.restoreReserve()
		}
		if err := s.runRounds(c, rounds, getPolicy); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) runRounds(c *compactor, rounds []round, getPolicy policySource) (err error) {
	var victims []*segment
	firstSerial := s.bulkSerial.value.Load()
	for _, planned := range rounds {
		planned.victims = slices.DeleteFunc(planned.victims, func(victim *segment) bool { return !c.claimSegment(victim) })
		if err == nil && len(planned.victims) > 0 {
			victims, err = append(victims, planned.victims...), s.relocateSegments(c, planned, getPolicy)
		}
	}
	if checkpointErr := s.Checkpoint(); checkpointErr != nil {
		return errors.Join(err, checkpointErr)
	}
	if c.releaseSegments(); err != nil {
		return err
	}
	for _, victim := range victims {
		c.attempted[victim.id] = time.Now()
	}
	if s.bulkSerial.value.Load() == firstSerial || !slices.Contains(c.devices, s.bulk) {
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

// listClosedSegments returns the segments of devices that replay does not read, and that no compactor has claimed.
func (s *Store) listClosedSegments(devices []*device) (closed []segmentUsage) {
	c := &s.checkpointer
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	for _, segment := range s.segments.listSegments() {
		isClosed := segment.id.isPack() || segment.id < c.state.replayStart.getSegment()
		if isClosed && !segment.isClaimed.Load() && slices.Contains(devices, segment.device) {
			closed = append(closed, segmentUsage{segment, c.liveBytes[segment.id]})
		}
	}
	return closed
}

// removeDeadSegments returns the closed segments that may become victims. It pauses, because a filesystem
// may discard the freed blocks at once, and the log's syncs then wait for the disk.
func (s *Store) removeDeadSegments(c *compactor, getPolicy policySource) (remaining []segmentUsage, err error) {
	for _, usage := range s.listClosedSegments(c.devices) {
		if usage.liveBytes != 0 {
			if c.attempted[usage.id].IsZero() {
				remaining = append(remaining, usage)
			}
			continue
		}
		if !usage.isClaimed.CompareAndSwap(false, true) {
			continue
		}
		start := time.Now()
		remove := func() error { return s.segments.removeSegment(usage.segment) }
		if err := usage.device.queue.runOperation(kv.PriorityCompaction, remove); err != nil {
			usage.isClaimed.Store(false)
			return nil, err
		}
		usage.device.forecast.recordProgress(-usage.size.Load(), -usage.size.Load())
		delete(c.attempted, usage.id)
		if err := s.pauseAfterWork(start, getPolicy); err != nil {
			return nil, err
		}
	}
	s.sampleFreeSpace()
	return remaining, nil
}
