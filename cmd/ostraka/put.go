package main

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

func newPutCommand() *cobra.Command {
	var isRecursive bool
	var options client.PutOptions
	command := &cobra.Command{
		Use:   "put [-r] LOCAL REMOTE",
		Short: "Store a file, standard input (-) or a directory",
		Long: `Store a file, or standard input if LOCAL is "-". A REMOTE that is an allocation or ends with a slash gets the file's name appended.
With -r, the files under the directory LOCAL are stored under REMOTE.`,
		Example: "  ostraka put scene.blend film/shots/\n  ostraka put -r renders film/renders",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("if-version") && options.Condition.IfVersion == 0 {
				return newUsageError("--if-version 0 matches no file; use --if-absent")
			}
			local := arguments[0]
			info, err := os.Stat(local)
			isDirectory := local != standardStream && err == nil && info.IsDir()
			if isDirectory && !isRecursive {
				return newUsageError("%s is a directory; use -r", local)
			}
			return useRemote(command, arguments[1], func(allocation *client.Allocation, path string) error {
				if isDirectory {
					return putDirectory(command, allocation, local, makePrefix(path), options)
				}
				return putSingleFile(command, allocation, local, path, options)
			})
		},
	}
	flags := command.Flags()
	flags.BoolVarP(&isRecursive, "recursive", "r", false, "store the files under a directory")
	flags.Uint64Var(&options.Condition.IfVersion, "if-version", 0, "write only if the file is at version `N`, as stat shows it")
	flags.BoolVar(&options.Condition.IfAbsent, "if-absent", false, "write only if the file does not exist")
	command.MarkFlagsMutuallyExclusive("if-version", "if-absent")
	command.MarkFlagsMutuallyExclusive("if-version", "recursive")
	return command
}

func putSingleFile(command *cobra.Command, allocation *client.Allocation, local, path string, options client.PutOptions) error {
	if isDirectoryPath(path) {
		if local == standardStream {
			return newUsageError("standard input has no name; give the remote path as ALLOCATION/PATH")
		}
		path += filepath.Base(local)
	}
	var result client.WriteResult
	var err error
	if local == standardStream {
		result, err = allocation.Put(command.Context(), path, command.InOrStdin(), options)
	} else {
		result, err = uploadFile(command.Context(), allocation, local, path, options)
	}
	if err != nil {
		return err
	}
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "stored %s: %d bytes, version %d\n", formatRemote(allocation, path), result.Size, result.Version)
	})
}

func putDirectory(command *cobra.Command, allocation *client.Allocation, directory, prefix string, options client.PutOptions) error {
	group := newTransferGroup(command)
	// The trailing separator makes WalkDir follow directory itself if it is a symbolic link.
	err := filepath.WalkDir(directory+string(filepath.Separator), func(local string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if !entry.Type().IsRegular() {
			group.skipEntry(local, "not a regular file")
			return nil
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		relativePath, err := filepath.Rel(directory, local)
		if err != nil {
			return err
		}
		if !group.startTask(info.Size(), func() error {
			_, err := uploadFile(command.Context(), allocation, local, prefix+filepath.ToSlash(relativePath), options)
			return err
		}) {
			return fs.SkipAll
		}
		return nil
	})
	return group.finish("stored", err)
}

func uploadFile(ctx context.Context, allocation *client.Allocation, local, path string, options client.PutOptions) (client.WriteResult, error) {
	file, err := os.Open(local)
	if err != nil {
		return client.WriteResult{}, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return client.WriteResult{}, err
	}
	if info.Mode().IsRegular() {
		// The client then refuses a file that grows or shrinks during the upload.
		options.Size = info.Size()
	}
	return allocation.Put(ctx, path, file, options)
}
