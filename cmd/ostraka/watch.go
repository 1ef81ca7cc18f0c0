package main

import (
	"fmt"
	"iter"
	"strings"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "watch ALLOCATION[/PREFIX]", Short: "Print each change as it is committed",
		Long: `Print one JSON object on each line for every committed change of a path that starts with PREFIX, once and in order.
The command waits through outages, and runs until it is interrupted.
To resume, pass --since with the position of the last line that has "last_of_version": true.`,
		Example: "  ostraka watch film/frames/\n  ostraka watch film --since 41@1.1.7",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: completeArguments(completeRemote),
		RunE: func(command *cobra.Command, arguments []string) error {
			return useRemote(command, arguments[0], func(allocation *client.Allocation, prefix string) error {
				if position := command.Flag("since").Value.String(); strings.Contains(position, "@") {
					command.PrintErrf("watching the changes after position %s\n", escapeText(position))
					return printEvents(command, allocation.ResumeWatch(command.Context(), prefix, position))
				}
				sinceVersion, err := resolveVersionFlag(command, "since", allocation)
				if err != nil {
					return err
				}
				command.PrintErrf("watching the changes after version %d\n", sinceVersion)
				return printEvents(command, allocation.Watch(command.Context(), prefix, sinceVersion))
			})
		},
	}
	command.Flags().String("since", "", "start after this `position`, version or snapshot (default: the current version)")
	return command
}

func printEvents(command *cobra.Command, events iter.Seq2[client.Event, error]) error {
	for event, err := range events {
		var encoded []byte
		if err == nil {
			encoded, err = marshalJSON(event)
		}
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), escapeText(string(encoded)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
