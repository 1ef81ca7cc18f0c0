package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/apply"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
	"github.com/picoleta/ostraka/internal/posixattr"
)

// restoreRequest is one run of restore.
type restoreRequest struct {
	allocation                    *client.Allocation
	path                          string
	version                       uint64
	isForced, isDryRun, isInSteps bool
	// isFile and hasExisted describe path at version, or else now.
	isFile, hasExisted bool
	// hasDeletedDirectory means that a directory had the name of the file at version, and is absent now. rm -r deletes both.
	hasDeletedDirectory bool
}

func newRestoreCommand() *cobra.Command {
	var selector versionSelector
	var r restoreRequest
	command := &cobra.Command{
		Use:   "restore REMOTE --to-version N",
		Short: "Return a file, a directory or an allocation to an earlier version",
		Long: `Commit a new version in which REMOTE is as it was at an earlier one. Files that were created since then are deleted.
The history is kept, so another restore undoes this one.`,
		Example:           "  ostraka restore film/shots/scene.blend --to-version 41\n  ostraka restore film/shots --to-time 2h --dry-run",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArguments(completeRemote),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := checkPathPresent(arguments[0]); err != nil {
				return err
			}
			use := writeRemote
			if r.isDryRun {
				use = useRemote
			}
			return use(command, arguments[0], func(allocation *client.Allocation, path string) (err error) {
				r.allocation, r.path, selector.filePath = allocation, path, path
				if r.version, err = selector.resolveVersion(command.Context(), allocation); err != nil {
					return err
				}
				return r.restorePath(command)
			})
		},
	}
	selector.addFlags(command, "to", "restore")
	command.Flags().BoolVar(&r.isForced, forceFlag, false, "permit a version from before the creation of REMOTE, which deletes it")
	command.Flags().BoolVar(&r.isDryRun, dryRunFlag, false, "list the changes and make none")
	command.Flags().BoolVar(&r.isInSteps, noAtomicFlag, false, noAtomicUsage)
	command.MarkFlagsOneRequired("to-version", "to-time", "to-snapshot")
	return command
}

func (r *restoreRequest) restorePath(command *cobra.Command) error {
	ctx, remote := command.Context(), formatRemote(r.allocation, r.path)
	if err := r.findPath(ctx); err != nil {
		return err
	}
	if err := r.checkNoReplacement(ctx); err != nil {
		return err
	}
	if err := r.findDeletedDirectory(ctx); err != nil {
		return err
	}
	// Undoing the creation of one file is an ordinary use. Version 0 is what any time before the allocation's first write selects.
	isOrdinary := r.hasExisted || (r.isFile && r.version > 0)
	if isOrdinary && !r.isFile && !r.isForced {
		isOnlyDeletion, err := r.deletesEveryFile(ctx)
		if err != nil {
			return err
		}
		isOrdinary = !isOnlyDeletion
	}
	if !isOrdinary && !r.isForced {
		return newUsageError("%s had no file at version %d, so the restore would only delete; "+
			"--force does that, and 'ostraka log' shows the versions", remote, r.version)
	}
	if r.isDryRun {
		return r.printChanges(command)
	}
	result, err := r.commitRestore(ctx)
	if err != nil {
		return explainSteps(result, err)
	}
	return printWriteResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "restored %s to version %d: %d files changed, version %d\n", remote, r.version, result.FileCount, result.Version)
	})
}

func (r *restoreRequest) commitRestore(ctx context.Context) (directory client.ChangeResult, err error) {
	if !r.isFile || r.hasDeletedDirectory {
		restore := r.allocation.RestorePrefix
		if r.isInSteps {
			restore = r.allocation.RestorePrefixInSteps
		}
		directory, err = restore(ctx, storedtree.MakePrefix(r.path), r.version)
	}
	if !r.isFile || err != nil {
		return directory, err
	}
	result, err := r.allocation.Restore(ctx, r.path, r.version)
	result.FileCount += directory.FileCount
	return result, err
}

// findDeletedDirectory sets hasDeletedDirectory.
func (r *restoreRequest) findDeletedDirectory(ctx context.Context) error {
	if !r.isFile || !r.hasExisted {
		return nil
	}
	wasDirectory, err := storedtree.HasDirectory(ctx, r.allocation.AtVersion(r.version), r.path)
	if errors.Is(err, client.ErrVersionPruned) {
		return nil
	}
	if !wasDirectory {
		return err
	}
	isDirectory, err := storedtree.HasDirectory(ctx, r.allocation, r.path)
	r.hasDeletedDirectory = !isDirectory
	return err
}

// checkNoReplacement refuses to leave the restored entry beside one of another type that has taken its name. No version had both.
func (r *restoreRequest) checkNoReplacement(ctx context.Context) error {
	name, restored := r.path, storedtree.MakePrefix(r.path)
	if r.isFile {
		name, restored = strings.TrimSuffix(r.path, posixattr.LinkSuffix), r.path
	}
	earlier, err := storedtree.FindStoredForms(ctx, r.allocation.AtVersion(r.version), name)
	if r.isFile && errors.Is(err, client.ErrVersionPruned) {
		// A prune may keep one file of a version, while its successor has too few fragments.
		earlier, err = []string{restored}, nil
	}
	if err != nil || !slices.Contains(earlier, restored) {
		return err
	}
	current, err := storedtree.FindStoredForms(ctx, r.allocation, name)
	for _, path := range current {
		if !slices.Contains(earlier, path) {
			return fmt.Errorf("%w: %s has taken the name since version %d; delete it with 'ostraka rm -r', or restore the parent directory",
				client.ErrConflict, formatRemote(r.allocation, path), r.version)
		}
	}
	if err != nil || len(current) > 0 {
		return err
	}
	return storedtree.CheckNoFileHasName(ctx, r.allocation, r.allocation.AtVersion(r.version),
		plan.GetParentName(strings.TrimSuffix(name, "/")))
}

// deletesEveryFile reports whether the directory has files now, and had only directory markers at the version.
func (r *restoreRequest) deletesEveryFile(ctx context.Context) (bool, error) {
	for _, view := range []*client.Allocation{r.allocation.AtVersion(r.version), r.allocation} {
		for entry, err := range view.List(ctx, client.ListOptions{Prefix: storedtree.MakePrefix(r.path)}) {
			if err != nil || !storedtree.IsDirectoryMarker(&entry.FileInfo) {
				return view == r.allocation, err
			}
		}
	}
	return false, nil
}

// findPath sets isFile and hasExisted, and gives the name of a symbolic link its suffix.
func (r *restoreRequest) findPath(ctx context.Context) (err error) {
	for _, view := range []*client.Allocation{r.allocation.AtVersion(r.version), r.allocation} {
		if r.isFile, err = storedtree.HasFile(ctx, view, r.path); err != nil {
			return err
		}
		exists := r.isFile
		if !exists {
			if exists, err = storedtree.HasDirectory(ctx, view, r.path); err != nil {
				return err
			}
		}
		if !exists {
			if _, exists, err = storedtree.FindEntryTypes(ctx, view, r.path); err != nil {
				return err
			}
			if exists {
				r.path, r.isFile = r.path+posixattr.LinkSuffix, true
			}
		}
		if exists {
			r.hasExisted = view != r.allocation
			return nil
		}
	}
	if r.path == "" {
		r.hasExisted = true // An empty allocation stays empty.
		return nil
	}
	return fmt.Errorf("%s: %w, neither now nor at version %d; 'ostraka log' with this path shows its versions",
		formatRemote(r.allocation, r.path), client.ErrNotFound, r.version)
}

func (r *restoreRequest) printChanges(command *cobra.Command) error {
	earlier, err := r.listVersions(command.Context(), r.allocation.AtVersion(r.version))
	if err != nil {
		return err
	}
	current, err := r.listVersions(command.Context(), r.allocation)
	if err != nil {
		return err
	}
	changes := []apply.Change{}
	for path, version := range earlier {
		if current[path] != version {
			changes = append(changes, apply.Change{Action: "restore", Path: path})
		}
		delete(current, path)
	}
	for path := range current {
		changes = append(changes, apply.Change{Action: apply.DeleteAction, Path: path})
	}
	if err := r.checkChanges(command.Context(), len(changes)); err != nil {
		return err
	}
	slices.SortFunc(changes, func(a, b apply.Change) int { return strings.Compare(a.Path, b.Path) })
	return printResult(command, map[string]any{"dry_run": true, "files": len(changes), "changes": changes}, func(output io.Writer) {
		writePlannedChanges(output, changes)
		fmt.Fprintf(output, "would have restored %s to version %d: %d files changed\n",
			formatRemote(r.allocation, r.path), r.version, len(changes))
	})
}

// checkChanges returns the refusals of the members that a dry run can predict.
func (r *restoreRequest) checkChanges(ctx context.Context, changeCount int) error {
	summary, err := r.allocation.GetSummary(ctx)
	switch remote := formatRemote(r.allocation, r.path); {
	case err != nil:
		return err
	case summary.Settings.ReadOnly:
		return fmt.Errorf("restore %s: %w", remote, client.ErrReadOnly)
	case changeCount > client.MaxChangedFiles && !r.isInSteps:
		return fmt.Errorf("restore %s: %d files would change: %w", remote, changeCount, client.ErrTooManyFiles)
	default:
		return nil
	}
}

// listVersions returns the version of each file in view that the restore covers.
func (r *restoreRequest) listVersions(ctx context.Context, view *client.Allocation) (map[string]uint64, error) {
	versions := map[string]uint64{}
	if r.isFile {
		info, err := view.Stat(ctx, r.path)
		if storedtree.IsMissingFile(err) {
			return versions, nil
		}
		versions[r.path] = info.Version
		if err != nil || !r.hasDeletedDirectory {
			return versions, err
		}
	}
	for entry, err := range view.List(ctx, client.ListOptions{Prefix: storedtree.MakePrefix(r.path)}) {
		if err != nil {
			return nil, err
		}
		versions[entry.Path] = entry.Version
	}
	return versions, nil
}
