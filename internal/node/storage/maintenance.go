package storage

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/base/wait"
)

const (
	// quietLogBytes is the most that a quiet store writes in one maintenance interval.
	quietLogBytes = 64 << 10
	// maxCheckpointAge, in maintenance intervals, bounds how long a light load delays a checkpoint.
	maxCheckpointAge = 12
	indexStallDelay  = 20 * time.Millisecond
)

func (s *Store) startMaintenance() {
	s.checkpointer.wakeup = make(chan struct{}, 1)
	s.compactor = newCompactor(s.devices, func() bool { return true })
	s.standby = newCompactor(s.devices[:1], s.isStandbyNeeded)
	s.filterWakeup = make(chan struct{}, 1)
	s.maintenanceTimer = time.NewTimer(s.options.limits.maintenanceInterval)
	s.isTimerArmed = true
	s.sampleIndexSize()
	if s.GetSpaceLevel() != kv.SpaceAvailable {
		// No write would cause a checkpoint, and space is low until the compactor has found what it can free.
		wait.SendSignal(s.compactor.wakeup)
	}
	s.background.Go(s.runCheckpointer)
	s.background.Go(func() { s.runCompactor(s.compactor) })
	if s.bulk != nil {
		s.background.Go(func() { s.runCompactor(s.standby) })
	}
	s.background.Go(s.runFilterBuilder)
}

// armMaintenanceTimer requires the mutex. The interval varies, because a cluster's nodes get their first
// writes together, and checkpoints that coincide on four members of a group delay its writes.
func (s *Store) armMaintenanceTimer() {
	if !s.isTimerArmed {
		s.isTimerArmed = true
		interval := s.options.limits.maintenanceInterval
		s.maintenanceTimer.Reset(interval - rand.N(interval/4))
	}
}

// runCheckpointer checkpoints when the memtable is full or old, and when writes have stopped.
func (s *Store) runCheckpointer() {
	defer s.releaseStalledWriters()
	_, previousEnd := s.log.getPendingRange()
	age := rand.N(maxCheckpointAge)
	for {
		select {
		case <-s.closing:
			return
		case <-s.checkpointer.wakeup:
			if !s.checkpointer.isRequested.Swap(false) && !s.isMemtableFull() {
				continue
			}
			s.isQuiet.Store(false)
		case <-s.maintenanceTimer.C:
			growth := s.finishInterval(&previousEnd)
			age++
			if growth > 0 && age < maxCheckpointAge && s.GetSpaceLevel() == kv.SpaceAvailable {
				continue
			}
		}
		age = 0
		if s.Checkpoint() != nil {
			return
		}
		wait.SendSignal(s.compactor.wakeup)
		wait.SendSignal(s.standby.wakeup)
		wait.SendSignal(s.filterWakeup)
		for s.mustWaitForIndex() && s.sleep(indexStallDelay) == nil {
		}
	}
}

// mustWaitForIndex is false without space, because the index's compaction may then need what only a checkpoint can free.
// It is also false while none runs: after a failure, Pebble skips those keys for a time, and only an ingestion makes it try again.
func (s *Store) mustWaitForIndex() bool {
	metrics := s.sampleIndexSize()
	return metrics.Levels[0].Sublevels > maxLevel0Sublevels && metrics.Compact.NumInProgress > 0 && s.GetSpaceLevel() == kv.SpaceAvailable
}

// finishInterval returns how far the log grew since previousEnd, and updates that.
// It lets the timer stop if the store is idle and has space.
func (s *Store) finishInterval(previousEnd *address) address {
	hasSpace := s.GetSpaceLevel() == kv.SpaceAvailable
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, end := s.log.getPendingRange()
	growth := end - *previousEnd
	*previousEnd = end
	s.isQuiet.Store(growth <= quietLogBytes)
	s.isTimerArmed = false
	if growth > 0 || !hasSpace {
		s.armMaintenanceTimer()
	} else {
		s.log.releaseBuffers()
	}
	return growth
}

func (s *Store) isMemtableFull() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.memtables[0].exceedsLimits(&s.options.limits, 1)
}

func (s *Store) releaseStalledWriters() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.memtableFrozen.Broadcast()
}

func (s *Store) runCompactor(c *compactor) {
	for {
		select {
		case <-s.closing:
			return
		case <-c.wakeup:
		}
		if !c.isNeeded() {
			continue
		}
		err := s.compactSegments(c, s.choosePolicy)
		c.lastError.Store(&err)
		if err != nil && !errors.Is(err, errClosed) {
			s.options.Logger.Warn("segment compaction failed", "error", err)
		}
	}
}

// GetCompactionError returns the result of the last background compaction.
func (s *Store) GetCompactionError() error {
	if err := s.compactor.lastError.Load(); err != nil {
		return *err
	}
	return nil
}

func (s *Store) isClosing() bool {
	select {
	case <-s.closing:
		return true
	default:
		return false
	}
}

// sleep returns errClosed as soon as the store is closing.
func (s *Store) sleep(duration time.Duration) error {
	if s.isClosing() {
		return errClosed
	}
	select {
	case <-s.closing:
		return errClosed
	case <-time.After(duration):
		return nil
	}
}
