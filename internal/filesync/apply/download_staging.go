package apply

import (
	"context"
	"io/fs"
	"path"

	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// stagedFile is a download whose name, or that of a parent, is still taken by a file of another type.
type stagedFile struct {
	*plan.File
	// temporary lies beside File.ReplacedName. It is nil unless the content is complete.
	temporary *localfs.Temporary
}

func (s *stagedFile) getTemporaryPath() string {
	return path.Join(plan.GetParentName(s.ReplacedName), s.temporary.Name)
}

func needsStaging(file *plan.File) bool {
	return file.Action == plan.Transfer && file.ReplacedName != "" && file.Local == nil && !file.Type.IsDir()
}

// stageReplacements downloads the new files of each type change before the old ones are deleted, so that a failure leaves those.
func (d *Download) stageReplacements(ctx context.Context, files []*plan.File) error {
	for _, file := range files {
		if needsStaging(file) {
			d.staged = append(d.staged, &stagedFile{File: file})
			d.Group.Progress.AddTotal(1, file.Stored.Size)
		}
	}
	for _, staged := range d.staged {
		if !d.Group.startWithinBudget(staged.Stored.Size, func() {
			if err := d.downloadFile(ctx, staged.File, staged.ReplacedName, func(target *localfs.Target, content localfs.Content) (err error) {
				target.Name = localfs.MakeStagingName(path.Base(staged.ReplacedName))
				staged.temporary, err = target.WriteTemporary(content)
				return err
			}); err != nil {
				d.Group.recordError(err)
			}
		}) {
			break
		}
	}
	err := d.Group.WaitForTasks()
	isIncomplete := map[string]bool{}
	for _, staged := range d.staged {
		if staged.temporary == nil {
			isIncomplete[staged.ReplacedName] = true
		}
	}
	for _, file := range files {
		if isIncomplete[file.ReplacedName] && file.NeedsWrite() {
			file.Action = plan.Keep
		}
	}
	return err
}

func (d *Download) publishStagedFiles(fileType fs.FileMode) {
	for _, staged := range d.staged {
		if staged.Type == fileType && staged.Action == plan.Transfer {
			d.Group.recordResult(fileType, staged.Stored.Size, d.classifyLocalError(staged.File, d.publishStagedFile(staged)))
		}
	}
}

func (d *Download) publishStagedFile(staged *stagedFile) error {
	parent, err := d.openParent(staged.Name)
	if err != nil {
		return err
	}
	defer func() { _ = parent.Close() }()
	temporary := &localfs.Temporary{Name: localfs.MakeTemporaryName(path.Base(staged.Name)), Local: staged.temporary.Local}
	if err := d.root.Rename(staged.getTemporaryPath(), path.Join(path.Dir(staged.Name), temporary.Name)); err != nil {
		return err
	}
	staged.temporary = nil
	if err := d.newTarget(parent, staged.File).PublishTemporary(temporary); err != nil {
		return err
	}
	staged.Local = temporary.Local
	d.recordDownload(staged.File)
	return nil
}

func (d *Download) removeStagedFiles() {
	for _, staged := range d.staged {
		if staged.temporary == nil {
			continue
		}
		if err := d.root.Remove(staged.getTemporaryPath()); err != nil {
			d.Group.recordError(err)
		}
	}
}
