package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

const scrubPollInterval = 500 * time.Millisecond

func newScrubCommand() *cobra.Command {
	var mustWait bool
	command := &cobra.Command{
		Use:   "scrub",
		Short: "Verify every stored fragment now, and replace the damaged ones",
		Long: "Verify every stored fragment now, and replace the damaged ones. 'ostraka repair status' shows the progress.\n" +
			"With --wait, the exit code is 1 if a fragment cannot be rebuilt, a node is down or cannot open its files, or repair is paused.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return useClient(command, func(connection *client.Client) error {
				if err := connection.StartScrub(command.Context()); err != nil || !mustWait {
					return err
				}
				status, err := pollUntil(command.Context(), scrubPollInterval, connection.GetRepairStatus, func(status *client.RepairStatus) bool {
					return status.Scrub.PendingNodes == 0 || status.IsPaused
				})
				if err != nil {
					return err
				}
				return errors.Join(printResult(command, status, func(output io.Writer) { writeRepairStatus(output, status) }), checkScrubResult(status))
			})
		},
	}
	command.Flags().BoolVar(&mustWait, "wait", false, "return once every node has finished, and has replaced what it can")
	return command
}

func checkScrubResult(status *client.RepairStatus) error {
	switch {
	case len(status.UnrebuildableFiles) > 0:
		return fmt.Errorf("files that cannot be rebuilt: %d", len(status.UnrebuildableFiles))
	case status.Scrub.PendingNodes > 0:
		return errors.New("repair is " + pausedDescription)
	case len(status.DownNodes) > 0:
		return fmt.Errorf("these nodes are down, and scrub when they return: %s", strings.Join(status.DownNodes, " "))
	case len(status.NodesWithMissingFiles) > 0:
		return fmt.Errorf("these nodes have deleted or inaccessible files: %s", strings.Join(status.NodesWithMissingFiles, " "))
	case status.Scrub.UnreplacedFragments > 0:
		return fmt.Errorf("fragments that could not be replaced: %d; `ostraka status` names the cause", status.Scrub.UnreplacedFragments)
	default:
		return nil
	}
}
