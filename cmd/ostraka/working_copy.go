package main

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

// recordSaveInterval bounds the transfers that a killed command leaves unrecorded.
const recordSaveInterval = time.Second

// workingCopy is the part that one get -r and one put -r have in common.
type workingCopy struct {
	policy   workingcopy.Policy
	isDryRun bool
	// directory is as the user typed it. filepath.Join would resolve "link/.." in it lexically, to another directory.
	directory, prefix string
	allocation        *client.Allocation

	group  *transferGroup
	record *workingcopy.Record
	// recordDirectory is empty if the user has no home directory.
	recordDirectory string
}

func (w *workingCopy) addFlags(command *cobra.Command, forceUsage string) {
	flags := command.Flags()
	flags.BoolVar(&w.policy.Force, forceFlag, false, "with -r, "+forceUsage)
	flags.BoolVar(&w.policy.Checksum, "checksum", false, "with -r, also read the files whose size and times are unchanged")
	flags.BoolVar(&w.isDryRun, dryRunFlag, false, "with -r, list the changes and make none")
}

// runTransfer calls transfer with a loaded record, saves the record, and prints the summary.
func (w *workingCopy) runTransfer(command *cobra.Command, verb string, transfer func(context.Context) error) error {
	ctx := command.Context()
	w.group = newTransferGroup(command)
	w.group.summary.IsDryRun = w.isDryRun
	return w.group.finish(verb, w.useRecord(ctx, func() error { return transfer(ctx) }))
}

// useRecord treats a record that cannot be saved as a warning, because the rules for a missing or outdated record are safe.
func (w *workingCopy) useRecord(ctx context.Context, use func() error) error {
	identity, err := w.allocation.GetIdentity(ctx)
	if err != nil {
		return err
	}
	var saveErr error
	w.recordDirectory, saveErr = workingcopy.FindRecordDirectory()
	location := workingcopy.Location{Allocation: identity, Prefix: w.prefix, Directory: w.directory}
	w.record, err = workingcopy.NewRecord(w.recordDirectory, location)
	if err != nil {
		return err
	}
	if saveErr == nil && !w.isDryRun {
		var lock io.Closer
		lock, saveErr = w.record.Lock(ctx, func() { w.group.progress.printMessage("waiting for another command on %s", w.directory) })
		if saveErr == nil {
			defer lock.Close()
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if w.recordDirectory != "" {
		if err := w.record.Load(); err != nil {
			return err
		}
	}
	if saveErr == nil && !w.isDryRun {
		stopSaving := w.startSaving()
		err = use()
		if err == nil && w.group.conflictCount == 0 {
			w.record.MarkTracked()
		}
		saveErr = stopSaving()
	} else {
		err = use()
	}
	if saveErr != nil {
		w.group.progress.printMessage("the record of %s was not saved, so the next command compares modification times; "+
			"set XDG_STATE_HOME to a writable directory: %v", w.directory, saveErr)
	}
	return err
}

// startSaving saves the record periodically. stop saves it a last time, and returns the first error.
func (w *workingCopy) startSaving() (stop func() error) {
	isStopped := make(chan struct{})
	var saver sync.WaitGroup
	var err error
	saver.Go(func() {
		for isLast := false; !isLast && err == nil; {
			select {
			case <-isStopped:
				// An update can arrive during a periodic Save, so the last one begins after stop.
				isLast = true
			case <-time.After(recordSaveInterval):
			}
			err = w.record.Save(!w.policy.IsUpload)
		}
	})
	return func() error {
		close(isStopped)
		saver.Wait()
		return err
	}
}

func (w *workingCopy) getLocalPath(name string) string {
	return strings.TrimSuffix(w.directory, "/") + "/" + name
}

func (w *workingCopy) getStoredPath(file *workingcopy.File) string {
	switch {
	case file.Stored != nil:
		return file.Stored.Path
	case file.Name == "":
		return w.prefix
	case file.Type == fs.ModeDir:
		return w.prefix + file.Name + "/"
	case file.Type == fs.ModeSymlink:
		return w.prefix + file.Name + linkSuffix
	default:
		return w.prefix + file.Name
	}
}

// newStoredFile returns the File for an entry of a listing under w.prefix.
func (w *workingCopy) newStoredFile(info *client.FileInfo) *workingcopy.File {
	metadata := decodeMetadata(info)
	file := &workingcopy.File{Name: getLocalName(strings.TrimPrefix(info.Path, w.prefix), metadata), Type: metadata.mode.Type()}
	if file.Type == fs.ModeDir {
		file.Name = strings.TrimSuffix(file.Name, "/")
	}
	file.Stored = &workingcopy.Stored{
		Path: info.Path, Version: info.Version, ETag: info.ETag, Size: info.Size,
		Mode: metadata.mode, HasMode: metadata.hasMode, ModTime: info.ModTime.UnixNano(),
	}
	if !metadata.modTime.IsZero() {
		file.Stored.ModTime, file.Stored.HasModTime = metadata.modTime.UnixNano(), true
	}
	return file
}

// planFiles sorts files so that a directory precedes its content, and sets their actions. It reports those that transfer nothing.
func (w *workingCopy) planFiles(ctx context.Context, files []*workingcopy.File) error {
	slices.SortFunc(files, func(a, b *workingcopy.File) int { return strings.Compare(a.Name, b.Name) })
	for _, file := range files {
		w.record.AttachBase(file)
	}
	if err := w.readUncertainFiles(ctx, files); err != nil {
		return err
	}
	w.policy.PlanTree(files)
	for _, file := range files {
		w.reportAction(file)
	}
	return nil
}

func (w *workingCopy) reportAction(file *workingcopy.File) {
	local := w.getLocalPath(file.Name)
	hasBothSides := file.Local != nil && file.Stored != nil
	switch file.Action {
	case workingcopy.Conflict:
		w.group.reportConflict(local, describeConflict(file))
	case workingcopy.KeepNewer:
		w.group.reportConflict(local, "the destination is newer, and there is no record of which side changed")
	case workingcopy.Blocked:
		w.group.skipEntry(local, "a name in its path is a directory on one side only; --force replaces the destination")
	case workingcopy.Adopt, workingcopy.Ignore:
		if file.Action == workingcopy.Adopt {
			w.record.SetBase(file)
		}
		if hasBothSides && !file.Type.IsDir() {
			w.group.summary.UnchangedCount++
		}
	case workingcopy.Keep:
		if !file.Type.IsDir() {
			w.reportKeptFile(file)
		}
	}
}

func describeConflict(file *workingcopy.File) string {
	switch {
	case file.Local == nil:
		return "it was deleted or replaced locally, and changed in the allocation"
	case file.Stored == nil:
		return "it was changed locally, and deleted or replaced in the allocation"
	default:
		return "it was changed locally and in the allocation"
	}
}

func (w *workingCopy) reportKeptFile(file *workingcopy.File) {
	w.group.summary.KeptCount++
	local := w.getLocalPath(file.Name)
	switch {
	case !w.policy.IsUpload:
		w.group.progress.printMessage("not fetched: %s has a local change; --force discards it", local)
	case file.Stored == nil:
		w.group.progress.printMessage("not stored: %s was deleted or replaced in the allocation; --force stores it again", local)
	case file.Local == nil:
		w.group.progress.printMessage("not deleted: %s never had %s; --force deletes it", w.directory, file.Stored.Path)
	}
}

// previewFiles adds the planned changes to the summary, in place of making them.
func (w *workingCopy) previewFiles(files []*workingcopy.File, transferName string) {
	summary := &w.group.summary
	for _, file := range files {
		change := plannedChange{Action: transferName, Path: w.getStoredPath(file)}
		switch {
		case file.Action == workingcopy.Delete:
			change.Action = deleteAction
			w.group.countDeletion(file.Type)
		case file.Action != workingcopy.Transfer:
			continue
		case w.policy.IsUpload:
			w.group.recordResult(file.Type, file.Local.Size, nil)
		default:
			w.group.recordResult(file.Type, file.Stored.Size, nil)
		}
		if change.Action == deleteAction && !w.policy.IsUpload {
			change.Path = w.getLocalPath(file.Name)
		}
		summary.Changes = append(summary.Changes, change)
	}
}

func getParentName(name string) string {
	parent, _ := path.Split(name)
	return strings.TrimSuffix(parent, "/")
}

// plannedChange is one line of the result of --dry-run.
type plannedChange struct {
	Action string `json:"action"`
	Path   string `json:"path"`
}

const deleteAction = "delete"

func writePlannedChanges(output io.Writer, changes []plannedChange) {
	for _, change := range changes {
		fmt.Fprintf(output, "would %s %s\n", change.Action, escapeText(change.Path))
	}
}
