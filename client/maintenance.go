package client

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

type (
	// NodeSelection selects the nodes with Names, and all of a FailureDomain.
	NodeSelection = api.NodeSelection
	// NodeMaintenance has the names of the Nodes that are not replaced before Until.
	NodeMaintenance = api.NodeMaintenance
	// StopCheck has the fields that `ostraka nodes ok-to-stop --json` prints.
	StopCheck = api.StopCheck
	// UnsafeGroup is an element of StopCheck.UnsafeGroups.
	UnsafeGroup = api.UnsafeGroup
)

// CheckStop reports whether every group keeps 8 complete members without the nodes, and without those in maintenance.
// It needs an admin key.
func (c *Client) CheckStop(ctx context.Context, selection NodeSelection) (*StopCheck, error) {
	check, err := c.getControl().CheckStop(ctx, selection)
	return check, engine.TranslateError(err)
}

// SetMaintenance suspends the replacement of the nodes for period from now, or returns ErrInvalid if CheckStop would fail.
// A period of 0 ends their maintenance. It needs an admin key.
func (c *Client) SetMaintenance(ctx context.Context, selection NodeSelection, period time.Duration) (*NodeMaintenance, error) {
	result, err := c.getControl().SetMaintenance(ctx, api.MaintenanceRequest{NodeSelection: selection, Period: period})
	return result, engine.TranslateError(err)
}
