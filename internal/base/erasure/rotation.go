package erasure

import "github.com/picoleta/ostraka/internal/base/cluster"

// A blob's ID has its rotation: shard i is stored in slot (i + rotation) mod 10. Shards 0 to 5 are the data.
// So the headers of many files, and their data, are on all ten members.

// GetShardSlot returns the slot that stores the shard at index.
func GetShardSlot(blob cluster.UniqueID, index int) cluster.Slot {
	return cluster.Slot((index + blob.GetRotation()) % cluster.MemberCount)
}

// getShardIndex reverses GetShardSlot. Extra slots are not rotated.
func getShardIndex(blob cluster.UniqueID, slot cluster.Slot) int {
	if slot >= cluster.MemberCount {
		return int(slot)
	}
	return (int(slot) + cluster.MemberCount - blob.GetRotation()) % cluster.MemberCount
}

// OrderByShard returns the fragments of blob by shard index, as Decode, SliceData and RestoreDataShards take them.
func OrderByShard(blob cluster.UniqueID, bySlot *Fragments) (byShard Fragments) {
	for index := range byShard {
		byShard[index] = bySlot[GetShardSlot(blob, index)]
	}
	return byShard
}
