package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
	// isLocalEdit keeps a download out of the record, so that the next put -r stores it.
	isLocalEdit bool
	// directory is as the user typed it. filepath.Join would resolve "link/.." in it lexically, to another directory.
	directory, prefix string
	// localName and storedName are empty unless the command concerns one entry of directory and prefix.
	localName, storedName string
	allocation            *client.Allocation

	group  *transferGroup
	record *workingcopy.Record
	// recordDirectory is empty if the user has no home directory.
	recordDirectory string
	// hasUnreadableNewDirectory means that the scan of an upload skipped a directory without a Base.
	hasUnreadableNewDirectory atomic.Bool
	// hasLocalWrites means that a download has changed, or tried to change, the directory.
	hasLocalWrites bool

	saveMutex sync.Mutex
	// saveErr is why the record cannot be saved.
	saveErr error

	downloadMutex sync.Mutex
	downloads     []*workingcopy.File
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

func (w *workingCopy) createRecord(ctx context.Context) error {
	identity, err := w.allocation.GetIdentity(ctx)
	if err != nil {
		return err
	}
	if w.localName != w.storedName {
		identity += "/" + w.storedName // The record of the parent directories pairs only equal names.
	}
	location := workingcopy.Location{Allocation: identity, Prefix: w.prefix, Directory: w.directory, Name: w.localName}
	w.record, err = workingcopy.NewRecord(w.recordDirectory, location)
	return err
}

// useRecord treats a record that cannot be saved as a warning, because the rules for a missing or outdated record are safe.
func (w *workingCopy) useRecord(ctx context.Context, use func() error) error {
	w.recordDirectory, w.saveErr = workingcopy.FindRecordDirectory()
	if err := w.createRecord(ctx); err != nil {
		return err
	}
	if w.saveErr == nil && !w.isDryRun {
		var lock io.Closer
		lock, w.saveErr = w.record.Lock(ctx, func() { w.group.progress.printMessage("waiting for another command on %s", w.directory) })
		if w.saveErr == nil {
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
	stopSaving := w.startSaving()
	err := use()
	stopSaving()
	syncErr := w.record.EndLocalWrites(w.hasLocalWrites && (w.saveErr != nil || w.isLocalEdit))
	if w.saveErr != nil && syncErr == nil && !w.isLocalEdit {
		for _, file := range w.downloads {
			w.record.SaveBaseInFile(file)
		}
	}
	if !errors.Is(w.saveErr, workingcopy.ErrNotDurable) {
		reportUnsavedRecord(w.group.progress, w.directory, w.saveErr)
	}
	return errors.Join(err, syncErr)
}

// saveRecord does nothing after its first error.
func (w *workingCopy) saveRecord() {
	w.saveMutex.Lock()
	defer w.saveMutex.Unlock()
	if w.saveErr == nil && !w.isDryRun && !w.isLocalEdit {
		w.saveErr = w.record.Save()
	}
}

// beginTransfers notes which Bases the transfers will outdate, in case the command cannot record their results.
func (w *workingCopy) beginTransfers(files []*workingcopy.File, beginTransfer func(*workingcopy.File)) {
	var replacements []*workingcopy.File
	for _, file := range files {
		if w.policy.IsUpload && isDeletion(file) && !file.Type.IsDir() {
			w.record.MarkDeletion(file)
		}
		if file.Action != workingcopy.Transfer || file.Type.IsDir() {
			continue
		}
		if file.Local != nil && file.Stored != nil {
			workingcopy.MarkTransfer(w.recordDirectory, w.getLocalPath(getParentName(file.Name)), file.Local)
		}
		if file.Base != nil {
			beginTransfer(file)
			replacements = append(replacements, file)
		}
	}
	// The first save of a new download must follow its first write: see Record.takeUpdates.
	if len(replacements) > 0 || w.policy.IsUpload {
		w.saveRecord()
	}
	w.saveMutex.Lock()
	defer w.saveMutex.Unlock()
	if w.saveErr != nil {
		for _, file := range replacements {
			if w.policy.IsUpload || !file.HasBaseInFile {
				w.record.MarkOutdatedBase(file)
			}
		}
	}
}

func (w *workingCopy) recordDownload(file *workingcopy.File) {
	w.record.SetFetchedBase(file)
	w.downloadMutex.Lock()
	defer w.downloadMutex.Unlock()
	w.downloads = append(w.downloads, file)
}

// startSaving saves the record periodically. stop saves it a last time.
func (w *workingCopy) startSaving() (stop func()) {
	isStopped := make(chan struct{})
	var saver sync.WaitGroup
	saver.Go(func() {
		for isLast := false; !isLast; {
			select {
			case <-isStopped:
				// An update can arrive during a periodic Save, so the last one begins after stop.
				isLast = true
			case <-time.After(recordSaveInterval):
			}
			w.saveRecord()
		}
	})
	return func() {
		close(isStopped)
		saver.Wait()
	}
}

func (w *workingCopy) getLocalPath(name string) string {
	return strings.TrimSuffix(w.directory, "/") + "/" + name
}

func (w *workingCopy) getStoredPath(file *workingcopy.File) string {
	storedPath := w.prefix + w.storedName + strings.TrimPrefix(file.Name, w.localName)
	switch {
	case file.Stored != nil:
		return file.Stored.Path
	case file.Name == "":
		return w.prefix
	case file.Type == fs.ModeDir:
		return storedPath + "/"
	case file.Type == fs.ModeSymlink:
		return storedPath + linkSuffix
	default:
		return storedPath
	}
}

// newStoredFile returns the File for an entry of a listing under w.prefix.
func (w *workingCopy) newStoredFile(info *client.FileInfo) *workingcopy.File {
	metadata := decodeMetadata(info)
	name := getLocalName(strings.TrimPrefix(info.Path, w.prefix), metadata)
	file := &workingcopy.File{Name: w.localName + strings.TrimPrefix(name, w.storedName), Type: metadata.Mode.Type()}
	if file.Type == fs.ModeDir {
		file.Name = strings.TrimSuffix(file.Name, "/")
	}
	file.Stored = &workingcopy.Stored{
		Path: info.Path, Version: info.Version, ETag: info.ETag, Size: info.Size,
		Mode: metadata.Mode, HasMode: metadata.HasMode, WriteTime: info.ModTime.UnixNano(),
	}
	if !metadata.ModTime.IsZero() {
		file.Stored.ModTime, file.Stored.HasModTime = workingcopy.MakeTimestamp(metadata.ModTime), true
	}
	return file
}

// planFiles sorts files so that a directory precedes its content, and sets their actions. It reports those that transfer nothing.
func (w *workingCopy) planFiles(ctx context.Context, files []*workingcopy.File) error {
	slices.SortFunc(files, func(a, b *workingcopy.File) int { return strings.Compare(a.Name, b.Name) })
	w.record.AttachBases(files...)
	// A missing slash must not let one file replace a directory that the record does not show as unchanged.
	if w.localName != "" && slices.ContainsFunc(files, func(file *workingcopy.File) bool { return strings.Contains(file.Name, "/") }) {
		w.policy.Force = false
	}
	w.policy.Checksum = w.policy.Checksum || workingcopy.IsInMemory(w.directory)
	if err := w.readUncertainFiles(ctx, files); err != nil {
		return err
	}
	w.policy.PlanTree(files)
	w.record.MarkTracked()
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
		if file.IsInBackup {
			w.record.InvalidateBase(file) // A later edit of this file would still lack the stored changes.
		}
	case workingcopy.Blocked:
		w.group.skipEntry(local, "a name in its path is a directory on one side only; --force on a parent directory replaces it")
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
	case file.Local == nil && file.ReplacedName == "" && (file.Base == nil || file.Base.Version == 0):
		return "it is absent locally, but its directory may be an older one that never had it"
	case file.Local == nil:
		return "it was deleted or replaced locally, and changed in the allocation"
	case file.Stored == nil:
		return "it was changed locally, and deleted or replaced in the allocation"
	case file.Base == nil:
		return "the two sides differ, and there is no record of which one changed"
	case file.IsInBackup:
		return "its directory was replaced by one with older files"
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
		case file.Action == workingcopy.Conflict:
			change.Action = conflictAction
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

const (
	deleteAction   = "delete"
	conflictAction = "conflict"
)

func writePlannedChanges(output io.Writer, changes []plannedChange) {
	for _, change := range changes {
		fmt.Fprintf(output, "would %s %s\n", change.Action, escapeText(change.Path))
	}
}
