package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

func newUpgradeCommand() *cobra.Command {
	var options client.UpgradeOptions
	command := &cobra.Command{
		Use: "upgrade", Short: "Raise the cluster version, once every process runs the new release; this cannot be undone", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return useClient(command, func(connection *client.Client) error {
				result, err := connection.UpgradeCluster(command.Context(), options)
				if err != nil {
					return err
				}
				return printResult(command, result, func(output io.Writer) {
					if result.PreviousVersion == result.Version {
						fmt.Fprintf(output, "the cluster version is %d, the highest of the controllers' release\n", result.Version)
					} else {
						fmt.Fprintf(output, "raised the cluster version from %d to %d\n", result.PreviousVersion, result.Version)
					}
				})
			})
		},
	}
	command.Flags().BoolVar(&options.Force, forceFlag, false, "accept that the requests of connected clients of an earlier release will fail")
	return command
}
