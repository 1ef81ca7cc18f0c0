package main

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

func newStatCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "stat REMOTE",
		Short: "Describe a file or an allocation",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return useRemote(command, arguments[0], func(allocation *client.Allocation, path string) error {
				if path == "" {
					return printAllocationSummary(command, allocation)
				}
				info, err := allocation.Stat(command.Context(), path)
				if err != nil {
					return err
				}
				return printResult(command, info, func(output io.Writer) { writeFileInfo(output, info) })
			})
		},
	}
}

func writeFileInfo(output io.Writer, info client.FileInfo) {
	fmt.Fprintf(output, "path:\t%s\nsize:\t%d\nversion:\t%d\netag:\t%s\nmodified:\t%s\n",
		escapeText(info.Path), info.Size, info.Version, escapeText(info.ETag), formatTime(info.ModTime))
	for _, name := range slices.Sorted(maps.Keys(info.Attributes)) {
		fmt.Fprintf(output, "attribute %s:\t%s\n", escapeText(name), escapeText(info.Attributes[name]))
	}
}
