package main

import (
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

func newRecoveryCommands() []*cobra.Command {
	return []*cobra.Command{
		{
			Use: "backup FILE", Short: "Write the controllers' state, with every key's secret, to a file that only you can read",
			Args: cobra.ExactArgs(1), RunE: backUpControllers,
		},
		newDiscardGroupCommand(),
	}
}

func newDiscardGroupCommand() *cobra.Command {
	const risk = "the data cannot be recovered afterwards"
	var isForced bool
	command := &cobra.Command{
		Use: "discard-group ID NODE...", Short: "Erase these nodes' data of a group that the status names as unknown or conflicting",
		Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if !isForced {
				return newUsageError("--force is required, because %s", risk)
			}
			return discardGroup(command, arguments)
		},
	}
	command.Flags().BoolVar(&isForced, forceFlag, false, "accept that "+risk)
	return command
}

func backUpControllers(command *cobra.Command, arguments []string) error {
	path := arguments[0]
	if path == "" || path == "-" {
		return newUsageError("FILE is %q, expected the path of a file", path)
	}
	return useClient(command, func(connection *client.Client) error {
		if err := connection.BackUpControllers(command.Context(), path); err != nil {
			return err
		}
		return printResult(command, map[string]string{"file": path}, func(output io.Writer) {
			fmt.Fprintf(output, "wrote %s; it holds every access key\n", escapeText(path))
		})
	})
}

func discardGroup(command *cobra.Command, arguments []string) error {
	id, err := strconv.ParseUint(arguments[0], 10, 32)
	if err != nil {
		return newUsageError("group ID %q is not a number", arguments[0])
	}
	return useClient(command, func(connection *client.Client) error {
		return connection.DiscardGroup(command.Context(), client.GroupID(id), arguments[1:]...)
	})
}

func newAllocationAdoptCommand() *cobra.Command {
	return &cobra.Command{
		Use: "adopt PROVISIONAL_NAME NAME", Short: "Name an allocation that was recovered without its name", Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return useClient(command, func(connection *client.Client) error {
				return connection.AdoptAllocation(command.Context(), arguments[0], arguments[1])
			})
		},
	}
}
