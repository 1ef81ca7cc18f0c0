package apply

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/record"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
	"github.com/picoleta/ostraka/internal/posixattr"
)

// StoreContent stores content as file, whichever side has changed. file.Local is nil for a stream.
func (u *Upload) StoreContent(
	ctx context.Context, file *plan.File, content io.Reader, condition client.Condition, beforeCommit func(),
) (result client.WriteResult, err error) {
	body, err := newUploadBody(ctx, content)
	if err != nil {
		return result, err
	}
	// Without an MD5, rclone --checksum compares only the sizes.
	options := client.PutOptions{Condition: condition}
	var metadata posixattr.Metadata
	// The end of ctx stops the body, which frees its stripes, but no commit.
	putContext, isStream := context.WithoutCancel(ctx), file.Local == nil
	if isStream {
		stream, closeStream := openStreamBody(ctx, content)
		defer closeStream()
		body, content = &uploadBody{}, stream
	} else {
		// With Size, the client refuses a file that grows or shrinks during the upload.
		file.Local = body.local
		content, options.Size, metadata = body, body.local.Size, u.makeMetadata(file)
		u.Group.Progress.AddTotal(0, options.Size)
	}
	stored := &plan.Stored{Path: u.GetStoredPath(file), Mode: metadata.Mode}
	options.Attributes = metadata.EncodeForNewContent(stored.Path, cmp.Or(file.Stored, stored).Attributes)
	options.BeforeCommit = func(sent *client.Content) error {
		stored.Digest = sent.Digest
		if beforeCommit(); isStream {
			// Whatever has ended ctx may have ended the stream's writer too.
			return ctx.Err()
		}
		return body.checkUnchanged()
	}
	put := func() (err error) {
		result, err = u.Allocation.Put(putContext, stored.Path, io.TeeReader(content, u.Group.Progress), options)
		return err
	}
	if u.Record == nil {
		err = put()
		return result, err
	}
	file.Action = plan.Transfer
	err = u.runWithIntents(ctx, []*plan.File{file}, func() error {
		if err := put(); err != nil {
			return err
		}
		file.Local.Digest, file.Stored = body.getDigest(), stored
		u.recordWrite(file, result.Version)
		return nil
	})
	return result, err
}

// FetchContent writes content as the regular file file, whichever side has changed. It sets the permissions as cp does.
func (d *Download) FetchContent(ctx context.Context, file *plan.File, content *client.File) error {
	file.Action = plan.Transfer
	d.Record.ShrinkTrash(file.Stored.Size)
	download := d.makeContent(file, content)
	// The stored form of a link or a directory is no Base of a regular file.
	isRegular := download.Mode.IsRegular() && !storedtree.IsDirectoryPath(file.Stored.Path)
	download.HasMode, download.Mode = download.HasMode && download.Mode.IsRegular(), download.Mode.Perm()
	d.IsLocalEdit = d.IsLocalEdit || !isRegular
	// With the new Base, no get -r would fetch permissions that have changed in the allocation.
	download.IsModeExact = !d.IsLocalEdit && file.Base != nil && file.Stored.Mode != file.Base.StoredMode
	return d.runInRoot(ctx, []*plan.File{file}, func() error {
		target := d.newTarget(d.root, file)
		target.IsUnchecked = true
		written, err := target.ReplaceFile(download)
		if errors.Is(err, localfs.ErrOpenForWriting) {
			return fmt.Errorf("%w: %s: %w", client.ErrConflict, d.GetLocalPath(file.Name), err)
		}
		if err != nil || !d.Record.IsWorkingCopy() {
			return err
		}
		if file.Local != nil && file.Base != nil && (!file.Stored.HasMode || file.Stored.Mode != written.Mode) {
			written.Mode = file.Base.Local.Mode // A local chmod remains an edit.
		}
		// A download that a power loss undid would differ from the new Base, and be uploaded as an edit.
		if err := errors.Join(localfs.SyncPath(file.LocalPath), localfs.SyncPath(d.Directory)); err != nil {
			file.Doubt = plan.Interrupted
			return fmt.Errorf("%w: %w", record.ErrNotDurable, err)
		}
		file.Local = written
		d.recordDownload(file)
		return nil
	})
}
