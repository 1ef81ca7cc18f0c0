package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
)

func newRemoveCommand() *cobra.Command {
	var isRecursive, isForced bool
	command := &cobra.Command{
		Use:   "rm [-r] REMOTE",
		Short: "Delete a file or a directory",
		Long: fmt.Sprintf("Delete a file, or with -r a directory. A directory of up to %d files is deleted as one version.",
			client.MaxChangedFiles),
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArguments(completeRemote),
		RunE: func(command *cobra.Command, arguments []string) error {
			return writeRemote(command, arguments[0], func(allocation *client.Allocation, path string) error {
				if mayDeleteAll := isRecursive && isForced; path == "" && !mayDeleteAll {
					return newUsageError("%s has no path, so it names the whole allocation; -r --force deletes all its files", arguments[0])
				}
				remove := removeFile
				if isRecursive {
					remove = removeTree
				}
				result, err := remove(command.Context(), allocation, path)
				if err != nil {
					return err
				}
				return printWriteResult(command, result, func(output io.Writer) {
					fmt.Fprintf(output, "deleted %s: %d files, version %d\n", formatRemote(allocation, path), result.FileCount, result.Version)
				})
			})
		},
	}
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "delete the files under a directory")
	command.Flags().BoolVar(&isForced, forceFlag, false, "with -r, permit a REMOTE that is a whole allocation")
	return command
}

func removeFile(ctx context.Context, allocation *client.Allocation, path string) (client.ChangeResult, error) {
	if storedtree.IsDirectoryPath(path) {
		// The marker holds the permissions of a directory that would remain.
		page, err := allocation.ListPage(ctx, client.ListOptions{Prefix: path, PageSize: 2, WithoutVersion: true})
		if err != nil {
			return client.ChangeResult{}, err
		}
		if len(page.Entries) > 1 && page.Entries[0].Path == path && page.Entries[0].Size == 0 {
			return client.ChangeResult{}, newDirectoryError(formatRemote(allocation, path))
		}
	}
	version, err := allocation.Delete(ctx, path, client.DeleteOptions{})
	return client.ChangeResult{Version: version, FileCount: 1}, storedtree.ExplainMissingFile(ctx, allocation, path, err, "use -r")
}

// removeTree deletes the directory path and the file path. S3 allows both to exist at once.
func removeTree(ctx context.Context, allocation *client.Allocation, path string) (client.ChangeResult, error) {
	isFile, err := storedtree.HasFile(ctx, allocation, path)
	if err != nil {
		return client.ChangeResult{}, err
	}
	return deleteTree(ctx, countingDeleter{allocation}, path, isFile)
}

// countingDeleter spares the allocation an atomic deletion that would stall it, and then be refused.
type countingDeleter struct{ *client.Allocation }

// DeletePrefix implements treeDeleter.
func (d countingDeleter) DeletePrefix(ctx context.Context, prefix string) (client.ChangeResult, error) {
	if usage, err := d.GetDirectoryUsage(ctx, prefix); err == nil && usage.FileCount > client.MaxChangedFiles {
		return client.ChangeResult{}, client.ErrTooManyFiles
	}
	return d.Allocation.DeletePrefix(ctx, prefix)
}

// treeDeleter is the part of client.Allocation that deleteTree uses.
type treeDeleter interface {
	DeletePrefix(ctx context.Context, prefix string) (client.ChangeResult, error)
	Delete(ctx context.Context, path string, options client.DeleteOptions) (uint64, error)
	ListPage(ctx context.Context, options client.ListOptions) (client.Page, error)
	NewBatch() *client.Batch
}

// deleteTree may need several writes, so its error counts the files that were deleted before it.
func deleteTree(ctx context.Context, allocation treeDeleter, path string, isFile bool) (result client.ChangeResult, err error) {
	result, err = allocation.DeletePrefix(ctx, storedtree.MakePrefix(path))
	if errors.Is(err, client.ErrTooManyFiles) {
		result, err = deleteInBatches(ctx, allocation, storedtree.MakePrefix(path))
	}
	if storedtree.IsMissingFile(err) && (isFile || path == "") {
		err = nil
	}
	if err == nil && isFile {
		if result.Version, err = allocation.Delete(ctx, path, client.DeleteOptions{IgnoreMissing: true}); err == nil {
			result.FileCount++
		}
	}
	if err != nil && result.FileCount > 0 {
		err = fmt.Errorf("deleted %d files, then stopped: %w", result.FileCount, err)
	}
	return result, err
}

func deleteInBatches(ctx context.Context, allocation treeDeleter, prefix string) (result client.ChangeResult, err error) {
	options := client.ListOptions{Prefix: prefix}
	for {
		page, err := allocation.ListPage(ctx, options)
		if err == nil && len(page.Entries) > 0 {
			batch := allocation.NewBatch()
			for _, entry := range page.Entries {
				batch.Delete(entry.Path, client.DeleteOptions{IgnoreMissing: true})
			}
			result.Version, err = batch.Commit(ctx)
		}
		if err != nil {
			return result, err
		}
		result.FileCount += len(page.Entries)
		options.StartAfter = page.Next
		if page.Next == "" {
			return result, nil
		}
	}
}
