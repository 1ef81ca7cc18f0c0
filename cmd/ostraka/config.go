package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
)

const (
	configFlag     = "config"
	configVariable = "OSTRAKA_CONFIG"
)

// findConfigPath returns --config, else OSTRAKA_CONFIG, else the configuration of the default dev cluster.
func findConfigPath(command *cobra.Command) (string, error) {
	flagValue, _ := command.Flags().GetString(configFlag) // The root command defines the flag.
	if path := cmp.Or(flagValue, os.Getenv(configVariable)); path != "" {
		return path, nil
	}
	cluster, err := devcluster.New("")
	if err != nil {
		return "", err
	}
	manifest, err := cluster.ReadManifest()
	if errors.Is(err, devcluster.ErrNoCluster) {
		return "", fmt.Errorf("no cluster is configured: pass --config FILE, set %s, or start a local cluster with 'ostraka dev up'",
			configVariable)
	}
	if err != nil {
		return "", err
	}
	return manifest.Config, nil
}

func loadConfig(command *cobra.Command) (client.Config, error) {
	path, err := findConfigPath(command)
	if err != nil {
		return client.Config{}, err
	}
	return client.LoadConfig(path)
}

// useClient calls use with a connection to the configured cluster.
func useClient(command *cobra.Command, use func(*client.Client) error) error {
	config, err := loadConfig(command)
	if err != nil {
		return err
	}
	config.CacheBytes = new(int64(0)) // No command reads a file twice.
	return useConfiguredClient(command.Context(), config, use)
}

func useConfiguredClient(ctx context.Context, config client.Config, use func(*client.Client) error) error {
	connection, err := client.Open(ctx, config)
	if errors.Is(err, client.ErrUnavailable) {
		return unreachableClusterError{err}
	}
	if err != nil {
		return err
	}
	// The outcome of each write is known before Close, so its error must not change the exit code.
	defer func() { _ = connection.Close() }()
	return use(connection)
}

// useRemote calls use with the allocation and the path that remote names.
func useRemote(command *cobra.Command, remote string, use func(allocation *client.Allocation, path string) error) error {
	name, path, err := parseRemote(remote)
	if err != nil {
		return err
	}
	return useClient(command, func(connection *client.Client) error {
		return use(connection.Allocation(name), path)
	})
}

// useAllocation calls use with the allocation that name, with an optional trailing slash, identifies.
func useAllocation(command *cobra.Command, name string, use func(*client.Allocation) error) error {
	return useRemote(command, name, func(allocation *client.Allocation, path string) error {
		if path != "" {
			return newUsageError("%q is a path; expected the name of an allocation", name)
		}
		return use(allocation)
	})
}

// writeRemote is useRemote for a command that reads before it writes. Its conflict check begins now, and a signal waits for its outcome.
func writeRemote(command *cobra.Command, remote string, use func(allocation *client.Allocation, path string) error) error {
	startedAt := time.Now() // The connection can wait seconds for a controller.
	return useRemote(command, remote, func(allocation *client.Allocation, path string) error {
		defer deferSignals(command)()
		begun, err := allocation.WithStartTime(startedAt).BeginWrite(command.Context())
		if err != nil {
			return err
		}
		return use(begun, path)
	})
}
