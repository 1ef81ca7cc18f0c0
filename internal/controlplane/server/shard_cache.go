package server

import (
	"crypto/cipher"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// Only an invalid option is an error.
var (
	shardEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(api.MaxShardPageBytes))
	shardDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
)

// shardCache keeps the last sealed form of each shard, because all nodes fetch a changed shard at once. It is safe for concurrent use.
type shardCache struct {
	mutex  sync.Mutex
	shards [api.ShardCount]api.SealedShard
}

// sealShard calls loadShard, which returns the current shard and its digest, unless the cache has expectedDigest.
func (c *shardCache) sealShard(aead cipher.AEAD, index int, expectedDigest uint64, loadShard func() (state.Shard, uint64)) api.SealedShard {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := &c.shards[index]; cached.Data == nil || cached.Digest != expectedDigest {
		shard, digest := loadShard()
		compressed := shardEncoder.EncodeAll([]byte(state.EncodeRecord(shard)), nil)
		*cached = api.SealedShard{Index: index, Digest: digest, Data: aead.Seal(nil, nil, compressed, nil)}
	}
	return c.shards[index]
}

func openShard(aead cipher.AEAD, data []byte) (shard *state.Shard, err error) {
	if data, err = aead.Open(nil, nil, data, nil); err != nil {
		return nil, err
	}
	if data, err = shardDecoder.DecodeAll(data, nil); err != nil {
		return nil, err
	}
	err = state.DecodeRecord(data, func(decoded *state.Shard) { shard = decoded })
	return shard, err
}
