package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
)

// placementPeriod lets a relocation begin, and often end.
const placementPeriod = 3 * time.Second

// SpreadAllocations returns once each of the workload's allocations has data allocations.
func SpreadAllocations(ctx context.Context, connection *client.Client) error {
	var group errgroup.Group
	for _, name := range ListAllocations() {
		group.Go(func() error {
			allocation := connection.Allocation(name)
			return RetryUntilSuccess(ctx, func() error {
				if inspection, err := allocation.Inspect(ctx); err != nil || len(inspection.DataGroups) > 0 {
					return err
				}
				err := allocation.UpdateSettings(ctx, client.SettingsUpdate{Placement: new(client.PlacementSpread)})
				return errors.Join(err, fmt.Errorf("allocation %s has no data allocation", name))
			})
		})
	}
	return group.Wait()
}

// AlternatePlacements makes the content of the two busiest allocations leave their groups and return, until ctx ends.
func AlternatePlacements(ctx context.Context, connection *client.Client) {
	placements := []client.Placement{client.PlacementSingle, client.PlacementSpread}
	for ; Sleep(ctx, placementPeriod); slices.Reverse(placements) {
		for index, placement := range placements {
			// A fault may refuse the setting.
			_ = connection.Allocation(ListAllocations()[index]).UpdateSettings(ctx, client.SettingsUpdate{Placement: &placement})
		}
	}
}

// FindLeakedSpace returns an error unless the groups of each of the workload's allocations store exactly the bytes that it names.
func FindLeakedSpace(ctx context.Context, connection *client.Client) error {
	entries, err := connection.ListUsage(ctx)
	if err != nil {
		return err
	}
	for _, name := range ListAllocations() {
		summary, err := connection.Allocation(name).GetSummary(ctx)
		index := slices.IndexFunc(entries, func(entry client.AllocationUsage) bool { return entry.Name == name })
		switch {
		case err != nil:
			return err
		case index < 0:
			return fmt.Errorf("the usage lacks allocation %s", name)
		case entries[index].StoredBytes != summary.StoredByteCount:
			return fmt.Errorf("allocation %s names %d bytes, but its groups store %d", name, summary.StoredByteCount, entries[index].StoredBytes)
		}
	}
	return nil
}
