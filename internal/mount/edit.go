//go:build linux

package mount

import (
	"context"
	"errors"
	"math"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// appendDelay is how long appended bytes wait for a close. With cacheTimeout, other mounts see them within 5 s.
	appendDelay = 2 * time.Second
	// maxSplitDelay is how much longer they wait for the remainder of a write, which another mount's append must not precede.
	maxSplitDelay = time.Second
	// unprunedVersion is the version of content that has never been committed.
	unprunedVersion = math.MaxUint64
	// maxSharedBytes fits the reply to one copy_file_range.
	maxSharedBytes = 1 << 31
)

// edit is the unsaved changes of a file. node.lock guards it.
// Changes of shared, size, modTime, attributes, writers and isOutdated need the mutex too.
type edit struct {
	draft      *content.Draft
	shared     sharedContent
	size       int64
	modTime    time.Time
	attributes attributeChanges
	// saver is the process that made the last change.
	saver process
	// writers has the IDs of the processes whose close saves the edit. A process may change its user before the close.
	writers map[int]bool
	// isAppend means that the edit only adds to the end of the stored file, so it applies to any version of it.
	isAppend bool
	// isOutdated means that a writer has not seen the version that the edit would replace.
	isOutdated  bool
	appendTimer *time.Timer
	// mayBeSplit means that the last write may be only a part of its system call.
	mayBeSplit bool
	// isFenced means that a writer has lost a lock, so the edit is never saved. Only the mutex guards it.
	isFenced bool
	// writeFailure is the error of a write that the cluster or the cache disk refused. The edit is then incomplete, and is never saved.
	writeFailure error
	// hasFailed means that a save has failed since the last change. unsavedPath is the file in which a failed save left the content.
	hasFailed   bool
	unsavedPath string
}

// sharedContent is the stored version whose ranges a save refers to, without uploading them.
type sharedContent struct {
	version *content.Version
	// source is nil if version is that of the edited file itself.
	source      *node
	sourceStamp stamp
}

// modification is one change of a file's content.
type modification struct {
	apply    func(context.Context, *edit) error
	isAppend bool
	// writer is nil if a close must not save the change.
	writer *process
	// beginsSave marks the truncation by an open that the kernel can still repeat.
	beginsSave bool
}

func truncateTo(size int64) func(context.Context, *edit) error {
	return func(_ context.Context, e *edit) error {
		e.draft.Truncate(size)
		return nil
	}
}

// beginEdit needs both locks, unless the kernel does not know n yet.
func (f *fileSystem) beginEdit(n *node, saver process) {
	n.edit = &edit{
		draft: content.NewDraft(n.entry.content, n.volume, &f.spool), shared: sharedContent{version: n.entry.content},
		size: n.entry.size, modTime: time.Now(), attributes: attributeChanges{},
		saver: saver, writers: map[int]bool{}, isAppend: n.entry.isStored(),
	}
}

// modifyFile applies a change through h to the edit of n.
func (f *fileSystem) modifyFile(ctx context.Context, n *node, h *fileHandle, change modification) error {
	if err := n.acquireLock(ctx); err != nil {
		return err
	}
	defer n.releaseLock()
	var err error
	f.runLocked(func() {
		switch {
		case h.isFenced:
			err = engine.ErrLockLost
		case h.hasLostAppends:
			err, h.hasLostAppends = syscall.EIO, false
		case n.edit == nil:
			f.beginEdit(n, h.opener)
		case change.beginsSave && !n.edit.isAppend && n.hasOtherWriter(h.opener.userID):
			// Two users' saves must not mix. The repeated open gets a node of its own, and the later close a conflict.
			n.detachFromParent()
			err = errOutdatedNode
		}
	})
	if err != nil {
		return err
	}
	e := n.edit
	err = change.apply(ctx, e)

	f.mutex.Lock()
	defer f.mutex.Unlock()
	e.size, e.modTime, e.saver, e.hasFailed, h.hasWritten = e.draft.GetSize(), time.Now(), h.opener, false, true
	if change.writer != nil {
		e.writers[change.writer.id] = true
	} else if h.isClosed {
		n.volume.lateSaves[h] = e.modTime.Add(mappingReleaseTimeout)
	}
	if h.unreadBase != (stamp{}) && h.unreadBase != n.entry.stamp && !change.isAppend && n.isContentReplaced() {
		h.base, h.unreadBase, e.isOutdated = h.unreadBase, stamp{}, true
		n.volume.bases.setBase(n.getPath(), h.opener, h.base)
	}
	if !change.isAppend {
		// The opener may have read the version through another handle since.
		hasSeen := h.base == n.entry.stamp || n.volume.bases.findOwnBase(n.getPath(), h.opener) == n.entry.stamp
		e.isAppend, e.isOutdated = false, e.isOutdated || !hasSeen
	} else if e.appendTimer == nil {
		e.appendTimer = time.AfterFunc(appendDelay, func() { f.publishAppends(n, e) })
	}
	return err
}

// hasOtherWriter reports whether a user other than userID has n open for writing. The caller holds the mutex.
func (n *node) hasOtherWriter(userID uint32) bool {
	return slices.ContainsFunc(n.handles, func(h *fileHandle) bool { return h.isWritable && h.opener.userID != userID })
}

// isContentReplaced reports whether the edit of n keeps no byte of the stored version. The caller holds both locks.
func (n *node) isContentReplaced() bool {
	return n.edit.size == 0 || (n.entry.size > 0 && !n.edit.draft.HasUnwrittenRange())
}

func (f *fileSystem) Write(interrupted <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	status := f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, n *node) error {
		var change modification
		// The pages of a mapping are written in any order, and by no process.
		if in.WriteFlags&fuse.WRITE_CACHE == 0 {
			change.writer, change.isAppend = new(f.threads.findProcess(&in.InHeader)), in.Flags&syscall.O_APPEND != 0
		}
		change.apply = func(ctx context.Context, e *edit) error {
			offset := int64(in.Offset)
			if change.isAppend && offset != e.size {
				offset = e.size
				go f.invalidatePages(n)
			}
			if offset > history.MaxFileSize-int64(len(data)) {
				return syscall.EFBIG
			}
			if e.writeFailure != nil {
				return e.writeFailure
			}
			// The kernel splits a cached write at a page boundary, and any write at the size of a request.
			e.mayBeSplit = (in.Offset+uint64(len(data)))%uint64(os.Getpagesize()) == 0 || len(data) > maxRequestSize-os.Getpagesize()
			err := e.draft.WaitForSpace(ctx)
			if err == nil {
				err = e.draft.WriteAt(data, offset)
			}
			if !errors.Is(err, context.Canceled) {
				e.writeFailure = err
			}
			return err
		}
		return f.modifyFile(ctx, n, f.getHandle(in.Fh), change)
	})
	if status != fuse.OK {
		return 0, status
	}
	f.metrics.writtenBytes.Add(uint64(len(data)))
	return uint32(len(data)), status
}

// truncateFile saves at once for truncate(2), because no close follows.
func (f *fileSystem) truncateFile(ctx context.Context, n *node, in *fuse.SetAttrIn, size int64) error {
	if size > history.MaxFileSize {
		return syscall.EFBIG
	}
	sender := f.threads.findProcess(&in.InHeader)
	change := modification{apply: truncateTo(size), writer: &sender}
	if id, hasHandle := in.GetFh(); hasHandle {
		return f.modifyFile(ctx, n, f.getHandle(id), change)
	}
	var opened fuse.OpenOut
	if err := f.openFile(ctx, n, &in.InHeader, syscall.O_WRONLY, &opened); err != nil {
		return err
	}
	defer f.releaseHandle(n, opened.Fh)
	h := f.getHandle(opened.Fh)
	if err := f.modifyFile(ctx, n, h, change); err != nil {
		return err
	}
	return f.saveFile(ctx, n, h, nil)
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
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, n *node) error {
		change := modification{writer: new(f.threads.findProcess(&in.InHeader)), apply: func(_ context.Context, e *edit) error {
			if in.Mode&zeroingModes != 0 {
				e.draft.PunchHole(start, end)
			}
			if in.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 {
				e.draft.Truncate(max(e.size, end))
			}
			return nil
		}}
		return f.modifyFile(ctx, n, f.getHandle(in.Fh), change)
	})
}

// CopyFileRange shares the content of one saved file with a file that was empty. After ENOTSUP, the kernel copies the bytes.
func (f *fileSystem) CopyFileRange(interrupted <-chan struct{}, in *fuse.CopyFileRangeIn) (copiedCount uint32, _ fuse.Status) {
	status := f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, source *node) error {
		target, shared := f.getNode(in.NodeIdOut), sharedContent{source: source}
		var canShare bool
		f.runLocked(func() {
			shared.version, shared.sourceStamp = source.entry.content, source.entry.stamp
			isEmpty := target.getSize() == 0 || (target.edit != nil && target.edit.shared.sourceStamp == shared.sourceStamp)
			canShare = isEmpty && source.volume == target.volume && source.edit == nil && source.entry.size > erasure.InlineLimit
		})
		if !canShare {
			return syscall.ENOTSUP
		}
		length := min(int64(min(in.Len, maxSharedBytes)), shared.version.GetSize()-int64(in.OffIn))
		if length <= 0 {
			return nil
		}
		if int64(in.OffOut) > history.MaxFileSize-length {
			return syscall.EFBIG
		}
		change := modification{writer: new(f.threads.findProcess(&in.InHeader)), apply: func(_ context.Context, e *edit) error {
			if e.shared.sourceStamp != shared.sourceStamp {
				f.runLocked(func() { e.shared = shared })
			}
			e.draft.ShareRange(int64(in.OffOut), e.shared.version, int64(in.OffIn), length)
			return nil
		}}
		copiedCount = uint32(length)
		return f.modifyFile(ctx, target, f.getHandle(in.FhOut), change)
	})
	return copiedCount, status
}
