package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
)

// copyRequest is the source and target of cp.
type copyRequest struct{ filesync.TreeCopy }

func newCopyCommand() *cobra.Command {
	var isRecursive bool
	var selector versionSelector
	var r copyRequest
	command := &cobra.Command{
		Use:   "cp [-r] SOURCE TARGET",
		Short: "Copy a remote file or directory",
		Long: `Copy a remote file, with its attributes. A TARGET that is an allocation or ends with a slash gets the name of SOURCE appended.
Within one allocation, a copy moves no data. For local files, use put and get.`,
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
			if !isRecursive && storedtree.IsDirectoryPath(sourcePath) {
				return newDirectoryError(arguments[0])
			}
			startedAt := time.Now()
			return useClient(command, func(connection *client.Client) error {
				r.SourcePath, r.Target, r.TargetPath = sourcePath, connection.Allocation(targetName), storedtree.ResolveTarget(sourcePath, targetPath)
				defer deferSignals(command)()
				// Each file's conflict check begins with the command, and not at its turn.
				if r.Target, err = r.Target.WithStartTime(startedAt).BeginWrite(command.Context()); err != nil {
					return err
				}
				if r.Options.Target.IfAbsent {
					if err := storedtree.CheckTargetAbsent(command.Context(), r.Target, r.TargetPath); err != nil {
						return err
					}
				}
				if r.Source, err = selector.selectVersion(command.Context(), connection.Allocation(sourceName)); err != nil {
					return err
				}
				if !isRecursive {
					return r.copyFile(command)
				}
				r.Snapshot = r.Source
				if !selector.isSet() {
					version, err := r.Source.GetVersion(command.Context())
					if err != nil {
						return err
					}
					r.Snapshot = r.Source.AtVersion(version)
				}
				return r.copyPath(command)
			})
		},
	}
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "copy the files under a directory")
	command.Flags().BoolVar(&r.Options.Target.IfAbsent, "if-absent", false, "copy only if TARGET does not exist")
	selector.addFlags(command, "at", "read")
	return command
}

func (r *copyRequest) copyPath(command *cobra.Command) error {
	isDirectory, err := storedtree.HasDirectoryOrRoot(command.Context(), r.Snapshot, r.SourcePath)
	switch {
	case err != nil:
		return err
	case isDirectory:
		progress := startProgress(command)
		summary, err := r.CopyDirectory(command.Context(), progress)
		progress.stop()
		return printSummary(command, "copied", summary, err)
	default:
		return r.copyFile(command)
	}
}

func (r *copyRequest) copyFile(command *cobra.Command) error {
	var result client.CopyResult
	check := storedtree.TypeCheck{Source: r.Source, Target: r.Target}
	err := check.CheckFile(command.Context(), r.SourcePath, r.TargetPath)
	if err == nil {
		result, err = r.Target.CopyFrom(command.Context(), r.Source, r.SourcePath, r.TargetPath, r.Options)
	}
	if err != nil {
		return storedtree.ExplainMissingFile(command.Context(), r.Source, r.SourcePath, err, "use -r")
	}
	return printWriteResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "copied %s to %s: %d bytes, version %d\n",
			formatRemote(r.Source, r.SourcePath), formatRemote(r.Target, r.TargetPath), result.Size, result.Version)
	})
}
