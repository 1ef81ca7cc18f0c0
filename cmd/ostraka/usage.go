package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
)

func newAllocationListCommand() *cobra.Command {
	var showsUsage bool
	command := &cobra.Command{
		Use: "list", Short: "List the allocations that the key may use", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if showsUsage {
				return listUsage(command)
			}
			return listAllocations(command, nil)
		},
	}
	command.Flags().BoolVar(&showsUsage, "usage", false, "show the size of each allocation, and list the largest first")
	return command
}

func listUsage(command *cobra.Command) error {
	return useClient(command, func(connection *client.Client) error {
		entries, err := connection.ListUsage(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, entries, func(output io.Writer) {
			fmt.Fprintln(output, "NAME\tFILES\tSIZE\tRETAINED\tSTORED\tGROUPS")
			for _, entry := range entries {
				fileCount := unknownCount
				if entry.FileCount >= 0 {
					fileCount = strconv.FormatInt(entry.FileCount, 10)
				}
				fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%d\n", escapeText(entry.Name), fileCount, formatSize(entry.ByteCount),
					formatSize(entry.RetainedBytes), formatSize(entry.StoredBytes), entry.GroupCount)
			}
		})
	})
}

// unknownCount is the text of a negative count.
const unknownCount = "unknown"

func formatSize(byteCount int64) string {
	if byteCount < 0 {
		return unknownCount
	}
	return humanize.IBytes(uint64(byteCount))
}

// sumUsage covers the file at path and the files below it. S3 allows both to exist at once.
func sumUsage(ctx context.Context, allocation *client.Allocation, path string) (total client.DirectoryUsage, err error) {
	// The first entry is the file if there is one, and an error if the path is absent.
	var first client.Entry
	for first, err = range storedtree.ListPath(ctx, allocation, path, "/") {
		break
	}
	if err == nil {
		total, err = allocation.GetDirectoryUsage(ctx, storedtree.MakePrefix(path))
	}
	if total.Path = path; first.Path == path && !storedtree.IsDirectoryPath(path) {
		total.FileCount, total.ByteCount = total.FileCount+1, total.ByteCount+first.Size
	}
	slices.SortStableFunc(total.Directories, func(a, b client.DirectoryUsage) int { return cmp.Compare(b.ByteCount, a.ByteCount) })
	return total, err
}

func newDiskUsageCommand() *cobra.Command {
	var selector versionSelector
	command := &cobra.Command{
		Use:               "du REMOTE",
		Short:             "Sum the sizes of the files in a directory, and in each of its subdirectories",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArguments(completeRemote),
		RunE: func(command *cobra.Command, arguments []string) error {
			return selector.useRemote(command, arguments[0], func(allocation *client.Allocation, path string) error {
				total, err := sumUsage(command.Context(), allocation, path)
				if err != nil {
					return err
				}
				return printResult(command, total, func(output io.Writer) {
					fmt.Fprintln(output, "SIZE\tBYTES\tFILES\tPATH")
					for _, usage := range append(slices.Clip(total.Directories), total) {
						fmt.Fprintf(output, "%s\t%d\t%d\t%s\n", formatSize(usage.ByteCount), usage.ByteCount, usage.FileCount,
							escapeText(allocation.GetName()+"/"+usage.Path))
					}
				})
			})
		},
	}
	selector.addFlags(command, "at", "sum")
	return command
}
