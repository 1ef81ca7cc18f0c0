//go:build linux

package mount

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/mount/locks"
)

// Requests are handled concurrently, so a release may begin after a later request. These bound the wait for one.
const (
	// closeReleaseTimeout is short, because no release follows the close in a shell's redirection.
	closeReleaseTimeout   = 5 * time.Millisecond
	mappingReleaseTimeout = time.Second
	// lockedReleaseTimeout is the further wait of an unlock for a file that was only created or truncated under its lock.
	// The release may be queued behind read-ahead, and the next holder would see the old file.
	lockedReleaseTimeout = time.Second
)

// recordClose notes a close of h that has left its edit to the release, for which the kernel does not wait.
func (f *fileSystem) recordClose(h *fileHandle) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if h.isClosed = true; h.node.edit != nil {
		h.node.volume.lateSaves[h] = time.Now().Add(closeReleaseTimeout)
	}
}

// waitForLateSaves precedes the end of a lock or a lock file, whose next holder must see what was closed before.
func (f *fileSystem) waitForLateSaves(ctx context.Context, unlocked *node) error {
	return f.waitForLateSavesOfLock(ctx, unlocked, nil)
}

// waitForLateSavesOfLock takes nil if no lock ends.
func (f *fileSystem) waitForLateSavesOfLock(ctx context.Context, unlocked *node, l *locks.Lock) error {
	var closed map[*fileHandle]time.Time
	f.runLocked(func() {
		closed = maps.Clone(unlocked.volume.lateSaves)
		for h, deadline := range closed {
			if e := h.node.edit; e != nil && e.Size == 0 && e.fence.IsFencedBy(l) && l.IsExclusive() {
				closed[h] = deadline.Add(lockedReleaseTimeout)
			}
		}
	})
	for h, deadline := range closed {
		if f.getHandleNode(h) == unlocked {
			continue
		}
		var isOpen, isAbandoned bool
		for isWaiting := true; isWaiting; isWaiting = isOpen && time.Now().Before(deadline) && wait.Sleep(ctx, time.Millisecond) {
			f.runLocked(func() {
				isOpen, isAbandoned = h.node.edit != nil && slices.Contains(h.node.handles, h), h.node.isEditAbandoned()
			})
		}
		if !isAbandoned {
			continue
		}
		if err := runInBackground(ctx, func() error { f.finishEdit(f.getHandleNode(h)); return nil }); err != nil {
			return err
		}
	}
	return nil
}
