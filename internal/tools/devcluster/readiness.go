package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	// statusInterval is longer than pollInterval, because each status request reaches every node.
	statusInterval = 100 * time.Millisecond
	logTailLines   = 10
)

func waitUntilListening(ctx context.Context, processes []Process) error {
	for _, process := range processes {
		err := pollUntilReady(ctx, []Process{process}, pollInterval, func() error {
			if process.isRemoved() {
				return nil
			}
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", process.Address)
			if err != nil {
				return fmt.Errorf("%s does not listen (see %s): %w", process.Name, process.LogFile, err)
			}
			return connection.Close()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// isRemoved reports whether the process has exited because an admin removed it. It is no child, so only its log has the cause.
func (p *Process) isRemoved() bool {
	return !p.IsRunning() && strings.Contains(p.ReadLogTail(1), "was removed from the cluster")
}

// makeExitError has one joined error for each line, which tells the line breaks from those of a name.
func (p *Process) makeExitError() error {
	lines := []error{fmt.Errorf("%s exited during start-up. This is the end of %s", p.Name, p.LogFile)}
	for line := range strings.SplitSeq(p.ReadLogTail(logTailLines), "\n") {
		lines = append(lines, errors.New(line))
	}
	return errors.Join(lines...)
}

// pollUntilReady calls checkReady until it succeeds, one of processes exits without having been removed, or ctx ends.
func pollUntilReady(ctx context.Context, processes []Process, interval time.Duration, checkReady func() error) error {
	for {
		err := checkReady()
		for _, process := range processes {
			if !process.IsRunning() && !process.isRemoved() {
				return process.makeExitError()
			}
		}
		if err == nil {
			return nil
		}
		if !wait.Sleep(ctx, interval) {
			return fmt.Errorf("start-up did not finish (%w): %w", context.Cause(ctx), err)
		}
	}
}

// FindRemovedProcesses returns the processes that do not run because an admin removed them from the cluster.
func (m *Manifest) FindRemovedProcesses() []Process {
	return slices.DeleteFunc(slices.Clone(m.Processes), func(process Process) bool { return !process.isRemoved() })
}

// raiseTimeout bounds the wait for the newest cluster version, which a recovery can hold back.
const raiseTimeout = 2 * time.Second

// waitUntilWritable returns once the controllers see every node and gateway, and every group has its write quorum.
func waitUntilWritable(ctx context.Context, manifest *Manifest) error {
	config, err := client.LoadConfig(manifest.Config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	var writableAt time.Time
	return pollUntilReady(ctx, manifest.Processes, statusInterval, func() error {
		connection, err := client.Open(ctx, config)
		if err != nil {
			return err
		}
		defer func() { _ = connection.Close() }()
		status, err := connection.GetStatus(ctx)
		if err != nil {
			return err
		}
		settings := manifest.Settings
		for _, process := range manifest.FindRemovedProcesses() {
			switch process.Role {
			case RoleNode:
				settings.NodeCount--
			case RoleGateway:
				settings.GatewayCount--
			}
		}
		if status.NodesUp < settings.NodeCount || status.GatewaysUp < settings.GatewayCount || status.UnavailableAllocations > 0 {
			return fmt.Errorf("%d of %d nodes and %d of %d gateways are up: %s",
				status.NodesUp, settings.NodeCount, status.GatewaysUp, settings.GatewayCount, strings.Join(status.Causes, "; "))
		}
		writableAt = cmp.Or(writableAt, time.Now())
		mayRise := len(status.Builds) > 0 && status.ClusterVersion < status.Builds[0].MaxVersion &&
			!slices.ContainsFunc(status.Findings, func(finding client.Finding) bool { return finding.Kind == api.FindingUpgradePossible })
		if mayRise && status.NodesUp >= cluster.MemberCount && time.Since(writableAt) < raiseTimeout {
			return fmt.Errorf("the cluster version is still %d", status.ClusterVersion)
		}
		return nil
	})
}
