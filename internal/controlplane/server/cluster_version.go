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
// It never falls, because nodes record it and a recovery takes the highest. journal/versions.md has the reasons.

const (
	versionInterval = 200 * time.Millisecond
	// raiseDelay lets the gateways that a recovery has lost register again. It exceeds their longest backoff.
	raiseDelay = 3 * time.Second
)

// getRaiseDelay is 0 without a recovery, so that a new cluster's first writes have the newest rules.
func getRaiseDelay(s *state.State) time.Duration {
	if len(s.Header.Restorations) == 0 {
		return 0
	}
	return raiseDelay
}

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

// followClusterVersion records the version in the data directory, and raises it while this controller leads.
func (c *controller) followClusterVersion(ctx context.Context) error {
	ticker := time.NewTicker(versionInterval)
	defer ticker.Stop()
	for unsupportedAt := time.Now(); ; {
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
		supported := c.fetchSupportedVersion(ctx, current)
		if supported <= current {
			unsupportedAt = time.Now()
		} else if time.Since(unsupportedAt) >= etcdmember.ReadState(c.mirror, getRaiseDelay) {
			c.storeClusterVersion(ctx, supported)
		}
	}
}

// fetchSupportedVersion asks the other controllers only if all nodes and gateways support a higher version than current.
func (c *controller) fetchSupportedVersion(ctx context.Context, current wire.Version) wire.Version {
	if current == wire.MaxVersion || c.peers.CheckLeading() != nil {
		return current
	}
	supported := etcdmember.ReadState(c.mirror, func(s *state.State) wire.Version {
		return findSupportedVersion(state.NewTransaction(s, nil), wire.MaxVersion)
	})
	if supported <= current {
		return current
	}
	return min(supported, findControllerVersion(c.peers.FetchReports(ctx)))
}

// findControllerVersion returns the highest version that all controllers support, or 0 if one has not answered.
func findControllerVersion(reports map[string]*etcdmember.ControllerReport) wire.Version {
	var versions []wire.Version
	for report := range maps.Values(reports) {
		versions = append(versions, cmp.Or(report, &etcdmember.ControllerReport{}).Build.MaxVersion)
	}
	return slices.Min(versions)
}

func (c *controller) storeClusterVersion(ctx context.Context, controllerVersion wire.Version) {
	version, err := etcdmember.WriteWithReply(ctx, c.writer, func(t *state.Transaction) (wire.Version, error) {
		t.RaiseClusterVersion(findSupportedVersion(t, controllerVersion))
		return t.Header.ClusterVersion, nil
	})
	if err == nil {
		c.logger.Info("every process supports this cluster version", "version", *version)
	} else if ctx.Err() == nil {
		c.logger.Warn("cannot raise the cluster version", "error", err)
	}
}
