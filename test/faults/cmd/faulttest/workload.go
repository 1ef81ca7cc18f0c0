package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/test/faults/record"
	"github.com/picoleta/ostraka/test/faults/workload"
)

const (
	maxRate      = 1_000_000
	setupTimeout = time.Minute
)

func addLoadFlags(command *cobra.Command, rate *int, seed *uint64, largePercent *uint) {
	command.Flags().UintVar(largePercent, "large-percent", 0,
		"share of puts of 64 KiB to 16 MiB; unless it is 0, a fifth of the large uploads and downloads are cancelled")
	command.Flags().IntVar(rate, "rate", 5000, "limit on the operations per second of all clients")
	command.Flags().Uint64Var(seed, "seed", 1, "seed of the requests and the faults")
}

func validateRate(rate int) error {
	if rate < 1 || rate > maxRate {
		return fmt.Errorf("--rate %d is not in 1..%d", rate, maxRate)
	}
	return nil
}

func newWorkloadCommand() *cobra.Command {
	var config workload.Config
	var duration time.Duration
	var clientIndex int
	command := &cobra.Command{Use: "workload", Short: "Load an existing cluster and record the operations", Args: cobra.NoArgs}
	addConfigFlag(command, &config.ClientConfig)
	addRecordFlag(command, &config.RecordDirectory)
	addLoadFlags(command, &config.Rate, &config.Seed, &config.LargePercent)
	flags := command.Flags()
	flags.StringSliceVar(&config.Endpoints, "endpoints", nil, "comma-separated `URLs` of the S3 gateways")
	flags.DurationVar(&duration, "duration", 0, "time to run (default: until SIGINT or SIGTERM)")
	flags.IntVar(&clientIndex, "client", -1, fmt.Sprintf("run only the client with this `index`, below %d, on allocations that exist",
		workload.ClientCount))
	flags.Int64Var(&config.StartTime, "start-time", record.GetTime(), "monotonic time of the start of the record, for a restarted client")
	cobra.CheckErr(flags.MarkHidden("start-time"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := validateRate(config.Rate); err != nil {
			return err
		}
		if clientIndex >= workload.ClientCount {
			return fmt.Errorf("--client %d is not below %d", clientIndex, workload.ClientCount)
		}
		ctx := command.Context()
		if clientIndex < 0 {
			if err := useClient(ctx, config.ClientConfig, setupTimeout, workload.CreateAllocations); err != nil {
				return err
			}
		}
		if duration > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, duration)
			defer cancel()
		}
		return runClients(ctx, config, clientIndex, command.OutOrStdout())
	}
	return command
}

func newMountWorkloadCommand() *cobra.Command {
	var recordDirectory string
	command := &cobra.Command{
		Use: "mount-workload DIRECTORY...", Short: "Load mounts that show all allocations, and record the operations, until SIGTERM",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			announce := func() { fmt.Fprintln(command.OutOrStdout(), "each method has succeeded on each mount") }
			return workload.RunMountClient(command.Context(), recordDirectory, directories, announce)
		},
	}
	addRecordFlag(command, &recordDirectory)
	return command
}

// runClients runs the client with selectedIndex, or all if that is negative.
func runClients(ctx context.Context, config workload.Config, selectedIndex int, output io.Writer) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range workload.ClientCount {
		if selectedIndex < 0 || index == selectedIndex {
			group.Go(func() error {
				return workload.RunClient(ctx, config, index, func() { fmt.Fprintln(output, workload.FormatClientName(index), "is running") })
			})
		}
	}
	return group.Wait()
}

// useClient calls action with a connection. timeout bounds both.
func useClient(ctx context.Context, clientConfig string, timeout time.Duration, action func(context.Context, *client.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connection, err := workload.Connect(ctx, clientConfig)
	if err != nil {
		return err
	}
	defer io.Closer(connection).Close()
	return action(ctx, connection)
}
