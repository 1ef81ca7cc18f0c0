package apply

import (
	"context"
	"fmt"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// deleteFiles makes either the deletions of the type changes, or the others. Among the former, it stops at the first file
// that it cannot delete, because a link that remains would redirect the writes below its name.
func (d *Download) deleteFiles(ctx context.Context, files []*plan.File, isTypeChange bool) error {
	deletions := slices.DeleteFunc(slices.Clone(files), func(file *plan.File) bool {
		return !file.IsDeletion() || (file.ReplacedName != "") != isTypeChange
	})
	if len(deletions) == 0 {
		return nil
	}
	for _, file := range deletions {
		if file.Type.IsDir() && file.Local.Mode&localfs.OwnerPermissions != localfs.OwnerPermissions {
			// The deletions report a failure of the first call. The second is for a directory that remains.
			_ = localfs.SetPermissions(d.root, file.Name, file.Local.Mode|localfs.OwnerPermissions)
			defer func() { _ = localfs.SetPermissions(d.root, file.Name, file.Local.Mode) }()
		}
	}
	isStored := plan.FindStoredDirectories(files)
	for _, file := range slices.Backward(deletions) {
		if err := ctx.Err(); err != nil && !isTypeChange {
			return err
		}
		switch err := d.deleteFile(file); {
		case err == nil || localfs.IsAbsent(err):
			d.recordDownload(file)
			d.Group.countDeletion(file.Type)
			// A directory without a marker ends with its last file.
			for parent := plan.GetParentName(file.Name); !isStored[parent] && d.removeDirectory(parent) == nil; {
				parent = plan.GetParentName(parent)
			}
		case file.Type.IsDir(): // It has files that stay. A download that needs its name reports that.
		case isTypeChange:
			return fmt.Errorf("replace %s: %w", d.GetLocalPath(file.Name), err)
		default:
			d.Group.recordError(d.classifyLocalError(file, err))
		}
	}
	return d.Group.WaitForTasks()
}

func (d *Download) deleteFile(file *plan.File) error {
	if file.Type.IsDir() {
		return d.removeDirectory(file.Name)
	}
	parent, err := d.root.OpenRoot(path.Dir(file.Name) + "/.")
	if err != nil {
		return err
	}
	defer func() { _ = parent.Close() }()
	return d.newTarget(parent, file).RemoveFile()
}

// removeDirectory differs from Root.Remove in that it leaves a file that has taken the name.
func (d *Download) removeDirectory(name string) error {
	parent, err := d.root.Open(path.Dir(name) + "/.")
	if err != nil {
		return err
	}
	defer func() { _ = parent.Close() }()
	return unix.Unlinkat(int(parent.Fd()), path.Base(name), unix.AT_REMOVEDIR)
}
