package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

const (
	// The kernel serializes the creates and renames of one directory, and waiting threads spin. So files are
	// shuffled, within a window that the nodes' caches hold, and few small ones are written at a time.
	shuffleWindowLength = 16384
	parallelWriteCount  = 16
)

var errLocalEdit = errors.New("it was changed locally during this command")

// treeDownload is one run of get -r. Its allocation reads one version, so it never mixes the files before and after an atomic change.
type treeDownload struct {
	workingCopy
	// root confines every write, also against symbolic links.
	root       *os.Root
	writeSlots chan struct{}
	staged     []*stagedFile
}

func (d *treeDownload) fetchTree(ctx context.Context, remotePath string) error {
	files, err := scanDownload(ctx, &d.workingCopy, remotePath)
	if err != nil {
		return err
	}
	if err := d.planFiles(ctx, files); err != nil {
		return err
	}
	if err := d.excludeOpenFiles(files); err != nil {
		return err
	}
	if d.isDryRun {
		d.previewFiles(files, "fetch")
		return nil
	}
	d.deleteBasesOfAbsentFiles(files)
	d.beginTransfers(files, d.record.BeginDownload)
	createdDirectoryCount := countMissingDirectories(d.directory)
	if d.root, err = createRoot(d.directory); err != nil {
		return err
	}
	defer func() { _ = d.root.Close() }()
	if err := d.record.BeginLocalWrites(); err != nil {
		return err
	}
	d.hasLocalWrites, d.writeSlots = slices.ContainsFunc(files, needsWrite), make(chan struct{}, parallelWriteCount)
	directories := d.planDirectories(files)
	d.recordWidenedDirectories(directories)
	err = d.writeFiles(ctx, files, directories)
	// Writing in a directory changes its time and needs its permissions, so children precede their parents. This also follows an error.
	for _, directory := range slices.Backward(directories) {
		if directory.isPrepared {
			d.group.recordResult(fs.ModeDir, 0, d.finishDirectory(directory))
		}
	}
	return cmp.Or(err, d.group.waitForTasks(), d.record.RestoreParentPermissions(createdDirectoryCount))
}

func (d *treeDownload) writeFiles(ctx context.Context, files []*workingcopy.File, directories []*directoryUpdate) error {
	// The existing directories become writable before the deletions, which free the names of the new ones.
	d.prepareDirectories(directories, false)
	defer d.removeStagedFiles()
	if err := d.stageReplacements(ctx, files); err != nil {
		return err
	}
	if err := d.deleteReplacedFiles(files); err != nil {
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
	return d.fetchFiles(ctx, files, fs.ModeSymlink)
}

// deleteBasesOfAbsentFiles keeps a later put -r --delete from taking a file that this command fails to fetch for a local deletion.
func (d *treeDownload) deleteBasesOfAbsentFiles(files []*workingcopy.File) {
	for _, file := range files {
		if file.Action == workingcopy.Transfer && file.Local == nil && file.Base != nil {
			// A file in an unreadable directory may exist, and put -r deletes nothing there.
			if _, err := os.Lstat(d.getLocalPath(file.Name)); !errors.Is(err, fs.ErrPermission) {
				d.record.DeleteBase(file)
				file.Base = nil
			}
		}
	}
}

// isValidLocalName differs from fs.ValidPath in that it allows bytes that are not UTF-8, as a Linux file name does.
func isValidLocalName(name string) bool {
	for component := range strings.SplitSeq(name, "/") {
		if component == "" || component == "." || component == ".." || strings.Contains(component, "\x00") {
			return false
		}
	}
	return true
}

func getStoredMetadata(stored *workingcopy.Stored) fileMetadata {
	metadata := fileMetadata{Mode: stored.Mode, HasMode: stored.HasMode}
	if stored.HasModTime {
		metadata.ModTime = stored.ModTime.GetTime()
	}
	return metadata
}

// checkUnchanged returns errLocalEdit unless name is as the scan saw it. A download can take hours after the scan.
func (d *treeDownload) checkUnchanged(parent *os.Root, name string, file *workingcopy.File) error {
	info, err := parent.Lstat(name)
	switch {
	case err == nil && info.IsDir():
		return fmt.Errorf("%s %w", d.getLocalPath(file.Name), errIsDirectory)
	case d.policy.Force, errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case file.Local == nil:
		return errLocalEdit
	}
	current := workingcopy.NewLocal(info)
	if file.Local.HasHardLinks {
		current.ChangeTime = file.Local.ChangeTime // Replacing another name of the inode changes this time.
	}
	if !current.HasSameStat(file.Local) {
		return errLocalEdit
	}
	if info.Mode().IsRegular() && workingcopy.IsOpenForWriting(parent, name) {
		return errOpenForWriting
	}
	return nil
}

func (d *treeDownload) fetchFiles(ctx context.Context, files []*workingcopy.File, fileType fs.FileMode) error {
	var downloads []*workingcopy.File
	isStaged := map[*workingcopy.File]bool{}
	for _, staged := range d.staged {
		isStaged[staged.File] = true
	}
	for _, file := range files {
		if file.Action == workingcopy.Transfer && file.Type == fileType && !isStaged[file] {
			downloads = append(downloads, file)
			d.group.progress.addTotal(1, file.Stored.Size)
		}
	}
	for window := range slices.Chunk(downloads, shuffleWindowLength) {
		rand.Shuffle(len(window), func(i, j int) { window[i], window[j] = window[j], window[i] })
	}
	for _, file := range downloads {
		if !d.group.startTask(file.Type, file.Stored.Size, func() error { return d.fetchFile(ctx, file) }) {
			break
		}
	}
	return d.group.waitForTasks()
}

func (d *treeDownload) fetchFile(ctx context.Context, file *workingcopy.File) error {
	written, err := d.downloadFile(ctx, file, file.Name)
	if err == nil {
		file.Local = written
		d.recordDownload(file)
	}
	return err
}

// downloadFile writes file under name. It returns localReplacement.written.
func (d *treeDownload) downloadFile(ctx context.Context, file *workingcopy.File, name string) (*workingcopy.Local, error) {
	content, err := d.allocation.Open(ctx, file.Stored.Path)
	if err != nil {
		return nil, err
	}
	defer io.Closer(content).Close()
	if file.Stored.Size <= erasure.InlineLimit { // Its content has arrived, so the slot covers only local calls.
		d.writeSlots <- struct{}{}
		defer func() { <-d.writeSlots }()
	}
	parent, err := d.openParent(name)
	if err != nil {
		return nil, skipError{file.Stored.Path, err}
	}
	defer func() { _ = parent.Close() }()
	replacement := localReplacement{
		root: parent, name: path.Base(name), metadata: getStoredMetadata(file.Stored), isModeExact: true,
		write: makeDownload(content, d.group.progress),
	}
	replacement.rename = func(temporaryName string) error { return d.publishFile(parent, temporaryName, replacement.name, file) }
	replace := replacement.replaceFile
	if file.Type == fs.ModeSymlink {
		replace = replacement.replaceLink
	}
	if err := replace(); err != nil {
		return nil, d.classifyLocalError(file, err)
	}
	return replacement.written, nil
}

// publishFile renames the download of file from temporaryName to name, unless that has changed since the scan.
func (d *treeDownload) publishFile(root *os.Root, temporaryName, name string, file *workingcopy.File) error {
	if err := d.checkUnchanged(root, name, file); err != nil {
		return err
	}
	if d.policy.Force {
		return root.Rename(temporaryName, name)
	}
	return renameIfUnchanged(root, temporaryName, name, file.Local)
}

func (d *treeDownload) classifyLocalError(file *workingcopy.File, err error) error {
	switch {
	case errors.Is(err, errLocalEdit), errors.Is(err, errOpenForWriting):
		return conflictError{d.getLocalPath(file.Name), err.Error()}
	case errors.Is(err, errIsDirectory), errors.Is(err, syscall.ENAMETOOLONG):
		return skipError{file.Stored.Path, err}
	default:
		return err
	}
}

// openParent saves each operation on name a walk through its directories.
func (d *treeDownload) openParent(name string) (*os.Root, error) {
	parent, err := d.root.OpenRoot(path.Dir(name) + "/.") // Without the suffix, it would wait for the writer of a named pipe.
	if !errors.Is(err, fs.ErrNotExist) {
		return parent, err
	}
	if err := d.root.MkdirAll(path.Dir(name), 0o777); err != nil {
		return nil, err
	}
	return d.root.OpenRoot(path.Dir(name))
}
