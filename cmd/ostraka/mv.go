package main

import (
	"fmt"
	"io"
	"path"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

func newMoveCommand() *cobra.Command {
	var options client.RenameOptions
	command := &cobra.Command{
		Use:   "mv SOURCE TARGET",
		Short: "Rename a file atomically, within one allocation",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			targetAllocation, target, err := parseRemote(arguments[1])
			if err != nil {
				return err
			}
			return useRemote(command, arguments[0], func(allocation *client.Allocation, source string) error {
				if allocation.GetName() != targetAllocation {
					return newUsageError("mv works within one allocation; between %q and %q, use get, put and rm", allocation.GetName(), targetAllocation)
				}
				if isDirectoryPath(source) {
					return newUsageError("%s is a directory; mv renames one file", arguments[0])
				}
				if isDirectoryPath(target) {
					target += path.Base(source)
				}
				version, err := allocation.Rename(command.Context(), source, target, options)
				if err != nil {
					return err
				}
				return printResult(command, versionResult{version}, func(output io.Writer) {
					fmt.Fprintf(output, "renamed %s to %s: version %d\n", formatRemote(allocation, source), formatRemote(allocation, target), version)
				})
			})
		},
	}
	command.Flags().BoolVar(&options.Target.IfAbsent, "if-absent", false, "rename only if TARGET does not exist")
	return command
}
