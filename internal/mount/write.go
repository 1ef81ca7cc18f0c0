//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/mount/edits"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// maxSharedBytes fits the reply to one copy_file_range.
const maxSharedBytes = 1 << 31

func (f *fileSystem) Write(interrupted <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	status := f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, _ *node) error {
		h, change := f.getHandle(in.Fh), modification{}
		// The pages of a mapping are written in any order, and by no process.
		if in.WriteFlags&fuse.WRITE_CACHE == 0 {
			change.writer, change.isAppend = new(f.threads.findProcess(&in.InHeader)), in.Flags&syscall.O_APPEND != 0
		} else {
			h = f.findMappedWriter(h)
		}
		if in.WriteFlags&fuse.WRITE_LOCKOWNER != 0 {
			change.lockOwner = in.LockOwner
		}
		if !change.isAppend {
			change.offset, change.length = int64(in.Offset), int64(in.Size)
		}
		var hasRemainder, needsInvalidation bool
		change.apply = func(ctx context.Context, e *edit) (err error) {
			defer func() {
				if err != nil {
					h.appendCall = appendCall{}
				}
			}()
			var offset int64
			offset, needsInvalidation = f.locateWrite(h.node, e, in, change.isAppend)
			hasRemainder = change.isAppend && h.appendCall.remainingBytes > 0
			if offset > history.MaxFileSize-int64(len(data)) {
				return syscall.EFBIG
			}
			if e.WriteFailure != nil {
				return e.WriteFailure
			}
			// No program gets the error of a mapped write, or can repeat it. The save fails instead, and keeps the content.
			if change.writer != nil {
				if err := e.Draft.CheckWrite(offset, int64(len(data))); err != nil {
					return err
				}
				if err = f.checkQuota(ctx, h, offset, int64(len(data))); err == nil {
					err = e.Draft.WaitForSpace(ctx)
				}
			} else if !e.hasFailedUpload {
				e.hasFailedUpload = e.Draft.WaitForSpace(ctx) != nil
			}
			// A refused append leaves no gap, so the earlier ones are still saved, and later ones may succeed.
			if err != nil && e.IsOnlyAppend() && change.isAppend {
				e.split = nil
				return err
			}
			if err == nil {
				err = e.Draft.WriteAt(data, offset)
			}
			if !errors.Is(err, context.Canceled) {
				e.WriteFailure = err
			}
			return err
		}
		err := f.modifyFile(ctx, h, change)
		if needsInvalidation {
			f.runInvalidation(func() { f.invalidatePages(f.getHandleNode(h)) })
		}
		if !h.hasDirectWrites || change.writer == nil {
			return err
		}
		// After an error, the call returns the length of its earlier requests, which must then be saved too.
		return cmp.Or(err, f.finishDirectWrite(ctx, h, in, hasRemainder && err == nil))
	})
	if status != fuse.OK {
		return 0, status
	}
	f.metrics.writtenBytes.Add(uint64(len(data)))
	return uint32(len(data)), status
}

// finishDirectWrite does what the kernel does after a cached write.
func (f *fileSystem) finishDirectWrite(ctx context.Context, h *fileHandle, in *fuse.WriteIn, hasRemainder bool) error {
	// Before Linux 6.19, the kernel drops the pages only before the write, so a concurrent read could restore their old content.
	var hasReader bool
	if f.runLocked(func() {
		hasReader = h.node.trunk == nil && slices.ContainsFunc(h.node.handles, func(other *fileHandle) bool { return other.isReadable })
	}); hasReader {
		f.server.InodeNotify(h.kernelNode.ID, int64(in.Offset), int64(in.Size))
	}
	// RWF_DSYNC and RWF_SYNC set this flag for one write.
	if in.Flags&syscall.O_DSYNC != 0 && !hasRemainder {
		return f.saveHandle(ctx, h, nil)
	}
	return nil
}

// truncateFile saves at once for truncate(2), because no close follows.
func (f *fileSystem) truncateFile(ctx context.Context, in *fuse.SetAttrIn, size int64) error {
	if size > history.MaxFileSize {
		return syscall.EFBIG
	}
	sender := f.threads.findProcess(&in.InHeader)
	change := modification{apply: truncateTo(size), writer: &sender}
	if in.Valid&fuse.FATTR_LOCKOWNER != 0 {
		change.lockOwner = in.LockOwner
	}
	if id, hasHandle := in.GetFh(); hasHandle {
		return f.modifyFile(ctx, f.getHandle(id), change)
	}
	return f.runPathCall(&in.InHeader, func() error {
		var opened fuse.OpenOut
		if err := f.openFile(ctx, &in.InHeader, syscall.O_WRONLY, &opened); err != nil {
			return err
		}
		defer f.releaseHandle(opened.Fh)
		h := f.getHandle(opened.Fh)
		if err := f.modifyFile(ctx, h, change); err != nil {
			return err
		}
		return f.saveHandle(ctx, h, nil)
	})
}

// Fallocate changes the size and the holes. It reserves no space.
func (f *fileSystem) Fallocate(interrupted <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	const zeroingModes = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_ZERO_RANGE
	start, end := int64(in.Offset), int64(in.Offset+in.Length)
	switch {
	case in.Mode&^(zeroingModes|unix.FALLOC_FL_KEEP_SIZE) != 0, in.Mode == unix.FALLOC_FL_KEEP_SIZE:
		return fuse.ENOTSUP
	case end > history.MaxFileSize:
		return fuse.Status(syscall.EFBIG)
	}
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, _ *node) error {
		change := modification{writer: new(f.threads.findProcess(&in.InHeader)), apply: func(_ context.Context, e *edit) error {
			if in.Mode&zeroingModes != 0 {
				e.Draft.PunchHole(start, end)
			}
			if in.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 {
				e.Draft.Truncate(max(e.Size, end))
			}
			return nil
		}}
		return f.modifyFile(ctx, f.getHandle(in.Fh), change)
	})
}

// CopyFileRange shares the content of one saved file with a file that was empty. After ENOTSUP, the kernel copies the bytes.
func (f *fileSystem) CopyFileRange(interrupted <-chan struct{}, in *fuse.CopyFileRangeIn) (copiedCount uint32, _ fuse.Status) {
	status := f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, _ *node) error {
		var shared edits.SharedContent
		var canShare bool
		f.runLocked(func() {
			source, target := f.fileHandles[in.FhIn].node, f.fileHandles[in.FhOut].node
			shared = edits.SharedContent{Version: source.Entry.Content, Source: source.Node, SourceStamp: source.Entry.Stamp}
			source.recordPageRead(f.fileHandles[in.FhIn])
			isEmpty := target.getSize() == 0 || (target.edit != nil && target.edit.Shared.SourceStamp == shared.SourceStamp)
			canShare = isEmpty && source.volume == target.volume && source.edit == nil && source.Entry.Size > erasure.InlineLimit
			// The kernel's own copy then gets the error of a read.
			if reader := f.fileHandles[in.FhIn]; reader.isUnrefreshed || reader.isFenced {
				canShare = false
			}
		})
		if !canShare {
			return syscall.ENOTSUP
		}
		length := min(int64(min(in.Len, maxSharedBytes)), shared.Version.GetSize()-int64(in.OffIn))
		if length <= 0 {
			return nil
		}
		if int64(in.OffOut) > history.MaxFileSize-length {
			return syscall.EFBIG
		}
		change := modification{writer: new(f.threads.findProcess(&in.InHeader)), apply: func(_ context.Context, e *edit) error {
			if e.Shared.SourceStamp != shared.SourceStamp {
				f.runLocked(func() { e.Shared = shared })
			}
			e.Draft.ShareRange(int64(in.OffOut), e.Shared.Version, int64(in.OffIn), length)
			return nil
		}}
		copiedCount = uint32(length)
		return f.modifyFile(ctx, f.getHandle(in.FhOut), change)
	})
	return copiedCount, status
}
