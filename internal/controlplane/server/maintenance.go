package server

import (
	"context"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func (c *controller) setRepairPaused(ctx context.Context, _ caller, isPaused *bool) (*api.Empty, error) {
	return &api.Empty{}, c.writer.Write(ctx, func(t *state.Transaction) error {
		if err := recovery.PauseRepair.CheckTransaction(t); err != nil {
			return err
		}
		t.PutRepairPause(state.RepairPause{IsPaused: *isPaused, Serial: t.GetChangeSerial()})
		return nil
	})
}

func (c *controller) startScrub(ctx context.Context, _ caller, _ *api.Empty) (*api.Empty, error) {
	return &api.Empty{}, c.writer.Write(ctx, func(t *state.Transaction) error {
		t.Header.Maintenance.ScrubSerial++
		t.PutHeader()
		return nil
	})
}
