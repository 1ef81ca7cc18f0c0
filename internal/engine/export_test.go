package engine

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/blobcache"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// GetCachedData returns what the cache would propose for path.
func (h *Handle) GetCachedData(ctx context.Context, path string) []byte {
	id, _ := h.ResolveID(ctx, api.AccessRead)
	return h.engine.cache.Get(blobcache.Key{Allocation: id, Path: path}).Data
}

// ForwardAllWrites makes the client use the allocation's home, as it does under contention.
func (h *Handle) ForwardAllWrites() {
	e, unlisted := h.engine, wire.Home{Gateway: math.MaxUint32}
	e.router = router.New(router.Config{
		Environment: e.env, Gateways: e.gateways, ListGateways: e.control.ListCachedGateways, Self: unlisted, CoordinatorCapacity: 1,
	})
}

// IsStaged reports whether the content of path was staged before its commit.
func (h *Handle) IsStaged(ctx context.Context, path string) (bool, error) {
	answer, err := h.BeginCall().RunQuery(ctx, history.Query{Kind: history.QueryFile, Path: path})
	return err == nil && !answer.File.Extents[0].Blob.ID.IsInline(), err
}

// CopyWithHook is one round of Copy that calls afterConfirmation before each submission. It reports whether Copy would repeat it.
func (h *Handle) CopyWithHook(ctx context.Context, source, target string, afterConfirmation func()) (isRepeated bool, err error) {
	call := h.BeginCall()
	var m Mutation
	m.AddChange(history.Change{Kind: history.ChangeCopy, Source: source, Path: target})
	m.allocation, _ = h.ResolveID(ctx, api.AccessWrite)
	confirmation, err := call.prepareConfirmation(ctx, &m)
	if err != nil {
		return false, err
	}
	write := m.makeWrite()
	write.Confirm = makeConfirmer(ctx, func(ctx context.Context, submission *coordinator.Submission, timeout time.Duration) error {
		defer afterConfirmation()
		return confirmation.confirmSubmission(ctx, submission, timeout)
	})
	result, err := call.commitWrite(ctx, write)
	return errors.Is(confirmation.convertResult(&result), errSourceChanged), err
}
