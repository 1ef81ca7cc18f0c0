package storage

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// A migration is a round that moves fragments from the main device to the bulk one. journal/two-devices.md has the reasons.

// spillReserveCount is the space beside the main device's workspace, in reserves, below which small fragments move too.
const spillReserveCount = 3

// getMigrationBudget returns the bytes that the bulk device can take. It keeps the reserve for its own compaction.
func (s *Store) getMigrationBudget() int64 {
	return max(s.bulk.getFreeBytes()-s.bulk.getReserveSize(), 0)
}

// migrationBatchDivisor leaves most of the space for bursts, because a round frees its victims only at its end.
const migrationBatchDivisor = 16

// getMigrationBatchSize returns the bytes of the log that a busy store collects for one round. They count as used space of both devices.
// The more a round sorts, the longer is each allocation's run on the hard disk: journal/rebuild-locality.md.
// Batches grow with the store, so that a new one uses its hard disk at once.
func (s *Store) getMigrationBatchSize() int64 {
	return min(s.main.getAvailableBytes(), s.bulk.getAvailableBytes(), s.bulk.segmentBytes.Load()) / migrationBatchDivisor
}

// planMigration takes the closed segments of the main device. movableBytes is what this and further migrations can free there.
func (s *Store) planMigration(closed []segmentUsage) (planned round, movableBytes int64) {
	var logs, packs []segmentUsage
	var closedLogBytes int64
	slices.SortFunc(closed, func(a, b segmentUsage) int { return cmp.Compare(a.id, b.id) })
	for _, usage := range closed {
		if movableBytes += usage.size.Load(); usage.id.isPack() {
			packs = append(packs, usage)
		} else {
			logs, closedLogBytes = append(logs, usage), closedLogBytes+usage.size.Load()
		}
	}
	candidates, reserve := logs, s.main.getReserveSize()
	switch spareBytes := s.main.getAvailableBytes() - s.main.getWorkspaceSize(); {
	case spareBytes+closedLogBytes < spillReserveCount*reserve && len(packs) > 0:
		candidates = packs
	case spareBytes > 0:
		planned.minBulkSize = s.options.limits.minBulkFragmentSize
	}
	budget, remainingSize := s.getMigrationBudget(), max(s.main.getMaxRoundSize(), s.getMigrationBatchSize())
	movableBytes = min(movableBytes, budget)
	for index, usage := range candidates {
		budget, remainingSize = budget-usage.liveBytes, remainingSize-usage.size.Load()
		if budget < 0 || index == maxVictimCount || (remainingSize < 0 && index > 0) {
			break
		}
		planned.victims = append(planned.victims, usage.segment)
	}
	return planned, movableBytes
}

// canDeferMigration reports whether planned has all closed log segments, and room for a further one.
func (s *Store) canDeferMigration(planned round, closed []segmentUsage) bool {
	roundSize, logCount := s.getSegmentSize(), 0
	for _, usage := range closed {
		if !usage.id.isPack() {
			roundSize, logCount = roundSize+usage.size.Load(), logCount+1
		}
	}
	hasRoom := roundSize <= s.getMigrationBatchSize() && logCount < maxVictimCount
	return hasRoom && planned.minBulkSize > 0 && len(planned.victims) == logCount
}

// maxSortedCount bounds the memory of a migration of small fragments.
const maxSortedCount = 1 << 17

// checkedMove has the checksum of its fragment's bytes in the verified frame, because they are read a second time.
type checkedMove struct {
	move
	checksum uint64
}

// copyInKeyOrder makes the fragments of a blob adjacent, and the blobs of an allocation. The log has those of all uploads interleaved.
// A fragment whose second read fails stays, as in copyThroughIndex.
func (r *relocation) copyInKeyOrder() error {
	moves := r.unsorted
	r.unsorted = nil
	slices.SortFunc(moves, func(a, b checkedMove) int { return bytes.Compare(a.key, b.key) })
	var fragment []byte
	for _, copied := range moves {
		fragment = slices.Grow(fragment[:0], int(copied.source.length))[:copied.source.length]
		if _, err := r.store.segments.readAt(fragment, copied.source.address); err != nil || xxh3.Hash(fragment) != copied.checksum {
			r.store.options.Logger.Warn("a fragment is not migrated, because its second read has failed or differs",
				"address", copied.source.address.String(), "error", err)
			continue
		}
		if err := r.packs[1].finishIfFull(); err != nil {
			return err
		}
		r.packs[1].appendFragment(copied.move, fragment)
		if err := r.paceWork(len(fragment)); err != nil {
			return err
		}
	}
	return nil
}
