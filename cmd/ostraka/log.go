package main

import (
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

func newLogCommand() *cobra.Command {
	var limit uint
	command := &cobra.Command{
		Use:   "log ALLOCATION",
		Short: "Show the hash-linked history, newest first",
		Long:  `Show the hash-linked history, newest first. A change that was undone appears as a "rollback" record.`,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return useAllocation(command, arguments[0], func(allocation *client.Allocation) error {
				return printSequence(command, limitSequence(allocation.Log(command.Context()), limit), writeLogRecord)
			})
		},
	}
	command.Flags().UintVarP(&limit, "limit", "n", 0, "show only the newest `N` versions")
	return command
}

// limitSequence ends items after limit elements, unless limit is 0.
func limitSequence[T any](items iter.Seq2[T, error], limit uint) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		count := uint(0)
		for item, err := range items {
			if count++; !yield(item, err) || count == limit {
				return
			}
		}
	}
}

func writeLogRecord(output io.Writer, record client.LogRecord) {
	fmt.Fprintf(output, "version %d  %s  parent %s  %s\n", record.Version, abbreviateHash(record.Hash), abbreviateHash(record.ParentHash), formatTime(record.Time))
	if len(record.RolledBack) > 0 {
		fmt.Fprintf(output, "    rollback of batch %s\n", strings.Join(record.RolledBack, ", "))
	}
	for _, operation := range record.Operations {
		for _, change := range operation.Changes {
			line := fmt.Sprintf("%s  [%s, by %s]", describeChange(change), operation.Result, operation.Author)
			fmt.Fprintf(output, "    %s\n", escapeText(line))
		}
	}
}

func describeChange(change client.LogChange) string {
	words := []string{change.Kind}
	if change.Source != "" {
		words = append(words, change.Source, "->")
	}
	if change.Path != "" {
		words = append(words, change.Path)
	}
	if change.Size > 0 {
		words = append(words, fmt.Sprintf("(%d bytes)", change.Size))
	}
	return strings.Join(words, " ")
}
