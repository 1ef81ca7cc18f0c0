//go:build linux

package mount

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/bases"
	"github.com/picoleta/ostraka/internal/mount/edits"
	"github.com/picoleta/ostraka/internal/mount/locks"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// volume is one mounted allocation.
type volume struct {
	*tree.Volume
	hasWriteGrant atomic.Bool
	// mayBeReadOnly is set from a refusal by the allocation's setting until a read shows that it has ended.
	mayBeReadOnly atomic.Bool
	// fileSystem.mutex guards the fields below.
	bases *bases.Table
	quota edits.QuotaEstimate
	locks locks.Table
	// flockedIDs has the files on which flock was called.
	flockedIDs map[uint64]bool
	// lateSaves has each closed handle whose release may save a file, with the time until which that release is expected.
	lateSaves      map[*fileHandle]time.Time
	uncertainSaves edits.UncertainSaves
	// snapshotDirectoryID is the last node of fileSystem.views for that directory, or 0.
	snapshotDirectoryID uint64
}

func (f *fileSystem) openVolume(ctx context.Context, name string) (*volume, error) {
	allocation, err := f.engine.ResolveName(ctx, name)
	if err != nil {
		return nil, engine.TranslateError(err)
	}
	v := f.newVolume(f.engine.NewHandle(name), allocation.ID, tree.MakeInodeMask(name))
	f.lockRecords.AddFormerLocks(&v.locks, v.Allocation, func(held history.Condition) locks.Lease { return v.Handle.RestoreLock(held) })
	var isWritable bool
	f.runLocked(func() {
		if known := f.volumes[allocation.ID]; known != nil {
			v = known
		} else if isWritable = !f.config.IsReadOnly; isWritable {
			v.bases.LoadLog(f.config.CacheDirectory, f.config.Directory, allocation.ID, f.config.Logger)
		}
		f.volumes[allocation.ID] = v
	})
	if isWritable {
		f.loadQuota(ctx, v)
	}
	_ = v.checkWriteGrant(ctx) // It records a success, so that no save waits for a controller.
	return v, nil
}

func (f *fileSystem) newVolume(handle *engine.Handle, id cluster.AllocationID, inodeMask uint64) *volume {
	store := f.caches.MakeStore(f.lifetime, handle, id, f.config.Timeout)
	return &volume{
		Volume: f.tree.NewVolume(store, f.config.Prefix, inodeMask), bases: bases.NewTable(f.threads.FindLineage),
		flockedIDs: map[uint64]bool{},
		lateSaves:  map[*fileHandle]time.Time{}, uncertainSaves: edits.UncertainSaves{},
	}
}

// checkWriteGrant refuses at the open what the members would refuse at the close. v may be nil.
func (v *volume) checkWriteGrant(ctx context.Context) error {
	if v == nil {
		return syscall.EACCES
	}
	if v.mayBeReadOnly.Load() {
		state, err := v.ReadState(ctx)
		if err != nil {
			return err
		}
		v.mayBeReadOnly.Store(state.Settings.ReadOnly)
	}
	if v.mayBeReadOnly.Load() {
		return syscall.EROFS
	}
	if !v.hasWriteGrant.Load() {
		err := engine.TranslateError(v.Handle.AuthorizeSelf(ctx, v.Allocation, api.AccessWrite))
		if errors.Is(err, engine.ErrPermission) {
			return err
		}
		v.hasWriteGrant.Store(true)
	}
	return nil
}

// commitOperation commits what build adds to a mutation, and then calls apply. Both run with the mutex held,
// and no directory is renamed in between. weight is that with which it holds the path lock. ctx comes from withSender.
func (f *fileSystem) commitOperation(
	ctx context.Context, v *volume, weight int64, build func(*engine.Mutation), apply func(*history.Result),
) error {
	if err := v.PathLock.Acquire(ctx, weight); err != nil {
		return err
	}
	defer v.PathLock.Release(weight)
	for {
		var m engine.Mutation
		m.Operation.Conditions = f.listLeaseConditions(ctx, v)
		if f.lifetime.Err() != nil {
			return errStopped // The sender's locks may have been released.
		}
		f.runLocked(func() { build(&m) })
		result, err := v.Handle.BeginCall().CommitConditional(ctx, v.Allocation, &m, v.Timeout)
		switch {
		case err == nil:
			f.runLocked(func() { apply(&result) })
		case errors.Is(err, engine.ErrReadOnly):
			v.mayBeReadOnly.Store(true)
		case errors.Is(err, engine.ErrQuotaExceeded):
			f.runLocked(v.quota.RecordRefusal)
		case result.Status == history.StatusInvalidPath:
			err = syscall.ENAMETOOLONG
		case errors.Is(err, engine.ErrConditionFailed):
			err = tree.WithCondition(err, m.Operation.Conditions[result.Index])
		case errors.Is(err, engine.ErrLockLost) && !slices.Contains(f.listLeaseConditions(ctx, v), m.Operation.Conditions[result.Index]):
			continue // The sender has released that lock meanwhile.
		}
		return err
	}
}
