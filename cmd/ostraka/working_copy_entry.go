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
		if decodeMetadata(&entry.FileInfo).mode.IsRegular() {
			isFile = true
		} else {
			isLink = true
		}
	}
	return isFile, isLink, nil
}

// recordSingleFile follows a get or put without -r. If a working copy pairs the two files, it records that they are equal.
func recordSingleFile(
	ctx context.Context, allocation *client.Allocation, localPath string, local *workingcopy.Local, info *client.FileInfo,
) error {
	w := workingCopy{allocation: allocation}
	w.selectEntry(localPath, info.Path)
	file := w.newStoredFile(info)
	w.recordDirectory, _ = workingcopy.FindRecordDirectory() // Without a home directory, there is no record.
	if _, err := os.Stat(w.recordDirectory); err != nil || !file.Type.IsRegular() || w.storedName == "" {
		return nil
	}
	if err := w.createRecord(ctx); err != nil {
		return err
	}
	if err := w.record.Load(); err != nil || !w.record.IsWorkingCopy() {
		return err
	}
	// A download that a power loss undid would differ from the new Base, and be uploaded as an edit.
	if err := errors.Join(syncLocalPath(localPath), syncLocalPath(w.directory)); err != nil {
		return err
	}
	file.Local = local
	w.record.SetBase(file)
	return w.record.Save()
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
		progress.printMessage("the record of %s was not saved, so the next change of a transferred file is a conflict; "+
			"XDG_STATE_HOME must be a writable directory: %v", local, err)
	}
}
