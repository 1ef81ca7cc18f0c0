package server

import (
	"context"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func (c *controller) updateMaintenance(ctx context.Context, update func(*cluster.Maintenance)) (*api.Empty, error) {
	return &api.Empty{}, c.writer.Write(ctx, func(t *state.Transaction) error {
		update(&t.Header.Maintenance)
		t.PutHeader()
		return nil
	})
}

func (c *controller) setRepairPaused(ctx context.Context, _ caller, isPaused *bool) (*api.Empty, error) {
	return c.updateMaintenance(ctx, func(maintenance *cluster.Maintenance) { maintenance.IsRepairPaused = *isPaused })
}

func (c *controller) startScrub(ctx context.Context, _ caller, _ *api.Empty) (*api.Empty, error) {
	return c.updateMaintenance(ctx, func(maintenance *cluster.Maintenance) { maintenance.ScrubSerial++ })
}
