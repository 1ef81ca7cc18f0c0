package main

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/mirrorset"
)

const targetConfigFlag = "target-config"

func newMirrorCommand() *cobra.Command {
	var config mirrorset.Config
	var targetConfigPath string
	var isAll bool
	command := &cobra.Command{
		Use: "mirror {ALLOCATION... | --all} --target-config FILE", Short: "Copy allocations to a second cluster, and keep them up to date",
		Long: `Copy a snapshot of each allocation to the one with its name in the target cluster. Later runs copy only the differences.
A target is created if necessary, and is read-only until 'ostraka allocation promote'. Repeat the command after an interruption.
It needs a write grant on each source, and an admin key of the target cluster.`,
		Example:           "  ostraka mirror film --target-config offsite.toml\n  ostraka mirror --all --target-config offsite.toml --follow",
		Args:              cobra.ArbitraryArgs,
		ValidArgsFunction: completeAllocation,
		RunE: func(command *cobra.Command, names []string) error {
			if isAll == (len(names) > 0) {
				return newUsageError("expected either the names of allocations or --all")
			}
			if config.Interval <= 0 {
				return newUsageError("--interval is %v; expected a positive duration", config.Interval)
			}
			targetConfig, err := client.LoadConfig(targetConfigPath)
			if err != nil {
				return err
			}
			return useClient(command, func(source *client.Client) error {
				return useConfiguredClient(command.Context(), targetConfig, func(target *client.Client) error {
					config.Source, config.Target, config.Names = source, target, names
					return runMirrors(command, config)
				})
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&targetConfigPath, targetConfigFlag, "", "client configuration `file` of the target cluster")
	flags.BoolVar(&isAll, "all", false, "mirror each allocation that the key may read")
	flags.BoolVar(&config.Follows, "follow", false, "keep copying changes until the command is interrupted")
	flags.DurationVar(&config.Interval, "interval", time.Second, "with --follow, the pause between two snapshots of an allocation")
	command.MarkFlagsOneRequired(targetConfigFlag)
	return command
}

func runMirrors(command *cobra.Command, config mirrorset.Config) error {
	progress := startProgress(command)
	defer progress.stop()
	config.Options.OnProgress = progress.AddDone
	config.OnError = func(err error) { progress.PrintMessage("%v", err) }
	config.OnResult = func(result mirrorset.Result) error {
		progress.mutex.Lock()
		defer progress.mutex.Unlock()
		progress.eraseLine()
		if isJSONRequested(command) {
			return printJSONLine(command, result)
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "%s: at source version %d; %d files changed, %s copied, lag %v\n", result.Allocation,
			result.SourceVersion, result.FileCount, humanize.IBytes(uint64(result.ByteCount)), result.Lag.Round(time.Millisecond))
		return err
	}
	return mirrorset.RunMirrors(command.Context(), config)
}

func newPromoteCommand() *cobra.Command {
	var options client.PromoteOptions
	command := &cobra.Command{
		Use: "promote NAME", Short: "Make the target of a mirror writable",
		Long: `Stop the mirror into an allocation for good, return it to the last completely copied snapshot, and make it writable.
Run it on the target cluster. It does not need the source. Repeat it after an interruption.`,
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeArguments(completeAllocation),
		RunE: func(command *cobra.Command, arguments []string) error {
			return useAllocation(command, arguments[0], func(allocation *client.Allocation) error {
				result, err := allocation.Promote(command.Context(), options)
				if err != nil {
					return err
				}
				return printWriteResult(command, result, func(output io.Writer) {
					fmt.Fprintf(output, "%s: %s; %d files restored\n", allocation.GetName(), formatMirror(&result.MirrorStatus), result.RestoredFileCount)
				})
			})
		},
	}
	command.Flags().BoolVar(&options.KeepIncomplete, "keep-incomplete", false, "keep the files of an unfinished copy as they are")
	return command
}

func formatMirror(status *client.MirrorStatus) string {
	if status.SourceTime.IsZero() {
		return status.State + ", without a complete snapshot"
	}
	return fmt.Sprintf("%s, complete up to source version %d of %s", status.State, status.SourceVersion, formatVersionTime(status.SourceTime))
}
