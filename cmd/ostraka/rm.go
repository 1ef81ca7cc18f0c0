package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

// versionResult is the JSON result of a write that stores no content.
type versionResult struct {
	Version uint64 `json:"version"`
}

func newRemoveCommand() *cobra.Command {
	var isRecursive bool
	command := &cobra.Command{
		Use:   "rm [-r] REMOTE",
		Short: "Delete a file or a directory",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return useRemote(command, arguments[0], func(allocation *client.Allocation, path string) error {
				if isRecursive {
					return removeDirectory(command, allocation, path)
				}
				if path == "" {
					return newUsageError("%s is an allocation; use -r to delete its files, or 'ostraka allocation delete'", arguments[0])
				}
				version, err := allocation.Delete(command.Context(), path, client.DeleteOptions{})
				if err != nil {
					return err
				}
				return printResult(command, versionResult{version}, func(output io.Writer) {
					fmt.Fprintf(output, "deleted %s: version %d\n", formatRemote(allocation, path), version)
				})
			})
		},
	}
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "delete the files under a directory")
	return command
}

func removeDirectory(command *cobra.Command, allocation *client.Allocation, path string) error {
	group := newTransferGroup(command)
	for entry, err := range listPath(command.Context(), allocation, path, "") {
		if err != nil {
			return group.finish("deleted", err)
		}
		if !group.startTask(entry.Size, func() error {
			_, err := allocation.Delete(command.Context(), entry.Path, client.DeleteOptions{IgnoreMissing: true})
			return err
		}) {
			break
		}
	}
	return group.finish("deleted", nil)
}
