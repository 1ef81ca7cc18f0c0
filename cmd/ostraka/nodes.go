package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

const (
	drainPollInterval = 250 * time.Millisecond
	// livenessTimeout exceeds the time for which the controllers count a silent node as up.
	livenessTimeout = 10 * time.Second
)

func newNodesCommand() *cobra.Command {
	return newParentCommand("nodes", "List, maintain, drain and remove storage nodes",
		&cobra.Command{Use: "list", Short: "List the nodes and their shares of the data", Args: cobra.NoArgs, RunE: listNodes},
		newNodesOKToStopCommand(), newNodesMaintenanceCommand(), newNodesDrainCommand(), newNodesRemoveCommand())
}

func listNodes(command *cobra.Command, _ []string) error {
	return useClient(command, func(connection *client.Client) error {
		nodes, err := connection.ListNodes(command.Context())
		if err != nil {
			return err
		}
		// Comparing lengths first puts node-9 before node-10.
		slices.SortStableFunc(nodes, func(a, b client.Node) int {
			return cmp.Or(cmp.Compare(a.FailureDomain, b.FailureDomain), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
		})
		return printResult(command, nodes, func(output io.Writer) {
			fmt.Fprintln(output, "NAME\tSTATE\tADDRESS\tDOMAIN\tCAPACITY\tALLOCATIONS\tGROUPS\tINCOMING\tFORMER\tUSED\tAVAILABLE\tRELEASE\tWIRE")
			for _, node := range nodes {
				fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%d\t%d\t%d\t%d\t%s\t%s\t%s\n", escapeText(node.Name), formatNodeState(&node),
					escapeText(node.Address), escapeText(node.FailureDomain), formatSize(node.CapacityBytes),
					node.Allocations, node.Groups, node.IncomingGroups, node.FormerGroups,
					formatSize(node.UsedBytes), formatSize(node.AvailableBytes), formatBuildColumns(node.Build))
			}
		})
	})
}

func formatLiveness(isUp bool) string {
	if isUp {
		return "up"
	}
	return "down"
}

func formatNodeState(node *client.Node) string {
	liveness := formatLiveness(node.Up)
	if !node.MaintenanceUntil.IsZero() {
		liveness += ",maintenance"
	}
	switch {
	case node.State == client.NodeActive:
		return liveness
	case node.State == client.NodeDraining && node.IsEmpty():
		return liveness + ",drained"
	default:
		return liveness + "," + string(node.State)
	}
}

func newNodesDrainCommand() *cobra.Command {
	var mustWait, isCanceled bool
	command := &cobra.Command{
		Use:   "drain NAME...",
		Short: "Copy the data of nodes to the others, with full redundancy throughout",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			return useClient(command, func(connection *client.Client) error {
				update := connection.DrainNode
				if isCanceled {
					update = connection.CancelDrain
				}
				for _, name := range names {
					if err := update(command.Context(), name); err != nil {
						return err
					}
				}
				if !mustWait {
					return nil
				}
				return waitForNodes(command, connection, names)
			})
		},
	}
	command.Flags().BoolVar(&mustWait, "wait", false, "return once no group needs the nodes, and print what the drain waits for")
	command.Flags().BoolVar(&isCanceled, "cancel", false, "end the drain; the nodes take their share again")
	command.MarkFlagsMutuallyExclusive("wait", "cancel")
	return command
}

// waitForNodes polls until each named node is empty or removed.
func waitForNodes(command *cobra.Command, connection *client.Client, names []string) error {
	isPending := func(node client.Node) bool {
		return slices.Contains(names, node.Name) && node.State != client.NodeRemoved && !node.IsEmpty()
	}
	progress := &drainProgress{command: command, connection: connection, names: names, queriedAt: time.Now()}
	_, err := pollUntil(command.Context(), drainPollInterval, connection.ListNodes, func(nodes []client.Node) bool {
		if !slices.ContainsFunc(nodes, isPending) {
			return true
		}
		progress.printChanges()
		return false
	})
	return err
}

func newNodesRemoveCommand() *cobra.Command {
	var isForced, isUnlisted bool
	command := &cobra.Command{
		Use:   "remove NAME...",
		Short: "Permanently remove nodes, and revoke their certificates",
		Long: "Permanently remove nodes, and revoke their certificates. A running node is drained first, and the command waits for that.\n" +
			"The data of a node that is down is rebuilt from the other nodes.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			if isUnlisted && !isForced {
				return newUsageError("--unlisted needs --force")
			}
			return useClient(command, func(connection *client.Client) error {
				if isUnlisted {
					return removeUnlistedNodes(command.Context(), connection, names)
				}
				if isForced {
					return removeNodes(command.Context(), connection, names, true)
				}
				return drainAndRemoveNodes(command, connection, names)
			})
		},
	}
	command.Flags().BoolVar(&isForced, "force", false,
		"declare the nodes lost, even if they have the last copy of some data, or the controllers wait for them")
	command.Flags().BoolVar(&isUnlisted, "unlisted", false, "the nodes are among those that a recovery expects, and cannot list")
	return command
}

func removeUnlistedNodes(ctx context.Context, connection *client.Client, names []string) error {
	for _, name := range names {
		if err := connection.RemoveUnlistedNode(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

func removeNodes(ctx context.Context, connection *client.Client, names []string, isForced bool) error {
	for _, name := range names {
		if err := connection.RemoveNode(ctx, name, isForced); err != nil {
			return err
		}
	}
	return nil
}

// drainAndRemoveNodes completes each drain that it has begun, because a node that goes down meanwhile may only be restarting.
func drainAndRemoveNodes(command *cobra.Command, connection *client.Client, names []string) error {
	ctx := command.Context()
	running, err := listRunningMembers(ctx, connection, names)
	if err != nil {
		return err
	}
	var draining []string
	for _, node := range running {
		if err := connection.DrainNode(ctx, node.Name); err != nil {
			return err
		}
		command.PrintErrf("draining %s, which has %d allocations\n", escapeText(node.Name), node.Allocations)
		draining = append(draining, node.Name)
	}
	// The others go first, because a handover needs the votes of their replacements.
	others := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(draining, name) })
	if err := removeNodes(ctx, connection, others, false); err != nil {
		return err
	}
	if err := waitForNodes(command, connection, draining); err != nil {
		return err
	}
	return removeNodes(ctx, connection, draining, false)
}

// listRunningMembers returns the named nodes that send heartbeats and are in a group.
// One that is up and has not reported is slow or has just stopped, which only its further heartbeats show.
func listRunningMembers(ctx context.Context, connection *client.Client, names []string) ([]client.Node, error) {
	status, err := connection.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	listUpMembers := func(ctx context.Context) ([]client.Node, error) {
		nodes, err := connection.ListNodes(ctx)
		return slices.DeleteFunc(nodes, func(node client.Node) bool {
			return !slices.Contains(names, node.Name) || !node.Up || node.IsEmpty()
		}), err
	}
	isSilent := func(node client.Node) bool { return slices.Contains(status.DownNodes, node.Name) }
	deadline := time.Now().Add(livenessTimeout)
	return pollUntil(ctx, drainPollInterval, listUpMembers, func(nodes []client.Node) bool {
		return !slices.ContainsFunc(nodes, isSilent) || time.Now().After(deadline)
	})
}
