package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
)

func newGetCommand() *cobra.Command {
	var selector versionSelector
	var options filesync.GetOptions
	command := &cobra.Command{
		Use:   "get [-r] REMOTE LOCAL",
		Short: "Fetch a file or a directory",
		Long: `Fetch a file, to standard output if LOCAL is "-". A LOCAL that is a directory gets the file's name appended.
With -r, one version of the tree under REMOTE is written under the directory LOCAL, with its modification times, permissions,
symbolic links and empty directories. A file appears under its name only when it is complete. Only files that changed in the
allocation since the last get -r or put -r are fetched. A file that also changed locally is named and left as it is,
and the exit code is 3. LOCAL/.ostraka holds the record of the transfers, and a trash with the replaced files.`,
		Example:           "  ostraka get film/shots/scene.blend .\n  ostraka get -r film/renders renders --at-time 2h",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeArguments(completeRemote, completeLocal),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.StartedAt = time.Now()
			local := arguments[1]
			if options.IsRecursive && local == standardStream {
				return newUsageError("-r needs a directory as LOCAL, not standard output")
			}
			if err := requireRecursive(command, options.IsRecursive, transferFlags...); err != nil {
				return err
			}
			if local == "" {
				return newUsageError("LOCAL is empty; expected a path, or - for standard output")
			}
			if local != standardStream {
				ctx, stop := cancelOnSignal(command.Context()) // Temporary files must be removed.
				defer stop()
				command.SetContext(ctx)
			}
			return useRemote(command, arguments[0], func(allocation *client.Allocation, path string) error {
				if !options.IsRecursive {
					if err := checkNotDirectory(command.Context(), &selector, allocation, arguments[0], path); err != nil {
						return err
					}
					selector.filePath = path
					limitStreamMemory()
				}
				if selector.isSet() {
					options.SelectVersion = selector.resolveVersion
				}
				return runGet(command, allocation, path, local, options)
			})
		},
	}
	command.Flags().BoolVarP(&options.IsRecursive, "recursive", "r", false, "fetch the files under a directory")
	addTransferFlags(command, &options.Options,
		"also replace the files that changed locally", "also delete the local files that were deleted in the allocation")
	command.MarkFlagsMutuallyExclusive("delete", "no-record")
	selector.addFlags(command, "at", "read")
	return command
}

// checkNotDirectory accepts a path that ends with a slash only if it has data, as an S3 key can.
func checkNotDirectory(ctx context.Context, selector *versionSelector, allocation *client.Allocation, remote, remotePath string) error {
	if !storedtree.IsDirectoryPath(remotePath) {
		return nil
	}
	if remotePath != "" {
		allocation, err := selector.selectVersion(ctx, allocation)
		if err != nil {
			return err
		}
		if info, err := allocation.Stat(ctx, remotePath); info.Size > 0 || (err != nil && !storedtree.IsMissingFile(err)) {
			return err
		}
	}
	return newDirectoryError(remote)
}

func runGet(command *cobra.Command, allocation *client.Allocation, path, local string, options filesync.GetOptions) error {
	stream, progress := findStandardStream(command, local), startProgress(command)
	if options.Progress = progress; stream != nil {
		progress.stop()
		options.WriteStream = func(file *client.File) error { return writeStream(stream, file, io.Discard) }
	} else if isDevice(local) {
		options.WriteStream = func(file *client.File) error { return writeDevice(local, file, progress) }
	}
	result, err := filesync.Get(command.Context(), allocation, path, local, options)
	progress.stop()
	if result.Summary != nil {
		return printSummary(command, "fetched", result.Summary, err)
	}
	if err != nil || stream != nil {
		return err
	}
	return printResult(command, result.File, func(output io.Writer) {
		fmt.Fprintf(output, "fetched %s: %d bytes, version %d\n", formatRemote(allocation, path), result.File.Size, result.File.Version)
	})
}

// findStandardStream returns the standard output or error if local names it, as /dev/stdout does, and otherwise nil.
// Replacing the file behind it would discard the other output.
func findStandardStream(command *cobra.Command, local string) io.Writer {
	if local == standardStream {
		return command.OutOrStdout()
	}
	target, err := os.Stat(local)
	if err != nil || !localfs.IsSymbolicLink(local) {
		return nil
	}
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if info, err := stream.Stat(); err == nil && os.SameFile(info, target) {
			return stream
		}
	}
	return nil
}

// isDevice reports whether local is written in place, because a rename would replace a device, a pipe or an open descriptor's file.
func isDevice(local string) bool {
	info, err := os.Stat(local)
	if err != nil || info.IsDir() {
		return false
	}
	parent, _ := os.Stat(filepath.Dir(local))
	descriptors, _ := os.Stat("/dev/fd")
	return !info.Mode().IsRegular() || os.SameFile(parent, descriptors)
}

func writeDevice(path string, file *client.File, progress io.Writer) error {
	flags := os.O_WRONLY
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		flags |= os.O_APPEND // It is the file of a descriptor, such as /dev/fd/3.
	}
	device, err := os.OpenFile(path, flags, 0)
	if err != nil {
		return err
	}
	return errors.Join(writeStream(device, file, progress), device.Close())
}

func writeStream(stream io.Writer, file *client.File, progress io.Writer) error {
	enlargePipe(stream)
	_, err := file.WriteTo(io.MultiWriter(stream, progress))
	return err
}
