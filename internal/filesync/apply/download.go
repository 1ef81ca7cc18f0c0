package apply

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/posixattr"
)

const (
	// The kernel serializes the creates and renames of one directory, and waiting threads spin. So files are
	// shuffled, within a window that the nodes' caches hold, and few small ones are written at a time.
	shuffleWindowLength = 16384
	parallelWriteCount  = 16

	// The trash keeps a file for the retention of the allocation, within these bounds.
	minTrashRetention = 24 * time.Hour
	maxTrashRetention = 30 * 24 * time.Hour
)

// Download writes and deletes local files. Its allocation reads one version, so it never mixes the files before and after an atomic change.
type Download struct {
	*Transfer
	// IsLocalEdit leaves the Bases as they are, so that the next upload stores what this download writes.
	IsLocalEdit bool
	// StartedAt is when the command began. Policy.Force does not discard a local change since then.
	StartedAt time.Time

	// root confines every write, also against symbolic links.
	root         *os.Root
	writeSlots   chan struct{}
	staged       []*stagedFile
	getRetention func() time.Duration
	// trashMutex excludes the downloads, whose files pass through the trash, while that is emptied.
	trashMutex sync.RWMutex
	writers    localfs.WriterIndex
}

// FetchFiles carries out the actions of files, or with isDryRun only lists them.
func (d *Download) FetchFiles(ctx context.Context, files []*plan.File, isDryRun bool) error {
	if err := d.excludeBusyFiles(files); err != nil {
		return err
	}
	if isDryRun {
		d.PreviewFiles(files)
		return localfs.CheckCanBeDirectory(d.Directory)
	}
	d.deleteBasesOfAbsentFiles(files)
	directories := d.planDirectories(files)
	d.recordWidenedDirectories(directories)
	if err := d.Record.BeginLocalWrites(); err != nil {
		return err
	}
	return d.runInRoot(ctx, files, func() error {
		err := d.writeFiles(ctx, files, directories)
		// Writing in a directory changes its time and needs its permissions, so children precede their parents. This also follows an error.
		for _, directory := range slices.Backward(directories) {
			if directory.isPrepared {
				d.Group.recordResult(fs.ModeDir, 0, d.finishDirectory(directory))
			}
		}
		return cmp.Or(err, d.Group.WaitForTasks())
	})
}

// runInRoot is runWithIntents with d.root open.
func (d *Download) runInRoot(ctx context.Context, files []*plan.File, write func() error) error {
	d.writeSlots = make(chan struct{}, parallelWriteCount)
	d.getRetention = sync.OnceValue(func() time.Duration {
		summary, _ := d.Allocation.GetSummary(ctx) // Without it, the minimum applies.
		return min(max(summary.Settings.Retention, minTrashRetention), maxTrashRetention)
	})
	return d.runWithIntents(ctx, files, func() (err error) {
		if err := d.Record.CreateDirectory(); err != nil {
			return err
		}
		if d.root, err = os.OpenRoot(d.Directory); err != nil {
			return err
		}
		defer func() { _ = d.root.Close() }()
		return write()
	})
}

func (d *Download) writeFiles(ctx context.Context, files []*plan.File, directories []*directoryUpdate) error {
	// The existing directories become writable before the deletions, which free the names of the new ones.
	d.prepareDirectories(directories, false)
	defer d.removeStagedFiles()
	if err := d.stageReplacements(ctx, files); err != nil {
		return err
	}
	if err := d.deleteFiles(ctx, files, true); err != nil {
		return err
	}
	d.prepareDirectories(directories, true)
	d.publishStagedFiles(0)
	err := d.fetchFiles(ctx, files, 0)
	// Links come last, so that no downloaded link redirects a later write.
	d.publishStagedFiles(fs.ModeSymlink)
	if err != nil {
		return err
	}
	if err := d.fetchFiles(ctx, files, fs.ModeSymlink); err != nil {
		return err
	}
	if d.Group.Summary.UnavailableCount > 0 && d.Policy.Delete {
		// A local file may be the last copy of one that was renamed to an unavailable one.
		d.Group.Progress.PrintMessage("nothing is deleted, because the content of some files is unavailable")
		return nil
	}
	return d.deleteFiles(ctx, files, false)
}

// excludeBusyFiles turns the download or deletion of each file with a checkNotBusy error into a conflict.
// If a change of file type would delete such a file, the whole command fails, because other transfers depend on that deletion.
func (d *Download) excludeBusyFiles(files []*plan.File) error {
	for _, file := range files {
		err := d.checkNotBusy(file)
		if err == nil {
			continue
		}
		if file.IsDeletion() && file.ReplacedName != "" {
			return fmt.Errorf("%w: %s: %w", ErrConflict, d.GetLocalPath(file.Name), err)
		}
		file.Action = plan.Conflict
		d.Group.ReportConflict(d.GetLocalPath(file.Name), err.Error())
	}
	return nil
}

// checkNotBusy refuses a file that is open for writing or, with Policy.Force, was saved between the command's start and its scan.
func (d *Download) checkNotBusy(file *plan.File) error {
	if !file.NeedsWrite() || file.Local == nil || !file.Type.IsRegular() {
		return nil
	}
	// A time in the future is from another clock. A command for which this one has waited has recorded its own changes.
	changeTime := time.Unix(0, file.Local.ChangeTime)
	isRecent := changeTime.After(d.StartedAt) && !changeTime.After(time.Now())
	switch {
	case d.Policy.Force && isRecent && (file.Base == nil || !file.Local.HasSameStat(&file.Base.Local)):
		return localfs.ErrLocalEdit
	case !d.Policy.Force && localfs.IsOpenForWriting(file.LocalPath):
		return localfs.ErrOpenForWriting
	default:
		return nil
	}
}

// deleteBasesOfAbsentFiles keeps a later put -r --delete from taking a file that this command fails to fetch for a local deletion.
func (d *Download) deleteBasesOfAbsentFiles(files []*plan.File) {
	for _, file := range files {
		if file.Action == plan.Transfer && file.Local == nil && file.Base != nil && !d.IsLocalEdit {
			// A file in an unreadable directory may exist, and put -r deletes nothing there.
			if _, err := os.Lstat(file.LocalPath); !errors.Is(err, fs.ErrPermission) {
				file.DeleteBase(false)
				d.Record.UpdateEntry(file)
			}
		}
	}
}

func getStoredMetadata(stored *plan.Stored) posixattr.Metadata {
	metadata := posixattr.Metadata{Mode: stored.Mode, HasMode: stored.HasMode}
	if stored.HasModTime {
		metadata.ModTime = stored.ModTime.GetTime()
	}
	return metadata
}

func (d *Download) fetchFiles(ctx context.Context, files []*plan.File, fileType fs.FileMode) error {
	var downloads []*plan.File
	isStaged := map[*plan.File]bool{}
	for _, staged := range d.staged {
		isStaged[staged.File] = true
	}
	for _, file := range files {
		if file.Action == plan.Transfer && file.Type == fileType && !isStaged[file] {
			downloads = append(downloads, file)
			d.Group.Progress.AddTotal(1, file.Stored.Size)
		}
	}
	for window := range slices.Chunk(downloads, shuffleWindowLength) {
		rand.Shuffle(len(window), func(i, j int) { window[i], window[j] = window[j], window[i] })
	}
	for _, file := range downloads {
		if !d.Group.StartTask(file.Type, file.Stored.Size, func() error { return d.fetchWithinSpace(ctx, file) }) {
			break
		}
	}
	return d.Group.WaitForTasks()
}

// fetchWithinSpace lets a command replace more bytes than the filesystem has free.
func (d *Download) fetchWithinSpace(ctx context.Context, file *plan.File) error {
	d.trashMutex.RLock()
	err := d.fetchFile(ctx, file)
	d.trashMutex.RUnlock()
	if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	d.trashMutex.Lock()
	defer d.trashMutex.Unlock()
	d.Record.ShrinkTrash(math.MaxInt64)
	return d.fetchFile(ctx, file)
}

func (d *Download) fetchFile(ctx context.Context, file *plan.File) error {
	return d.downloadFile(ctx, file, file.Name, func(target *localfs.Target, content localfs.Content) error {
		written, err := target.ReplaceFile(content)
		if err == nil {
			file.Local = written
			d.recordDownload(file)
		}
		return err
	})
}

// downloadFile calls write with the content of file, and with a target in the directory of name.
func (d *Download) downloadFile(
	ctx context.Context, file *plan.File, name string, write func(*localfs.Target, localfs.Content) error,
) error {
	content, err := d.Allocation.Open(ctx, file.Stored.Path)
	if errors.Is(err, client.ErrUnavailable) {
		// Open also reads a small file's content. If the metadata is readable, other files may be too.
		if _, statErr := d.Allocation.Stat(ctx, file.Stored.Path); statErr == nil {
			return skipError{file.Stored.Path, err}
		}
	}
	if err != nil {
		return err
	}
	defer io.Closer(content).Close()
	if file.Stored.Size <= erasure.InlineLimit { // Its content has arrived, so the slot covers only local calls.
		d.writeSlots <- struct{}{}
		defer func() { <-d.writeSlots }()
	}
	parent, err := d.openParent(name)
	if err != nil {
		return skipError{file.Stored.Path, err}
	}
	defer func() { _ = parent.Close() }()
	return d.classifyLocalError(file, write(d.newTarget(parent, file), d.makeContent(file, content)))
}

func (d *Download) makeContent(file *plan.File, content *client.File) localfs.Content {
	return localfs.Content{Metadata: getStoredMetadata(file.Stored), IsModeExact: true, Write: func(output io.Writer) error {
		_, err := content.WriteTo(io.MultiWriter(output, d.Group.Progress))
		return err
	}}
}

func (d *Download) newTarget(parent *os.Root, file *plan.File) *localfs.Target {
	// A command on one entry has no directoryUpdate for its parent.
	target := &localfs.Target{
		Parent: parent, Name: path.Base(file.Name), Expected: file.Local, IsForced: d.Policy.Force,
		Writers: &d.writers, WidensParent: file.Name == d.LocalName && d.Record.IsWorkingCopy(),
	}
	if trash := d.Record.GetTrash(file.LocalPath); trash != nil {
		target.ReserveTrash = func(states ...*plan.Local) (string, error) {
			old := states[0]
			if old.Mode.IsRegular() && old.Digest == (plan.Digest{}) {
				old.Digest = localfs.HashContent(file.LocalPath, 0) // It tells a write from a new time.
			}
			if d.Policy.Force && old.Mode.IsRegular() && d.Record.IsWorkingCopy() && !file.HasStoredContent(old.Digest) {
				return trash.GetEditTrash().ReservePath(file.LocalPath, d.getRetention(), states...)
			}
			return trash.ReservePath(file.LocalPath, d.getRetention(), states...)
		}
	}
	return target
}

func (d *Download) recordDownload(file *plan.File) {
	switch {
	case d.IsLocalEdit:
		file.Intent, file.IsFetched = plan.Intent{}, false // The user has chosen an older file over the fetched one.
		file.AllowContent(file.Local.Digest)
	case file.IsDeletion():
		file.DeleteBase(false)
	default:
		file.SetBase(false)
	}
	d.Record.UpdateEntry(file)
}

func (d *Download) classifyLocalError(file *plan.File, err error) error {
	switch {
	case errors.Is(err, localfs.ErrLocalEdit), errors.Is(err, localfs.ErrOpenForWriting):
		return conflictError{d.GetLocalPath(file.Name), err.Error()}
	case errors.Is(err, localfs.ErrIsDirectory), errors.Is(err, syscall.ENAMETOOLONG), errors.Is(err, client.ErrUnavailable):
		return skipError{d.GetStoredPath(file), err}
	default:
		return err
	}
}

// openParent saves each operation on name a walk through its directories.
func (d *Download) openParent(name string) (*os.Root, error) {
	parent, err := d.root.OpenRoot(path.Dir(name) + "/.") // Without the suffix, it would wait for the writer of a named pipe.
	if !errors.Is(err, fs.ErrNotExist) {
		return parent, err
	}
	if err := d.root.MkdirAll(path.Dir(name), 0o777); err != nil {
		return nil, err
	}
	return d.root.OpenRoot(path.Dir(name))
}
