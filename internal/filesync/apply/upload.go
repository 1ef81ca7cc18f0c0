package apply

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/scan"
	"github.com/picoleta/ostraka/internal/posixattr"
)

// Upload stores and deletes files in the allocation.
type Upload struct {
	*Transfer
	IsAtomic, IfAbsent bool
	// HasUnreadableNewDirectory is that of plan.DeletionGuard.
	HasUnreadableNewDirectory bool
	// begun is nil unless the command repeats the creation of a file.
	begun *client.Allocation
	// batch is nil unless IsAtomic.
	batch *client.Batch
	// isLastWriterWins is that setting of the allocation, if batch is forced.
	isLastWriterWins bool
}

// StoreFiles carries out the actions of files, or with isDryRun only lists them.
func (u *Upload) StoreFiles(ctx context.Context, files []*plan.File, isDryRun bool) error {
	if isDryRun {
		if err := u.previewRepetitions(ctx, files); err != nil {
			return err
		}
	}
	if u.IsAtomic {
		if err := u.checkAtomicPlan(files); isDryRun && errors.Is(err, ErrConflict) {
			files = slices.DeleteFunc(files, (*plan.File).NeedsWrite) // The result lists only the conflicts.
		} else if err != nil {
			return err
		}
	}
	u.newGuard().BlockReplacements(files)
	if isDryRun {
		u.newGuard().WithholdDeletions(files)
		u.PreviewFiles(files)
		return nil
	}
	if err := scan.ReadDigests(ctx, plan.FindRenameCandidates(files), func(*plan.File) bool { return true }); err != nil {
		return err
	}
	plan.FindSources(files)
	if err := u.beginRepetitions(ctx, files); err != nil {
		return err
	}
	return u.runWithIntents(ctx, files, func() error {
		if !u.IsAtomic {
			return u.writeFiles(ctx, files)
		}
		err := u.publishFiles(ctx, files)
		if err != nil {
			u.Group.Summary = Summary{}
		}
		return err
	})
}

func (u *Upload) newGuard() *plan.DeletionGuard {
	return &plan.DeletionGuard{
		IsForced: u.Policy.Force, HasUnreadableNewDirectory: u.HasUnreadableNewDirectory,
		FindInode: func(file *plan.File) uint64 {
			local, _ := localfs.StatFile(file.LocalPath)
			return cmp.Or(local, new(plan.Local)).Inode
		},
		ReportSkipped: func(file *plan.File, reason string) {
			if file.IsDeletion() {
				u.Group.SkipEntry("the deletion of "+file.Stored.Path, reason)
			} else {
				u.Group.SkipEntry(u.GetLocalPath(file.Name), reason)
			}
		},
	}
}

// makeCondition leaves a forced write to the conflict check, which begins with the command, and so before the listing of file.
func (u *Upload) makeCondition(file *plan.File) client.Condition {
	if needsCondition := u.IsAtomic && (u.IfAbsent || u.isLastWriterWins); u.Policy.Force && !needsCondition {
		return client.Condition{}
	}
	return u.requireListedVersion(file)
}

// requireListedVersion requires the version that the decision saw. Unless the content is the same, that is the recorded version.
func (u *Upload) requireListedVersion(file *plan.File) client.Condition {
	if file.Stored == nil || u.IfAbsent {
		return client.Condition{IfAbsent: true}
	}
	return client.Condition{IfVersion: file.Stored.Version}
}

// writeFiles deletes last, so that an interrupted command leaves a renamed file under at least one of its names.
func (u *Upload) writeFiles(ctx context.Context, files []*plan.File) error {
	var uploads []*plan.File
	for _, file := range files {
		if file.Action == plan.Transfer {
			uploads = append(uploads, file)
			u.Group.Progress.AddTotal(1, file.Local.Size)
		}
	}
	for _, file := range uploads {
		if !u.Group.StartTask(file.Type, file.Local.Size, func() error { return u.putFile(ctx, file) }) {
			break
		}
	}
	if err := u.Group.WaitForTasks(); err != nil {
		return err
	}
	// The source of a rename was deleted together with the write of its target.
	isDeleted := map[*plan.File]bool{}
	for _, file := range uploads {
		isDeleted[file.Source] = file.Action == plan.Transfer && file.Source != file
	}
	files = slices.DeleteFunc(slices.Clone(files), func(file *plan.File) bool { return isDeleted[file] })
	u.newGuard().WithholdDeletions(files)
	for _, file := range files {
		if file.IsDeletion() && !u.Group.startDeletion(file.Type, func() error { return u.deleteFile(ctx, file) }) {
			break
		}
	}
	return u.Group.WaitForTasks()
}

// putFile changes the action of a file that it could not store to Blocked, for plan.DeletionGuard.
func (u *Upload) putFile(ctx context.Context, file *plan.File) error {
	write := u.uploadFile
	// The copy of a small file takes longer than its upload: journal/working-copy-record.md.
	if file.Source != nil && !file.IsStoredUnreadable && (file.Source != file || file.Local.Size > erasure.InlineLimit) {
		write = u.copyOrUploadFile
	}
	ctx, target := u.prepareWrite(ctx, file)
	version, err := write(ctx, target, file)
	if err = u.finishWrite(file, version, err); err != nil {
		file.Action = plan.Blocked
	}
	return err
}

// uploadFile sets file.Local and file.Stored to what it has sent. The version is 0 within a batch.
// The end of ctx stops the body, but no commit, so the record has each write of an interrupted command.
func (u *Upload) uploadFile(ctx context.Context, target *client.Allocation, file *plan.File) (version uint64, err error) {
	content, err := localfs.OpenContent(file.LocalPath, file.Type)
	if err != nil {
		return 0, skipError{u.GetLocalPath(file.Name), err}
	}
	defer content.Close()
	body, err := newUploadBody(ctx, content)
	if err != nil {
		return 0, skipError{u.GetLocalPath(file.Name), err}
	}
	file.Local = cmp.Or(body.local, file.Local) // The file may have changed since the scan.
	metadata := u.makeMetadata(file)
	stored := &plan.Stored{Path: u.GetStoredPath(file), Mode: metadata.Mode}
	// With Size, the client refuses a file that grows or shrinks. Without an MD5, rclone --checksum compares only the sizes.
	options := client.PutOptions{
		Condition: u.makeCondition(file), Size: file.Local.Size,
		Attributes: metadata.EncodeForNewContent(stored.Path, cmp.Or(file.Stored, stored).Attributes),
		BeforeCommit: func(sent *client.Content) error {
			stored.Digest = sent.Digest
			if file.Source == file && body.getDigest() == file.Base.Local.Digest {
				maps.Copy(sent.Attributes, metadata.EncodeForSameContent(file.Stored.Attributes))
			}
			return body.checkUnchanged()
		},
	}
	var result client.WriteResult
	if reader := io.TeeReader(body, u.Group.Progress); u.batch != nil {
		err = u.batch.Put(context.WithoutCancel(ctx), stored.Path, reader, options)
	} else {
		result, err = target.Put(context.WithoutCancel(ctx), stored.Path, reader, options)
	}
	if err == nil {
		file.Local.Digest, file.Stored = body.getDigest(), stored
	}
	return result.Version, err
}

// copyOrUploadFile sends the content if the nodes refuse the copy, and the source's metadata is readable. Its content may be lost then.
func (u *Upload) copyOrUploadFile(ctx context.Context, target *client.Allocation, file *plan.File) (version uint64, err error) {
	version, err = u.copySource(ctx, target, file)
	if !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded) {
		return version, err
	}
	if _, statErr := u.Allocation.Stat(ctx, file.Source.Stored.Path); statErr != nil {
		return 0, err
	}
	if file.Source != file {
		file.Source = nil // writeFiles deletes it by itself.
	}
	return u.uploadFile(ctx, target, file)
}

// copySource is uploadFile for content that is stored already. A rename is one version, so it needs no quota.
func (u *Upload) copySource(ctx context.Context, target *client.Allocation, file *plan.File) (version uint64, err error) {
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	batch, source, metadata := u.batch, file.Source.Stored, u.makeMetadata(file)
	if batch == nil {
		batch = target.NewBatch()
	}
	stored := &plan.Stored{Path: u.GetStoredPath(file), Mode: metadata.Mode, ETag: source.ETag, Digest: source.Digest}
	batch.Copy(source.Path, stored.Path, client.CopyOptions{
		Source: client.Condition{IfVersion: source.Version}, Target: u.makeCondition(file),
		ReplaceAttributes: true, Attributes: metadata.EncodeForSameContent(source.Attributes),
	})
	if file.Source != file {
		batch.Delete(source.Path, client.DeleteOptions{})
	}
	if u.batch == nil {
		if version, err = batch.Commit(context.WithoutCancel(ctx)); errors.Is(err, client.ErrPathAbsent) {
			return 0, client.ErrConditionFailed
		} else if err != nil {
			return 0, err
		}
	}
	if file.Stored = stored; file.Source != file {
		u.Group.countDeletion(file.Type)
	}
	u.Group.Progress.AddDone(0, file.Local.Size)
	return version, nil
}

// makeMetadata keeps the stored permissions if the local ones are unchanged. The two may still differ.
func (u *Upload) makeMetadata(file *plan.File) posixattr.Metadata {
	metadata := posixattr.Metadata{Mode: file.Local.Mode, HasMode: true, ModTime: file.Local.ModTime.GetTime()}
	hasStoredMode := file.Stored != nil && file.Stored.HasMode && file.Stored.Mode.Type() == file.Type
	if hasStoredMode && !u.Policy.Force && file.Base != nil && file.Base.Local.Mode == file.Local.Mode {
		metadata.Mode = file.Stored.Mode
	}
	return metadata
}

func (u *Upload) deleteFile(ctx context.Context, file *plan.File) error {
	options := client.DeleteOptions{Condition: u.makeCondition(file), IgnoreMissing: true}
	if u.batch != nil {
		u.batch.Delete(file.Stored.Path, options)
		return nil
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	_, err := u.Allocation.Delete(context.WithoutCancel(ctx), file.Stored.Path, options)
	if errors.Is(err, client.ErrPathAbsent) {
		err = nil
	}
	return u.finishWrite(file, 0, err)
}

func (u *Upload) finishWrite(file *plan.File, version uint64, err error) error {
	isConflict := errors.Is(err, client.ErrConflict)
	switch {
	case err == nil && u.batch == nil:
		u.recordWrite(file, version)
	case u.batch == nil && (errors.Is(err, client.ErrSizeMismatch) || errors.As(err, new(localReadError))):
		return skipError{u.GetLocalPath(file.Name), err}
	case isConflict && file.Type.IsDir():
		if errors.Is(err, client.ErrConcurrentWrite) && u.isRepeatedCreation(file) {
			file.Doubt = plan.Interrupted // Later commands leave the directory deleted, as they do one with a Base.
			u.Record.UpdateEntry(file)
		}
		return nil // Jobs may store different files in one directory at the same time.
	case errors.Is(err, client.ErrConcurrentWrite) && u.isRepeatedCreation(file):
		file.Doubt = plan.Interrupted
		u.Record.UpdateEntry(file)
		return conflictError{u.GetLocalPath(file.Name), deletedCreationReason}
	case isConflict && !u.IfAbsent:
		return conflictError{u.GetLocalPath(file.Name), "it was changed in the allocation during this command"}
	}
	return err
}

func (u *Upload) recordWrite(file *plan.File, version uint64) {
	if file.Source != nil && file.Source != file {
		u.recordWrite(file.Source, version)
	}
	if file.IsDeletion() {
		file.DeleteBase(true)
	} else {
		file.Stored.Version = version
		file.SetBase(true)
	}
	u.Record.UpdateEntry(file)
}
