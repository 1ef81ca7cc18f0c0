package server

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/recovery"

	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The cluster version turns new formats on. Every registered node and gateway, and every controller, supports it:
// a raise checks their builds, a registration checks the version, and each does so within its transaction.
// It never falls, because nodes record it and a recovery takes the highest. A new cluster takes its first version by itself,
// and each later raise needs an admin, because it ends the way back and can refuse clients. journal/versions.md has the reasons.

const versionInterval = 200 * time.Millisecond

// findSupportedVersion returns the version to which the cluster may rise if all controllers support controllerVersion.
func findSupportedVersion(t *state.Transaction, controllerVersion wire.Version) wire.Version {
	if recovery.RaiseVersion.CheckTransaction(t) != nil {
		return t.Header.ClusterVersion
	}
	supported := controllerVersion
	for _, build := range t.ListBuilds() {
		supported = min(supported, build.MaxVersion)
	}
	return max(supported, t.Header.ClusterVersion)
}

// followClusterVersion records the version in the data directory.
// While this controller leads, it also sets that of a new cluster, and converts the stored secrets.
func (c *controller) followClusterVersion(ctx context.Context) error {
	ticker := time.NewTicker(versionInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		current := etcdmember.ReadState(c.mirror, func(s *state.State) wire.Version { return s.Header.ClusterVersion })
		if err := c.peers.Positions.Update(func(own *etcdmember.Positions) {
			own.ClusterVersion = max(own.ClusterVersion,
				current)
		}); err != nil {
			return err
		}
		if c.peers.CheckLeading() != nil {
			continue
		}
		if etcdmember.ReadState(c.mirror, awaitsFirstVersion) {
			c.storeFirstVersion(ctx, findControllerVersion(c.peers.FetchReports(ctx)))
		}
		if err := c.writer.ConvertSecrets(ctx); err != nil && ctx.Err() == nil {
			c.logger.Debug("cannot convert the stored secrets", "error", err)
		}
	}
}

// awaitsFirstVersion is false until enough nodes have registered, because controllers that have lost their state also look new.
func awaitsFirstVersion(s *state.State) bool {
	return s.Header.IsNew && recovery.RaiseVersion.IsPermitted(s)
}

// findControllerVersion returns the highest version that all controllers support, or 0 if one has not answered.
func findControllerVersion(reports map[string]*etcdmember.ControllerReport) wire.Version {
	var versions []wire.Version
	for report := range maps.Values(reports) {
		versions = append(versions, cmp.Or(report, &etcdmember.ControllerReport{}).Build.MaxVersion)
	}
	return slices.Min(versions)
}

// setFirstVersion applies once, so a cluster that begins with a process of an earlier release needs an upgrade later.
func setFirstVersion(t *state.Transaction, controllerVersion wire.Version) {
	if t.Header.IsNew && recovery.RaiseVersion.CheckTransaction(t) == nil && controllerVersion != 0 {
		t.RaiseClusterVersion(findSupportedVersion(t, controllerVersion))
		t.Header.IsNew = false
		t.PutHeader()
	}
}

func (c *controller) storeFirstVersion(ctx context.Context, controllerVersion wire.Version) {
	if err := c.writeIfChanged(ctx, func(t *state.Transaction) { setFirstVersion(t, controllerVersion) }); err != nil && ctx.Err() == nil {
		c.logger.Warn("cannot set the version of the new cluster", "error", err)
	}
}
