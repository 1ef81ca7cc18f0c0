package storage

import (
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
)

const (
	// maxSpaceDelay bounds one call of WaitForSpace, which delays the other requests of its connection too.
	maxSpaceDelay     = 100 * time.Millisecond
	spacePollInterval = 2 * time.Millisecond
	// No write waits for a compaction that has made no progress for progressTimeout.
	progressTimeout = 2 * time.Second
)

// forecast is the space that compaction is about to free. Only the compactors change it, and the next plan corrects a lost update.
type forecast struct {
	// roundBytes is what the running round would free if it ended now. totalBytes also covers the further rounds.
	roundBytes, totalBytes atomic.Int64
	progressTime           atomic.Int64 // since processStart
}

func (f *forecast) reset(totalBytes int64) {
	f.roundBytes.Store(0)
	f.totalBytes.Store(totalBytes)
	f.progressTime.Store(int64(time.Since(processStart)))
}

// recordProgress takes negative counts for the removal of a segment.
func (f *forecast) recordProgress(scannedBytes, copiedBytes int64) {
	f.roundBytes.Store(max(f.roundBytes.Load()+scannedBytes, 0))
	f.totalBytes.Store(max(f.totalBytes.Load()+copiedBytes, 0))
	f.progressTime.Store(int64(time.Since(processStart)))
}

// WaitForSpace slows writes to the pace of compaction, which they would otherwise outrun until the store refuses them.
// It returns at once if compaction cannot prevent that. It must precede the caller's locks.
// A write of size bytes that stays on the main device does not wait for the bulk one.
func (s *Store) WaitForSpace(size int) {
	if !s.isCompactionBehind(size) {
		return
	}
	for start := time.Now(); s.sleep(spacePollInterval) == nil && time.Since(start) < maxSpaceDelay && s.isCompactionBehind(size); {
	}
}

func (s *Store) isCompactionBehind(size int) bool {
	return s.main.isCompactionBehind() || (s.bulk != nil && size >= s.options.limits.minBulkFragmentSize && s.bulk.isCompactionBehind())
}

func (d *device) isCompactionBehind() bool {
	f, reserve := &d.forecast, d.getReserveSize()
	spareBytes := d.getAvailableBytes() - d.getWorkspaceSize()
	roundBytes, forecastBytes := f.roundBytes.Load(), spareBytes+f.totalBytes.Load()
	// The forecast omits what has died since the round began, so writes do not use up the last of it before the next.
	isBehind := spareBytes+roundBytes < reserve/2 || (roundBytes > 0 && forecastBytes < reserve+reserve/2)
	return isBehind && forecastBytes >= reserve && time.Since(processStart)-time.Duration(f.progressTime.Load()) < progressTimeout
}

// CanAccept reports whether byteCount bytes of new fragments fit before space is low. It reads only memory.
// A refusal starts a checkpoint, because only that shows what recent deletions have freed.
func (s *Store) CanAccept(byteCount int64) bool {
	d := s.getLastDevice()
	if byteCount <= d.forecast.totalBytes.Load()+d.getAvailableBytes()-d.getWorkspaceSize()-d.getReserveSize() {
		return true
	}
	s.checkpointer.isRequested.Store(true)
	wait.SendSignal(s.checkpointer.wakeup)
	return false
}
