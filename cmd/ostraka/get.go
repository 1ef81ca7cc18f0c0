package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

func newGetCommand() *cobra.Command {
	var isRecursive bool
	var selector versionSelector
	var download treeDownload
	command := &cobra.Command{
		Use:   "get [-r] REMOTE LOCAL",
		Short: "Fetch a file or a directory",
		Long: `Fetch a file, to standard output if LOCAL is "-". A LOCAL that is a directory gets the file's name appended.
With -r, one version of the tree under REMOTE is written under the directory LOCAL, with its modification times, permissions,
symbolic links and empty directories. A file appears under its name only when it is complete. Only files that changed in the
allocation since the last get -r or put -r are fetched. A file that also changed locally is named and left as it is,
and the exit code is 3.`,
		Example:           "  ostraka get film/shots/scene.blend .\n  ostraka get -r film/renders renders --at-time 2h",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeArguments(completeRemote, completeLocal),
		RunE: func(command *cobra.Command, arguments []string) error {
			local := arguments[1]
			if isRecursive && local == standardStream {
				return newUsageError("-r needs a directory as LOCAL, not standard output")
			}
			if err := requireRecursive(command, isRecursive, "checksum", forceFlag, dryRunFlag); err != nil {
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
				if isRecursive {
					download.directory, download.prefix = local, makePrefix(path)
					return download.getPath(command, &selector, allocation, path)
				}
				if isDirectoryPath(path) {
					return newDirectoryError(arguments[0])
				}
				allocation, err := selector.selectVersion(command.Context(), allocation)
				if err != nil {
					return err
				}
				return getSingleFile(command, allocation, path, local)
			})
		},
	}
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "fetch the files under a directory")
	download.addFlags(command, "also replace the files that changed locally")
	selector.addFlags(command, "at", "read")
	return command
}

func (d *treeDownload) getPath(command *cobra.Command, selector *versionSelector, allocation *client.Allocation, remotePath string) error {
	version, err := selector.resolveVersion(command.Context(), allocation)
	if err != nil {
		return err
	}
	d.allocation = allocation.AtVersion(version)
	isDirectory, err := hasDirectoryOrRoot(command.Context(), d.allocation, remotePath)
	switch {
	case err != nil:
		return err
	case isDirectory:
		return d.runTransfer(command, "fetched", func(ctx context.Context) error {
			d.group.summary.Version = version
			return d.fetchTree(ctx, remotePath)
		})
	case d.isDryRun:
		return fmt.Errorf("directory %s: %w", formatRemote(allocation, remotePath), client.ErrNotFound)
	default:
		return getSingleFile(command, d.allocation, remotePath, d.directory)
	}
}

func getSingleFile(command *cobra.Command, allocation *client.Allocation, remotePath, local string) error {
	limitStreamMemory()
	file, err := allocation.Open(command.Context(), remotePath)
	if err != nil {
		return explainMissingFile(command.Context(), allocation, remotePath, err, "use -r")
	}
	defer io.Closer(file).Close()
	if local == standardStream {
		enlargePipe(command.OutOrStdout())
		_, err := file.WriteTo(command.OutOrStdout())
		return err
	}
	info, progress := file.GetInfo(), startProgress(command)
	progress.addTotal(0, info.Size)
	download := makeDownload(file, progress)
	metadata := decodeMetadata(&info)
	metadata.hasMode = metadata.hasMode && metadata.mode.IsRegular()
	switch target, statErr := os.Stat(local); {
	case statErr == nil && target.IsDir(), statErr != nil && strings.HasSuffix(local, "/"):
		err = replaceFileIn(local, path.Base(remotePath), metadata, download)
	case statErr == nil && !target.Mode().IsRegular():
		defer progress.stop()
		return writeDevice(local, download)
	default:
		// A symbolic link that the user names is followed, as by cp.
		if resolved, err := filepath.EvalSymlinks(local); err == nil {
			local = resolved
		}
		err = replaceFileIn(filepath.Dir(local), filepath.Base(local), metadata, download)
	}
	progress.stop()
	if err != nil {
		return err
	}
	return printResult(command, info, func(output io.Writer) {
		fmt.Fprintf(output, "fetched %s: %d bytes, version %d\n", formatRemote(allocation, remotePath), info.Size, info.Version)
	})
}

func makeDownload(file *client.File, progress *progressBar) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := file.WriteTo(progress.wrapWriter(output))
		return err
	}
}
