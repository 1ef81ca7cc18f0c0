package main

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"
)

// releaseVersion is that of the first entry of CHANGELOG.md.
const releaseVersion = "0.1.0"

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return printResult(command, map[string]string{"version": releaseVersion, "go": runtime.Version()}, func(output io.Writer) {
				fmt.Fprintf(output, "ostraka %s, built with %s\n", releaseVersion, runtime.Version())
			})
		},
	}
}
