//go:build linux

package mount

import (
	"context"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/edits"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// readState also updates the estimate of v.
func (f *fileSystem) readState(ctx context.Context, v *volume) (*history.State, error) {
	startedAt := time.Now()
	state, err := v.ReadState(ctx)
	if err == nil {
		f.runLocked(func() { v.quota = edits.MakeQuotaEstimate(state, startedAt) })
	}
	return state, err
}

// loadQuota is the first reading for v. It waits only briefly, because a mount starts without a quorum too.
func (f *fileSystem) loadQuota(ctx context.Context, v *volume) {
	ctx, cancel := context.WithTimeout(ctx, tree.CacheTimeout)
	defer cancel()
	_, _ = f.readState(ctx, v) // The first refused save causes another.
}

// refreshQuota precedes an open for writing. An allocation that is not known to have a quota costs no further read.
func (f *fileSystem) refreshQuota(ctx context.Context, v *volume) (err error) {
	var isNeeded bool
	if f.runLocked(func() { isNeeded = v.quota.NeedsRefresh() }); isNeeded {
		_, err = f.readState(ctx, v)
	}
	return err
}

// checkQuota precedes a write of size bytes at offset through h. Only a current reading refuses one.
// The holder of a lock gets the error at its save instead, because a database must still be able to roll back.
func (f *fileSystem) checkQuota(ctx context.Context, h *fileHandle, offset, size int64) error {
	n, end := h.node, offset+size
	writtenBytes := n.edit.Draft.GetWrittenSize() + size
	writtenBytes = min(writtenBytes, max(n.edit.Size, end))
	isExceeded := func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return !n.IsUnlinked && n.volume.quota.IsExceededBy(end-n.Entry.Size, writtenBytes) && len(h.listLockedFileIDs()) == 0
	}
	if !isExceeded() {
		return nil
	}
	state, err := f.readState(ctx, n.volume)
	if err != nil || !isExceeded() {
		return err
	}
	if quotaBytes, usedBytes := edits.GetTotalQuota(state); quotaBytes != 0 && usedBytes+writtenBytes > quotaBytes {
		return fmt.Errorf("%w: the save would add %d bytes, and %d of the total quota of %d are used",
			engine.ErrQuotaExceeded, writtenBytes, usedBytes, quotaBytes)
	}
	return fmt.Errorf("%w: the file would have %d bytes, and %d of %d are used",
		engine.ErrQuotaExceeded, end, state.GetUsedBytes(), state.Settings.QuotaBytes)
}
