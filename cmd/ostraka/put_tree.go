package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

// treeUpload is one run of put -r.
type treeUpload struct {
	workingCopy
	isAtomic, ifAbsent bool
	// batch is nil unless isAtomic.
	batch *client.Batch
}

func (u *treeUpload) putTree(ctx context.Context) error {
	files, err := scanUpload(ctx, &u.workingCopy)
	if err != nil {
		return err
	}
	if u.ifAbsent {
		planUploadIfAbsent(files)
	} else if err := u.planFiles(ctx, files); err != nil {
		return err
	}
	if err := u.checkPlan(files); err != nil {
		return err
	}
	switch {
	case u.isDryRun:
		u.previewFiles(files, "store")
		return nil
	case !u.isAtomic:
		return u.writeFiles(ctx, files)
	}
	if err = u.publishFiles(ctx, files); err != nil {
		u.group.summary = transferSummary{}
	}
	return err
}

// planUploadIfAbsent lets a stored file fail the condition. A stored directory neither fails it nor changes.
func planUploadIfAbsent(files []*workingcopy.File) {
	for _, file := range files {
		isStoredDirectory := file.Type.IsDir() && file.Stored != nil
		if file.Local != nil && !isStoredDirectory {
			file.Action = workingcopy.Transfer
		}
	}
}

func isDeletion(file *workingcopy.File) bool { return file.Action == workingcopy.Delete }

func needsWrite(file *workingcopy.File) bool {
	return file.Action == workingcopy.Transfer || isDeletion(file)
}

// checkPlan refuses what must not begin.
func (u *treeUpload) checkPlan(files []*workingcopy.File) error {
	hasLocalContent := slices.ContainsFunc(files, func(file *workingcopy.File) bool { return file.Local != nil && file.Name != "" })
	switch {
	case !hasLocalContent && !u.policy.Force && slices.ContainsFunc(files, isDeletion):
		return newUsageError("%s is empty, as the mount point of a missing disk would be; --delete needs --force to delete the whole tree",
			u.directory)
	case !u.isAtomic:
		return nil
	case u.group.conflictCount > 0:
		return fmt.Errorf("nothing was stored, because --atomic cannot leave out %d files: %w", u.group.conflictCount, errWorkingCopyConflict)
	default:
		return errors.Join(u.checkNothingSkipped(), u.checkAtomicSize(files))
	}
}

func (u *treeUpload) checkNothingSkipped() error {
	if u.group.skippedCount > 0 {
		return fmt.Errorf("nothing was stored, because --atomic cannot skip %d entries", u.group.skippedCount)
	}
	return nil
}

// checkAtomicSize refuses before the upload what the commit would refuse after it.
func (u *treeUpload) checkAtomicSize(files []*workingcopy.File) error {
	// entryOverheadBytes bounds the encoding of a put with its attributes and its condition, apart from the path.
	const entryOverheadBytes = 200
	entryCount, byteCount := 0, 0
	for _, file := range files {
		if file.Local != nil || isDeletion(file) {
			entryCount++
			byteCount += entryOverheadBytes + 2*len(u.getStoredPath(file))
		}
	}
	if byteCount > client.MaxBatchBytes {
		return fmt.Errorf("nothing was stored: the metadata of %d entries has %d bytes, and the limit of --atomic is %d; "+
			"publish subdirectories separately, or put the tree under a temporary name and rename it with 'ostraka mv'",
			entryCount, byteCount, client.MaxBatchBytes)
	}
	return nil
}

// publishFiles also requires the paths that it does not write to be as the scan saw them, so that two publishers leave no mixture.
func (u *treeUpload) publishFiles(ctx context.Context, files []*workingcopy.File) error {
	if !slices.ContainsFunc(files, needsWrite) {
		return nil
	}
	u.batch = u.allocation.NewBatch()
	defer u.batch.Abort()
	for _, file := range files {
		if file.Local != nil && !needsWrite(file) && !u.ifAbsent {
			u.batch.RequirePath(u.getStoredPath(file), u.makeCondition(file))
		}
	}
	if err := errors.Join(u.writeFiles(ctx, files), u.checkNothingSkipped()); err != nil {
		return err
	}
	version, err := u.batch.Commit(ctx)
	if err != nil {
		return err
	}
	u.group.summary.Version = version
	for _, file := range files {
		if needsWrite(file) {
			u.recordWrite(file, client.WriteResult{Version: version})
		}
	}
	return nil
}

// makeCondition requires the version that the decision saw. Unless the content is the same, that is the recorded version.
func (u *treeUpload) makeCondition(file *workingcopy.File) client.Condition {
	switch {
	case u.policy.Force && !u.isAtomic:
		return client.Condition{}
	case file.Stored == nil || u.ifAbsent:
		return client.Condition{IfAbsent: true}
	default:
		return client.Condition{IfVersion: file.Stored.Version}
	}
}

// writeFiles deletes last, so that an interrupted command leaves a renamed file under at least one of its names.
func (u *treeUpload) writeFiles(ctx context.Context, files []*workingcopy.File) error {
	var uploads []*workingcopy.File
	for _, file := range files {
		if file.Action == workingcopy.Transfer {
			uploads = append(uploads, file)
			u.group.progress.addTotal(1, file.Local.Size)
		}
	}
	for _, file := range uploads {
		if !u.group.startTask(file.Type, file.Local.Size, func() error { return u.putFile(ctx, file) }) {
			break
		}
	}
	if err := u.group.waitForTasks(); err != nil {
		return err
	}
	for _, file := range files {
		if isDeletion(file) && !u.group.startDeletion(file.Type, func() error { return u.deleteFile(ctx, file) }) {
			break
		}
	}
	return u.group.waitForTasks()
}

func (u *treeUpload) putFile(ctx context.Context, file *workingcopy.File) error {
	content, err := u.openLocalContent(file)
	if err != nil {
		return skipError{u.getLocalPath(file.Name), err}
	}
	defer content.Close()
	// The file may have changed since the scan. Its state is read before its content, so any later write differs from the Base.
	if opened, isFile := content.(*os.File); isFile {
		info, err := opened.Stat()
		if err != nil {
			return err
		}
		file.Local = workingcopy.NewLocal(info)
	}
	hash := xxh3.New()
	body := io.TeeReader(u.group.progress.wrapReader(content), hash)
	metadata := fileMetadata{mode: file.Local.Mode, hasMode: true, modTime: time.Unix(0, file.Local.ModTime)}
	// With Size, the client refuses a file that grows or shrinks during the upload.
	options := client.PutOptions{Condition: u.makeCondition(file), Attributes: metadata.encodeAttributes(), Size: file.Local.Size}
	var result client.WriteResult
	if u.batch != nil {
		err = u.batch.Put(ctx, u.getStoredPath(file), body, options)
	} else {
		result, err = u.allocation.Put(ctx, u.getStoredPath(file), body, options)
	}
	file.Local.Digest = hash.Sum128().Bytes()
	return u.finishWrite(file, result, err)
}

func (u *treeUpload) deleteFile(ctx context.Context, file *workingcopy.File) error {
	options := client.DeleteOptions{Condition: u.makeCondition(file), IgnoreMissing: true}
	if u.batch != nil {
		u.batch.Delete(file.Stored.Path, options)
		return nil
	}
	_, err := u.allocation.Delete(ctx, file.Stored.Path, options)
	if errors.Is(err, client.ErrPathAbsent) {
		err = nil
	}
	return u.finishWrite(file, client.WriteResult{}, err)
}

func (u *treeUpload) finishWrite(file *workingcopy.File, result client.WriteResult, err error) error {
	isConflict := errors.Is(err, client.ErrConflict)
	switch {
	case err == nil && u.batch == nil:
		u.recordWrite(file, result)
	case isConflict && file.Type.IsDir():
		return nil // Jobs may store different files in one directory at the same time.
	case isConflict && !u.ifAbsent:
		return conflictError{u.getLocalPath(file.Name), "it was changed in the allocation during this command"}
	}
	return err
}

func (u *treeUpload) recordWrite(file *workingcopy.File, result client.WriteResult) {
	if isDeletion(file) {
		u.record.DeleteBase(file)
		return
	}
	file.Stored = &workingcopy.Stored{Version: result.Version, ETag: result.ETag, Mode: file.Local.Mode}
	u.record.SetBase(file)
}
