package client

import (
	"context"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

type (
	// UpgradeOptions modify UpgradeCluster.
	UpgradeOptions = api.UpgradeOptions
	// UpgradeResult has the cluster version before and after UpgradeCluster.
	UpgradeResult = api.UpgradeResult
)

// UpgradeCluster raises the cluster version to the highest of the controllers' release, which cannot be undone. It needs an admin key.
// It returns ErrInvalidArgument, with their names, while a node, gateway or controller has an earlier release.
// Without options.Force, it does so also while clients are connected that the new version would refuse.
func (c *Client) UpgradeCluster(ctx context.Context, options UpgradeOptions) (UpgradeResult, error) {
	result, err := c.getControl().UpgradeCluster(ctx, options)
	return result, engine.TranslateError(err)
}
