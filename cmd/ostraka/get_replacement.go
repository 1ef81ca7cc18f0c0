package main

import (
	"context"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

// stagedFile is a download whose name, or that of a parent, is still taken by a file of another type.
type stagedFile struct {
	*workingcopy.File
	temporaryName string
	// written is nil unless the content is complete under temporaryName.
	written *workingcopy.Local
}

func needsStaging(file *workingcopy.File) bool {
	return file.Action == workingcopy.Transfer && file.ReplacedName != "" && file.Local == nil && !file.Type.IsDir()
}

// stageReplacements downloads the new files of each type change before the old ones are deleted, so that a failure leaves those.
func (d *treeDownload) stageReplacements(ctx context.Context, files []*workingcopy.File) error {
	for _, file := range files {
		if needsStaging(file) {
			d.staged = append(d.staged, &stagedFile{File: file, temporaryName: path.Join(getParentName(file.ReplacedName), makeTemporaryName())})
			d.group.progress.addTotal(1, file.Stored.Size)
		}
	}
	for _, staged := range d.staged {
		if !d.group.startWithinBudget(staged.Stored.Size, func() {
			var err error
			if staged.written, err = d.downloadFile(ctx, staged.File, staged.temporaryName); err != nil {
				d.group.recordError(err)
			}
		}) {
			break
		}
	}
	err := d.group.waitForTasks()
	isIncomplete := map[string]bool{}
	for _, staged := range d.staged {
		if staged.written == nil {
			isIncomplete[staged.ReplacedName] = true
		}
	}
	for _, file := range files {
		if isIncomplete[file.ReplacedName] && needsWrite(file) {
			file.Action = workingcopy.Keep
		}
	}
	return err
}

// deleteReplacedFiles stops at the first file that it cannot delete, because a link that remains would redirect the writes below its name.
func (d *treeDownload) deleteReplacedFiles(files []*workingcopy.File) error {
	for _, file := range files {
		if isDeletion(file) && file.Type.IsDir() && file.Local.Mode&ownerPermissions != ownerPermissions {
			// The deletions report a failure of the first call. The second is for a directory that remains.
			_ = d.setPermissions(file.Name, file.Local.Mode|ownerPermissions)
			defer func() { _ = d.setPermissions(file.Name, file.Local.Mode) }()
		}
	}
	for _, file := range slices.Backward(files) {
		if !isDeletion(file) {
			continue
		}
		var err error
		if !file.Type.IsDir() {
			err = d.checkUnchanged(d.root, file.Name, file)
		}
		if err == nil {
			err = d.root.Remove(file.Name)
		}
		if err == nil {
			d.record.DeleteBase(file)
			d.group.countDeletion(file.Type)
		} else if !file.Type.IsDir() { // The download that needs the name of a remaining directory reports it.
			return fmt.Errorf("replace %s: %w", d.getLocalPath(file.Name), err)
		}
	}
	return nil
}

func (d *treeDownload) publishStagedFiles(fileType fs.FileMode) {
	for _, staged := range d.staged {
		if staged.Type != fileType || staged.Action != workingcopy.Transfer {
			continue
		}
		err := d.root.MkdirAll(path.Dir(staged.Name), 0o777)
		if err == nil {
			err = d.publishFile(d.root, staged.temporaryName, staged.Name, staged.File)
		}
		if err == nil {
			updateChangeTime(d.root, staged.Name, staged.written)
			staged.Local, staged.written = staged.written, nil
			d.recordDownload(staged.File)
		}
		d.group.recordResult(fileType, staged.Stored.Size, d.classifyLocalError(staged.File, err))
	}
}

func (d *treeDownload) removeStagedFiles() {
	for _, staged := range d.staged {
		if staged.written == nil {
			continue
		}
		if err := d.root.Remove(staged.temporaryName); err != nil {
			d.group.recordError(err)
		}
	}
}
