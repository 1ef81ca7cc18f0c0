//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// maxSavedMemoryBytes bounds the inline content that an open file keeps from its own saves, before it reads their blob IDs.
	maxSavedMemoryBytes = 4 << 20
)

// replacement is what a save may replace.
type replacement int

const (
	replaceBase replacement = iota
	// replaceAnyVersion keeps the file's ID, and so its locks.
	replaceAnyVersion
	replaceAnyFile
)

// Flush runs at each close of a descriptor, also of a shell's or a child's copy. So it saves only for a process that has written.
func (f *fileSystem) Flush(interrupted <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, n *node) error {
		var saveErr error
		if h := f.getHandle(in.Fh); h.isWritable {
			saveErr = f.saveFile(ctx, n, h, new(f.threads.findProcess(&in.InHeader)))
			f.recordClose(h)
		}
		isOwned := func(l *ownedLock) bool { return l.key.isByteRange && l.key.owner == in.LockOwner }
		return cmp.Or(saveErr, f.releaseLocks(ctx, n, wholeFile, isOwned))
	})
}

func (f *fileSystem) Fsync(interrupted <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, n *node) error {
		return f.saveFile(ctx, n, f.getHandle(in.Fh), nil)
	})
}

// saveFile saves the edit of n, if it has one that writer has changed. A nil writer matches any edit.
// It also reports an earlier failure to h, unless that is nil. If ctx ends first, the save continues.
func (f *fileSystem) saveFile(ctx context.Context, n *node, h *fileHandle, writer *process) error {
	var failure error
	needsSave := func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if h != nil && h.hasWritten {
			failure = n.failure
		}
		return n.edit != nil && (writer == nil || n.edit.writers[writer.id])
	}
	// The first check spares a child process the wait for its parent's save.
	if !needsSave() {
		return failure
	}
	if err := n.acquireLock(ctx); err != nil {
		return err
	}
	if !needsSave() {
		n.releaseLock()
		return failure
	}
	return runInBackground(ctx, func() error {
		defer n.releaseLock()
		err := f.saveEdit(n)
		// The kernel releases the handle only after the close has returned. No open may find the refused content until then.
		if err != nil && writer != nil {
			f.runLocked(n.detachFromParent)
		}
		return err
	})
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

// finishEdit saves or drops an edit that no handle can continue.
func (f *fileSystem) finishEdit(n *node) {
	if n.acquireLock(f.lifetime) != nil {
		return
	}
	defer n.releaseLock()
	var isAbandoned bool
	if f.runLocked(func() { isAbandoned = n.isEditAbandoned() }); !isAbandoned {
		return
	}
	// A program that was told of a failure does not expect the save to happen after all.
	if !n.edit.hasFailed {
		_ = f.saveEdit(n) // It logs its error, which no caller waits for.
	}
	if n.edit != nil {
		f.dropEdit(n)
	}
}

// dropEdit returns n to its stored content. The caller holds the lock of n.
func (f *fileSystem) dropEdit(n *node) {
	n.edit.draft.Discard()
	f.runLocked(func() {
		n.edit = nil
		// The next open gets another node, because the kernel's pages of this one have the dropped content.
		n.detachFromParent()
	})
	go f.invalidatePages(n)
}

// saveEdit commits the edit of n. After a failure it leaves the content in the cache directory. The caller holds the lock of n.
func (f *fileSystem) saveEdit(n *node) (err error) {
	var isUnlinked, isFenced bool
	if f.runLocked(func() { isUnlinked, isFenced = n.isUnlinked, n.edit.isFenced }); isUnlinked {
		return nil
	}
	defer recordDuration(&f.metrics.saveLatency, time.Now())
	e := n.edit
	if err = e.writeFailure; isFenced {
		err = engine.ErrLockLost
	} else if err == nil {
		err = f.commitEdit(withSender(f.lifetime, func() process { return e.saver }), n)
	}
	if errors.Is(err, engine.ErrLockLost) {
		f.runLocked(func() { e.isFenced = true })
	}
	if err == nil {
		f.runLocked(func() { err = n.failure })
		return err
	}
	e.hasFailed = true
	f.keepUnsavedContent(n, err)
	// A repetition could add the same bytes again.
	if e.isAppend && errors.Is(err, engine.ErrOutcomeUnknown) {
		f.dropEdit(n)
		f.runLocked(func() {
			n.failure = syscall.EIO
			for _, h := range n.handles {
				h.hasLostAppends = h.hasWritten
			}
		})
	}
	return err
}

// commitEdit stores the edit of n under its name, or else as a conflict copy.
func (f *fileSystem) commitEdit(ctx context.Context, n *node) error {
	e := n.edit
	if !e.isOutdated || e.size == 0 && n.entry.size == 0 {
		if err := f.commitIfUnchanged(ctx, n); !errors.Is(err, engine.ErrConditionFailed) {
			return err
		}
	}
	f.runLocked(func() { e.shared, e.isAppend, e.isOutdated = sharedContent{}, false, true })
	state, err := n.volume.ReadState(ctx)
	if err != nil {
		return err
	}
	if state.Settings.LastWriterWins {
		for _, replaced := range []replacement{replaceAnyVersion, replaceAnyFile} {
			if err := f.commitDraft(ctx, n, replaced); !errors.Is(err, engine.ErrConditionFailed) {
				return err
			}
		}
	}
	return f.commitConflictCopy(ctx, n)
}

// commitIfUnchanged returns engine.ErrConditionFailed if the edit would replace a version that it is not based on.
func (f *fileSystem) commitIfUnchanged(ctx context.Context, n *node) error {
	e, deadline := n.edit, time.Now().Add(f.config.Timeout)
	for attemptCount := 1; ; attemptCount++ {
		err := f.commitDraft(ctx, n, replaceBase)
		switch {
		case !errors.Is(err, engine.ErrConditionFailed):
			return err
		case e.shared.source != nil && !hasOtherAttributes(err):
			f.runLocked(func() { e.shared = sharedContent{} })
			continue
		case !e.isAppend && e.size > 0 && !hasOtherAttributes(err):
			return err
		case attemptCount > 1 && time.Now().After(deadline):
			return fmt.Errorf("%w: other changes preceded each of %d attempts", engine.ErrUnavailable, attemptCount)
		case attemptCount > 1:
			wait.Sleep(ctx, rand.N(content.MaxAppendBackoff))
		}
		current, readErr := f.readOwnName(ctx, n)
		if readErr != nil {
			return readErr
		}
		f.runLocked(func() {
			switch {
			case current.stamp == n.entry.stamp:
				n.updateEntry(&current)
				err = nil
			case e.isAppend && current.fileID == n.entry.fileID:
				n.adoptVersion(&current)
				err = nil
			case e.size == 0 && current.size == 0 && current.isStored() && current.fileType.IsRegular():
				// Two empty files are equal, so programs may create or truncate a lock file concurrently.
				n.entry, err = current, nil
			}
		})
		if err != nil {
			return err
		}
		go f.invalidatePages(n)
	}
}

// readOwnName returns what is stored under the name of n.
func (f *fileSystem) readOwnName(ctx context.Context, n *node) (entry, error) {
	var parent *node
	var name string
	f.runLocked(func() { parent, name = n.parent, n.name })
	return f.readName(ctx, parent, name, true)
}

// commitDraft makes one attempt to store the edit of n, and ends the edit if it succeeds.
func (f *fileSystem) commitDraft(ctx context.Context, n *node, replaced replacement) error {
	e := n.edit
	prepared, err := e.draft.Prepare(ctx, e.shared.version)
	if err != nil {
		return err
	}
	var memorySize int
	err = f.commitOperation(ctx, n.volume, sharedWeight, func(m *engine.Mutation) {
		n.addSave(m, prepared, replaced)
	}, func(result *history.Result) {
		n.applySave(result, prepared)
		memorySize = n.entry.content.GetMemorySize()
		n.releaseSavedContent()
	})
	if err != nil {
		return err
	}
	e.draft.Finish(prepared)
	f.removeUnsavedContent(e)
	if memorySize > maxSavedMemoryBytes {
		go func() { _ = f.refreshNode(ctx, n, false) }() // The next save repeats a read that fails.
	}
	return nil
}

// addSave adds the save of the edit of n to m. The caller holds both locks.
func (n *node) addSave(m *engine.Mutation, prepared *content.Prepared, replaced replacement) {
	e, path := n.edit, n.getPath()
	change := history.Change{Path: path, Source: path, FileID: n.entry.fileID, IsAppend: e.isAppend}
	switch {
	case replaced == replaceAnyVersion:
		m.AddCondition(stamp{fileID: n.entry.fileID}.makeCondition(path))
	case replaced == replaceAnyFile:
		// The file with this ID may have another path by now.
		change.FileID = 0
		requireNoOtherType(m, path, "")
	case n.entry.isStored():
		m.AddCondition(n.entry.makeCondition(path))
		n.entry.requireSameAttributes(m, path)
	default:
		requireAbsentName(m, path)
	}
	if source := e.shared.source; source != nil && prepared.SharesContent {
		change.Source = source.getPath()
		m.AddCondition(e.shared.sourceStamp.makeCondition(change.Source))
	}
	prepared.AddTo(m, change, posixattr.Metadata{ModTime: e.modTime}.EncodeForNewContent(path, n.getAttributes()))
}

// applySave ends the edit of n after its commit. The caller holds both locks.
func (n *node) applySave(result *history.Result, prepared *content.Prepared) {
	e, previous := n.edit, n.entry
	n.entry.applyContentResult(result)
	n.entry.content = prepared.MakeVersion(n.volume.MakeSource(result.Version))
	n.entry.size, n.entry.attributes, n.edit = e.size, engine.DecodeAttributes(prepared.Body.Attributes), nil
	if e.isAppend {
		n.entry.appendBase = previous.appendBase
		n.volume.bases.recordAppend(n.getPath(), e.saver, previous.stamp, n.entry.stamp)
	} else {
		n.volume.bases.recordSave(n.getPath(), e.saver, n.entry.stamp)
	}
	// Handles share their writes, so each one that had the previous version has this one.
	for _, h := range n.handles {
		if h.base == previous.stamp || (h.hasWritten && !e.isAppend) {
			h.base = n.entry.stamp
		}
		if h.unreadBase == previous.stamp || !e.isAppend {
			h.unreadBase = stamp{}
		}
	}
	if e.appendTimer != nil {
		e.appendTimer.Stop()
	}
}
