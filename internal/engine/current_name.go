package engine

import (
	"context"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// AtCurrentVersion reverses AtVersion.
func (h *Handle) AtCurrentVersion() *Handle {
	current := *h
	current.version = nil
	return &current
}

// ResolveCurrentName is ResolveName with a read, in which the members report a cached ID as deleted.
func (c Call) ResolveCurrentName(ctx context.Context) (api.Allocation, error) {
	// A read of one path does not wait for the undecided writes to others.
	query := history.Query{Kind: history.QueryFile, Path: "/", HasRange: true}
	for {
		result, err := c.WithHandle(c.AtCurrentVersion()).Read(ctx, api.AccessRead, coordinator.ReadOptions{Query: query})
		if err != nil {
			return api.Allocation{}, err
		}
		if entry, err := c.engine.ResolveName(ctx, c.name); err != nil || entry.ID == result.allocation {
			return entry, err
		}
	}
}
