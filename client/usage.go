package client

import (
	"context"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

// AllocationUsage is the size of an allocation. A count that is unknown is -1.
type AllocationUsage = api.AllocationUsage

// ListUsage returns the allocations that the key may read, in descending order of their current and retained bytes.
// Each size comes from one member, and can lack the latest writes. Allocation.GetSummary is exact.
func (c *Client) ListUsage(ctx context.Context) ([]AllocationUsage, error) {
	entries, err := c.getControl().ListUsage(ctx, api.UsageQuery{})
	return entries, engine.TranslateError(err)
}
