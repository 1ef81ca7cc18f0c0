package main

import (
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
	command := &cobra.Command{
		Use:   "get [-r] REMOTE LOCAL",
		Short: "Fetch a file or a directory",
		Long: `Fetch a file, to standard output if LOCAL is "-". A LOCAL that is a directory gets the file's name appended.
With -r, one version of the tree under REMOTE is written under the directory LOCAL, with its modification times, permissions,
symbolic links and empty directories. A file appears under its name only when it is complete.`,
		Example:           "  ostraka get film/shots/scene.blend .\n  ostraka get -r film/renders renders --at-time 2h",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeArguments(completeRemote, completeLocal),
		RunE: func(command *cobra.Command, arguments []string) error {
			local := arguments[1]
			if isRecursive && local == standardStream {
				return newUsageError("-r needs a directory as LOCAL, not standard output")
			}
			return selector.useRemote(command, arguments[0], func(allocation *client.Allocation, path string) error {
				if !isRecursive && isDirectoryPath(path) {
					return newDirectoryError(arguments[0])
				}
				return getPath(command, allocation, path, local, isRecursive)
			})
		},
	}
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "fetch the files under a directory")
	selector.addFlags(command, "at", "read")
	return command
}

func getPath(command *cobra.Command, allocation *client.Allocation, remotePath, local string, isRecursive bool) error {
	if local != standardStream {
		ctx, stop := cancelOnSignal(command.Context()) // Temporary files must be removed.
		defer stop()
		command.SetContext(ctx)
	}
	if isRecursive {
		if isDirectory, err := hasDirectoryOrRoot(command.Context(), allocation, remotePath); err != nil {
			return err
		} else if isDirectory {
			return getDirectory(command, allocation, remotePath, local)
		}
	}
	return getSingleFile(command, allocation, remotePath, local)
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
	if progress.stop(); err != nil {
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
