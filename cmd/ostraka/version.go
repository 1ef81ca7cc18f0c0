package main

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result := map[string]any{
				"version": wire.Release, "go": runtime.Version(), "min_wire_version": wire.MinVersion, "max_wire_version": wire.MaxVersion,
			}
			return printResult(command, result, func(output io.Writer) {
				fmt.Fprintf(output, "ostraka %s, built with %s\n", wire.GetBuild(), runtime.Version())
			})
		},
	}
}

// formatBuildColumns returns the release and the wire versions, separated by a tab.
func formatBuildColumns(build client.Build) string {
	if build.Release == "" {
		return "-\t-"
	}
	return fmt.Sprintf("%s\t%d-%d", escapeText(build.Release), build.MinVersion, build.MaxVersion)
}
