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
	// Until the round ends, the bulk device is charged for both a log segment and its copy.
	budget, remainingSize := s.getMigrationBudget(), min(s.main.getMaxRoundSize(), s.bulk.getMaxRoundSize())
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

// deferredMove is a large fragment that a migration has found live. checksum is that of the bytes in its verified frame.
type deferredMove struct {
	move
	checksum uint64
}

// copyDeferredMoves writes in key order, which is that of downloads, rebuilds and scrubs. The log has concurrent uploads interleaved.
// A fragment whose second read fails stays, and keeps its segment.
func (r *relocation) copyDeferredMoves() error {
	deferredMoves, pack := r.deferredMoves, r.packs[len(r.packs)-1]
	r.deferredMoves = nil
	slices.SortFunc(deferredMoves, func(a, b deferredMove) int { return bytes.Compare(a.key, b.key) })
	var remainingBytes int64
	for _, next := range deferredMoves {
		remainingBytes += int64(next.source.length)
	}
	var fragment []byte
	for _, next := range deferredMoves {
		fragment = slices.Grow(fragment[:0], int(next.source.length))[:next.source.length]
		if r.readFragment(fragment, next.source) == nil && xxh3.Hash(fragment) == next.checksum {
			pack.appendFragment(next.move, fragment)
		}
		var err error
		// A short remainder does not get a pack of its own.
		if remainingBytes -= int64(len(fragment)); remainingBytes >= r.store.getSegmentSize()/2 {
			err = pack.finishIfFull()
		}
		if err == nil && len(pack.frame.data) >= maxPackFrameSize {
			if err = pack.flushFrame(); r.store.isClosing() {
				err = errClosed
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
