// Package inventory summarizes a node's stored replicas in memory.
package inventory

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

// Inventory has one small entry for each stored replica, so that comparisons
// and status need neither the store nor loaded replicas.
type Inventory struct {
	mutex  sync.RWMutex
	groups map[cluster.GroupID]*Group
}

// New returns an empty Inventory.
func New() *Inventory { return &Inventory{groups: map[cluster.GroupID]*Group{}} }

// Group has the entries of one placement group.
type Group struct {
	mutex sync.Mutex
	// digests[i] is the XOR of the fingerprints in buckets[i].
	digests [wire.BucketCount]uint64
	// Each bucket is sorted by allocation.
	buckets [wire.BucketCount][]Entry
}

// Entry describes one replica.
type Entry struct {
	Allocation  cluster.AllocationID
	Version     uint64
	StateDigest uint64
	// Fingerprint is 0 for the empty history, which thereby equals an absent replica.
	Fingerprint uint64
	// ProgressTime is when the tail appeared or Version last advanced.
	ProgressTime time.Duration
	// Coordinator owns the promised ballot. TakeoverTime is when it replaced another while the tail was tentative, or 0.
	Coordinator      uint64
	TakeoverTime     time.Duration
	MissingFragments uint64
	HasTail          bool
	IsInstalling     bool
	Usage            Usage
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
	Usage        Usage
}

// Summarize returns the Summary of a replica with this header.
func Summarize(header *replica.Header) Summary {
	if header.Installing {
		return Summary{IsInstalling: true}
	}
	summary := Summary{
		Committed: header.State.Head, StateDigest: header.State.Digest, MissingFragments: header.MissingFragments,
		HasTail: len(header.TailWithoutFragments) > 0, Usage: summarizeUsage(&header.State),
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

// ComputeFingerprint hashes the committed head and the state digest.
func ComputeFingerprint(allocation cluster.AllocationID, summary *Summary) uint64 {
	head := &summary.Committed
	if head.Version == 0 {
		return 0
	}
	var input [cluster.AllocationKeyLength + 8 + len(head.Hash)]byte
	return xxh3.Hash(append(binary.BigEndian.AppendUint64(allocation.AppendKey(input[:0]), head.Version),
		head.Hash[:]...)) ^ summary.StateDigest
}

// GetGroup creates the group's inventory on first use.
func (v *Inventory) GetGroup(id cluster.GroupID) *Group {
	v.mutex.RLock()
	group := v.groups[id]
	v.mutex.RUnlock()
	if group != nil {
		return group
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.groups[id] == nil {
		v.groups[id] = &Group{}
	}
	return v.groups[id]
}

func searchBucket(entries []Entry, allocation cluster.AllocationID) (index int, found bool) {
	return slices.BinarySearchFunc(entries, allocation, func(entry Entry, allocation cluster.AllocationID) int {
		return entry.Allocation.Compare(allocation)
	})
}

// GetEntry returns the zero entry for a replica that is not stored.
func (v *Inventory) GetEntry(allocation cluster.AllocationID) Entry {
	group := v.GetGroup(allocation.Group)
	group.mutex.Lock()
	defer group.mutex.Unlock()
	entries := group.buckets[getBucket(allocation)]
	if index, found := searchBucket(entries, allocation); found {
		return entries[index]
	}
	return Entry{}
}

// FindSerial is GetEntry for a caller that lacks the allocation's creation epoch.
func (g *Group) FindSerial(serial uint64) Entry {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	entries := g.buckets[getBucket(cluster.AllocationID{Serial: serial})]
	for i := range entries {
		if entries[i].Allocation.Serial == serial {
			return entries[i]
		}
	}
	return Entry{}
}

// UpdateEntry records summary, and returns the entry that it replaces.
func (v *Inventory) UpdateEntry(allocation cluster.AllocationID, summary *Summary, now time.Duration) (previous Entry) {
	group, bucket := v.GetGroup(allocation.Group), getBucket(allocation)
	fingerprint := ComputeFingerprint(allocation, summary)
	group.mutex.Lock()
	defer group.mutex.Unlock()
	index, found := searchBucket(group.buckets[bucket], allocation)
	if !found {
		if *summary == (Summary{}) {
			return Entry{}
		}
		group.buckets[bucket] = slices.Insert(group.buckets[bucket], index, Entry{Allocation: allocation})
	}
	entry := &group.buckets[bucket][index]
	previous = *entry
	if !entry.HasTail || entry.Version != summary.Committed.Version {
		entry.ProgressTime, entry.TakeoverTime = now, 0
	} else if entry.Coordinator != summary.Coordinator {
		entry.TakeoverTime = now
	}
	entry.Coordinator, entry.Usage = summary.Coordinator, summary.Usage
	group.digests[bucket] ^= entry.Fingerprint ^ fingerprint
	entry.Version, entry.StateDigest, entry.Fingerprint = summary.Committed.Version, summary.StateDigest, fingerprint
	entry.HasTail, entry.MissingFragments, entry.IsInstalling = summary.HasTail, summary.MissingFragments, summary.IsInstalling
	return previous
}

// GetDigests returns the digest of each bucket.
func (g *Group) GetDigests() [wire.BucketCount]uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.digests
}

// VisitEntries calls visit for each entry, with the group's mutex held.
func (g *Group) VisitEntries(visit func(*Entry)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, entries := range g.buckets {
		for i := range entries {
			visit(&entries[i])
		}
	}
}

// CopyEntries returns all entries at one instant.
func (g *Group) CopyEntries() []Entry {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Concat(g.buckets[:]...)
}

// ListDifferences returns the versions in the buckets from firstBucket on whose
// digests differ. It ends with the bucket that reaches limit, and returns the next one.
func (g *Group) ListDifferences(
	digests *[wire.BucketCount]uint64, firstBucket uint16, limit int,
) (versions []wire.AllocationVersion, nextBucket uint16) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for nextBucket = firstBucket; nextBucket < wire.BucketCount && len(versions) < limit; nextBucket++ {
		if g.digests[nextBucket] == digests[nextBucket] {
			continue
		}
		for _, entry := range g.buckets[nextBucket] {
			if entry.Version > 0 {
				versions = append(versions, wire.AllocationVersion{
					Allocation: entry.Allocation, Version: entry.Version, StateDigest: entry.StateDigest,
				})
			}
		}
	}
	return versions, nextBucket
}
