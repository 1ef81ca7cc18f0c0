package api

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
)

// Every node stores the access keys and the pause of repair, sealed so that only the controllers can read or make them.
// They are divided into shards, and only the shards whose digests differ are transferred.
const (
	// ShardCount is part of the stored format. With 30,000 keys, a shard has about 15 KB.
	ShardCount = 1024
	// MaxShardPageBytes ends a page of shards. The one that exceeds it is included.
	MaxShardPageBytes = 1 << 20

	shardDigestSize    = 8
	shardDigestsRecord = "shard-digests"
)

// The calls that transfer shards.
var (
	FetchShardsEndpoint = Endpoint[ShardQuery, ShardPage]{Path: "/v1/recovery/shards/fetch"}
	// SubmitShardsEndpoint replies with the new digests, so that a node omits what others have submitted meanwhile.
	SubmitShardsEndpoint = Endpoint[[]SealedShard, ShardDigests]{Path: "/v1/recovery/shards/submit", IsWrite: true, Wait: 3 * time.Second}
)

// SealedShard is one encrypted and authenticated shard.
type SealedShard struct {
	Index  int    `json:"index"`
	Digest uint64 `json:"digest"`
	Data   []byte `json:"data"`
}

// ShardDigests has the digest of each shard, which is 0 for an empty one.
type ShardDigests []byte

// NewShardDigests returns those of empty shards.
func NewShardDigests() ShardDigests { return make(ShardDigests, ShardCount*shardDigestSize) }

// GetDigest returns 0 beyond the end.
func (d ShardDigests) GetDigest(index int) uint64 {
	if len(d) < (index+1)*shardDigestSize {
		return 0
	}
	return binary.BigEndian.Uint64(d[index*shardDigestSize:])
}

// SetDigest requires an index below ShardCount.
func (d ShardDigests) SetDigest(index int, digest uint64) {
	binary.BigEndian.PutUint64(d[index*shardDigestSize:], digest)
}

// ShardQuery asks for the shards that differ from a node's.
type ShardQuery struct {
	Position HistoryPosition `json:"position"`
	Digests  ShardDigests    `json:"digests"`
}

// ShardPage answers a ShardQuery.
type ShardPage struct {
	Shards      []SealedShard `json:"shards"`
	IsTruncated bool          `json:"is_truncated,omitempty"`
}

// shardStore is a node's copy of the shards. It is safe for concurrent use.
type shardStore struct {
	disk Disk
	// fetchMutex keeps an earlier page from replacing a later one. It guards fetchedDeltaCount.
	fetchMutex sync.Mutex
	// fetchedDeltaCount is the deltaCount from before the last complete fetch.
	fetchedDeltaCount uint64
	deltaCount        atomic.Uint64
	// digests is immutable, and describes the disk.
	digests atomic.Pointer[ShardDigests]
	// expectedDigest is the last NodeDelta.ShardDigest, and hasDelta signals it.
	expectedDigest atomic.Uint64
	hasDelta       chan struct{}
}

func loadShardStore(disk Disk) *shardStore {
	s, digests := &shardStore{disk: disk, hasDelta: make(chan struct{}, 1)}, NewShardDigests()
	copy(digests, disk.LoadRecoveryRecord(shardDigestsRecord))
	s.digests.Store(&digests)
	return s
}

func makeShardRecordName(index int) string { return fmt.Sprint("shard-", index) }

func (s *shardStore) recordDelta(delta *NodeDelta) {
	s.expectedDigest.Store(delta.ShardDigest)
	s.deltaCount.Add(1)
	wait.SendSignal(s.hasDelta)
}

func (s *shardStore) isCurrent() bool {
	digests, difference := *s.digests.Load(), s.expectedDigest.Load()
	for index := range ShardCount {
		difference ^= digests.GetDigest(index)
	}
	return difference == 0
}

// storeShards requires fetchMutex.
func (s *shardStore) storeShards(shards []SealedShard) {
	if len(shards) == 0 {
		return
	}
	digests := slices.Clone(*s.digests.Load())
	records := map[string][]byte{shardDigestsRecord: digests}
	for _, shard := range shards {
		digests.SetDigest(shard.Index, shard.Digest)
		records[makeShardRecordName(shard.Index)] = shard.Data
	}
	s.disk.WriteRecoveryRecords(records)
	s.digests.Store(&digests)
}

func (s *shardStore) forgetShards() {
	digests := NewShardDigests()
	s.disk.WriteRecoveryRecords(map[string][]byte{shardDigestsRecord: digests})
	s.digests.Store(&digests)
}

// fetchShards returns once the disk has written shards that are as recent as the last delta.
// The controllers answer only if their state includes the node's, so no shard replaces one that they lack.
func (n *NodeClient) fetchShards(ctx context.Context) error {
	n.shards.fetchMutex.Lock()
	defer n.shards.fetchMutex.Unlock()
	// While keys are being created, a fetch returns shards that are later than the delta, and so differ from its digest too.
	deltaCount := n.shards.deltaCount.Load()
	for hasMore := deltaCount != n.shards.fetchedDeltaCount && !n.shards.isCurrent(); hasMore; {
		query := &ShardQuery{Position: n.getPosition(), Digests: *n.shards.digests.Load()}
		page, err := callBalanced(ctx, n.transport, FetchShardsEndpoint, query)
		if err != nil {
			return err
		}
		n.shards.storeShards(page.Shards)
		hasMore = page.IsTruncated
	}
	n.shards.fetchedDeltaCount = deltaCount
	return nil
}

// waitForShards repeats fetchShards until it succeeds, or until Close. The heartbeat resolves a refusal.
func (n *NodeClient) waitForShards() {
	for n.fetchShards(n.lifetime) != nil && wait.Sleep(n.lifetime, positionInterval) {
		n.logger.Debug("this node's request for the sealed keys has failed")
	}
}

func (n *NodeClient) followShards() {
	for wait.ReceiveSignal(n.lifetime, n.shards.hasDelta) {
		n.waitForShards()
	}
}

// submitShards sends the controllers those that differ from theirs.
func (n *NodeClient) submitShards(ctx context.Context, knownDigests ShardDigests) error {
	var page []SealedShard
	digests, byteCount := *n.shards.digests.Load(), 0
	for index := range ShardCount {
		if digest := digests.GetDigest(index); digest != 0 && digest != knownDigests.GetDigest(index) {
			data := n.shards.disk.LoadRecoveryRecord(makeShardRecordName(index))
			page, byteCount = append(page, SealedShard{Index: index, Digest: digest, Data: data}), byteCount+len(data)
		}
		if len(page) > 0 && (byteCount >= MaxShardPageBytes || index == ShardCount-1) {
			reply, err := callUntilAnswered(ctx, n.transport, n.logger, SubmitShardsEndpoint, &page)
			if err != nil {
				return err
			}
			page, byteCount, knownDigests = nil, 0, *reply
		}
	}
	return nil
}
