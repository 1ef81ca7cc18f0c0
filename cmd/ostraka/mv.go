package main

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
)

func newMoveCommand() *cobra.Command {
	var ifAbsent, isNonAtomic bool
	command := &cobra.Command{
		Use:   "mv SOURCE TARGET",
		Short: "Rename a file or a directory atomically, within one allocation",
		Long: `Rename a file or a directory as one version. A TARGET that is an allocation or ends with a slash gets the name of SOURCE appended.
Files at the new paths are replaced, unless --if-absent is set.
With --no-atomic, a directory may have any number of files, and takes several versions. Repeat the command after an interruption.`,
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeArguments(completeRemote, completeRemote),
		RunE: func(command *cobra.Command, arguments []string) error {
			targetName, target, err := parseRemote(arguments[1])
			if err != nil {
				return err
			}
			if sourceName, _, err := parseRemote(arguments[0]); err == nil && sourceName != targetName {
				return newUsageError("mv works within one allocation; between %q and %q, use cp and rm", sourceName, targetName)
			}
			return writeRemote(command, arguments[0], func(allocation *client.Allocation, source string) error {
				target = storedtree.ResolveTarget(source, target)
				result, err := renamePath(command, allocation, source, target, ifAbsent, isNonAtomic)
				if err != nil {
					return err
				}
				return printWriteResult(command, result, func(output io.Writer) {
					fmt.Fprintf(output, "renamed %s to %s: version %d\n",
						formatRemote(allocation, source), formatRemote(allocation, target), result.Version)
				})
			})
		},
	}
	command.Flags().BoolVar(&ifAbsent, "if-absent", false, "rename only if TARGET does not exist")
	command.Flags().BoolVar(&isNonAtomic, "no-atomic", false, "move a directory of any size, as several versions")
	command.MarkFlagsMutuallyExclusive("if-absent", "no-atomic")
	return command
}

func renamePath(
	command *cobra.Command, allocation *client.Allocation, source, target string, ifAbsent, isNonAtomic bool,
) (client.ChangeResult, error) {
	ctx := command.Context()
	isFile, err := storedtree.HasFile(ctx, allocation, source)
	if err != nil {
		return client.ChangeResult{}, err
	}
	checkTarget := func() error {
		if ifAbsent {
			if err := storedtree.CheckTargetAbsent(ctx, allocation, target); err != nil {
				return err
			}
		}
		check := storedtree.TypeCheck{Source: allocation, Target: allocation, RemovedPath: source}
		if isFile {
			return check.CheckFile(ctx, source, target)
		}
		check.RemovedPath = storedtree.MakePrefix(source)
		return check.CheckDirectory(ctx, storedtree.MakePrefix(source), storedtree.MakePrefix(target))
	}
	if isFile {
		if err := checkTarget(); err != nil {
			return client.ChangeResult{}, err
		}
		version, err := allocation.Rename(ctx, source, target, client.RenameOptions{Target: client.Condition{IfAbsent: ifAbsent}})
		return client.ChangeResult{Version: version, FileCount: 1}, err
	}
	if isDirectory, err := storedtree.HasDirectory(ctx, allocation, source); err != nil {
		return client.ChangeResult{}, err
	} else if !isDirectory {
		return client.ChangeResult{}, storedtree.ExplainMissingFile(ctx, allocation, source,
			fmt.Errorf("%s: %w", formatRemote(allocation, source), client.ErrNotFound), "repeat the command")
	}
	if strings.HasPrefix(storedtree.MakePrefix(target), storedtree.MakePrefix(source)) {
		return client.ChangeResult{}, newUsageError("cannot move the directory %s into itself, as %s",
			formatRemote(allocation, source), formatRemote(allocation, target))
	}
	if err := checkTarget(); err != nil {
		return client.ChangeResult{}, err
	}
	source, target = storedtree.MakePrefix(source), storedtree.MakePrefix(target)
	if isNonAtomic {
		return moveInSteps(command, allocation, source, target)
	}
	result, err := allocation.RenamePrefix(ctx, source, target, client.RenamePrefixOptions{IfAbsent: ifAbsent})
	if errors.Is(err, client.ErrTooManyFiles) {
		err = fmt.Errorf("%w; add --no-atomic to move the files as several versions", err)
	}
	return result, err
}

func moveInSteps(command *cobra.Command, allocation *client.Allocation, source, target string) (client.ChangeResult, error) {
	progress := startProgress(command)
	defer progress.stop()
	result, err := allocation.MovePrefix(command.Context(), source, target, client.MovePrefixOptions{OnProgress: progress.AddDone})
	if err != nil && result.FileCount > 0 {
		err = fmt.Errorf("%w; %d files are moved, and repeating the command moves the others", err, result.FileCount)
	}
	return result, err
}
