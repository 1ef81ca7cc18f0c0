package state

import (
	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	// pauseShard is the index of the Shard that has the RepairPause.
	pauseShard = 0
	// consecutiveKeyCount new keys share a shard, so that 32,768 keys fill all shards evenly.
	consecutiveKeyCount = 32
)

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

// AssignShard gives a new key its shard. Consecutive keys share one, because a node downloads each changed shard whole.
// Controllers below cluster version 5 would drop the field.
func (t *Transaction) AssignShard(record *KeyRecord) {
	if t.Header.ClusterVersion >= 5 {
		record.ShardNumber = 1 + (t.Base.Keys.Len()+len(t.Keys.Pending))/consecutiveKeyCount%api.ShardCount
	}
}

func (r *KeyRecord) getShardIndex() int {
	if r.ShardNumber > 0 {
		return (r.ShardNumber - 1) % api.ShardCount
	}
	return int(xxh3.HashString(r.ID) % api.ShardCount)
}

// applyKey takes nil as previous for a new key. A recovery can learn of a revocation before it learns the key's shard.
func (i *ShardIndex) applyKey(previous, record *KeyRecord) {
	if previous != nil {
		i.toggleHash(previous.getShardIndex(), i.keyHashes[previous.getShardIndex()][record.ID])
		delete(i.keyHashes[previous.getShardIndex()], record.ID)
	}
	hash := xxh3.HashString(EncodeRecord(record))
	i.toggleHash(record.getShardIndex(), hash)
	i.keyHashes.insert(record.getShardIndex(), record.ID, hash)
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
