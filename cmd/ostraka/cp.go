package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

// copyRequest is the source and target of cp.
type copyRequest struct {
	source, target         *client.Allocation
	sourcePath, targetPath string
	options                client.CopyOptions
	// snapshot is source at one version. It is set with -r.
	snapshot *client.Allocation
}

func newCopyCommand() *cobra.Command {
	var isRecursive bool
	var selector versionSelector
	var r copyRequest
	command := &cobra.Command{
		Use:   "cp [-r] SOURCE TARGET",
		Short: "Copy a remote file or directory",
		Long: `Copy a remote file, with its attributes. A TARGET that is an allocation or ends with a slash gets the name of SOURCE appended.
Within one allocation, a copy of the current version moves no data. For local files, use put and get.`,
		Example:           "  ostraka cp film/scene.blend film/scene-old.blend --at-version 41\n  ostraka cp -r film/textures library/",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeArguments(completeRemote, completeRemote),
		RunE: func(command *cobra.Command, arguments []string) error {
			sourceName, sourcePath, err := parseRemote(arguments[0])
			if err != nil {
				return err
			}
			targetName, targetPath, err := parseRemote(arguments[1])
			if err != nil {
				return err
			}
			if !isRecursive && isDirectoryPath(sourcePath) {
				return newDirectoryError(arguments[0])
			}
			startedAt := time.Now()
			return useClient(command, func(connection *client.Client) error {
				r.sourcePath, r.target, r.targetPath = sourcePath, connection.Allocation(targetName), resolveTarget(sourcePath, targetPath)
				defer deferSignals(command)()
				// Each file's conflict check begins with the command, and not at its turn.
				if r.target, err = r.target.WithStartTime(startedAt).BeginWrite(command.Context()); err != nil {
					return err
				}
				if r.options.Target.IfAbsent {
					if err := checkTargetAbsent(command.Context(), r.target, r.targetPath); err != nil {
						return err
					}
				}
				if r.source, err = selector.selectVersion(command.Context(), connection.Allocation(sourceName)); err != nil {
					return err
				}
				if !isRecursive {
					return r.copyFile(command)
				}
				r.snapshot = r.source
				if !selector.isSet() {
					version, err := r.source.GetVersion(command.Context())
					if err != nil {
						return err
					}
					r.snapshot = r.source.AtVersion(version)
				}
				return r.copyPath(command)
			})
		},
	}
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "copy the files under a directory")
	command.Flags().BoolVar(&r.options.Target.IfAbsent, "if-absent", false, "copy only if TARGET does not exist")
	selector.addFlags(command, "at", "read")
	return command
}

func (r *copyRequest) copyPath(command *cobra.Command) error {
	isDirectory, err := hasDirectoryOrRoot(command.Context(), r.snapshot, r.sourcePath)
	switch {
	case err != nil:
		return err
	case isDirectory:
		return r.copyDirectory(command)
	default:
		return r.copyFile(command)
	}
}

func (r *copyRequest) copyFile(command *cobra.Command) error {
	var result client.CopyResult
	check := typeCheck{source: r.source, target: r.target}
	err := check.checkFile(command.Context(), r.sourcePath, r.targetPath)
	if err == nil {
		result, err = r.target.CopyFrom(command.Context(), r.source, r.sourcePath, r.targetPath, r.options)
	}
	if err != nil {
		return explainMissingFile(command.Context(), r.source, r.sourcePath, err, "use -r")
	}
	return printWriteResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "copied %s to %s: %d bytes, version %d\n",
			formatRemote(r.source, r.sourcePath), formatRemote(r.target, r.targetPath), result.Size, result.Version)
	})
}

// copyDirectory copies one version, also if another client, or the copy itself, writes to the source meanwhile.
func (r *copyRequest) copyDirectory(command *cobra.Command) error {
	ctx, group := command.Context(), newTransferGroup(command)
	check := typeCheck{source: r.snapshot, target: r.target}
	if err := check.checkCopiedDirectory(ctx, r.sourcePath, r.targetPath); err != nil {
		return group.finish("copied", err)
	}
	var files []client.FileInfo
	for entry, err := range listPath(ctx, r.snapshot, r.sourcePath, "") {
		if err != nil {
			return group.finish("copied", err)
		}
		// The root of an allocation has no directory marker.
		if r.targetPath != "" || entry.Path != makePrefix(r.sourcePath) {
			files = append(files, entry.FileInfo)
			group.progress.addTotal(1, entry.Size)
		}
	}
	for _, file := range files {
		targetPath := makePrefix(r.targetPath) + strings.TrimPrefix(file.Path, makePrefix(r.sourcePath))
		if file.Path == r.sourcePath && !isDirectoryPath(file.Path) {
			targetPath = r.targetPath // A file can have the name of the directory, and rm -r deletes both.
		}
		if !group.startTask(decodeMetadata(&file).Mode, file.Size, func() error {
			err := r.copyListedFile(ctx, &file, targetPath)
			group.progress.byteCount.Add(file.Size)
			if isDirectoryMarker(&file) && errors.Is(err, client.ErrConcurrentWrite) {
				return nil // Jobs may store different files in one directory at the same time.
			}
			return err
		}) {
			break
		}
	}
	return group.finish("copied", group.waitForTasks())
}

// copyListedFile prefers the current file, whose fragments a copy can share. If that has changed, it streams the listed version.
func (r *copyRequest) copyListedFile(ctx context.Context, file *client.FileInfo, targetPath string) error {
	options := r.options
	options.SourceVersion = file.Version
	_, err := r.target.CopyFrom(ctx, r.source, file.Path, targetPath, options)
	if errors.Is(err, client.ErrConditionFailed) || isMissingFile(err) {
		_, err = r.target.CopyFrom(ctx, r.snapshot, file.Path, targetPath, r.options)
	}
	return err
}
