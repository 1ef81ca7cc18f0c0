package main

import (
	"cmp"
	"errors"
	"io/fs"
	"syscall"

	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

// ownerPermissions are what a download needs on a directory in which it writes.
const ownerPermissions fs.FileMode = 0o700

// directoryUpdate is what get -r does with one stored directory.
type directoryUpdate struct {
	*workingcopy.File
	// mode is what the directory has after the command.
	mode fs.FileMode
	// isModeStored means that mode is taken from the allocation.
	isModeStored bool
	// isWidened means that the directory has ownerPermissions only during the command.
	isWidened  bool
	isPrepared bool
}

func (d *treeDownload) planDirectories(files []*workingcopy.File) (updates []*directoryUpdate) {
	hasWrites := map[string]bool{}
	for _, file := range files {
		if needsWrite(file) {
			hasWrites[""] = true
			for parent := range workingcopy.IterateParents(file.Name) {
				hasWrites[parent] = true
			}
		}
	}
	for _, file := range files {
		isNew := file.Local == nil && file.Action == workingcopy.Transfer
		if !file.Type.IsDir() || file.Stored == nil || (file.Local == nil && !isNew) {
			continue
		}
		update := &directoryUpdate{File: file, mode: fs.ModeDir | ownerPermissions, isModeStored: d.needsStoredMode(file)}
		if update.isModeStored {
			update.mode = file.Stored.Mode
		} else if !isNew {
			update.mode = file.Local.Mode
		}
		update.isWidened = hasWrites[file.Name] && update.mode&ownerPermissions != ownerPermissions
		updates = append(updates, update)
	}
	return updates
}

// needsStoredMode leaves the permissions of an existing output directory, and those that have not changed in the allocation.
func (d *treeDownload) needsStoredMode(directory *workingcopy.File) bool {
	switch {
	case !directory.Stored.HasMode || directory.Action != workingcopy.Transfer:
		return false
	case directory.Local == nil:
		return true
	case directory.Name == "":
		return false
	default:
		return d.policy.Force || directory.Base == nil || directory.Base.StoredMode != directory.Stored.Mode
	}
}

// recordWidenedDirectories saves Bases in which the temporary permissions are the old ones of both sides.
// If the command is killed, the next get -r therefore restores the stored permissions, and no put -r replaces them.
func (d *treeDownload) recordWidenedDirectories(updates []*directoryUpdate) {
	var hasUpdate bool
	for _, update := range updates {
		if update.isWidened && update.Action != workingcopy.Keep {
			mode := update.mode | ownerPermissions
			widened := workingcopy.File{Name: update.Name, Type: fs.ModeDir}
			widened.Local, widened.Stored = &workingcopy.Local{Mode: mode}, &workingcopy.Stored{Mode: mode}
			d.record.SetBase(&widened)
			update.Base, hasUpdate = new(widened.MakeBase()), true
		}
	}
	if hasUpdate {
		d.saveRecord()
	}
}

// prepareDirectories handles either the existing directories, or the new ones, which it creates.
// It makes a private directory private before it has content, and a read-only one writable.
func (d *treeDownload) prepareDirectories(updates []*directoryUpdate, isNew bool) {
	for _, update := range updates {
		if (update.Local == nil) != isNew || (isNew && update.Action != workingcopy.Transfer) {
			continue
		}
		name := cmp.Or(update.Name, ".")
		err := d.root.MkdirAll(name, 0o777)
		if err == nil && update.isWidened {
			err = d.setPermissions(name, update.mode|ownerPermissions)
		} else if err == nil && update.isModeStored {
			err = d.setPermissions(name, update.mode)
		}
		if err != nil {
			d.group.skipEntry(update.Stored.Path, err.Error())
		}
		update.isPrepared = err == nil
	}
}

// setPermissions keeps the setgid and sticky bits, which the allocation does not store.
func (d *treeDownload) setPermissions(name string, mode fs.FileMode) error {
	info, err := d.root.Lstat(name)
	if err != nil || info.Mode().Perm() == mode.Perm() {
		return err
	}
	return d.root.Chmod(name, info.Mode()&^fs.ModePerm|mode.Perm())
}

func (d *treeDownload) finishDirectory(update *directoryUpdate) error {
	name := cmp.Or(update.Name, ".")
	info, err := d.root.Lstat(name)
	if err == nil && workingcopy.MakeTimestamp(info.ModTime()) != update.Stored.ModTime {
		err = setModTime(d.root, name, getStoredMetadata(update.Stored).ModTime)
	}
	if name == "." && errors.Is(err, fs.ErrPermission) {
		return nil // The output directory may be a shared one, such as /tmp.
	}
	if errors.Is(err, syscall.EPERM) {
		err = nil // Only its owner can set the time of a directory that several accounts write.
	}
	if update.isWidened {
		err = errors.Join(err, d.setPermissions(name, update.mode))
	}
	// The old Base lets a command on the parent directory fetch the permissions that an output directory did not get.
	isModeOutdated := update.Base != nil && update.Base.StoredMode != update.Stored.Mode && update.mode != update.Stored.Mode
	if err != nil || update.Action == workingcopy.Keep || (name == "." && isModeOutdated) {
		return err
	}
	if info, err = d.root.Lstat(name); err != nil {
		return err
	}
	current := workingcopy.NewLocal(info)
	if update.Local != nil && !update.isModeStored {
		current.Mode = update.mode // A chmod during the command remains a local change.
	}
	update.Local = current
	d.record.SetBase(update.File)
	return nil
}
