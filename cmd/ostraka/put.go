package main

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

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
			if info, err := os.Lstat(local); local != standardStream && err == nil && info.IsDir() && !isRecursive {
				return newUsageError("%s is a directory; use -r", local)
			}
			upload.startedAt = time.Now()
			return useRemote(command, arguments[1], func(allocation *client.Allocation, path string) error {
				upload.allocation, upload.policy.IsUpload, upload.ifAbsent = allocation, true, options.Condition.IfAbsent
				return upload.putPath(command, local, path, isRecursive, options)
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

func (u *treeUpload) putPath(command *cobra.Command, local, path string, isRecursive bool, options client.PutOptions) error {
	filePath := path
	if isDirectoryPath(path) {
		if local == standardStream {
			return newUsageError("standard input has no name; give the remote path as ALLOCATION/PATH")
		}
		filePath += filepath.Base(local)
	}
	fileType, err := u.findSourceType(command.Context(), local, filePath)
	switch {
	case err != nil:
		return err
	case fileType.IsDir() && !isRecursive:
		return newUsageError("%s is a directory; use -r", local)
	case fileType.IsDir():
		u.directory, u.prefix = local, makePrefix(path)
	case fileType == fs.ModeSymlink && options.Condition.IfVersion != 0:
		return newUsageError("--if-version does not apply to %s, which is a symbolic link on one side", local)
	case fileType == fs.ModeSymlink && !isRecursive:
		u.policy.Force, u.allocation = !u.ifAbsent, u.allocation.WithStartTime(u.startedAt)
		u.selectEntry(local, filePath)
	case fileType == fs.ModeSymlink:
		u.selectEntry(local, filePath)
	case fileType.IsRegular() && isRecursive:
		if local, err = filepath.EvalSymlinks(local); err != nil {
			return err
		}
		u.selectEntry(local, filePath)
	case u.isDryRun:
		return newUsageError("%s is not a file or a directory, which --dry-run needs", local)
	default:
		if fileType.IsRegular() {
			if err := checkSingleTarget(command.Context(), u.allocation, local, filePath); err != nil {
				return err
			}
		}
		return putSingleFile(command, u.allocation.WithStartTime(u.startedAt), local, filePath, options)
	}
	if err := checkNoFileHasName(command.Context(), u.allocation, nil, u.prefix); err != nil {
		return err
	}
	defer deferSignals(command)()
	return u.runTransfer(command, "stored", u.putTree)
}

// findSourceType returns fs.ModeSymlink for isLinkEntry if path is a stored link, and for isDeletedLink.
// Otherwise it follows a link that the user names.
func (u *treeUpload) findSourceType(ctx context.Context, local, path string) (fs.FileMode, error) {
	if local == standardStream {
		return fs.ModeNamedPipe, nil
	}
	isLink, err := isLinkEntry(ctx, u.allocation, local, path)
	if isLink {
		_, isLink, err = findEntryTypes(ctx, u.allocation, path)
	}
	if err == nil && !isLink {
		isLink, err = isDeletedLink(ctx, u.allocation, local, path)
	}
	if err != nil || isLink {
		return fs.ModeSymlink, err
	}
	info, err := os.Stat(local)
	if err != nil {
		return 0, err
	}
	return info.Mode().Type(), nil
}

func putSingleFile(command *cobra.Command, allocation *client.Allocation, local, path string, options client.PutOptions) error {
	limitStreamMemory()
	ctx, content := command.Context(), command.InOrStdin()
	body := &uploadBody{}
	if local != standardStream {
		file, err := os.Open(local)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		if body, err = newUploadBody(ctx, file); err != nil {
			return err
		}
		content = file
	}
	progress := startProgress(command)
	if body.local != nil {
		// With Size, the client refuses a file that grows or shrinks during the upload.
		content, options.Size, options.Attributes = body, body.local.Size, makeMetadata(body.local).EncodeForNewContent(path, nil)
		progress.addTotal(0, options.Size)
	} else {
		enlargePipe(content)
	}
	options.ComputeMD5 = true // Without an MD5, rclone --checksum compares only the sizes.
	restoreHandlers := makeSignalsFatal()
	defer restoreHandlers()
	options.BeforeCommit = func(*client.Content) error {
		if body.local == nil {
			time.Sleep(producerSignalDelay) // A supervisor signals the processes of a pipeline one by one.
		}
		restoreHandlers()
		// Until now, a signal ends the process, and nothing is stored. ctx stays live, so the commit gets an outcome.
		deferSignals(command)
		return body.checkUnchanged()
	}
	result, err := allocation.Put(ctx, path, progress.wrapReader(content), options)
	progress.stop()
	if err != nil {
		return err
	}
	if resolved, err := filepath.EvalSymlinks(local); err == nil && body.local != nil {
		body.local.Digest = body.getDigest()
		info := client.FileInfo{Path: path, Size: result.Size, Version: result.Version, ETag: result.ETag, Attributes: options.Attributes}
		reportUnsavedRecord(progress, local, recordSingleFile(ctx, allocation, resolved, body.local, &info, uploadedFile))
	}
	return printWriteResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "stored %s: %d bytes, version %d\n", formatRemote(allocation, path), result.Size, result.Version)
	})
}
