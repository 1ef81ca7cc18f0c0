package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

const reconnectInterval = 200 * time.Millisecond

func newStatusCommand() *cobra.Command {
	var mustBeHealthy bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the cluster, from new reports of all nodes",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			command.SetContext(ctx)
			fetch := fetchStatus
			if mustBeHealthy {
				fetch = waitUntilHealthy
			}
			status, err := fetch(command)
			if status == nil {
				return err
			}
			return errors.Join(err, printResult(command, status, func(output io.Writer) { writeStatus(output, status) }))
		},
	}
	command.Flags().BoolVar(&mustBeHealthy, "wait-healthy", false, "wait until every process is up and every file has all its fragments")
	command.Flags().DurationVar(&timeout, "timeout", time.Minute, "fail after this time")
	return command
}

func fetchStatus(command *cobra.Command) (status *client.Status, err error) {
	err = useClient(command, func(connection *client.Client) error {
		status, err = connection.GetStatus(command.Context())
		return err
	})
	return status, err
}

// waitUntilHealthy also waits for controllers that are down. At the timeout, it returns the last status, if any, with an error.
func waitUntilHealthy(command *cobra.Command) (last *client.Status, _ error) {
	ctx := command.Context()
	for {
		err := useClient(command, func(connection *client.Client) (err error) {
			last, err = connection.WaitUntilHealthy(ctx)
			return err
		})
		switch {
		case err == nil:
			return last, nil
		case ctx.Err() != nil && last != nil:
			return last, fmt.Errorf("the cluster is still %s after --timeout %s", last.Health, command.Flag("timeout").Value)
		case !errors.Is(err, client.ErrUnavailable):
			return nil, err
		}
		select {
		case <-time.After(reconnectInterval):
		case <-ctx.Done():
			return nil, err
		}
	}
}

func describeTolerableLosses(status *client.Status) string {
	switch {
	case status.Health != client.HealthUnavailable:
		return fmt.Sprintf("every allocation stays readable after %d, and writable after %d",
			status.TolerableLosses, status.TolerableWriteLosses)
	case status.TolerableLosses > 0:
		return fmt.Sprintf("every allocation stays readable after %d, but saves already fail", status.TolerableLosses)
	default:
		return "none, and saves already fail"
	}
}

func writeStatus(output io.Writer, status *client.Status) {
	fmt.Fprintf(output, "health:\t%s\n", status.Health)
	for _, finding := range status.Findings {
		label := "cause"
		if finding.IsNotice() {
			label = "notice"
		}
		fmt.Fprintf(output, "%s:\t%s\n", label, escapeText(finding.String()))
	}
	writeUnrebuildableFiles(output, status.UnrebuildableFiles)
	if status.LostFiles+status.LostEarlierVersions > 0 {
		fmt.Fprintf(output, "lost:\t%d current files, snapshot files or upload parts, %d earlier versions\n",
			status.LostFiles, status.LostEarlierVersions)
	}
	if status.IsRepairPaused {
		fmt.Fprintf(output, "repair:\t%s\n", pausedDescription)
	}
	fmt.Fprintf(output, "nodes:\t%d of %d up\n", status.NodesUp, status.NodesTotal)
	if len(status.DownNodes) > 0 {
		fmt.Fprintf(output, "down:\t%s\n", escapeText(strings.Join(status.DownNodes, " ")))
	}
	if len(status.SlowNodes) > 0 {
		fmt.Fprintf(output, "slow:\t%s\n", escapeText(strings.Join(status.SlowNodes, " ")))
	}
	fmt.Fprintf(output, "gateways:\t%d of %d up\n", status.GatewaysUp, status.GatewaysTotal)
	controllersUp := slices.DeleteFunc(slices.Clone(status.Controllers), func(c client.ControllerStatus) bool { return !c.Up })
	fmt.Fprintf(output, "controllers:\t%d of %d up\n", len(controllersUp), len(status.Controllers))
	fmt.Fprintf(output, "cluster version:\t%d\n", status.ClusterVersion)
	for _, count := range status.Builds {
		fmt.Fprintf(output, "release:\t%s on %d controllers, %d nodes and %d gateways\n",
			escapeText(count.String()), count.Controllers, count.Nodes, count.Gateways)
	}
	fmt.Fprintf(output, "allocations:\t%d (%d lagging, %d unavailable)\n",
		status.Allocations, status.LaggingAllocations, status.UnavailableAllocations)
	fmt.Fprintf(output, "missing fragments:\t%d\n", status.MissingFragments)
	fmt.Fprintf(output, "further losses:\t%s\n", describeTolerableLosses(status))
	if status.MovingGroups > 0 {
		fmt.Fprintf(output, "moving:\t%d of %d groups\n", status.MovingGroups, status.Groups)
	}
	fmt.Fprintf(output, "space:\t%s of %s used\n", humanize.IBytes(uint64(status.UsedBytes)), humanize.IBytes(uint64(status.CapacityBytes)))
	if status.MaxMembersPerDomain > 0 {
		fmt.Fprintf(output, "failure domains:\tone holds up to %d of an allocation's 10 members\n", status.MaxMembersPerDomain)
	}
	if domain := status.WorstDomain; domain.Name != "" {
		fmt.Fprintf(output, "worst domain:\tlosing %s would leave up to %d allocations unwritable, and %d unreadable\n",
			escapeText(domain.Name), domain.UnwritableAllocations, domain.UnreadableAllocations)
	}
}
