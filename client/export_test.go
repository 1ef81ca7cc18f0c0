package client

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/picoleta/ostraka/internal/engine/blobcache"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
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

// ForwardAllWrites makes the client use the allocation's home, as it does under contention.
func (a *Allocation) ForwardAllWrites() {
	c, unlisted := a.client, wire.Home{Gateway: math.MaxUint32}
	c.router = router.New(router.Config{
		Environment: c.env, Gateways: c.gateways, ListGateways: c.control.ListCachedGateways, Self: unlisted, CoordinatorCapacity: 1,
	})
}

// IsStaged reports whether the content of path was staged before its commit.
func (a *Allocation) IsStaged(ctx context.Context, path string) (bool, error) {
	answer, err := a.runQuery(ctx, history.Query{Kind: history.QueryFile, Path: path})
	return err == nil && !answer.File.Extents[0].Blob.ID.IsInline(), err
}

// CopyWithHook is one round of Copy that calls afterConfirmation before each submission. It reports whether Copy would repeat it.
func (a *Allocation) CopyWithHook(ctx context.Context, source, target string, afterConfirmation func()) (isRepeated bool, err error) {
	var m mutation
	m.addCopy(source, target, &CopyOptions{})
	m.allocation, _ = a.resolveID(ctx, AccessWrite)
	confirmation, err := a.client.prepareConfirmation(ctx, &m)
	if err != nil {
		return false, err
	}
	write := m.makeWrite()
	write.Confirm = makeConfirmer(ctx, func(ctx context.Context, submission *coordinator.Submission, timeout time.Duration) error {
		defer afterConfirmation()
		return confirmation.confirmSubmission(ctx, submission, timeout)
	})
	result, err := a.client.commitWrite(ctx, write)
	return errors.Is(confirmation.convertResult(&result), errSourceChanged), err
}
