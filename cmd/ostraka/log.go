package main

import (
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
)

func newLogCommand() *cobra.Command {
	var limit uint
	var selector versionSelector
	command := &cobra.Command{
		Use:   "log ALLOCATION[/PATH]",
		Short: "Show the hash-linked history, newest first",
		Long: `Show the hash-linked history, newest first. A change that was undone appears as a "rollback" record.
With a PATH, only the changes that may affect that file or directory are shown, without its locks.`,
		ValidArgsFunction: completeArguments(completeRemote),
		Args:              cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return selector.useRemote(command, arguments[0], func(allocation *client.Allocation, path string) error {
				records := allocation.Log(command.Context())
				if path != "" {
					records = filterRecords(records, path)
				}
				return printSequence(command, limitSequence(records, limit), writeLogRecord)
			})
		},
	}
	command.Flags().UintVarP(&limit, "limit", "n", 0, "show only the newest `N` versions")
	selector.addFlags(command, "at", "start at")
	return command
}

// filterRecords keeps the changes that may affect the file or directory path. That includes each rollback, which names no paths.
func filterRecords(records iter.Seq2[client.LogRecord, error], path string) iter.Seq2[client.LogRecord, error] {
	return func(yield func(client.LogRecord, error) bool) {
		for record, err := range records {
			for index := range record.Operations {
				operation := &record.Operations[index]
				operation.Changes = slices.DeleteFunc(operation.Changes, func(change client.LogChange) bool { return !affectsPath(change, path) })
			}
			record.Operations = slices.DeleteFunc(record.Operations, func(operation client.LogOperation) bool { return len(operation.Changes) == 0 })
			if (err != nil || len(record.Operations)+len(record.RolledBack) > 0) && !yield(record, err) {
				return
			}
		}
	}
}

func affectsPath(change client.LogChange, path string) bool {
	if change.Kind == "set-lock" {
		return false // The renewals of a lock would outnumber the saves.
	}
	prefix := storedtree.MakePrefix(path)
	matches := func(changed string) bool {
		return isWithinPath(changed, path) || (isPrefixChange(change) && strings.HasPrefix(prefix, changed))
	}
	return matches(change.Path) || (strings.HasPrefix(change.Kind, "rename") && matches(change.Source))
}

func isPrefixChange(change client.LogChange) bool { return strings.HasSuffix(change.Kind, "-prefix") }

// limitSequence ends items after limit elements, unless limit is 0.
func limitSequence[T any](items iter.Seq2[T, error], limit uint) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		count := uint(0)
		for item, err := range items {
			count++
			if !yield(item, err) || count == limit {
				return
			}
		}
	}
}

func writeLogRecord(output io.Writer, record client.LogRecord) {
	fmt.Fprintf(output, "version %d  %s  parent %s  %s\n",
		record.Version, abbreviateHash(record.Hash), abbreviateHash(record.ParentHash), formatVersionTime(record.Time))
	if len(record.RolledBack) > 0 {
		fmt.Fprintf(output, "    rollback of batch %s\n", strings.Join(record.RolledBack, ", "))
	}
	for _, operation := range record.Operations {
		author := operation.Author
		if operation.AuthorName != "" {
			author = fmt.Sprintf("%s (%s)", operation.AuthorName, operation.Author)
		}
		for _, change := range operation.Changes {
			description := describeChange(change)
			if isPrefixChange(change) {
				description += fmt.Sprintf(" (%d files)", operation.FileCount)
			}
			line := fmt.Sprintf("%s  [%s, by %s]", description, operation.Result, author)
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
	if change.Snapshot != "" {
		words = append(words, change.Snapshot)
	}
	if change.SourceVersion != nil {
		words = append(words, fmt.Sprint("from version ", *change.SourceVersion))
	}
	if change.Size > 0 {
		words = append(words, fmt.Sprintf("(%d bytes)", change.Size))
	}
	if change.ToVersion != nil {
		words = append(words, fmt.Sprint("to version ", *change.ToVersion))
	}
	if settings := change.Settings; settings != nil {
		words = appendSetting(words, "last-writer-wins", settings.LastWriterWins)
		words = appendSetting(words, "quota", settings.QuotaBytes)
		words = appendSetting(words, "retention", (*retentionValue)(settings.Retention))
		words = appendSetting(words, "read-only", settings.ReadOnly)
		words = appendSetting(words, scheduleFlag, (*scheduleValue)(settings.SnapshotSchedule))
	}
	return strings.Join(words, " ")
}

func appendSetting[T any](words []string, name string, value *T) []string {
	if value == nil {
		return words
	}
	return append(words, fmt.Sprintf("%s=%v", name, *value))
}
