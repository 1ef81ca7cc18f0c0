package api

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// FindingUpgradePossible means that every process supports a higher cluster version.
const FindingUpgradePossible FindingKind = "upgrade_possible"

// UpgradeEndpoint raises the cluster version to the highest of the controllers' release.
var UpgradeEndpoint = Endpoint[UpgradeOptions, UpgradeResult]{Path: "/v1/cluster/upgrade", IsWrite: true, Wait: 5 * time.Second}

// UpgradeOptions modify an upgrade of the cluster.
type UpgradeOptions struct {
	// Force raises the version also while clients are connected that it will refuse.
	Force bool `json:"force,omitempty"`
}

// UpgradeResult has the cluster version before and after an upgrade. They are equal if an earlier call has raised it.
type UpgradeResult struct {
	PreviousVersion wire.Version `json:"previous_cluster_version"`
	Version         wire.Version `json:"cluster_version"`
}

// UpgradeCluster needs an admin key. It returns ErrInvalidArgument with the names of the processes or clients that prevent the upgrade.
func (c *Client) UpgradeCluster(ctx context.Context, options UpgradeOptions) (UpgradeResult, error) {
	// A controller of release 0.2.0 lacks the endpoint, and could only answer with an unknown outcome.
	status, err := c.GetStatus(ctx)
	if err != nil {
		return UpgradeResult{}, err
	}
	for _, controller := range status.Controllers {
		if controller.Up && controller.Build.MaxVersion < wire.MaxVersion {
			return UpgradeResult{}, NewError(ErrInvalidArgument, "controller %q is release %s; start it with release %s first",
				controller.Name, controller.Build, wire.GetBuild())
		}
	}
	return dereference(call(ctx, c.transport, UpgradeEndpoint, &options))
}
