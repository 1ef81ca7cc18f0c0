package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

func newGatewaysCommand() *cobra.Command {
	return newParentCommand("gateways", "List and remove S3 gateways",
		&cobra.Command{Use: "list", Short: "List the gateways that have a valid certificate", Args: cobra.NoArgs, RunE: listGateways},
		&cobra.Command{
			Use: "remove NAME...", Short: "Permanently remove gateways, and revoke their certificates",
			Args: cobra.MinimumNArgs(1), RunE: removeGateways,
		})
}

func listGateways(command *cobra.Command, _ []string) error {
	return useClient(command, func(connection *client.Client) error {
		gateways, err := connection.ListGateways(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, gateways, func(output io.Writer) {
			fmt.Fprintln(output, "NAME\tSTATE\tFORWARDING ADDRESS\tRELEASE\tWIRE")
			for _, gateway := range gateways {
				fmt.Fprintf(output, "%s\t%s\t%s\t%s\n",
					escapeText(gateway.Name), formatLiveness(gateway.Up), escapeText(gateway.Address), formatBuildColumns(gateway.Build))
			}
		})
	})
}

func removeGateways(command *cobra.Command, names []string) error {
	return useClient(command, func(connection *client.Client) error {
		var failures []error
		for _, name := range names {
			err := connection.RemoveGateway(command.Context(), name)
			if err != nil {
				failures = append(failures, fmt.Errorf("gateway %q: %w", name, err))
			}
			if !mayBeApplied(err) {
				break
			}
		}
		return errors.Join(failures...)
	})
}

// mayBeApplied lets a command go on with its next change. Controllers that too few nodes answer apply each, and acknowledge none.
func mayBeApplied(err error) bool { return err == nil || errors.Is(err, client.ErrOutcomeUnknown) }
