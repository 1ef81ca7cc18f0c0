package storage

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// journal/compaction.md has the measurements behind these rules.
const (
	// maxVictimCount bounds how long a round keeps segments that it has already emptied.
	maxVictimCount = 32
	// aheadPolicy keeps 1/freeSpaceDivisor of the capacity available, for bursts.
	freeSpaceDivisor = 32
)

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
	aheadPolicy    = compactionPolicy{maxLiveFraction: 0.9, pauseFactor: 1}
	manualPolicy   = compactionPolicy{maxLiveFraction: 0.9, includesActive: true}
	lowSpacePolicy = compactionPolicy{maxLiveFraction: 0.95, includesActive: true}
	// fullPolicy copies up to 49 bytes for each that it frees.
	fullPolicy = compactionPolicy{maxLiveFraction: 0.98, includesActive: true}
)

// policySource returns the present policy for a device.
type policySource func(*device) compactionPolicy

// getPauseFactor follows the most urgent device, because one compactor serves both.
func (s *Store) getPauseFactor(getPolicy policySource) int {
	return min(getPolicy(s.main).pauseFactor, getPolicy(s.getLastDevice()).pauseFactor)
}

func (s *Store) pauseAfterWork(workStart time.Time, getPolicy policySource) error {
	return s.sleep(time.Since(workStart) * time.Duration(s.getPauseFactor(getPolicy)))
}

// choosePolicy starts as late as it can, because the space that it keeps available makes each victim denser.
func (s *Store) choosePolicy(d *device) compactionPolicy {
	s.sampleFreeSpaceIfDue()
	switch available := d.getAvailableBytes(); {
	case d.getSpaceLevel() != kv.SpaceAvailable:
		return fullPolicy
	case available < d.getWorkspaceSize()+3*d.getReserveSize()/2:
		return lowSpacePolicy
	case available < d.getCapacity()/freeSpaceDivisor:
		return aheadPolicy
	case s.isQuiet.Load():
		return quietPolicy
	}
	return busyPolicy
}

// segmentUsage is a segment with its live bytes at the last checkpoint.
type segmentUsage struct {
	*segment
	liveBytes int64
}

func (u segmentUsage) getLiveFraction() float64 {
	return float64(u.liveBytes) / float64(max(u.size.Load(), 1))
}

func (u segmentUsage) getDeadBytes() int64 { return u.size.Load() - u.liveBytes }

// getPriority is the ratio of benefit to cost. The fragments of a young segment still die quickly, so waiting makes it cheaper.
func (u segmentUsage) getPriority(now time.Time) float64 {
	return float64(u.getDeadBytes()) * float64(max(now.Sub(u.creationTime), 1)) / float64(u.liveBytes)
}

// countReclaimableBytes returns what lowSpacePolicy would free.
func countReclaimableBytes(closed []segmentUsage) (byteCount int64) {
	for _, usage := range closed {
		if usage.getLiveFraction() <= lowSpacePolicy.maxLiveFraction {
			byteCount += usage.getDeadBytes()
		}
	}
	return byteCount
}

// round relocates segments of one device.
type round struct {
	victims []*segment
	// Fragments from minBulkSize go to the bulk device, and the others to the main one.
	minBulkSize int
}

// planRounds returns at most one round for each device, and resets the forecasts.
func (s *Store) planRounds(devices []*device, closed []segmentUsage, getPolicy policySource) (rounds []round) {
	for _, d := range devices {
		own := slices.DeleteFunc(slices.Clone(closed), func(usage segmentUsage) bool { return usage.device != d })
		policy, reclaimableBytes := getPolicy(d), countReclaimableBytes(own)
		planned, movableBytes := round{}, int64(0)
		if d != devices[len(devices)-1] {
			planned, movableBytes = s.planMigration(own)
			if policy == busyPolicy && s.canDeferMigration(planned, own) {
				// The log segments await their migration, because a compaction would keep their large fragments on this device.
				planned, own = round{}, slices.DeleteFunc(own, func(usage segmentUsage) bool { return !usage.id.isPack() })
			}
		}
		if len(planned.victims) == 0 {
			if planned.victims = s.chooseVictims(d, own, policy); d == s.main {
				planned.minBulkSize = math.MaxInt
			}
		}
		if len(planned.victims) > 0 {
			rounds = append(rounds, planned)
		} else if policy.maxLiveFraction >= lowSpacePolicy.maxLiveFraction {
			reclaimableBytes, movableBytes = 0, 0
		}
		d.forecast.reset(max(reclaimableBytes, movableBytes))
	}
	return rounds
}

// getMaxRoundSize bounds the victims, because their copies take space until the round ends.
func (d *device) getMaxRoundSize() int64 { return min(3*d.getReserveSize()/4, d.getAvailableBytes()/2) }

// chooseVictims returns the segments of one round, or none if they would free too little.
func (s *Store) chooseVictims(d *device, closed []segmentUsage, policy compactionPolicy) (victims []*segment) {
	now, minReclaimedBytes := time.Now(), s.getMinReclaimedBytes()
	closed = slices.DeleteFunc(closed, func(usage segmentUsage) bool {
		// Small segments join any round, so that they do not accumulate.
		return usage.getLiveFraction() > policy.maxLiveFraction && usage.size.Load() >= minReclaimedBytes
	})
	slices.SortFunc(closed, func(a, b segmentUsage) int { return cmp.Compare(b.getPriority(now), a.getPriority(now)) })
	if policy == fullPolicy {
		// The free space may hold only one victim.
		minReclaimedBytes /= 16
	}
	maxRoundSize := d.getMaxRoundSize()
	var liveBytes, deadBytes int64
	for _, usage := range closed {
		if deadBytes > minReclaimedBytes && (liveBytes+deadBytes+usage.size.Load() > maxRoundSize || len(victims) >= maxVictimCount) {
			break
		}
		// The packs must leave disk space for the checkpoint that makes the victims dead.
		if liveBytes+usage.liveBytes <= d.getFilesystemFreeBytes()/2 {
			victims = append(victims, usage.segment)
			liveBytes, deadBytes = liveBytes+usage.liveBytes, deadBytes+usage.getDeadBytes()
		}
	}
	if deadBytes <= minReclaimedBytes {
		return nil
	}
	return victims
}
