package client

import (
	"context"

	"github.com/picoleta/ostraka/internal/blobcache"
	"github.com/picoleta/ostraka/internal/history"
)

// PruneHistory does at once what members do after the retention period.
func PruneHistory(ctx context.Context, allocation *Allocation, version uint64) error {
	var m mutation
	m.addChange(history.Change{Kind: history.ChangePrune, Version: version})
	_, err := allocation.commitMutation(ctx, &m)
	return err
}

// GetCachedData returns what the cache would propose for path.
func (a *Allocation) GetCachedData(ctx context.Context, path string) []byte {
	id, _ := a.resolveID(ctx, AccessRead)
	return a.client.cache.Get(blobcache.Key{Allocation: id, Path: path}).Data
}
