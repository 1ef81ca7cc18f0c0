package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

func newGetCommand() *cobra.Command {
	var isRecursive bool
	command := &cobra.Command{
		Use:   "get [-r] REMOTE LOCAL",
		Short: "Fetch a file or a directory",
		Long: `Fetch a file, to standard output if LOCAL is "-". A LOCAL that is a directory gets the file's name appended.
With -r, the files under REMOTE are written under the directory LOCAL. A file appears under its name only when it is complete.`,
		Example: "  ostraka get film/shots/scene.blend .\n  ostraka get -r film/renders renders",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			local := arguments[1]
			if isRecursive && local == standardStream {
				return newUsageError("-r needs a directory as LOCAL, not standard output")
			}
			return useRemote(command, arguments[0], func(allocation *client.Allocation, path string) error {
				if !isRecursive && isDirectoryPath(path) {
					return newUsageError("%s is a directory; use -r", arguments[0])
				}
				if local == standardStream {
					_, err := downloadFile(command.Context(), allocation, path, command.OutOrStdout())
					return err
				}
				ctx, stop := cancelOnSignal(command.Context()) // Temporary files must be removed.
				defer stop()
				command.SetContext(ctx)
				if isRecursive {
					return getDirectory(command, allocation, path, local)
				}
				return getSingleFile(command, allocation, path, local)
			})
		},
	}
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "fetch the files under a directory")
	return command
}

func getSingleFile(command *cobra.Command, allocation *client.Allocation, remotePath, local string) error {
	var info client.FileInfo
	download := func(output io.Writer) (err error) {
		info, err = downloadFile(command.Context(), allocation, remotePath, output)
		return err
	}
	var err error
	switch target, statErr := os.Stat(local); {
	case statErr == nil && target.IsDir(), statErr != nil && strings.HasSuffix(local, "/"):
		err = replaceFileIn(local, path.Base(remotePath), download)
	case statErr == nil && !target.Mode().IsRegular():
		return writeDevice(local, download)
	default:
		// A symbolic link that the user names is followed, as by cp.
		if resolved, err := filepath.EvalSymlinks(local); err == nil {
			local = resolved
		}
		err = replaceFileIn(filepath.Dir(local), filepath.Base(local), download)
	}
	if err != nil {
		return err
	}
	return printResult(command, info, func(output io.Writer) {
		fmt.Fprintf(output, "fetched %s: %d bytes, version %d\n", formatRemote(allocation, remotePath), info.Size, info.Version)
	})
}

func getDirectory(command *cobra.Command, allocation *client.Allocation, remotePath, outputDirectory string) error {
	var root *os.Root // It confines every write, also against symbolic links. It is created once remotePath is known to exist.
	group := newTransferGroup(command)
	var err error
	for entry, listErr := range listDirectory(command.Context(), allocation, remotePath, "") {
		if err = listErr; err == nil && root == nil {
			root, err = createRoot(outputDirectory)
		}
		if err != nil || !startDownload(group, allocation, entry, root, strings.TrimPrefix(entry.Path, makePrefix(remotePath))) {
			break
		}
	}
	if root != nil {
		defer func() { _ = root.Close() }()
	}
	return group.finish("fetched", err)
}

// startDownload fetches entry to name within root. It returns false once the group has failed.
func startDownload(group *transferGroup, allocation *client.Allocation, entry client.Entry, root *os.Root, name string) bool {
	if isDirectoryPath(name) && entry.Size == 0 {
		// S3 tools mark a directory with an empty file whose name ends with a slash.
		if err := root.MkdirAll(path.Dir(name), 0o777); err != nil {
			group.skipEntry(entry.Path, escapeText(err.Error()))
		}
		return true
	}
	// Cleaning such a name instead would let two remote files overwrite each other.
	if !fs.ValidPath(name) || name == "." {
		group.skipEntry(entry.Path, `a component of its name is empty, "." or ".."; fetch it without -r`)
		return true
	}
	return group.startTask(entry.Size, func() error {
		if err := root.MkdirAll(path.Dir(name), 0o777); err != nil {
			return err
		}
		return replaceFile(root, name, func(output io.Writer) error {
			_, err := downloadFile(group.command.Context(), allocation, entry.Path, output)
			return err
		})
	})
}

func downloadFile(ctx context.Context, allocation *client.Allocation, path string, output io.Writer) (client.FileInfo, error) {
	file, err := allocation.Open(ctx, path)
	if err != nil {
		return client.FileInfo{}, err
	}
	_, err = file.WriteTo(output)
	return file.GetInfo(), errors.Join(err, file.Close())
}
