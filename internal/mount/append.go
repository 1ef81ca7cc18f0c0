//go:build linux

package mount

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/kernel"
	"github.com/picoleta/ostraka/internal/mount/procfs"
)

const (
	// appendDelay is how long appended bytes wait for a close. With CacheTimeout, other mounts see them within 5 s.
	appendDelay = 2 * time.Second
	// A save waits for the remainder of a write until none has arrived for remainderTimeout, and at most for maxSplitDelay.
	remainderTimeout = time.Second
	maxSplitDelay    = 10 * time.Second
	// These replace them for a splitWrite with isUnlikely. With appendDelay and CacheTimeout, other mounts still see it within 5 s.
	unlikelyRemainderTimeout = 250 * time.Millisecond
	maxUnlikelySplitDelay    = 1500 * time.Millisecond
)

var errLostAppends = errors.New("earlier appends to the open file have an unknown outcome")

// appendState is the part of an edit that only writes with O_APPEND use.
type appendState struct {
	appendTimer *time.Timer
	// split is nil unless the last write may be only a part of its system call.
	split *splitWrite
	// ticket is nil except during commitAppend.
	ticket *engine.AppendTicket
}

// splitWrite identifies a request after which another mount's append could land inside one write.
type splitWrite struct {
	handle   *fileHandle
	writer   procfs.Process
	threadID uint32
	// callCount is thread.callCount at the request.
	callCount uint64
	// isUnlikely means that the mount cannot trace the call, and that only a writev of very many buffers would continue.
	isUnlikely bool
	// endedAt is when the request was applied.
	endedAt time.Time
}

// bypassCacheForAppends gives a new handle with O_APPEND direct I/O. The kernel splits a cached write at a page boundary,
// and keeps its bytes at an offset that another mount's append may change. The caller holds the mutex.
func (f *fileSystem) bypassCacheForAppends(h *fileHandle, flags uint32, out *fuse.OpenOut) {
	if h.isWritable && flags&(syscall.O_APPEND|syscall.O_DSYNC) == syscall.O_APPEND && f.supportsDirectIO() {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	h.hasDirectWrites = out.OpenFlags&fuse.FOPEN_DIRECT_IO != 0
	h.hasDirectReads = h.hasDirectWrites
}

// appendCall is a system call with O_APPEND of which remainingBytes have not arrived yet. It is zero if none is known.
type appendCall struct {
	threadID                  uint32
	callCount, remainingBytes uint64
}

// mayHaveRemainder reports whether the system call of an append through h may continue in another request.
// The kernel holds the lock of the inode for the whole call, so no other write intervenes. The caller holds the lock of the node.
func (f *fileSystem) mayHaveRemainder(h *fileHandle, in *fuse.WriteIn) (isPossible, isUnlikely bool) {
	size, pageSize := uint64(in.Size), uint64(os.Getpagesize())
	// A direct request has a page for each buffer, however short that is.
	mayBeFull := h.hasDirectWrites && size >= kernel.MaxRequestSize/pageSize
	call, callCount := h.appendCall, f.threads.getCallCount(in.Pid)
	if call.threadID != in.Pid || call.callCount != callCount || call.remainingBytes < size {
		call = appendCall{threadID: in.Pid, callCount: callCount}
		if mayBeFull {
			call.remainingBytes = procfs.ReadWriteLength(in.Pid)
		}
	}
	if h.appendCall = (appendCall{}); call.remainingBytes >= size {
		call.remainingBytes -= size
		h.appendCall = call
		return call.remainingBytes > 0, false
	}
	// The kernel splits any write at the size of a request.
	isLikely := size > kernel.MaxRequestSize-pageSize || (!h.hasDirectWrites && (in.Offset+size)%pageSize == 0)
	return isLikely || mayBeFull, !isLikely
}

// locateWrite returns the offset in e of a write. If needsInvalidation, the caller invalidates the pages of n before its reply.
// The caller holds the lock of n.
func (f *fileSystem) locateWrite(n *node, e *edit, in *fuse.WriteIn, isAppend bool) (offset int64, needsInvalidation bool) {
	if e.split = nil; !isAppend {
		return int64(in.Offset), false
	}
	h := f.getHandle(in.Fh)
	if isPossible, isUnlikely := f.mayHaveRemainder(h, in); isPossible {
		e.split = &splitWrite{
			handle: h, writer: f.threads.findProcess(&in.InHeader), threadID: in.Pid, callCount: f.threads.getCallCount(in.Pid),
			isUnlikely: isUnlikely,
		}
	}
	if int64(in.Offset) != e.Size {
		// A later invalidation could make the kernel discard the size that the holder asks for next. A cached write cannot wait for one.
		if f.runLocked(func() { needsInvalidation = h.hasDirectWrites && h.hasWriteLock() }); !needsInvalidation {
			go f.invalidatePages(n)
		}
	}
	return e.Size, needsInvalidation
}

// findSplitWrite returns nil if the edit of n certainly ends with a whole write, or is no append.
// h and writer are those of saveFile. The caller holds the lock of n.
func (f *fileSystem) findSplitWrite(n *node, h *fileHandle, writer *procfs.Process) *splitWrite {
	if n.edit == nil || !n.edit.IsOnlyAppend() || n.edit.split == nil {
		return nil
	}
	split := n.edit.split
	// A program may close its descriptor in another thread than that of its write.
	isOwnSave := h == split.handle && (writer == nil || *writer == split.writer)
	if isOwnSave && split.handle.appendCall.remainingBytes == 0 {
		return nil
	}
	if f.threads.getCallCount(split.threadID) != split.callCount {
		return nil
	}
	if split.isUnlikely && time.Since(split.endedAt) > unlikelyRemainderTimeout {
		return nil
	}
	return split
}

// acquireLockBetweenWrites is node.acquireLock for a save, which must not publish a part of a write with O_APPEND.
func (f *fileSystem) acquireLockBetweenWrites(ctx context.Context, n *node, h *fileHandle, writer *procfs.Process) error {
	var awaited *splitWrite
	for startedAt, awaitedSince := time.Now(), time.Now(); ; wait.Sleep(ctx, time.Millisecond) {
		if err := n.acquireLock(ctx); err != nil {
			return err
		}
		if split := f.findSplitWrite(n, h, writer); split != awaited {
			awaited, awaitedSince = split, time.Now()
		}
		if awaited == nil || time.Since(awaitedSince) > remainderTimeout || time.Since(startedAt) > maxSplitDelay {
			return nil
		}
		if awaited.isUnlikely && time.Since(startedAt) > maxUnlikelySplitDelay {
			return nil
		}
		n.releaseLock()
	}
}

// scheduleAppends follows a write with O_APPEND to e. The caller holds both locks of n.
func (f *fileSystem) scheduleAppends(n *node, e *edit) {
	if e.split != nil {
		e.split.endedAt = time.Now()
	}
	if e.appendTimer == nil {
		e.appendTimer = time.AfterFunc(appendDelay, func() { f.publishAppends(n, e) })
	}
}

// publishAppends saves e, unless a close has. After a failure it tries again later.
func (f *fileSystem) publishAppends(n *node, e *edit) {
	if f.acquireLockBetweenWrites(f.lifetime, n, nil, nil) != nil {
		return
	}
	defer n.releaseLock()
	if n.edit == e && f.saveEdit(n) != nil && n.edit == e && e.WriteFailure == nil {
		e.appendTimer.Reset(f.config.Timeout)
	}
}

// publishReadAppends precedes a read of n up to the offset end. Another mount's append moves unsaved appends,
// so a reader that had passed them would get them twice, and miss the other bytes.
func (f *fileSystem) publishReadAppends(ctx context.Context, n *node, end int64) error {
	var isNeeded bool
	isRead := func() {
		isNeeded = n.edit != nil && n.edit.IsOnlyAppend() && min(end, n.edit.Size) > n.Entry.Size && !n.IsUnlinked
	}
	if f.runLocked(isRead); !isNeeded {
		return nil
	}
	if err := n.acquireLock(ctx); err != nil {
		return err
	}
	// The remainder of a cached write may be waiting for a page of this read, so the read cannot wait for it.
	// An unlikely one is no reason to give the reader bytes that may yet move.
	split := f.findSplitWrite(n, nil, nil)
	if f.runLocked(isRead); !isNeeded || n.edit.HasFailed || split != nil && !split.isUnlikely {
		n.releaseLock()
		return nil
	}
	return runInBackground(ctx, func() error {
		defer n.releaseLock()
		_ = f.saveEdit(n) // The writer gets the error.
		return nil
	})
}

// commitAppend stores an edit that only appends. After engine.ErrConditionFailed, commitEdit treats it as a conflict.
func (f *fileSystem) commitAppend(ctx context.Context, n *node) error {
	v, e := n.volume, n.edit
	file := engine.LockOptions{Allocation: v.Allocation, Timeout: v.Timeout}
	f.runLocked(func() { file.FileID, file.Path = n.Entry.FileID, n.GetPath() })
	return v.Handle.RepeatAppend(ctx, file, func(ticket *engine.AppendTicket) error {
		e.ticket = ticket
		defer func() { e.ticket = nil }()
		err := f.commitDraft(ctx, n, replaceBase)
		if errors.Is(err, engine.ErrConditionFailed) {
			return engine.ErrConcurrentWrite
		}
		return err
	}, func() (bool, error) { return f.rebaseAppend(ctx, n) })
}

// rebaseAppend moves the edit of n to the end of its file's current version. It returns engine.ErrConditionFailed if the name has another.
func (f *fileSystem) rebaseAppend(ctx context.Context, n *node) (hasChanged bool, _ error) {
	current, err := n.ReadOwnName(ctx)
	if err != nil {
		return false, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case current.FileID != n.Entry.FileID:
		return false, engine.ErrConditionFailed
	case current.Stamp == n.Entry.Stamp:
		n.UpdateEntry(&current)
		return false, nil
	default:
		n.adoptVersion(&current)
		go f.invalidatePages(n)
		return true, nil
	}
}

// dropUncertainAppends follows a failed save, because a repetition could add the same bytes again. The caller holds the lock of n.
func (f *fileSystem) dropUncertainAppends(n *node, saveErr error) {
	if !n.edit.IsOnlyAppend() || !errors.Is(saveErr, engine.ErrOutcomeUnknown) {
		return
	}
	f.dropEdit(n)
	f.runLocked(func() {
		n.failure = errLostAppends
		for _, h := range n.handles {
			h.hasLostAppends, h.hasSyncedLoss = h.hasWritten, false
		}
	})
}

// filterLostAppends takes the result of a save through h. As in Linux, one fsync reports a loss, so that a log can continue.
// A close does not count, because it may be that of a child, which ignores the error.
func (f *fileSystem) filterLostAppends(h *fileHandle, saveErr error, isSync bool) error {
	if !errors.Is(saveErr, errLostAppends) {
		return saveErr
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if h.hasSyncedLoss {
		return nil
	}
	h.hasSyncedLoss = isSync
	return syscall.EIO
}

// omitLostAppends is for the result of a lock or an unlock. The writes and syncs of the appender report that loss.
func omitLostAppends(err error) error {
	if errors.Is(err, errLostAppends) {
		return nil
	}
	return err
}
