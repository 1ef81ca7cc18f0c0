package devcluster

import (
	"context"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/wait"
)

const (
	// statusInterval is longer than pollInterval, because each status request reaches every node.
	statusInterval = 100 * time.Millisecond
	logTailLines   = 10
)

func waitUntilListening(ctx context.Context, processes []Process) error {
	for _, process := range processes {
		err := pollUntilReady(ctx, []Process{process}, pollInterval, func() error {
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

// pollUntilReady calls checkReady until it succeeds, one of processes exits or ctx ends.
func pollUntilReady(ctx context.Context, processes []Process, interval time.Duration, checkReady func() error) error {
	for {
		err := checkReady()
		for _, process := range processes {
			if !process.IsRunning() {
				return fmt.Errorf("%s exited during start-up. The end of %s:\n%s", process.Name, process.LogFile, process.ReadLogTail(logTailLines))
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

// waitUntilWritable returns once the controllers see every node and gateway, and every group has its write quorum.
func waitUntilWritable(ctx context.Context, manifest *Manifest) error {
	config, err := client.LoadConfig(manifest.Config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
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
		if status.NodesUp < settings.NodeCount || status.GatewaysUp < settings.GatewayCount || status.UnavailableAllocations > 0 {
			return fmt.Errorf("%d of %d nodes and %d of %d gateways are up: %s",
				status.NodesUp, settings.NodeCount, status.GatewaysUp, settings.GatewayCount, strings.Join(status.Causes, "; "))
		}
		return nil
	})
}
