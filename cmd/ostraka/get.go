package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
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
					return download.getPath(command, &selector, allocation, path, local)
				}
				view, err := selector.selectVersion(command.Context(), allocation)
				if err != nil {
					return err
				}
				if err := checkNotDirectory(command.Context(), view, arguments[0], path); err != nil {
					return err
				}
				// Following a working copy's link would overwrite another of its files.
				name := strings.TrimSuffix(path, linkSuffix)
				for _, target := range slices.Compact([]string{local, resolveLocalTarget(local, name)}) {
					isLink, err := isLinkEntry(command.Context(), view, target, name)
					if err != nil {
						return err
					}
					if isLink {
						download.policy.Force, download.isLocalEdit = true, selector.isSet()
						download.selectEntry(target, name)
						return download.runDownload(command, &selector, allocation, name, false)
					}
				}
				return getSingleFile(command, view, path, local, !selector.isSet())
			})
		},
	}
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "fetch the files under a directory")
	download.addFlags(command, "also replace the files that changed locally")
	selector.addFlags(command, "at", "read")
	return command
}

// checkNotDirectory accepts a path that ends with a slash only if it has data, as an S3 key can.
func checkNotDirectory(ctx context.Context, allocation *client.Allocation, remote, remotePath string) error {
	if !isDirectoryPath(remotePath) {
		return nil
	}
	if remotePath != "" {
		if info, err := allocation.Stat(ctx, remotePath); info.Size > 0 || (err != nil && !isMissingFile(err)) {
			return err
		}
	}
	return newDirectoryError(remote)
}

func (d *treeDownload) getPath(
	command *cobra.Command, selector *versionSelector, allocation *client.Allocation, remotePath, local string,
) error {
	ctx := command.Context()
	view, err := selector.selectVersion(ctx, allocation)
	if err != nil {
		return err
	}
	isDirectory, err := hasDirectoryOrRoot(ctx, view, remotePath)
	if err != nil {
		return err
	}
	if !isDirectory && strings.HasSuffix(remotePath, linkSuffix) {
		if info, err := view.Stat(ctx, remotePath); err == nil {
			remotePath = getLocalName(remotePath, decodeMetadata(&info))
		}
	}
	var replacesLink bool
	if !isDirectory && isSymbolicLink(local) {
		if replacesLink, err = isLinkEntry(ctx, view, local, remotePath); err != nil {
			return err
		}
	}
	isFile, isLink, err := findEntryTypes(ctx, view, remotePath)
	switch {
	case err != nil:
		return err
	case isDirectory:
		d.directory, d.prefix = local, makePrefix(remotePath)
	case !isFile && !isLink:
		return fmt.Errorf("%s: %w", formatRemote(allocation, remotePath), client.ErrNotFound)
	case isStream(command, local) && d.isDryRun:
		return newUsageError("%s is not a file or a directory, which --dry-run needs", local)
	case isStream(command, local):
		return getSingleFile(command, view, remotePath, local, false)
	case replacesLink, isLink && isSymbolicLink(local) && filepath.Base(local) == path.Base(remotePath):
		d.selectEntry(local, remotePath)
	default:
		if isFile && isSymbolicLink(local) {
			if local, err = followNamedLink(ctx, allocation, local, remotePath); err != nil {
				return err
			}
		}
		d.selectEntry(resolveLocalTarget(local, remotePath), remotePath)
	}
	d.isLocalEdit = selector.isSet() && !isDirectory
	return d.runDownload(command, selector, allocation, remotePath, isDirectory && isFile)
}

// runDownload fetches the selected directory or entry. skipsFile means that a file has the directory's name.
func (d *treeDownload) runDownload(
	command *cobra.Command, selector *versionSelector, allocation *client.Allocation, remotePath string, skipsFile bool,
) error {
	d.allocation = allocation
	return d.runTransfer(command, "fetched", func(ctx context.Context) error {
		// The version is chosen under the lock. An earlier one could be older than the Bases of the command that held it.
		version, err := selector.resolveVersion(ctx, allocation)
		if err != nil {
			return err
		}
		d.allocation, d.group.summary.Version = allocation.AtVersion(version), version
		if skipsFile {
			d.group.skipEntry(remotePath, directoryNameReason)
		}
		return d.fetchTree(ctx, remotePath)
	})
}

// resolveLocalTarget appends the name of remotePath to a local directory.
func resolveLocalTarget(local, remotePath string) string {
	if info, err := os.Stat(local); strings.HasSuffix(local, "/") || (err == nil && info.IsDir()) {
		return strings.TrimSuffix(local, "/") + "/" + path.Base(remotePath)
	}
	return local
}

// findStandardStream returns the standard output or error if local names it, as /dev/stdout does, and otherwise nil.
// Replacing the file behind it would discard the other output.
func findStandardStream(command *cobra.Command, local string) io.Writer {
	if local == standardStream {
		return command.OutOrStdout()
	}
	target, err := os.Stat(local)
	if err != nil || !isSymbolicLink(local) {
		return nil
	}
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if info, err := stream.Stat(); err == nil && os.SameFile(info, target) {
			return stream
		}
	}
	return nil
}

// isStream reports whether local is written in place, because a rename would replace a device, a pipe or an open descriptor's file.
func isStream(command *cobra.Command, local string) bool {
	info, err := os.Stat(local)
	if err != nil || info.IsDir() {
		return false
	}
	directory, _ := splitLocalPath(local)
	parent, _ := os.Stat(directory)
	descriptors, _ := os.Stat("/dev/fd")
	return !info.Mode().IsRegular() || os.SameFile(parent, descriptors) || findStandardStream(command, local) != nil
}

// getSingleFile updates a working copy's record only if isCurrent. An earlier version is a local edit, which put -r stores.
func getSingleFile(command *cobra.Command, allocation *client.Allocation, remotePath, local string, isCurrent bool) error {
	limitStreamMemory()
	file, err := allocation.Open(command.Context(), remotePath)
	if err != nil {
		return explainMissingFile(command.Context(), allocation, remotePath, err, "use -r")
	}
	defer io.Closer(file).Close()
	if stream := findStandardStream(command, local); stream != nil {
		enlargePipe(stream)
		_, err := file.WriteTo(stream)
		return err
	}
	info, progress := file.GetInfo(), startProgress(command)
	defer progress.stop()
	progress.addTotal(0, info.Size)
	download := makeDownload(file, progress)
	if isStream(command, local) {
		return writeDevice(local, download)
	}
	metadata := decodeMetadata(&info)
	metadata.HasMode = metadata.HasMode && metadata.Mode.IsRegular()
	if local, err = followNamedLink(command.Context(), allocation, local, remotePath); err != nil {
		return err
	}
	local = resolveLocalTarget(local, remotePath)
	directory, name := splitLocalPath(local)
	kind := createdLocalFile
	if _, err := os.Stat(local); err == nil {
		kind = replacedLocalFile
	}
	createdDirectoryCount := countMissingDirectories(directory)
	written, err := replaceFileIn(directory, name, metadata, download)
	progress.stop()
	if createdDirectoryCount > 0 && !errors.Is(err, client.ErrUnavailable) {
		// The update of the record reports the cause of an error.
		w, _ := findWorkingCopy(context.WithoutCancel(command.Context()), allocation, directory+"/"+path.Base(info.Path), info.Path)
		if w != nil {
			err = cmp.Or(err, w.record.RestoreParentPermissions(createdDirectoryCount))
		}
	}
	if err != nil {
		return err
	}
	if isCurrent {
		err := recordSingleFile(context.WithoutCancel(command.Context()), allocation, local, written, &info, kind)
		reportUnsavedRecord(progress, local, err)
	}
	return printResult(command, info, func(output io.Writer) {
		fmt.Fprintf(output, "fetched %s: %d bytes, version %d\n", formatRemote(allocation, remotePath), info.Size, info.Version)
	})
}

// followNamedLink resolves local, as cp does. It returns a working copy's link to a file itself, whose target may have an unsaved edit.
func followNamedLink(ctx context.Context, allocation *client.Allocation, local, remotePath string) (string, error) {
	if info, err := os.Stat(local); err == nil && !info.IsDir() && isSymbolicLink(local) {
		if isRecorded, err := isRecordedLink(ctx, allocation, local, remotePath); isRecorded || err != nil {
			return local, err
		}
	}
	resolved, err := filepath.EvalSymlinks(local)
	if err != nil && isSymbolicLink(local) {
		return "", fmt.Errorf("%s is a dangling symbolic link: %w", local, err)
	}
	return cmp.Or(resolved, local), nil
}

func makeDownload(file *client.File, progress *progressBar) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := file.WriteTo(progress.wrapWriter(output))
		return err
	}
}
