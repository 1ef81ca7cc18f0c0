package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

func newRestoreCommand() *cobra.Command {
	var selector versionSelector
	command := &cobra.Command{
		Use:   "restore REMOTE --to-version N",
		Short: "Return a file, a directory or an allocation to an earlier version",
		Long: `Commit a new version in which REMOTE is as it was at an earlier one. Files that were created since then are deleted.
The history is kept, so another restore undoes this one.`,
		Example:           "  ostraka restore film/shots/scene.blend --to-version 41\n  ostraka restore film/shots --to-time 2h",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArguments(completeRemote),
		RunE: func(command *cobra.Command, arguments []string) error {
			return useRemote(command, arguments[0], func(allocation *client.Allocation, path string) error {
				version, err := selector.resolveVersion(command.Context(), allocation)
				if err != nil {
					return err
				}
				result, err := restorePath(command.Context(), allocation, path, version)
				if err != nil {
					return err
				}
				return printResult(command, result, func(output io.Writer) {
					fmt.Fprintf(output, "restored %s to version %d: %d files changed, version %d\n", formatRemote(allocation, path), version, result.FileCount, result.Version)
				})
			})
		},
	}
	selector.addFlags(command, "to", "restore")
	command.MarkFlagsOneRequired("to-version", "to-time")
	return command
}

// restorePath decides whether path is a file or a directory by the earlier version, and else by the current one.
func restorePath(ctx context.Context, allocation *client.Allocation, path string, version uint64) (client.ChangeResult, error) {
	for _, view := range []*client.Allocation{allocation.AtVersion(version), allocation} {
		if isFile, err := hasFile(ctx, view, path); err != nil {
			return client.ChangeResult{}, err
		} else if isFile {
			return allocation.Restore(ctx, path, version)
		}
		if isDirectory, err := hasDirectoryOrRoot(ctx, view, path); err != nil {
			return client.ChangeResult{}, err
		} else if isDirectory {
			return allocation.RestorePrefix(ctx, makePrefix(path), version)
		}
	}
	return client.ChangeResult{}, fmt.Errorf("%s: %w, neither now nor at version %d; 'ostraka log' with this path shows its versions", formatRemote(allocation, path), client.ErrNotFound, version)
}
