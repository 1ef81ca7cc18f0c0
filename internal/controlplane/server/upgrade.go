package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// clientReturnPeriod lets the clients of release 0.2.0 reconnect after a start of the controllers. It is twice their longest backoff.
	clientReturnPeriod = 2 * time.Second
	maxNamedObstacles  = 20
)

func (c *controller) upgradeCluster(ctx context.Context, _ caller, options *api.UpgradeOptions) (*api.UpgradeResult, error) {
	if etcdmember.ReadState(c.mirror, func(s *state.State) bool { return s.Header.ClusterVersion == wire.MaxVersion }) {
		return &api.UpgradeResult{PreviousVersion: wire.MaxVersion, Version: wire.MaxVersion}, nil
	}
	wait.Sleep(ctx, time.Until(c.health.Liveness.GetLeadershipStart(time.Now()).Add(clientReturnPeriod)))
	reports := c.peers.FetchReports(ctx)
	result, err := etcdmember.WriteWithReply(ctx, c.writer, func(t *state.Transaction) (api.UpgradeResult, error) {
		result := api.UpgradeResult{PreviousVersion: t.Header.ClusterVersion, Version: wire.MaxVersion}
		if err := checkProcessesAreUpgraded(t, reports); err != nil {
			return result, err
		}
		if err := checkClientsAreUpgraded(reports); err != nil && !options.Force {
			return result, err
		}
		t.RaiseClusterVersion(wire.MaxVersion)
		return result, nil
	})
	if err != nil {
		return nil, err
	}
	// A backup that follows the command has no secret in plain text.
	return result, c.writer.ConvertSecrets(ctx)
}

// checkProcessesAreUpgraded applies also with --force, because a process that is locked out may hold data.
func checkProcessesAreUpgraded(t *state.Transaction, reports map[string]*etcdmember.ControllerReport) error {
	if findSupportedVersion(t, findControllerVersion(reports)) >= wire.MaxVersion {
		return nil
	}
	if err := recovery.RaiseVersion.CheckTransaction(t); err != nil {
		return err
	}
	var obstacles []string
	builds := t.ListBuilds()
	for name, report := range reports {
		if controller := (state.ProcessName{Role: security.RoleController, Name: name}); report == nil {
			obstacles = append(obstacles, fmt.Sprintf("%s does not answer", controller))
		} else {
			builds[controller] = report.Build
		}
	}
	for process, build := range builds {
		if build.MaxVersion < wire.MaxVersion {
			obstacles = append(obstacles, fmt.Sprintf("%s last ran release %s", process, build))
		}
	}
	return api.NewError(api.ErrInvalidArgument, "cluster version %d needs release %s on every process, but %s. Start those with it, "+
		"or remove the nodes and gateways that are lost", wire.MaxVersion, wire.Release, joinObstacles(obstacles, len(obstacles)))
}

func checkClientsAreUpgraded(reports map[string]*etcdmember.ControllerReport) error {
	var obstacles []string
	connectionCount := 0
	for _, report := range reports {
		if report == nil {
			continue
		}
		connectionCount += report.OldClientCount
		for _, client := range report.OldClients {
			obstacles = append(obstacles,
				fmt.Sprintf("%s has release %s and key %s (%q)", client.Address, client.Release, client.KeyID, client.KeyName))
		}
	}
	if connectionCount == 0 {
		return nil
	}
	return api.NewError(api.ErrInvalidArgument, "cluster version %d would refuse clients that are connected: %s. Upgrade or stop those, "+
		"or add --force to let their requests fail", wire.MaxVersion, joinObstacles(obstacles, connectionCount))
}

// joinObstacles takes some of totalCount descriptions, and sorts them.
func joinObstacles(descriptions []string, totalCount int) string {
	slices.Sort(descriptions)
	if descriptions = descriptions[:min(len(descriptions), maxNamedObstacles)]; totalCount > len(descriptions) {
		descriptions = append(descriptions, fmt.Sprintf("and %d more", totalCount-len(descriptions)))
	}
	return strings.Join(descriptions, "; ")
}
