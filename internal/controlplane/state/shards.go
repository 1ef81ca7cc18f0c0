package state

import (
	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// pauseShard is the index of the Shard that has the RepairPause.
const pauseShard = 0

// Shard is the content of an api.SealedShard.
type Shard struct {
	Keys  []*KeyRecord `json:"keys,omitempty"`
	Pause RepairPause  `json:"pause,omitzero"`
}

// RepairPause is the last decision to pause or resume repair, with its ChangeSerial.
type RepairPause struct {
	IsPaused bool   `json:"is_paused,omitempty"`
	Serial   uint64 `json:"serial,omitempty"`
}

// GetRepairPause returns the zero value if repair was never paused.
func (h *Header) GetRepairPause() RepairPause {
	return RepairPause{IsPaused: h.Maintenance.IsRepairPaused, Serial: h.PauseSerial}
}

// PutRepairPause also counts as a change, so that the nodes store their position.
func (t *Transaction) PutRepairPause(pause RepairPause) {
	t.Header.Maintenance.IsRepairPaused, t.Header.PauseSerial, t.Header.ChangeSerial = pause.IsPaused, pause.Serial, t.GetChangeSerial()
	t.PutHeader()
}

// ShardIndex describes the shards of a state. A digest is the XOR of the hashes of the records.
type ShardIndex struct {
	Digests api.ShardDigests
	// TotalDigest covers all shards.
	TotalDigest uint64
	keyHashes   index[int, string, uint64]
}

func newShardIndex() ShardIndex {
	return ShardIndex{Digests: api.NewShardDigests(), keyHashes: index[int, string, uint64]{}}
}

func (i *ShardIndex) toggleHash(shardIndex int, hash uint64) {
	i.Digests.SetDigest(shardIndex, i.Digests.GetDigest(shardIndex)^hash)
	i.TotalDigest ^= hash
}

func (i *ShardIndex) applyKey(record *KeyRecord) {
	shardIndex, hash := int(xxh3.HashString(record.ID)%api.ShardCount), xxh3.HashString(EncodeRecord(record))
	i.toggleHash(shardIndex, i.keyHashes[shardIndex][record.ID]^hash)
	i.keyHashes.insert(shardIndex, record.ID, hash)
}

func (i *ShardIndex) applyPause(previous, next RepairPause) {
	for _, pause := range [...]RepairPause{previous, next} {
		if previous != next && pause != (RepairPause{}) {
			i.toggleHash(pauseShard, xxh3.HashString(EncodeRecord(pause)))
		}
	}
}

// GetShard shares only immutable records with the state.
func (s *State) GetShard(shardIndex int) (shard Shard) {
	for id := range s.Shards.keyHashes[shardIndex] {
		shard.Keys = append(shard.Keys, s.GetKeyRecord(id))
	}
	if shardIndex == pauseShard {
		shard.Pause = s.Header.GetRepairPause()
	}
	return shard
}
