package apply

import (
	"cmp"
	"errors"
	"io/fs"
	"syscall"

	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// directoryUpdate is what get -r does with one stored directory.
type directoryUpdate struct {
	*plan.File
	// mode is what the directory has after the command.
	mode fs.FileMode
	// isModeStored means that mode is taken from the allocation.
	isModeStored bool
	// isWidened means that the directory has localfs.OwnerPermissions only during the command.
	isWidened  bool
	isPrepared bool
}

func (d *Download) planDirectories(files []*plan.File) (updates []*directoryUpdate) {
	hasWrites := map[string]bool{}
	for _, file := range files {
		if file.NeedsWrite() {
			hasWrites[""] = true
			for parent := range plan.IterateParents(file.Name) {
				hasWrites[parent] = true
			}
		}
	}
	for _, file := range files {
		isNew := file.Local == nil && file.Action == plan.Transfer
		if !file.Type.IsDir() || file.Stored == nil || (file.Local == nil && !isNew) {
			continue
		}
		update := &directoryUpdate{File: file, mode: fs.ModeDir | localfs.OwnerPermissions, isModeStored: d.needsStoredMode(file)}
		if update.isModeStored {
			update.mode = file.Stored.Mode
		} else if !isNew {
			update.mode = file.Local.Mode
		}
		update.isWidened = hasWrites[file.Name] && update.mode&localfs.OwnerPermissions != localfs.OwnerPermissions
		updates = append(updates, update)
	}
	return updates
}

// needsStoredMode leaves the permissions of an existing output directory, and those that have not changed in the allocation.
func (d *Download) needsStoredMode(directory *plan.File) bool {
	switch {
	case !directory.Stored.HasMode || directory.Action != plan.Transfer:
		return false
	case directory.Local == nil:
		return true
	case directory.Name == "":
		return false
	default:
		return d.Policy.Force || directory.Base == nil || directory.Base.StoredMode != directory.Stored.Mode
	}
}

// recordWidenedDirectories sets Bases in which the temporary permissions are the old ones of both sides.
// If the command is killed, the next get -r therefore restores the stored permissions, and no put -r replaces them.
func (d *Download) recordWidenedDirectories(updates []*directoryUpdate) {
	for _, update := range updates {
		if update.isWidened && update.Action != plan.Keep {
			mode := update.mode | localfs.OwnerPermissions
			update.Base = &plan.Base{Local: plan.Local{Mode: mode}, StoredMode: mode}
			d.Record.UpdateEntry(update.File)
		}
	}
}

// prepareDirectories handles either the existing directories, or the new ones, which it creates.
// It makes a private directory private before it has content, and a read-only one writable.
func (d *Download) prepareDirectories(updates []*directoryUpdate, isNew bool) {
	for _, update := range updates {
		if (update.Local == nil) != isNew || (isNew && update.Action != plan.Transfer) {
			continue
		}
		name := cmp.Or(update.Name, ".")
		err := d.root.MkdirAll(name, 0o777)
		if err == nil && update.isWidened {
			err = localfs.SetPermissions(d.root, name, update.mode|localfs.OwnerPermissions)
		} else if err == nil && update.isModeStored {
			err = localfs.SetPermissions(d.root, name, update.mode)
		}
		if err != nil {
			d.Group.SkipEntry(update.Stored.Path, err.Error())
		}
		update.isPrepared = err == nil
	}
}

func (d *Download) finishDirectory(update *directoryUpdate) error {
	name := cmp.Or(update.Name, ".")
	info, err := d.root.Lstat(name)
	if err == nil && plan.MakeTimestamp(info.ModTime()) != update.Stored.ModTime {
		err = localfs.SetModTime(d.root, name, getStoredMetadata(update.Stored).ModTime)
	}
	if name == "." && errors.Is(err, fs.ErrPermission) {
		return nil // The output directory may be a shared one, such as /tmp.
	}
	if errors.Is(err, syscall.EPERM) {
		err = nil // Only its owner can set the time of a directory that several accounts write.
	}
	if update.isWidened {
		err = errors.Join(err, localfs.SetPermissions(d.root, name, update.mode))
	}
	// The old Base lets a command on the parent directory fetch the permissions that an output directory did not get.
	isModeOutdated := update.Base != nil && update.Base.StoredMode != update.Stored.Mode && update.mode != update.Stored.Mode
	if err != nil || update.Action == plan.Keep || (name == "." && isModeOutdated) {
		return err
	}
	if info, err = d.root.Lstat(name); err != nil {
		return err
	}
	current := localfs.NewLocal(info)
	if update.Local != nil && !update.isModeStored {
		current.Mode = update.mode // A chmod during the command remains a local change.
	}
	update.Local = current
	d.recordDownload(update.File)
	return nil
}
