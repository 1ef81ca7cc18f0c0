package main

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func newTopCommand() *cobra.Command {
	command := &cobra.Command{Use: "top", Short: "Show the clients, keys or allocations with the most traffic", Args: cobra.NoArgs}
	by := command.Flags().String("by", string(client.ByClient), "count by this `field`: allocation, key or client")
	period := command.Flags().Duration("duration", 5*time.Second, "measure for this long, up to a minute")
	limit := command.Flags().Uint("limit", 20, fmt.Sprintf("show this `number` of rows, up to %d", api.MaxTrafficRows))
	_ = command.RegisterFlagCompletionFunc("by", cobra.FixedCompletions(
		[]string{string(client.ByAllocation), string(client.ByKey), string(client.ByClient)}, cobra.ShellCompDirectiveNoFileComp))
	command.RunE = func(command *cobra.Command, _ []string) error {
		return useClient(command, func(connection *client.Client) error {
			traffic, err := connection.MeasureTraffic(command.Context(), client.Grouping(*by), *period)
			if err != nil {
				return err
			}
			traffic.Rows = traffic.Rows[:min(uint(len(traffic.Rows)), *limit)]
			warnOfUnreported(command, traffic.Unreported)
			return printResult(command, traffic, func(output io.Writer) {
				fmt.Fprintln(output, "ALLOCATION\tKEY\tHOST\tREQUESTS/S\tBYTES/S\tCONCURRENCY")
				for _, row := range traffic.Rows {
					fmt.Fprintf(output, "%s\t%s\t%s\t%.0f\t%s\t%.2f\n", cmp.Or(escapeText(row.Allocation), "-"), formatKey(row.KeyID, row.KeyName),
						cmp.Or(escapeText(row.Host), "-"), row.RequestRate, formatSize(int64(row.ByteRate)), row.Concurrency)
				}
			})
		})
	}
	return command
}

func warnOfUnreported(command *cobra.Command, names []string) {
	if len(names) > 0 {
		command.PrintErrf("warning: the result lacks the reports of %s\n", escapeText(api.FormatNames(names)))
	}
}

func formatKey(id, name string) string {
	if name == "" {
		return cmp.Or(escapeText(id), "-")
	}
	return escapeText(name + " (" + id + ")")
}

func newClientsCommand() *cobra.Command {
	return newParentCommand("clients", "Show the connected mounts, commands and Go clients",
		&cobra.Command{Use: "list", Short: "List the clients with their hosts, keys and latencies", Args: cobra.NoArgs, RunE: listClients})
}

func listClients(command *cobra.Command, _ []string) error {
	formatSeconds := func(seconds float32) string {
		if seconds == 0 {
			return "-"
		}
		return fmt.Sprintf("%.1f ms", 1000*seconds)
	}
	return useClient(command, func(connection *client.Client) error {
		list, err := connection.ListClients(command.Context())
		if err != nil {
			return err
		}
		warnOfUnreported(command, list.Unreported)
		return printResult(command, list, func(output io.Writer) {
			fmt.Fprintln(output, "HOST\tADDRESS\tKEY\tRELEASE\tOPEN P99\tSAVE P99")
			for _, info := range list.Clients {
				fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\n", cmp.Or(escapeText(info.HostName), "-"), escapeText(info.Address),
					formatKey(info.KeyID, info.KeyName), escapeText(info.Release), formatSeconds(info.OpenP99), formatSeconds(info.SaveP99))
			}
		})
	})
}
