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
		sealed := api.SealedShard{Index: index}
		shard := etcdmember.ReadState(c.mirror, func(s *state.State) state.Shard {
			sealed.Digest = s.Shards.Digests.GetDigest(index)
			return s.GetShard(index)
		})
		sealed.Data = cipher.Seal(nil, nil, []byte(state.EncodeRecord(shard)), nil)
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
		encoded, err := cipher.Open(nil, nil, sealed.Data, nil)
		if err == nil {
			err = state.DecodeRecord(encoded, func(shard *state.Shard) { shards = append(shards, shard) })
		}
		if err != nil {
			c.logger.Warn("ignoring a node's invalid copy of access keys", "node", from.Name, "shard", sealed.Index, "error", err)
		}
	}
	for isFull := true; err == nil && isFull; {
		err = c.writer.Write(ctx, func(t *state.Transaction) error {
			isFull = slices.ContainsFunc(shards, func(shard *state.Shard) bool { return !recovery.MergeShard(t, shard) })
			return nil
		})
	}
	return new(c.copyShardDigests()), err
}
