package server

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The cluster version turns new formats on. Every registered node and gateway, and every controller, supports it:
// a raise checks their builds, a registration checks the version, and each does so within its transaction.
// It never falls, because nodes witness it and a recovery takes the highest. journal/versions.md has the reasons.

const (
	versionInterval = 500 * time.Millisecond
	// raiseDelay lets the gateways that a recovery has lost register again. It exceeds their longest backoff.
	raiseDelay = 3 * time.Second
)

type builds map[processName]cluster.Build

type processName struct {
	role security.Role
	name string
}

func (p processName) String() string { return string(p.role) + " " + p.name }

// listBuilds returns what each node and gateway ran when it last registered. One that is down counts until it is removed.
func (t *transaction) listBuilds() builds {
	listed := builds{}
	for node := range t.nodes.scan(t.base.nodes) {
		if node.State != cluster.NodeRemoved {
			listed[processName{security.RoleNode, node.Name}] = node.Build
		}
	}
	for gateway := range t.gateways.scan(t.base.gateways) {
		if !gateway.IsRemoved {
			listed[processName{security.RoleGateway, gateway.Name}] = gateway.Build
		}
	}
	return listed
}

// mayBeOutdated is true while the state may lack a process, a later build of one, or a raise of the cluster version.
func (s *state) mayBeOutdated() bool { return s.checkCurrent() != nil || s.mayHaveLostEverything() }

// findSupportedVersion returns the version to which the cluster may rise if all controllers support controllerVersion.
func (t *transaction) findSupportedVersion(controllerVersion wire.Version) wire.Version {
	if t.base.mayBeOutdated() || t.header.isRecovering() {
		return t.header.ClusterVersion
	}
	supported := controllerVersion
	for _, build := range t.listBuilds() {
		supported = min(supported, build.MaxVersion)
	}
	return max(supported, t.header.ClusterVersion)
}

// raiseClusterVersion does nothing unless version is higher. The new change serial makes each node store the version.
func (t *transaction) raiseClusterVersion(version wire.Version) {
	if version > t.header.ClusterVersion {
		t.header.ClusterVersion, t.header.ChangeSerial = version, t.getChangeSerial()
		t.putHeader()
	}
}

// checkClusterVersion returns api.ErrIncompatible unless a node, gateway or controller of build may run under version.
func checkClusterVersion(subject string, build cluster.Build, version wire.Version) error {
	if build.Supports(version) {
		return nil
	}
	advice := "it is too old, so upgrade it"
	if build.MinVersion > version {
		advice = fmt.Sprintf("it is too new, so first upgrade the whole cluster to a release that has wire version %d", version+1)
	}
	return api.NewError(api.ErrIncompatible, "%s is release %s, and the cluster version is %d: %s", subject, build, version, advice)
}

// checkStoredVersion refuses a state that this controller could misread. Its first write raises an earlier version to wire.MinVersion.
func checkStoredVersion(version wire.Version) error {
	return checkClusterVersion("this controller", wire.GetBuild(), max(version, wire.MinVersion))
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
		current := readState(c.mirror, func(s *state) wire.Version { return s.header.ClusterVersion })
		if err := c.peers.positions.update(func(own *positions) { own.ClusterVersion = max(own.ClusterVersion, current) }); err != nil {
			return err
		}
		supported := c.fetchSupportedVersion(ctx, current)
		if supported <= current {
			unsupportedAt = time.Now()
		} else if time.Since(unsupportedAt) >= raiseDelay {
			c.storeClusterVersion(ctx, supported)
		}
	}
}

// fetchSupportedVersion asks the other controllers only if all nodes and gateways support a higher version than current.
func (c *controller) fetchSupportedVersion(ctx context.Context, current wire.Version) wire.Version {
	if current == wire.MaxVersion || c.checkReadiness(leaderOnly) != nil {
		return current
	}
	supported := readState(c.mirror, func(s *state) wire.Version { return newTransaction(s, nil).findSupportedVersion(wire.MaxVersion) })
	if supported <= current {
		return current
	}
	return min(supported, findControllerVersion(c.peers.fetchReports(ctx)))
}

// findControllerVersion returns the highest version that all controllers support, or 0 if one has not answered.
func findControllerVersion(reports map[string]*controllerReport) wire.Version {
	var versions []wire.Version
	for report := range maps.Values(reports) {
		versions = append(versions, cmp.Or(report, &controllerReport{}).Build.MaxVersion)
	}
	return slices.Min(versions)
}

func (c *controller) storeClusterVersion(ctx context.Context, controllerVersion wire.Version) {
	version, err := writeWithReply(ctx, c.writer, func(t *transaction) (wire.Version, error) {
		t.raiseClusterVersion(t.findSupportedVersion(controllerVersion))
		return t.header.ClusterVersion, nil
	})
	if err == nil {
		c.logger.Info("every process supports this cluster version", "version", *version)
	} else if ctx.Err() == nil {
		c.logger.Warn("cannot raise the cluster version", "error", err)
	}
}
