package filesync

import (
	"context"
	"errors"
	"strings"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/apply"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
)

// TreeCopy is the source and target of a copy between stored paths.
type TreeCopy struct {
	Source, Target         *client.Allocation
	SourcePath, TargetPath string
	Options                client.CopyOptions
	// Snapshot is Source at one version.
	Snapshot *client.Allocation
}

// CopyDirectory copies one version, also if another client, or the copy itself, writes to the source meanwhile.
func (c *TreeCopy) CopyDirectory(ctx context.Context, progress apply.Progress) (*apply.Summary, error) {
	group := apply.NewGroup(progress)
	check := storedtree.TypeCheck{Source: c.Snapshot, Target: c.Target}
	if err := check.CheckCopiedDirectory(ctx, c.SourcePath, c.TargetPath); err != nil {
		return &group.Summary, err
	}
	var files []client.FileInfo
	for entry, err := range storedtree.ListPath(ctx, c.Snapshot, c.SourcePath, "") {
		if err != nil {
			return &group.Summary, err
		}
		// The root of an allocation has no directory marker.
		if c.TargetPath != "" || entry.Path != storedtree.MakePrefix(c.SourcePath) {
			files = append(files, entry.FileInfo)
			progress.AddTotal(1, entry.Size)
		}
	}
	for _, file := range files {
		targetPath := storedtree.MakePrefix(c.TargetPath) + strings.TrimPrefix(file.Path, storedtree.MakePrefix(c.SourcePath))
		if file.Path == c.SourcePath && !storedtree.IsDirectoryPath(file.Path) {
			targetPath = c.TargetPath // A file can have the name of the directory, and rm -r deletes both.
		}
		if !group.StartTask(storedtree.DecodeMetadata(&file).Mode, file.Size, func() error {
			err := c.copyListedFile(ctx, &file, targetPath)
			progress.AddDone(0, file.Size)
			if storedtree.IsDirectoryMarker(&file) && errors.Is(err, client.ErrConcurrentWrite) {
				return nil // Jobs may store different files in one directory at the same time.
			}
			return err
		}) {
			break
		}
	}
	return &group.Summary, group.WaitForTasks()
}

// copyListedFile prefers the current file, whose fragments a copy can share. If that has changed, it streams the listed version.
func (c *TreeCopy) copyListedFile(ctx context.Context, file *client.FileInfo, targetPath string) error {
	options := c.Options
	options.SourceVersion = file.Version
	_, err := c.Target.CopyFrom(ctx, c.Source, file.Path, targetPath, options)
	if errors.Is(err, client.ErrConditionFailed) || storedtree.IsMissingFile(err) {
		_, err = c.Target.CopyFrom(ctx, c.Snapshot, file.Path, targetPath, c.Options)
	}
	return err
}
