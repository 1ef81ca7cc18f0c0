package main

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
)

func newStatCommand() *cobra.Command {
	var selector versionSelector
	command := &cobra.Command{
		Use:               "stat REMOTE",
		Short:             "Describe a file or an allocation",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArguments(completeRemote),
		RunE: func(command *cobra.Command, arguments []string) error {
			return selector.useRemote(command, arguments[0], func(allocation *client.Allocation, path string) error {
				if path == "" && selector.isSet() {
					return newUsageError("usage and settings exist only for the current version; give the path of a file")
				}
				if path == "" {
					return printAllocationSummary(command, allocation)
				}
				info, err := allocation.Stat(command.Context(), path)
				if err != nil {
					return storedtree.ExplainMissingFile(command.Context(), allocation, path, err, "use 'ostraka ls'")
				}
				return printResult(command, info, func(output io.Writer) { writeFileInfo(output, info) })
			})
		},
	}
	selector.addFlags(command, "at", "read")
	return command
}

func writeFileInfo(output io.Writer, info client.FileInfo) {
	fmt.Fprintf(output, "path:\t%s\nsize:\t%d\nversion:\t%d\netag:\t%s\nmodified:\t%s\n",
		escapeText(info.Path), info.Size, info.Version, escapeText(info.ETag), formatVersionTime(info.ModTime))
	for _, name := range slices.Sorted(maps.Keys(info.Attributes)) {
		fmt.Fprintf(output, "attribute %s:\t%s\n", escapeText(name), escapeText(info.Attributes[name]))
	}
}
