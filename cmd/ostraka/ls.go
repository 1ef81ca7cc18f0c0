package main

import (
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
)

func newListCommand() *cobra.Command {
	var isRecursive bool
	var selector versionSelector
	command := &cobra.Command{
		Use:               "ls [-r] [REMOTE]",
		Short:             "List files, or the allocations if REMOTE is omitted",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeArguments(completeRemote),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 && selector.isSet() {
				return newUsageError("a version belongs to one allocation; give REMOTE")
			}
			if len(arguments) == 0 {
				return listAllocations(command, nil)
			}
			delimiter := "/"
			if isRecursive {
				delimiter = ""
			}
			return selector.useRemote(command, arguments[0], func(allocation *client.Allocation, path string) error {
				entries := storedtree.ListPath(command.Context(), allocation, path, delimiter)
				return printSequence(command, hideMarkers(entries, storedtree.MakePrefix(path)), writeEntry)
			})
		},
	}
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "list the files of subdirectories too")
	selector.addFlags(command, "at", "list")
	return command
}

// hideMarkers drops the markers of the listed directory, and of directories that are visible through their content.
func hideMarkers(entries iter.Seq2[client.Entry, error], prefix string) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		var marker *client.Entry
		for entry, err := range entries {
			if marker != nil && !strings.HasPrefix(entry.Path, marker.Path) && !yield(*marker, nil) {
				return
			}
			marker = nil
			if entry.IsPrefix || !storedtree.IsDirectoryMarker(&entry.FileInfo) {
				if !yield(entry, err) {
					return
				}
			} else if entry.Path != prefix {
				marker = &client.Entry{FileInfo: client.FileInfo{Path: entry.Path}, IsPrefix: true}
			}
		}
		if marker != nil {
			yield(*marker, nil)
		}
	}
}

func writeEntry(output io.Writer, entry client.Entry) {
	if entry.IsPrefix {
		fmt.Fprintf(output, "%19s %12s  %s\n", "", "-", escapeText(entry.Path))
		return
	}
	fmt.Fprintf(output, "%19s %12d  %s\n", formatTime(entry.ModTime), entry.Size, escapeText(entry.Path))
}
