package server

import (
	"context"
	"slices"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func (c *controller) copyShardDigests() api.ShardDigests {
	return etcdmember.ReadState(c.mirror, func(s *state.State) api.ShardDigests { return slices.Clone(s.Shards.Digests) })
}

func (c *controller) fetchShards(ctx context.Context, from caller, query *api.ShardQuery) (*api.ShardPage, error) {
	if err := c.mirror.Verify(ctx, func(s *state.State) error { return checkPosition(s, from, query.Position) }); err != nil {
		return nil, err
	}
	cipher, err := c.secrets.Authority.NewRecordCipher()
	if err != nil {
		return nil, err
	}
	page, digests, byteCount := new(api.ShardPage), c.copyShardDigests(), 0
	for index := 0; index < api.ShardCount && !page.IsTruncated; index++ {
		if digests.GetDigest(index) == query.Digests.GetDigest(index) {
			continue
		}
		sealed := c.shards.sealShard(cipher, index, digests.GetDigest(index), func() (state.Shard, uint64) {
			c.mirror.Mutex.RLock()
			defer c.mirror.Mutex.RUnlock()
			return c.mirror.State.GetShard(index), c.mirror.State.Shards.Digests.GetDigest(index)
		})
		byteCount += len(sealed.Data)
		page.Shards, page.IsTruncated = append(page.Shards, sealed), byteCount >= api.MaxShardPageBytes
	}
	return page, nil
}

// mergeShards skips a shard that is not authentic, because every other node has a copy.
func (c *controller) mergeShards(ctx context.Context, from caller, page *[]api.SealedShard) (*api.ShardDigests, error) {
	cipher, err := c.secrets.Authority.NewRecordCipher()
	if err != nil {
		return nil, err
	}
	var shards []*state.Shard
	for _, sealed := range *page {
		if shard, err := openShard(cipher, sealed.Data); err == nil {
			shards = append(shards, shard)
		} else {
			c.logger.Warn("ignoring a node's invalid copy of access keys", "node", from.Name, "shard", sealed.Index, "error", err)
		}
	}
	for isFull := true; isFull; {
		err := c.writer.Write(ctx, func(t *state.Transaction) error {
			isFull = !recovery.PrecedesSubmission(t, from.Peer) &&
				slices.ContainsFunc(shards, func(shard *state.Shard) bool { return !recovery.MergeShard(t, shard) })
			return nil
		})
		// A canceled write may still set isFull, which the end of an iteration copies.
		if err != nil {
			return nil, err
		}
	}
	return new(c.copyShardDigests()), nil
}
