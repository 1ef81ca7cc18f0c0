package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

func newListCommand() *cobra.Command {
	var isRecursive bool
	command := &cobra.Command{
		Use:   "ls [-r] [REMOTE]",
		Short: "List files, or the allocations if REMOTE is omitted",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return listAllocations(command, nil)
			}
			delimiter := "/"
			if isRecursive {
				delimiter = ""
			}
			return useRemote(command, arguments[0], func(allocation *client.Allocation, path string) error {
				return printSequence(command, listPath(command.Context(), allocation, path, delimiter), writeEntry)
			})
		},
	}
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "list the files of subdirectories too")
	return command
}

func writeEntry(output io.Writer, entry client.Entry) {
	if entry.IsPrefix {
		fmt.Fprintf(output, "%19s %12s  %s\n", "", "-", escapeText(entry.Path))
		return
	}
	fmt.Fprintf(output, "%19s %12d  %s\n", formatTime(entry.ModTime), entry.Size, escapeText(entry.Path))
}
