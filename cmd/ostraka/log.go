package main

import (
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
	"github.com/picoleta/ostraka/internal/posixattr"
)

func newLogCommand() *cobra.Command {
	var limit uint
	var options client.LogPathsOptions
	var selector versionSelector
	command := &cobra.Command{
		Use:   "log ALLOCATION[/PATH]",
		Short: "Show the hash-linked history, newest first",
		Long: `Show the hash-linked history, newest first. A change that was undone appears as a "rollback" record.
With a PATH, only the changes that may affect that file or directory are shown, without its locks.
Before the allocation's newest 10,000 changes, only the versions that changed one of its files are read, unless --full is set.`,
		ValidArgsFunction: completeArguments(completeRemote),
		Args:              cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return selector.useRemote(command, arguments[0], func(allocation *client.Allocation, path string) error {
				records := allocation.Log(command.Context())
				if path != "" {
					records = allocation.LogPaths(command.Context(), listStoredForms(path), options)
				}
				return printSequence(command, limitSequence(records, limit), writeLogRecord)
			})
		},
	}
	command.Flags().UintVarP(&limit, "limit", "n", 0, "show only the newest `N` versions")
	command.Flags().BoolVar(&options.Full, "full", false, "with a PATH, read the whole history for older refused writes and rollbacks")
	selector.addFlags(command, "at", "start at")
	return command
}

// listStoredForms returns the paths that the file, link or directory path may have.
func listStoredForms(path string) []string {
	if storedtree.IsDirectoryPath(path) {
		return []string{path}
	}
	return []string{path, path + posixattr.LinkSuffix, storedtree.MakePrefix(path)}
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
