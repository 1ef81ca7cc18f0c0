package main

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			version := getVersion()
			return printResult(command, map[string]string{"version": version, "go": runtime.Version()}, func(output io.Writer) {
				fmt.Fprintf(output, "ostraka %s, built with %s\n", version, runtime.Version())
			})
		},
	}
}
