package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/test/faults/checker"
	"github.com/picoleta/ostraka/test/faults/workload"
)

func newConvergeCommand() *cobra.Command {
	var clientConfig, directory string
	var timeout time.Duration
	command := &cobra.Command{
		Use: "converge", Short: "After the workload: wait until all members agree, and record their hashes", Args: cobra.NoArgs,
	}
	addConfigFlag(command, &clientConfig)
	addRecordFlag(command, &directory)
	command.Flags().DurationVar(&timeout, "timeout", defaultRecoveryTimeout, "limit on the wait")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return useClient(command.Context(), clientConfig, timeout, func(ctx context.Context, connection *client.Client) error {
			isConverged, err := workload.RecordConvergence(ctx, connection, directory)
			if err == nil && !isConverged {
				return fmt.Errorf("the members differ after %v; 'faulttest check' shows how", timeout)
			}
			return err
		})
	}
	return command
}

func newReadBackCommand() *cobra.Command {
	var clientConfig, directory string
	command := &cobra.Command{Use: "read-back", Short: "After converge, with 4 nodes stopped: read and record every file", Args: cobra.NoArgs}
	addConfigFlag(command, &clientConfig)
	addRecordFlag(command, &directory)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return useClient(command.Context(), clientConfig, setupTimeout, func(_ context.Context, connection *client.Client) error {
			return workload.RecordReadBack(command.Context(), connection, directory)
		})
	}
	return command
}

func newCheckCommand() *cobra.Command {
	var directory string
	var options checker.Options
	command := &cobra.Command{Use: "check", Short: "Check a record against the promises; it needs no cluster", Args: cobra.NoArgs}
	addRecordFlag(command, &directory)
	command.Flags().DurationVar(&options.SearchTimeout, "search-timeout", checker.DefaultSearchTimeout,
		"timeout of the fallback search of one directory on which Porcupine has no verdict")
	command.Flags().BoolVar(&options.SkipFinal, "skip-final", false, "accept a record without converge and read-back")
	command.RunE = func(command *cobra.Command, _ []string) error { return checkRecord(command, directory, options) }
	return command
}

func checkRecord(command *cobra.Command, directory string, options checker.Options) error {
	report, err := checker.Check(directory, options)
	if err != nil {
		return err
	}
	report.WriteText(command.OutOrStdout())
	if count := report.CountViolations(); count > 0 {
		return fmt.Errorf("%d violations", count)
	}
	return nil
}
