package main

import (
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

const pausedDescription = "paused; continue with `ostraka repair resume`"

func newRepairCommand() *cobra.Command {
	return newParentCommand("repair", "Show, pause and resume background repair",
		&cobra.Command{Use: "status", Short: "Show the backlog and the estimated time", Args: cobra.NoArgs, RunE: showRepairStatus},
		newRepairPauseCommand("pause", "Stop background repair and scrub on all nodes, until `repair resume`", true),
		newRepairPauseCommand("resume", "Continue background repair and scrub", false))
}

func newRepairPauseCommand(name, description string, isPaused bool) *cobra.Command {
	return &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		return useClient(command, func(connection *client.Client) error { return connection.SetRepairPaused(command.Context(), isPaused) })
	}}
}

func showRepairStatus(command *cobra.Command, _ []string) error {
	return useClient(command, func(connection *client.Client) error {
		status, err := connection.GetRepairStatus(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, status, func(output io.Writer) { writeRepairStatus(output, status) })
	})
}

func writeRepairStatus(output io.Writer, status *client.RepairStatus) {
	state := "idle"
	switch {
	case status.IsPaused:
		state = pausedDescription
	case status.CountItems() > 0:
		state = "running"
	case len(status.DownNodes) > 0:
		state = "unknown, because some nodes are not counted"
	}
	fmt.Fprintf(output, "repair:\t%s\n", state)
	fmt.Fprintf(output, "backlog:\t%d lagging allocations, %d joining allocations, %d missing fragments\n",
		status.LaggingAllocations, status.JoiningAllocations, status.MissingFragments)
	if status.EstimatedSeconds == nil {
		fmt.Fprintln(output, "estimated time:\tunknown, because a node makes no progress")
	} else {
		fmt.Fprintf(output, "estimated time:\t%s\n", time.Duration(math.Ceil(*status.EstimatedSeconds))*time.Second)
	}
	fmt.Fprintf(output, "scrub:\t%d nodes pending, %d fragments checked, %d damaged\n",
		status.Scrub.PendingNodes, status.Scrub.CheckedFragments, status.Scrub.DamagedFragments)
	writeUnrebuildableFiles(output, status.UnrebuildableFiles)
	if len(status.DownNodes) > 0 {
		fmt.Fprintf(output, "not counted:\t%s\n", escapeText(strings.Join(status.DownNodes, " ")))
	}
	if len(status.Nodes) > 0 {
		fmt.Fprintln(output, "\nNODE\tLAGGING\tJOINING\tFRAGMENTS\tITEMS/S\tTHROTTLE")
	}
	for _, node := range status.Nodes {
		throttle := "none"
		if node.ThrottleShare > 0 {
			throttle = fmt.Sprintf("%.0f%% of a core", 100*node.ThrottleShare)
		}
		fmt.Fprintf(output, "%s\t%d\t%d\t%d\t%.0f\t%s\n", escapeText(node.Node), node.LaggingAllocations,
			node.JoiningAllocations, node.MissingFragments, node.ItemsPerSecond, throttle)
	}
}

func writeUnrebuildableFiles(output io.Writer, files []client.UnrebuildableFile) {
	for _, file := range files {
		fmt.Fprintf(output, "cannot rebuild:\t%s (%s)\n", escapeText(file.Allocation+"/"+file.Path), escapeText(file.Kind))
	}
}
