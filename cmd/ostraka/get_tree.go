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
	"time"

	"github.com/zeebo/xxh3"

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
}

func (d *treeDownload) fetchTree(ctx context.Context, remotePath string) error {
	files, err := scanDownload(ctx, &d.workingCopy, remotePath)
	if err != nil {
		return err
	}
	if err := d.planFiles(ctx, files); err != nil {
		return err
	}
	if d.isDryRun {
		d.previewFiles(files, "fetch")
		return nil
	}
	d.deleteBasesOfAbsentFiles(files)
	if d.root, err = createRoot(d.directory); err != nil {
		return err
	}
	defer func() { _ = d.root.Close() }()
	// The existing directories become writable before the deletions, which free the names of the new ones.
	directories := d.prepareDirectories(files, func(file *workingcopy.File) bool { return file.Local != nil })
	if err := d.deleteReplacedFiles(files); err != nil {
		return err
	}
	isNew := func(file *workingcopy.File) bool { return file.Local == nil && file.Action == workingcopy.Transfer }
	directories = append(directories, d.prepareDirectories(files, isNew)...)
	// Links come last, so that no downloaded link redirects a later write.
	for _, fileType := range []fs.FileMode{0, fs.ModeSymlink} {
		if err := d.fetchFiles(ctx, files, fileType); err != nil {
			return err
		}
	}
	// Writing in a directory changes its time and needs its permissions, so children precede their parents.
	for _, directory := range slices.Backward(directories) {
		d.group.recordResult(fs.ModeDir, 0, d.finishDirectory(directory))
	}
	return d.group.waitForTasks()
}

// deleteBasesOfAbsentFiles keeps a later put -r --delete from taking a file that this command fails to fetch for a local deletion.
func (d *treeDownload) deleteBasesOfAbsentFiles(files []*workingcopy.File) {
	for _, file := range files {
		if file.Action == workingcopy.Transfer && file.Local == nil && file.Base != nil {
			d.record.DeleteBase(file)
			file.Base = nil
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
	metadata := fileMetadata{mode: stored.Mode, hasMode: stored.HasMode}
	if stored.HasModTime {
		metadata.modTime = time.Unix(0, stored.ModTime)
	}
	return metadata
}

// getDirectoryMetadata leaves the permissions of an existing output directory, and those that the user has changed.
func getDirectoryMetadata(directory *workingcopy.File) fileMetadata {
	metadata := getStoredMetadata(directory.Stored)
	if directory.Name == "" && directory.Local != nil {
		metadata.hasMode = false
	} else if directory.Action == workingcopy.Keep {
		metadata.mode = directory.Local.Mode
	}
	return metadata
}

// prepareDirectories creates the selected stored directories, and returns them.
// It makes a private directory private before it has content, and a read-only one writable.
func (d *treeDownload) prepareDirectories(files []*workingcopy.File, isSelected func(*workingcopy.File) bool) []*workingcopy.File {
	var prepared []*workingcopy.File
	for _, file := range files {
		if !file.Type.IsDir() || file.Stored == nil || !isSelected(file) {
			continue
		}
		name, metadata := cmp.Or(file.Name, "."), getDirectoryMetadata(file)
		err := d.root.MkdirAll(name, 0o777)
		if err == nil && metadata.hasMode {
			err = d.root.Chmod(name, metadata.mode.Perm()|0o700)
		}
		if err != nil {
			d.group.skipEntry(file.Stored.Path, err.Error())
			continue
		}
		prepared = append(prepared, file)
	}
	return prepared
}

func (d *treeDownload) finishDirectory(directory *workingcopy.File) error {
	name, metadata := cmp.Or(directory.Name, "."), getDirectoryMetadata(directory)
	err := d.root.Chtimes(name, time.Time{}, metadata.modTime)
	if name == "." && errors.Is(err, fs.ErrPermission) {
		return nil // The output directory may be a shared one, such as /tmp.
	}
	if err == nil && metadata.hasMode {
		err = d.root.Chmod(name, metadata.mode.Perm())
	}
	if err != nil || directory.Action == workingcopy.Keep {
		return err
	}
	info, err := d.root.Lstat(name)
	if err == nil {
		directory.Local = workingcopy.NewLocal(info)
		d.record.SetBase(directory)
	}
	return err
}

// deleteReplacedFiles stops at the first file that it cannot delete, because a link that remains would redirect the writes below its name.
func (d *treeDownload) deleteReplacedFiles(files []*workingcopy.File) error {
	for _, file := range slices.Backward(files) {
		if !isDeletion(file) {
			continue
		}
		var err error
		if !file.Type.IsDir() {
			err = d.checkUnchanged(d.root, file.Name, file)
		}
		if err == nil {
			err = d.root.Remove(file.Name)
		}
		if err == nil {
			d.record.DeleteBase(file)
			d.group.countDeletion(file.Type)
		} else if !file.Type.IsDir() { // The download that needs the name of a remaining directory reports it.
			return fmt.Errorf("replace %s: %w", d.getLocalPath(file.Name), err)
		}
	}
	return nil
}

// checkUnchanged returns errLocalEdit unless name is as the scan saw it. A download can take hours after the scan.
func (d *treeDownload) checkUnchanged(parent *os.Root, name string, file *workingcopy.File) error {
	info, err := parent.Lstat(name)
	switch {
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
	return nil
}

func (d *treeDownload) fetchFiles(ctx context.Context, files []*workingcopy.File, fileType fs.FileMode) error {
	var downloads []*workingcopy.File
	for _, file := range files {
		if file.Action == workingcopy.Transfer && file.Type == fileType {
			downloads = append(downloads, file)
			d.group.progress.addTotal(1, file.Stored.Size)
		}
	}
	for window := range slices.Chunk(downloads, shuffleWindowLength) {
		rand.Shuffle(len(window), func(i, j int) { window[i], window[j] = window[j], window[i] })
	}
	d.writeSlots = make(chan struct{}, parallelWriteCount)
	for _, file := range downloads {
		if !d.group.startTask(file.Type, file.Stored.Size, func() error { return d.fetchFile(ctx, file) }) {
			break
		}
	}
	return d.group.waitForTasks()
}

func (d *treeDownload) fetchFile(ctx context.Context, file *workingcopy.File) error {
	content, err := d.allocation.Open(ctx, file.Stored.Path)
	if err != nil {
		return err
	}
	defer io.Closer(content).Close()
	if file.Stored.Size <= erasure.InlineLimit { // Its content has arrived, so the slot covers only local calls.
		d.writeSlots <- struct{}{}
		defer func() { <-d.writeSlots }()
	}
	parent, err := d.openParent(file.Name)
	if err != nil {
		return skipError{file.Stored.Path, err}
	}
	defer func() { _ = parent.Close() }()
	err = d.replaceLocalFile(parent, file, makeDownload(content, d.group.progress))
	switch {
	case errors.Is(err, errLocalEdit):
		return conflictError{d.getLocalPath(file.Name), errLocalEdit.Error()}
	case errors.Is(err, errIsDirectory), errors.Is(err, syscall.ENAMETOOLONG):
		return skipError{file.Stored.Path, err}
	default:
		return err
	}
}

// replaceLocalFile records the state of the temporary file, so that an edit directly after the rename differs from the Base.
func (d *treeDownload) replaceLocalFile(parent *os.Root, file *workingcopy.File, download func(io.Writer) error) error {
	name, hash := path.Base(file.Name), xxh3.New()
	var written *workingcopy.Local
	replacement := localReplacement{
		root: parent, name: name, metadata: getStoredMetadata(file.Stored), isModeExact: true,
		write: func(output io.Writer) error { return download(io.MultiWriter(output, hash)) },
		beforeRename: func(temporaryName string) error {
			info, err := parent.Lstat(temporaryName)
			if err != nil {
				return err
			}
			written = workingcopy.NewLocal(info)
			return d.checkUnchanged(parent, name, file)
		},
	}
	replace := replacement.replaceFile
	if file.Type == fs.ModeSymlink {
		replace = replacement.replaceLink
	}
	if err := replace(); err != nil {
		return err
	}
	if info, err := parent.Lstat(name); err == nil {
		written.ChangeTime = workingcopy.NewLocal(info).ChangeTime // The rename has changed it.
	}
	written.Digest = hash.Sum128().Bytes()
	file.Local = written
	d.record.SetBase(file)
	return nil
}

// openParent saves each operation on name a walk through its directories.
func (d *treeDownload) openParent(name string) (*os.Root, error) {
	parent, err := d.root.OpenRoot(path.Dir(name))
	if !errors.Is(err, fs.ErrNotExist) {
		return parent, err
	}
	if err := d.root.MkdirAll(path.Dir(name), 0o777); err != nil {
		return nil, err
	}
	return d.root.OpenRoot(path.Dir(name))
}
