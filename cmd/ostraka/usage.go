package main

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"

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

// pathUsage sums the files at or below a path.
type pathUsage struct {
	Path      string `json:"path"`
	FileCount int64  `json:"files"`
	ByteCount int64  `json:"bytes"`
	// Directories has the immediate subdirectories, the largest first.
	Directories []*pathUsage `json:"directories,omitempty"`
}

func (u *pathUsage) addFile(info *client.FileInfo) {
	if !storedtree.IsDirectoryMarker(info) {
		u.FileCount++
		u.ByteCount += info.Size
	}
}

// sumUsage takes the recursive listing of path, in which the files of each directory are adjacent.
func sumUsage(entries iter.Seq2[client.Entry, error], path string) (*pathUsage, error) {
	total, prefix, directory := &pathUsage{Path: path}, storedtree.MakePrefix(path), &pathUsage{}
	for entry, err := range entries {
		if err != nil {
			return nil, err
		}
		total.addFile(&entry.FileInfo)
		relativePath, isBelow := strings.CutPrefix(entry.Path, prefix)
		name, _, isInDirectory := strings.Cut(relativePath, "/")
		if !isBelow || !isInDirectory {
			continue
		}
		if directoryPath := prefix + name + "/"; directory.Path != directoryPath {
			directory = &pathUsage{Path: directoryPath}
			total.Directories = append(total.Directories, directory)
		}
		directory.addFile(&entry.FileInfo)
	}
	slices.SortStableFunc(total.Directories, func(a, b *pathUsage) int { return cmp.Compare(b.ByteCount, a.ByteCount) })
	return total, nil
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
				total, err := sumUsage(storedtree.ListPath(command.Context(), allocation, path, ""), path)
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
