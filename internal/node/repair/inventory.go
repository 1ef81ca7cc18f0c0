package repair

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// inventory has one small entry for each stored replica, so that comparisons
// and status need neither the store nor loaded replicas.
type inventory struct {
	mutex  sync.RWMutex
	groups map[cluster.GroupID]*groupInventory
}

type groupInventory struct {
	mutex sync.Mutex
	// digests[i] is the XOR of the fingerprints in buckets[i].
	digests [wire.BucketCount]uint64
	// Each bucket is sorted by allocation.
	buckets [wire.BucketCount][]inventoryEntry
}

type inventoryEntry struct {
	allocation  cluster.AllocationID
	version     uint64
	stateDigest uint64
	// fingerprint is 0 for the empty history, which thereby equals an absent replica.
	fingerprint uint64
	// progressTime is when the tail appeared or version last advanced.
	progressTime time.Duration
	// coordinator owns the promised ballot. takeoverTime is when it replaced another while the tail was tentative, or 0.
	coordinator      uint64
	takeoverTime     time.Duration
	missingFragments uint64
	hasTail          bool
	isInstalling     bool
}

// Summary is the part of a replica's state that repair acts on.
type Summary struct {
	// Committed is zero while IsInstalling, because the replica has no usable history then.
	Committed        history.Head
	StateDigest      uint64
	MissingFragments uint64
	// Coordinator owns the promised ballot. It is 0 without a tail.
	Coordinator  uint64
	HasTail      bool
	IsInstalling bool
}

// Summarize returns the Summary of a replica with this header.
func Summarize(header *replica.Header) Summary {
	if header.Installing {
		return Summary{IsInstalling: true}
	}
	summary := Summary{
		Committed: header.State.Head, StateDigest: header.State.Digest, MissingFragments: header.MissingFragments,
		HasTail: len(header.TailWithoutFragments) > 0,
	}
	if summary.HasTail {
		summary.Coordinator = header.Promised.Coordinator
	}
	if header.State.Deleted {
		summary.MissingFragments = 0
	}
	return summary
}

func getBucket(allocation cluster.AllocationID) int {
	return int(allocation.HashSerial() >> 32 % wire.BucketCount)
}

func computeFingerprint(allocation cluster.AllocationID, summary *Summary) uint64 {
	head := &summary.Committed
	if head.Version == 0 {
		return 0
	}
	var input [cluster.AllocationKeyLength + 8 + len(head.Hash)]byte
	return xxh3.Hash(append(binary.BigEndian.AppendUint64(allocation.AppendKey(input[:0]), head.Version),
		head.Hash[:]...)) ^ summary.StateDigest
}

// getGroup creates the group's inventory on first use.
func (v *inventory) getGroup(id cluster.GroupID) *groupInventory {
	v.mutex.RLock()
	group := v.groups[id]
	v.mutex.RUnlock()
	if group != nil {
		return group
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.groups[id] == nil {
		v.groups[id] = &groupInventory{}
	}
	return v.groups[id]
}

func searchBucket(entries []inventoryEntry, allocation cluster.AllocationID) (index int, found bool) {
	return slices.BinarySearchFunc(entries, allocation, func(entry inventoryEntry, allocation cluster.AllocationID) int {
		return entry.allocation.Compare(allocation)
	})
}

// getEntry returns the zero entry for a replica that is not stored.
func (v *inventory) getEntry(allocation cluster.AllocationID) inventoryEntry {
	group := v.getGroup(allocation.Group)
	group.mutex.Lock()
	defer group.mutex.Unlock()
	entries := group.buckets[getBucket(allocation)]
	if index, found := searchBucket(entries, allocation); found {
		return entries[index]
	}
	return inventoryEntry{}
}

// findSerial is getEntry for a caller that lacks the allocation's creation epoch.
func (g *groupInventory) findSerial(serial uint64) inventoryEntry {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	entries := g.buckets[getBucket(cluster.AllocationID{Serial: serial})]
	for i := range entries {
		if entries[i].allocation.Serial == serial {
			return entries[i]
		}
	}
	return inventoryEntry{}
}

// updateEntry records summary, and returns the entry that it replaces.
func (v *inventory) updateEntry(allocation cluster.AllocationID, summary *Summary, now time.Duration) (previous inventoryEntry) {
	group, bucket := v.getGroup(allocation.Group), getBucket(allocation)
	fingerprint := computeFingerprint(allocation, summary)
	group.mutex.Lock()
	defer group.mutex.Unlock()
	index, found := searchBucket(group.buckets[bucket], allocation)
	if !found {
		if *summary == (Summary{}) {
			return inventoryEntry{}
		}
		group.buckets[bucket] = slices.Insert(group.buckets[bucket], index, inventoryEntry{allocation: allocation})
	}
	entry := &group.buckets[bucket][index]
	previous = *entry
	if !entry.hasTail || entry.version != summary.Committed.Version {
		entry.progressTime, entry.takeoverTime = now, 0
	} else if entry.coordinator != summary.Coordinator {
		entry.takeoverTime = now
	}
	entry.coordinator = summary.Coordinator
	group.digests[bucket] ^= entry.fingerprint ^ fingerprint
	entry.version, entry.stateDigest, entry.fingerprint = summary.Committed.Version, summary.StateDigest, fingerprint
	entry.hasTail, entry.missingFragments, entry.isInstalling = summary.HasTail, summary.MissingFragments, summary.IsInstalling
	return previous
}

func (g *groupInventory) getDigests() [wire.BucketCount]uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.digests
}

// visitEntries calls visit for each entry, with the group's mutex held.
func (g *groupInventory) visitEntries(visit func(*inventoryEntry)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, entries := range g.buckets {
		for i := range entries {
			visit(&entries[i])
		}
	}
}

func (g *groupInventory) copyEntries() []inventoryEntry {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Concat(g.buckets[:]...)
}

// listDifferences returns the versions in the buckets from firstBucket on whose
// digests differ. It ends with the bucket that reaches limit, and returns the next one.
func (g *groupInventory) listDifferences(
	digests *[wire.BucketCount]uint64, firstBucket uint16, limit int,
) (versions []wire.AllocationVersion, nextBucket uint16) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for nextBucket = firstBucket; nextBucket < wire.BucketCount && len(versions) < limit; nextBucket++ {
		if g.digests[nextBucket] == digests[nextBucket] {
			continue
		}
		for _, entry := range g.buckets[nextBucket] {
			if entry.version > 0 {
				versions = append(versions, wire.AllocationVersion{
					Allocation: entry.allocation, Version: entry.version, StateDigest: entry.stateDigest,
				})
			}
		}
	}
	return versions, nextBucket
}
