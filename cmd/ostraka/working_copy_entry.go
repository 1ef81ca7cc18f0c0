package main

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

// splitLocalPath does not clean the directory, because "link/.." is not ".".
func splitLocalPath(local string) (directory, name string) {
	directory, name = filepath.Split(local)
	return cmp.Or(directory, "."), name
}

func isSymbolicLink(local string) bool {
	info, err := os.Lstat(local)
	return err == nil && info.Mode().Type() == fs.ModeSymlink
}

// selectEntry limits the command to one file or symbolic link, which the record of its parent directory decides.
func (w *workingCopy) selectEntry(local, remotePath string) {
	w.directory, w.localName = splitLocalPath(local)
	w.prefix, w.storedName = path.Split(remotePath)
}

// statEntry iterates over the stored files that a download gives the name remotePath.
func statEntry(ctx context.Context, allocation *client.Allocation, remotePath string) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		for _, storedPath := range []string{remotePath, remotePath + linkSuffix} {
			info, err := allocation.Stat(ctx, storedPath)
			isTooLong := storedPath != remotePath && errors.Is(err, client.ErrInvalid)
			hasOtherName := err == nil && getLocalName(storedPath, decodeMetadata(&info)) != remotePath
			if isMissingFile(err) || isTooLong || hasOtherName {
				continue
			}
			if !yield(client.Entry{FileInfo: info}, err) {
				return
			}
		}
	}
}

// findEntryTypes reports whether a file, and whether a symbolic link, is stored under the name remotePath.
func findEntryTypes(ctx context.Context, allocation *client.Allocation, remotePath string) (isFile, isLink bool, err error) {
	if isDirectoryPath(remotePath) {
		return false, false, nil
	}
	for entry, err := range statEntry(ctx, allocation, remotePath) {
		if err != nil {
			return false, false, err
		}
		if decodeMetadata(&entry.FileInfo).Mode.IsRegular() {
			isFile = true
		} else {
			isLink = true
		}
	}
	return isFile, isLink, nil
}

// findWorkingCopy returns the entry with its loaded record if a working copy pairs local with remotePath, and otherwise nil.
func findWorkingCopy(ctx context.Context, allocation *client.Allocation, local, remotePath string) (*workingCopy, error) {
	w := &workingCopy{allocation: allocation}
	w.selectEntry(local, remotePath)
	w.recordDirectory, _ = workingcopy.FindRecordDirectory() // Without a home directory, there is no record.
	if _, err := os.Stat(w.recordDirectory); err != nil || w.storedName == "" {
		return nil, nil
	}
	if err := w.createRecord(ctx); err != nil {
		return nil, err
	}
	if err := w.record.Load(); err != nil || !w.record.IsWorkingCopy() {
		return nil, err
	}
	return w, nil
}

// isLinkEntry reports whether a command on local and remotePath transfers or replaces a symbolic link itself, instead of following it.
// It does if the name is a link on both sides, or on one side of a working copy.
func isLinkEntry(ctx context.Context, allocation *client.Allocation, local, remotePath string) (bool, error) {
	if filepath.Base(local) != path.Base(remotePath) {
		return false, nil
	}
	isLocalLink := isSymbolicLink(local)
	w, err := findWorkingCopy(ctx, allocation, local, remotePath)
	if !isLocalLink && w == nil && !errors.Is(err, client.ErrUnavailable) {
		return false, nil // The transfer, or the update of the record, reports the cause of any other error.
	}
	if err != nil {
		return false, err
	}
	isStoredFile, isStoredLink, err := findEntryTypes(ctx, allocation, remotePath)
	target, statErr := os.Stat(local)
	switch {
	case err != nil, !isLocalLink && !isStoredLink:
		return false, err
	case isLocalLink && isStoredLink && !isStoredFile:
		return true, nil
	case statErr == nil && target.IsDir() && (!isLocalLink || !isStoredFile):
		return false, nil
	default:
		return w != nil, nil
	}
}

// isRecordedLink reports whether the symbolic link local has a Base in a working copy of a directory above remotePath.
func isRecordedLink(ctx context.Context, allocation *client.Allocation, local, remotePath string) (bool, error) {
	recordDirectory, err := workingcopy.FindRecordDirectory()
	if err != nil {
		return false, nil // Without a home directory, there is no record.
	}
	identity, err := allocation.GetIdentity(ctx)
	if err != nil {
		return false, err
	}
	directory, name := splitLocalPath(local)
	prefix, _ := path.Split(remotePath)
	location := workingcopy.Location{Allocation: identity, Prefix: prefix, Directory: directory, Name: name}
	return workingcopy.HasLinkBase(recordDirectory, location)
}

// singleTransfer is what a command without -r has done.
type singleTransfer uint8

const (
	uploadedFile singleTransfer = iota
	createdLocalFile
	// replacedLocalFile has kept the permissions of the previous file.
	replacedLocalFile
)

// recordSingleFile follows a get or put without -r. If a working copy pairs the two files, it records that they are equal.
func recordSingleFile(
	ctx context.Context, allocation *client.Allocation, localPath string, local *workingcopy.Local, info *client.FileInfo, kind singleTransfer,
) error {
	if directory, name := splitLocalPath(localPath); kind != createdLocalFile && name == path.Base(info.Path) {
		recordDirectory, _ := workingcopy.FindRecordDirectory() // Another account can have a record, although this one has none.
		workingcopy.MarkTransfer(recordDirectory, directory, local)
	}
	w, err := findWorkingCopy(ctx, allocation, localPath, info.Path)
	if w == nil && kind == uploadedFile {
		workingcopy.DeleteBaseInFile(localPath)
	}
	if w == nil || !decodeMetadata(info).Mode.IsRegular() {
		return err
	}
	file := w.newStoredFile(info)
	file.Base = w.record.GetBase(file)
	// With the new Base, no get -r would fetch permissions that have changed in the allocation.
	if file.Base != nil && file.Stored.HasMode && file.Stored.Mode != file.Base.StoredMode && file.Stored.Mode != local.Mode {
		if err := os.Chmod(localPath, file.Stored.Mode); err != nil {
			return err
		}
		local.Mode = file.Stored.Mode
	}
	if kind == replacedLocalFile && file.Base != nil && (!file.Stored.HasMode || file.Stored.Mode != local.Mode) {
		local.Mode = file.Base.Local.Mode // A local chmod remains an edit.
	}
	// A download that a power loss undid would differ from the new Base, and be uploaded as an edit.
	if err := errors.Join(syncLocalPath(localPath), syncLocalPath(w.directory)); err != nil {
		return err
	}
	file.Local = local
	if kind == uploadedFile {
		w.record.SetBase(file)
	} else {
		w.record.SetFetchedBase(file)
	}
	if err = w.record.Save(); err != nil {
		w.record.MarkOutdatedBase(file)
	}
	return err
}

func syncLocalPath(local string) error {
	file, err := os.Open(local)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func reportUnsavedRecord(progress *progressBar, local string, err error) {
	if err != nil {
		progress.printMessage("the record of %s was not saved, so the next change of a transferred file can be a conflict; "+
			"XDG_STATE_HOME must be a writable directory: %v", local, err)
	}
}
