package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
)

func newMoveCommand() *cobra.Command {
	var ifAbsent, isInSteps bool
	command := &cobra.Command{
		Use:   "mv SOURCE TARGET",
		Short: "Rename a file or a directory atomically, within one allocation",
		Long: `Rename a file or a directory as one version. A TARGET that is an allocation or ends with a slash gets the name of SOURCE appended.
Files at the new paths are replaced, unless --if-absent is set. With --no-atomic, a directory of any size is renamed as several versions.`,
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
				result, err := renamePath(command.Context(), allocation, source, target, ifAbsent, isInSteps)
				if err != nil {
					return explainSteps(result, err)
				}
				return printWriteResult(command, result, func(output io.Writer) {
					fmt.Fprintf(output, "renamed %s to %s: version %d\n",
						formatRemote(allocation, source), formatRemote(allocation, target), result.Version)
				})
			})
		},
	}
	command.Flags().BoolVar(&ifAbsent, "if-absent", false, "rename only if TARGET does not exist")
	command.Flags().BoolVar(&isInSteps, noAtomicFlag, false, noAtomicUsage)
	return command
}

const (
	noAtomicFlag  = "no-atomic"
	noAtomicUsage = "change a directory of any size as several versions, which delay no other request; repeat the command if it stops"
)

// explainSteps adds the files that were changed before err.
func explainSteps(result client.ChangeResult, err error) error {
	if result.FileCount == 0 {
		return err
	}
	return fmt.Errorf("changed %d files, then stopped: %w", result.FileCount, err)
}

func renamePath(
	ctx context.Context, allocation *client.Allocation, source, target string, ifAbsent, isInSteps bool,
) (client.ChangeResult, error) {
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
		if err != nil {
			return client.ChangeResult{}, err
		}
		return client.ChangeResult{Version: version, FileCount: 1}, nil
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
	rename := allocation.RenamePrefix
	if isInSteps {
		rename = allocation.RenamePrefixInSteps
	}
	return rename(ctx, storedtree.MakePrefix(source), storedtree.MakePrefix(target), client.RenamePrefixOptions{IfAbsent: ifAbsent})
}
