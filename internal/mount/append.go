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
)

const (
	// appendDelay is how long appended bytes wait for a close. With cacheTimeout, other mounts see them within 5 s.
	appendDelay = 2 * time.Second
	// maxSplitDelay is how much longer they wait for the remainder of a write, which another mount's append must not precede.
	maxSplitDelay = time.Second
)

// appendState is the part of an edit that only writes with O_APPEND use.
type appendState struct {
	// isAppend means that the edit only adds to the end of the stored file, so it applies to any version of it.
	isAppend    bool
	appendTimer *time.Timer
	// mayBeSplit means that the last write may be only a part of its system call.
	mayBeSplit bool
}

// locateWrite returns the offset in e of a write of size bytes. The caller holds the lock of n.
func (f *fileSystem) locateWrite(n *node, e *edit, in *fuse.WriteIn, size int, isAppend bool) int64 {
	// The kernel splits a cached write at a page boundary, and any write at the size of a request.
	e.mayBeSplit = (in.Offset+uint64(size))%uint64(os.Getpagesize()) == 0 || size > maxRequestSize-os.Getpagesize()
	if isAppend && int64(in.Offset) != e.size {
		go f.invalidatePages(n)
		return e.size
	}
	return int64(in.Offset)
}

// scheduleAppends follows a write with O_APPEND to e. The caller holds both locks of n.
func (f *fileSystem) scheduleAppends(n *node, e *edit) {
	if e.appendTimer == nil {
		e.appendTimer = time.AfterFunc(appendDelay, func() { f.publishAppends(n, e) })
	}
}

// publishAppends saves e, unless a close has. After a failure it tries again later.
func (f *fileSystem) publishAppends(n *node, e *edit) {
	for startedAt := time.Now(); ; wait.Sleep(f.lifetime, time.Millisecond) {
		if n.acquireLock(f.lifetime) != nil {
			return
		}
		if !e.mayBeSplit || time.Since(startedAt) > maxSplitDelay {
			break
		}
		n.releaseLock()
	}
	defer n.releaseLock()
	if n.edit == e && f.saveEdit(n) != nil && n.edit == e && e.writeFailure == nil {
		e.appendTimer.Reset(f.config.Timeout)
	}
}

// commitAppend stores an edit with isAppend. After engine.ErrConditionFailed, commitEdit treats it as a conflict.
func (f *fileSystem) commitAppend(ctx context.Context, n *node) error {
	return f.commitIfUnchanged(ctx, n)
}

// dropUncertainAppends follows a failed save, because a repetition could add the same bytes again. The caller holds the lock of n.
func (f *fileSystem) dropUncertainAppends(n *node, saveErr error) {
	if !n.edit.isAppend || !errors.Is(saveErr, engine.ErrOutcomeUnknown) {
		return
	}
	f.dropEdit(n)
	f.runLocked(func() {
		n.failure = syscall.EIO
		for _, h := range n.handles {
			h.hasLostAppends = h.hasWritten
		}
	})
}
