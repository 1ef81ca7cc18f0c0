package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
	"github.com/picoleta/ostraka/internal/posixattr"
)

func newDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "diff ALLOCATION[/PATH] --from VERSION_OR_SNAPSHOT", Short: "List the files that differ between two versions or snapshots",
		Long: `List the files that were added, deleted or modified between two versions or snapshots.
A renamed file appears as deleted and added. A file that was written again counts as modified.`,
		Example: "  ostraka diff film/shots --from final-cut\n  ostraka diff film --from 41 --to final-cut",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: completeArguments(completeRemote),
		RunE: func(command *cobra.Command, arguments []string) error {
			return useRemote(command, arguments[0], func(allocation *client.Allocation, path string) error {
				fromVersion, err := resolveVersionFlag(command, "from", allocation)
				if err != nil {
					return err
				}
				toVersion, err := resolveVersionFlag(command, "to", allocation)
				if err != nil {
					return err
				}
				return printDifferences(command, allocation, path, fromVersion, toVersion)
			})
		},
	}
	command.Flags().String("from", "", "number of the earlier `version`, or the name of a snapshot")
	command.Flags().String("to", "", "number of the later `version`, or the name of a snapshot (default: the current version)")
	command.MarkFlagsOneRequired("from")
	return command
}

// resolveVersionFlag returns the version that the flag with name selects by number or snapshot, or else the current one.
func resolveVersionFlag(command *cobra.Command, name string, allocation *client.Allocation) (uint64, error) {
	flag := command.Flags().Lookup(name)
	if !flag.Changed {
		return allocation.GetVersion(command.Context())
	}
	var version versionValue
	if version.Set(flag.Value.String()) == nil {
		return uint64(version), nil
	}
	snapshot, err := allocation.GetSnapshot(command.Context(), flag.Value.String())
	return snapshot.Version, err
}

func printDifferences(command *cobra.Command, allocation *client.Allocation, path string, fromVersion, toVersion uint64) error {
	if err := checkPathExisted(command.Context(), allocation, path, fromVersion, toVersion); err != nil {
		return err
	}
	differences := func(yield func(client.Difference, error) bool) {
		for difference, err := range allocation.Diff(command.Context(), path, fromVersion, toVersion) {
			if (err != nil || isWithinPath(difference.Path, path)) && !yield(difference, err) {
				return
			}
		}
	}
	return printSequence(command, differences, func(output io.Writer, difference client.Difference) {
		fmt.Fprintf(output, "%-8s  %s\n", difference.Kind, escapeText(difference.Path))
	})
}

// checkPathExisted keeps a mistyped path from looking unchanged.
func checkPathExisted(ctx context.Context, allocation *client.Allocation, path string, fromVersion, toVersion uint64) error {
	if path == "" {
		return nil
	}
	for _, version := range []uint64{fromVersion, toVersion} {
		forms, err := storedtree.FindStoredForms(ctx, allocation.AtVersion(version), strings.TrimSuffix(path, "/"))
		if err != nil || len(forms) > 0 {
			return err
		}
	}
	return fmt.Errorf("%s: %w, neither at version %d nor at %d", formatRemote(allocation, path), client.ErrNotFound, fromVersion, toVersion)
}

// isWithinPath reports whether storedPath is that of the file or link path, or is in the directory path.
func isWithinPath(storedPath, path string) bool {
	return storedPath == path || storedPath == path+posixattr.LinkSuffix || strings.HasPrefix(storedPath, storedtree.MakePrefix(path))
}
