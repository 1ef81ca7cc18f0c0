package storage

import (
	"cmp"
	"slices"

	"github.com/picoleta/ostraka/internal/base/bufferpool"
)

// maxRepairReadBytes bounds the memory of one call of ReadForRepair.
const maxRepairReadBytes = 16 << 20

// ReadForRepair implements kv.RepairReader.
func (s *Store) ReadForRepair(keys [][]byte) (fragments [][]byte, usesHardDisk bool) {
	type plannedRead struct {
		location
		index int
	}
	fragments = make([][]byte, len(keys))
	plans, byteCount := map[*device][]plannedRead{}, 0
	for index, key := range keys {
		if encoded := s.Get(key); encoded != nil && byteCount < maxRepairReadBytes {
			source := parseLocation(encoded)
			if stored := s.segments.getSegment(source.address.getSegment()); stored != nil {
				plans[stored.device], byteCount = append(plans[stored.device], plannedRead{source, index}), byteCount+int(source.length)
			}
		}
	}
	for d, plan := range plans {
		slices.SortFunc(plan, func(a, b plannedRead) int { return cmp.Compare(a.address, b.address) })
		lease, unyieldedBytes := d.queue.acquireRequestLease(priorityRepair), 0
		for _, read := range plan {
			if unyieldedBytes >= preemptionSize || (d == s.bulk && unyieldedBytes > 0) {
				lease.yield()
				unyieldedBytes = 0
			}
			if lease.isRefused {
				break
			}
			fragment := bufferpool.Acquire(int(read.length))
			if unyieldedBytes += len(fragment); !s.log.readUnsynced(fragment, read.address) {
				if _, err := s.segments.readAt(fragment, read.address); err != nil {
					continue
				}
			}
			fragments[read.index] = fragment
		}
		lease.release()
	}
	return fragments, plans[s.bulk] != nil
}
