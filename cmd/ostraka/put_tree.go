package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

// treeUpload is one run of put -r.
type treeUpload struct {
	workingCopy
	isAtomic, ifAbsent bool
	// startedAt precedes the connection.
	startedAt time.Time
	// batch is nil unless isAtomic.
	batch *client.Batch
}

func (u *treeUpload) putTree(ctx context.Context) error {
	files, err := scanUpload(ctx, &u.workingCopy)
	if err != nil {
		return err
	}
	if u.ifAbsent {
		u.planUploadIfAbsent(files)
	} else if err := u.planFiles(ctx, files); err != nil {
		return err
	}
	if err := u.checkPlan(files); err != nil {
		return err
	}
	u.blockReplacements(files)
	if u.isDryRun {
		u.withholdDeletions(files)
		u.previewFiles(files, "store")
		return nil
	}
	u.beginTransfers(files, u.record.BeginUpload)
	if !u.isAtomic {
		return u.writeFiles(ctx, files)
	}
	if err = u.publishFiles(ctx, files); err != nil {
		u.group.summary = transferSummary{}
	}
	return err
}

// planUploadIfAbsent makes a stored name a conflict, whatever its type. A directory on both sides is none, and does not change.
func (u *treeUpload) planUploadIfAbsent(files []*workingcopy.File) {
	u.policy.PlanTree(files) // It sets ReplacedName.
	for _, file := range files {
		file.Action = workingcopy.Ignore
		switch {
		case file.Local == nil:
		case file.Stored == nil && file.ReplacedName == "":
			file.Action = workingcopy.Transfer
		case file.Stored == nil || !file.Type.IsDir():
			file.Action = workingcopy.Conflict
			u.group.reportConflict(u.getLocalPath(file.Name), "--if-absent is set, and it exists in the allocation")
		}
	}
	u.record.MarkTracked()
}

func isDeletion(file *workingcopy.File) bool { return file.Action == workingcopy.Delete }

func needsWrite(file *workingcopy.File) bool {
	return file.Action == workingcopy.Transfer || isDeletion(file)
}

// checkPlan refuses what must not begin.
func (u *treeUpload) checkPlan(files []*workingcopy.File) error {
	hasLocalContent := slices.ContainsFunc(files, func(file *workingcopy.File) bool { return file.Local != nil && file.Name != "" })
	isStoredOnly := func(file *workingcopy.File) bool { return file.Local == nil }
	deletesContent := func(file *workingcopy.File) bool { return isDeletion(file) && file.Type != fs.ModeSymlink }
	switch {
	case u.localName != "" && slices.ContainsFunc(files, deletesContent):
		// No flag lets a put of one file or link delete a stored file or directory.
		return fmt.Errorf("%w: %s has another file type than %s; delete it, or run put -r on the parent directory",
			client.ErrConflict, formatRemote(u.allocation, u.prefix+u.storedName), u.getLocalPath(u.localName))
	case !hasLocalContent && u.policy.Delete && !u.policy.Force && slices.ContainsFunc(files, isStoredOnly):
		return newUsageError("%s is empty, as the mount point of a missing disk would be; --delete needs --force to delete the whole tree",
			u.directory)
	case !u.isAtomic:
		return nil
	case u.group.conflictCount > 0 && u.isDryRun:
		for _, file := range files {
			if needsWrite(file) {
				file.Action = workingcopy.Ignore // The result lists only the conflicts, because nothing would be stored.
			}
		}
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
	if err := ctx.Err(); err != nil {
		return err
	}
	version, err := u.batch.Commit(context.WithoutCancel(ctx))
	if err != nil {
		return err
	}
	u.group.summary.Version = version
	for _, file := range files {
		if needsWrite(file) {
			u.recordWrite(file, version)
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
	u.withholdDeletions(files)
	for _, file := range files {
		if isDeletion(file) && !u.group.startDeletion(file.Type, func() error { return u.deleteFile(ctx, file) }) {
			break
		}
	}
	return u.group.waitForTasks()
}

// putFile changes the action of a file that it could not store to Blocked, for withholdDeletions.
func (u *treeUpload) putFile(ctx context.Context, file *workingcopy.File) error {
	version, err := u.uploadFile(ctx, file)
	if err = u.finishWrite(file, version, err); err != nil {
		file.Action = workingcopy.Blocked
	}
	return err
}

// uploadFile sets file.Local and file.Stored to what it has sent. The version is 0 within a batch.
// The end of ctx stops the body, but no commit, so the record has each write of an interrupted command.
func (u *treeUpload) uploadFile(ctx context.Context, file *workingcopy.File) (version uint64, err error) {
	content, err := u.openLocalContent(file)
	if err != nil {
		return 0, skipError{u.getLocalPath(file.Name), err}
	}
	defer content.Close()
	body, err := newUploadBody(ctx, content)
	if err != nil {
		return 0, skipError{u.getLocalPath(file.Name), err}
	}
	file.Local = cmp.Or(body.local, file.Local) // The file may have changed since the scan.
	metadata := makeMetadata(file.Local)
	if u.keepsStoredMode(file) {
		metadata.Mode = file.Stored.Mode
	}
	stored := &workingcopy.Stored{Path: u.getStoredPath(file), Mode: metadata.Mode}
	// With Size, the client refuses a file that grows or shrinks. Without an MD5, rclone --checksum compares only the sizes.
	options := client.PutOptions{
		Condition: u.makeCondition(file), Attributes: metadata.EncodeForNewContent(stored.Path, nil), Size: file.Local.Size, ComputeMD5: true,
		BeforeCommit: func(sent *client.Content) error {
			stored.ETag = hex.EncodeToString(sent.MD5)
			return body.checkUnchanged()
		},
	}
	var result client.WriteResult
	if u.batch != nil {
		err = u.batch.Put(context.WithoutCancel(ctx), stored.Path, u.group.progress.wrapReader(body), options)
	} else {
		result, err = u.allocation.Put(context.WithoutCancel(ctx), stored.Path, u.group.progress.wrapReader(body), options)
	}
	if err == nil {
		file.Local.Digest, file.Stored = body.getDigest(), stored
	}
	return result.Version, err
}

// keepsStoredMode reports whether the local permissions are unchanged. They may still differ from the stored ones.
func (u *treeUpload) keepsStoredMode(file *workingcopy.File) bool {
	hasStoredMode := file.Stored != nil && file.Stored.HasMode && file.Stored.Mode.Type() == file.Type
	return hasStoredMode && !u.policy.Force && file.Base != nil && file.Base.Local.Mode == file.Local.Mode
}

func (u *treeUpload) deleteFile(ctx context.Context, file *workingcopy.File) error {
	options := client.DeleteOptions{Condition: u.makeCondition(file), IgnoreMissing: true}
	if u.batch != nil {
		u.batch.Delete(file.Stored.Path, options)
		return nil
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	_, err := u.allocation.Delete(context.WithoutCancel(ctx), file.Stored.Path, options)
	if errors.Is(err, client.ErrPathAbsent) {
		err = nil
	}
	return u.finishWrite(file, 0, err)
}

func (u *treeUpload) finishWrite(file *workingcopy.File, version uint64, err error) error {
	isConflict := errors.Is(err, client.ErrConflict)
	switch {
	case err == nil && u.batch == nil:
		u.recordWrite(file, version)
	case u.batch == nil && (errors.Is(err, client.ErrSizeMismatch) || errors.As(err, new(localReadError))):
		return skipError{u.getLocalPath(file.Name), err}
	case isConflict && file.Type.IsDir():
		return nil // Jobs may store different files in one directory at the same time.
	case isConflict && !u.ifAbsent:
		return conflictError{u.getLocalPath(file.Name), "it was changed in the allocation during this command"}
	}
	return err
}

func (u *treeUpload) recordWrite(file *workingcopy.File, version uint64) {
	if isDeletion(file) {
		u.record.DeleteBase(file)
		return
	}
	file.Stored.Version = version
	u.record.SetBase(file)
}
