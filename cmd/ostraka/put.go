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
	var isRecursive bool
	var upload treeUpload
	var options client.PutOptions
	command := &cobra.Command{
		Use:   "put [-r] LOCAL REMOTE",
		Short: "Store a file, standard input (-) or a directory",
		Long: `Store a file, or standard input if LOCAL is "-". A REMOTE that is an allocation or ends with a slash gets the file's name appended.
With -r, the content of the directory LOCAL is stored under REMOTE, with its modification times, permissions, symbolic links
and empty directories. Only files that changed locally since the last get -r or put -r are sent. A file that also changed in the
allocation is named and left as it is, and the exit code is 3.`,
		ValidArgsFunction: completeArguments(completeLocal, completeRemote),
		Example:           "  ostraka put scene.blend film/shots/\n  ostraka put -r renders film/renders",
		Args:              cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("if-version") && options.Condition.IfVersion == 0 {
				return newUsageError("--if-version 0 matches no file; use --if-absent")
			}
			if err := requireRecursive(command, isRecursive, "atomic", "delete", "checksum", forceFlag, dryRunFlag); err != nil {
				return err
			}
			if upload.policy.Delete && upload.policy.Force {
				if err := checkPathPresent(arguments[1]); err != nil {
					return err
				}
			}
			local := arguments[0]
			info, err := os.Stat(local)
			isDirectory := local != standardStream && err == nil && info.IsDir()
			if isDirectory && !isRecursive {
				return newUsageError("%s is a directory; use -r", local)
			}
			if !isDirectory && upload.isDryRun {
				return newUsageError("%s is not a directory, which --dry-run needs", local)
			}
			return useRemote(command, arguments[1], func(allocation *client.Allocation, path string) error {
				if isDirectory {
					upload.policy.IsUpload, upload.ifAbsent = true, options.Condition.IfAbsent
					upload.allocation, upload.directory, upload.prefix = allocation, local, makePrefix(path)
					return upload.runTransfer(command, "stored", upload.putTree)
				}
				return putSingleFile(command, allocation, local, path, options)
			})
		},
	}
	flags := command.Flags()
	flags.BoolVarP(&isRecursive, "recursive", "r", false, "store the files under a directory")
	flags.BoolVar(&upload.isAtomic, "atomic", false, "with -r, publish all changes as one version, or none")
	flags.BoolVar(&upload.policy.Delete, "delete", false, "with -r, also delete the stored files that are gone locally")
	upload.addFlags(command, "also replace the files that changed in the allocation")
	flags.Var((*versionValue)(&options.Condition.IfVersion), "if-version", "write only if the file is at version `N`, as stat shows it")
	flags.BoolVar(&options.Condition.IfAbsent, "if-absent", false, "write only if the file does not exist")
	command.MarkFlagsMutuallyExclusive("if-version", "if-absent")
	command.MarkFlagsMutuallyExclusive("if-version", "recursive")
	command.MarkFlagsMutuallyExclusive("if-absent", "delete")
	command.MarkFlagsMutuallyExclusive("if-absent", forceFlag)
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
	progress.stop()
	if err != nil {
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
