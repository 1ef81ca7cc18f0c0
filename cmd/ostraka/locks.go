package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

func newLocksCommand() *cobra.Command {
	return &cobra.Command{
		Use: "locks ALLOCATION", Short: "List the file locks of an allocation, with their holders",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeArguments(completeAllocation),
		RunE: func(command *cobra.Command, arguments []string) error {
			return useAllocation(command, arguments[0], func(allocation *client.Allocation) error {
				return printSequence(command, allocation.ListLocks(command.Context()), writeLock)
			})
		},
	}
}

func writeLock(output io.Writer, lock client.LockInfo) {
	kind, extent, state := "exclusive", "whole file", "renewed"
	if lock.Shared {
		kind = "shared"
	}
	if r := lock.Range; r != nil && r.Length == 0 {
		extent = fmt.Sprintf("bytes from %d", r.Offset)
	} else if r != nil {
		extent = fmt.Sprintf("bytes %d-%d", r.Offset, r.Offset+r.Length-1)
	}
	if lock.Expired {
		state = "expired, last renewed"
	}
	fmt.Fprintf(output, "%s: %s, %s, held by %s on %s, process %d, %s %s\n", escapeText(lock.Path), kind, extent,
		escapeText(cmp.Or(lock.AuthorName, lock.Author)), escapeText(lock.Host), lock.ProcessID, state, formatTime(lock.RenewedAt))
}
