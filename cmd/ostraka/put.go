package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

func newPutCommand() *cobra.Command {
	var isRecursive, isAtomic bool
	var options client.PutOptions
	command := &cobra.Command{
		Use:   "put [-r] LOCAL REMOTE",
		Short: "Store a file, standard input (-) or a directory",
		Long: `Store a file, or standard input if LOCAL is "-". A REMOTE that is an allocation or ends with a slash gets the file's name appended.
With -r, the content of the directory LOCAL is stored under REMOTE, with its modification times, permissions, symbolic links
and empty directories. A file whose size, modification time and permissions are already stored is skipped.`,
		ValidArgsFunction: completeArguments(completeLocal, completeRemote),
		Example:           "  ostraka put scene.blend film/shots/\n  ostraka put -r renders film/renders",
		Args:              cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("if-version") && options.Condition.IfVersion == 0 {
				return newUsageError("--if-version 0 matches no file; use --if-absent")
			}
			if isAtomic && !isRecursive {
				return newUsageError("--atomic needs -r; the put of one file is always atomic")
			}
			local := arguments[0]
			info, err := os.Stat(local)
			isDirectory := local != standardStream && err == nil && info.IsDir()
			if isDirectory && !isRecursive {
				return newUsageError("%s is a directory; use -r", local)
			}
			return useRemote(command, arguments[1], func(allocation *client.Allocation, path string) error {
				if isDirectory {
					upload := treeUpload{allocation: allocation, isAtomic: isAtomic, ifAbsent: options.Condition.IfAbsent}
					return upload.putDirectory(command, local, makePrefix(path))
				}
				return putSingleFile(command, allocation, local, path, options)
			})
		},
	}
	flags := command.Flags()
	flags.BoolVarP(&isRecursive, "recursive", "r", false, "store the files under a directory")
	flags.BoolVar(&isAtomic, "atomic", false, "with -r, publish all files as one version, or none")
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
	limitStreamMemory()
	var result client.WriteResult
	put := func(body io.Reader, options client.PutOptions) (err error) {
		result, err = allocation.Put(command.Context(), path, body, options)
		return err
	}
	progress := startProgress(command)
	var err error
	if local == standardStream {
		enlargePipe(command.InOrStdin())
		err = put(progress.wrapReader(command.InOrStdin()), options)
	} else {
		if info, err := os.Stat(local); err == nil {
			progress.addTotal(0, info.Size())
		}
		err = uploadFile(local, options, progress, put)
	}
	if progress.stop(); err != nil {
		return err
	}
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "stored %s: %d bytes, version %d\n", formatRemote(allocation, path), result.Size, result.Version)
	})
}

// uploadFile calls put with the content of local, and with its size and metadata in options.
func uploadFile(local string, options client.PutOptions, progress *progressBar, put func(io.Reader, client.PutOptions) error) error {
	file, err := os.Open(local)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Mode().IsRegular() {
		// With Size, the client refuses a file that grows or shrinks during the upload.
		options.Size, options.Attributes = info.Size(), makeMetadata(info).encodeAttributes()
	} else {
		enlargePipe(file)
	}
	return put(progress.wrapReader(file), options)
}
