package client

import (
	"context"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

// RepairStatus is the background work of the cluster, with the fields that `ostraka repair status --json` prints.
type RepairStatus = api.RepairStatus

// RepairBacklog is the pending work in a RepairStatus or NodeRepair.
type RepairBacklog = api.RepairBacklog

// NodeRepair is one node's part of a RepairStatus.
type NodeRepair = api.NodeRepair

// ScrubStatus is the progress of the scrub in a RepairStatus.
type ScrubStatus = api.ScrubStatus

// UnrebuildableFile is a file, with the fields Allocation, Path and Kind, of which too few intact fragments remain.
type UnrebuildableFile = api.UnrebuildableFile

// GetRepairStatus returns the backlog, from reports that the nodes make after the call begins. It needs an admin key.
func (c *Client) GetRepairStatus(ctx context.Context) (*RepairStatus, error) {
	status, err := c.getControl().GetRepairStatus(ctx)
	return status, engine.TranslateError(err)
}

// SetRepairPaused pauses or resumes background repair on all nodes. It needs an admin key.
// The catch-up that a write needs, and the rollback of abandoned writes, are never paused.
func (c *Client) SetRepairPaused(ctx context.Context, isPaused bool) error {
	return engine.TranslateError(c.getControl().SetRepairPaused(ctx, isPaused))
}

// StartScrub makes every node verify all of its fragments. GetRepairStatus shows the progress. It needs an admin key.
func (c *Client) StartScrub(ctx context.Context) error {
	return engine.TranslateError(c.getControl().StartScrub(ctx))
}
