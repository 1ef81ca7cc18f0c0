package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// addNodeSelection makes command take --failure-domain and the names of nodes, and calls run with them.
func addNodeSelection(command *cobra.Command, run func(*client.Client, client.NodeSelection) error) *cobra.Command {
	var domain string
	command.Flags().StringVar(&domain, "failure-domain", "", "select all nodes of the failure domain with this `name`")
	_ = command.RegisterFlagCompletionFunc("failure-domain", completeNodeField(func(node client.Node) string { return node.FailureDomain }))
	command.ValidArgsFunction = completeNodeField(func(node client.Node) string { return node.Name })
	command.RunE = func(command *cobra.Command, names []string) error {
		if domain == "" && len(names) == 0 {
			return newUsageError("expected --failure-domain, or the names of nodes")
		}
		return useClient(command, func(connection *client.Client) error {
			return run(connection, client.NodeSelection{FailureDomain: domain, Names: names})
		})
	}
	return command
}

func completeNodeField(getField func(client.Node) string) cobra.CompletionFunc {
	listValues := func(connection *client.Client, ctx context.Context) iter.Seq2[string, error] {
		return func(yield func(string, error) bool) {
			nodes, _ := connection.ListNodes(ctx)
			isListed := map[string]bool{}
			for _, node := range nodes {
				if value := getField(node); !isListed[value] && !yield(value, nil) {
					return
				}
				isListed[getField(node)] = true
			}
		}
	}
	return func(command *cobra.Command, _ []string, partial string) ([]string, cobra.ShellCompDirective) {
		return completeNames(command, partial, listValues, func(value string) []string { return []string{value} })
	}
}

func newNodesOKToStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ok-to-stop [NAME...]",
		Short: "Fail unless every group keeps 8 complete members without the nodes",
	}
	return addNodeSelection(command, func(connection *client.Client, selection client.NodeSelection) error {
		check, err := connection.CheckStop(command.Context(), selection)
		if err != nil {
			return err
		}
		err = printResult(command, check, func(output io.Writer) {
			if check.IsSafe {
				fmt.Fprintf(output, "ok to stop %s\n", escapeText(api.FormatNames(check.Nodes)))
			}
		})
		if err == nil && !check.IsSafe {
			return errors.New("not ok to stop: " + api.DescribeUnsafeStop(check))
		}
		return err
	})
}

func newNodesMaintenanceCommand() *cobra.Command {
	var period time.Duration
	command := &cobra.Command{
		Use:     "maintenance [NAME...]",
		Short:   "Keep nodes from being replaced while they are stopped on purpose",
		Example: "  ostraka nodes maintenance --failure-domain rack-7 --for 4h",
	}
	command.Flags().Func("for", "suspend the replacement for this `duration` from now, such as 4h or 2d", func(text string) error {
		var isValid bool
		if period, isValid = parseDuration(text); !isValid || period <= 0 {
			return errors.New("expected a positive duration such as 4h or 2d")
		}
		return nil
	})
	isEnd := command.Flags().Bool("end", false, "end the maintenance; a node that has been down for --replace-after is then replaced")
	command.MarkFlagsOneRequired("for", "end")
	command.MarkFlagsMutuallyExclusive("for", "end")
	return addNodeSelection(command, func(connection *client.Client, selection client.NodeSelection) error {
		if period == 0 && !*isEnd {
			return newUsageError("expected --for or --end")
		}
		result, err := connection.SetMaintenance(command.Context(), selection, period)
		if err != nil {
			return err
		}
		return printResult(command, result, func(output io.Writer) {
			if names := escapeText(api.FormatNames(result.Nodes)); *isEnd {
				fmt.Fprintf(output, "ended the maintenance of %s\n", names)
			} else {
				fmt.Fprintf(output, "in maintenance until %s: %s\n", formatTime(result.Until), names)
			}
		})
	})
}
