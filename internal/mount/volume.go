//go:build linux

package mount

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// The weights of volume.pathLock.
	sharedWeight    = 1
	exclusiveWeight = math.MaxInt32
)

// volume is one mounted allocation or snapshot. Its ID is fixed, because the versions that the mount remembers mean nothing in another.
type volume struct {
	content.Store
	prefix string
	// inodeMask separates the inode numbers of the allocations of one mount.
	inodeMask     uint64
	hasWriteGrant atomic.Bool
	// mayBeReadOnly is set from a refusal by the allocation's setting until a read shows that it has ended.
	mayBeReadOnly atomic.Bool
	// pathLock is shared from the computation of a path to the end of its use. The rename of a directory holds it exclusively.
	pathLock *semaphore.Weighted
	// fileSystem.mutex guards the fields below.
	bases baseTable
	quota quotaEstimate
	// directoryRenames are the last ones of this mount, in their order.
	directoryRenames []directoryRename
	locks            map[lockKey]*ownedLock
	// flockedIDs has the files on which flock was called.
	flockedIDs map[uint64]bool
	// grantCount is the number of lock requests that the members have granted.
	grantCount uint64
	// lockedAt is the time of the last one. cachedNames is in the order of time.
	lockedAt    time.Time
	cachedNames []cachedName
	// lateSaves has each closed handle whose release may save a file, with the time until which that release is expected.
	lateSaves map[*fileHandle]time.Time
	// shownIDs maps the ID of a file that has replaced an unpublished one to the ID of that, until its handles are closed.
	// SQLite refuses to write to a database whose inode number has changed.
	shownIDs map[uint64]shownID
	// inodeOwnerIDs maps the ID of each directory to the node that last showed it.
	inodeOwnerIDs  map[uint64]uint64
	directoryTimes directoryTimes
	// uncertainSaves maps a path to its last save with an unknown outcome.
	uncertainSaves map[string]*uncertainSave
	// snapshotDirectory is nil until its first lookup.
	snapshotDirectory *node
}

type shownID struct {
	fileID uint64
	node   *node
}

func (f *fileSystem) openVolume(ctx context.Context, name string) (*volume, error) {
	allocation, err := f.engine.ResolveName(ctx, name)
	if err != nil {
		return nil, engine.TranslateError(err)
	}
	v := f.newVolume(f.engine.NewHandle(name), allocation.ID, makeInodeMask(name))
	if f.config.Snapshot != "" {
		return f.openSnapshot(ctx, v, f.config.Snapshot)
	}
	f.lockRecords.addFormerLocks(v)
	var isWritable bool
	f.runLocked(func() {
		if known := f.volumes[allocation.ID]; known != nil {
			v = known
		} else if isWritable = !f.config.IsReadOnly; isWritable {
			v.bases.loadLog(&f.config, allocation.ID)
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
	return &volume{
		Store: content.Store{
			Handle: handle, Allocation: id, Timeout: f.config.Timeout, Lifetime: f.lifetime, Cache: f.cache,
			UploadLimit: content.NewUploadLimit(), DownloadLimit: content.NewDownloadLimit(),
		},
		prefix: f.config.Prefix, inodeMask: inodeMask, locks: map[lockKey]*ownedLock{}, flockedIDs: map[uint64]bool{},
		pathLock: semaphore.NewWeighted(exclusiveWeight), bases: makeBaseTable(&f.threads),
		inodeOwnerIDs:  map[uint64]uint64{},
		directoryTimes: directoryTimes{changes: map[uint64]nameChange{}, listings: map[uint64]listingDigest{}, startedAt: f.startedAt},
		shownIDs:       map[uint64]shownID{}, lateSaves: map[*fileHandle]time.Time{}, uncertainSaves: map[string]*uncertainSave{},
	}
}

func makeInodeMask(allocationName string) uint64 {
	return xxh3.HashString(allocationName) % history.ProposedFileIDBit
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
	if v.isSnapshot() || v.mayBeReadOnly.Load() {
		return syscall.EROFS
	}
	if !v.hasWriteGrant.Load() {
		err := engine.TranslateError(v.Handle.GetEngine().AuthorizeSelf(ctx, v.Allocation, api.AccessWrite))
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
	if err := v.pathLock.Acquire(ctx, weight); err != nil {
		return err
	}
	defer v.pathLock.Release(weight)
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
			f.runLocked(func() { v.quota.hasRefusal = true })
		case result.Status == history.StatusInvalidPath:
			err = syscall.ENAMETOOLONG
		case errors.Is(err, engine.ErrConditionFailed):
			err = &conditionError{error: err, condition: m.Operation.Conditions[result.Index]}
		case errors.Is(err, engine.ErrLockLost) && !slices.Contains(f.listLeaseConditions(ctx, v), m.Operation.Conditions[result.Index]):
			continue // The sender has released that lock meanwhile.
		}
		return err
	}
}

// scanLog reports whether a batch from firstVersion to lastVersion has applied a change that isMatch selects.
// isMatch gets only kinds and paths, and may get only the changes that write prefix.
func (v *volume) scanLog(
	ctx context.Context, prefix string, firstVersion, lastVersion uint64, isMatch func(history.Change) bool,
) (isFound bool, _ error) {
	query := history.Query{Kind: history.QueryLog, Path: prefix, WithoutAttributes: true, AtVersion: true, Version: firstVersion}
	for query.Version <= lastVersion {
		query.Limit = uint32(lastVersion - query.Version + 1)
		result, err := v.ReadQuorum(ctx, coordinator.ReadOptions{Query: query})
		if err != nil {
			return false, err
		}
		log := result.Answer.Log
		if len(log) == 0 || log[0].Batch.Version != query.Version {
			return false, engine.ErrVersionPruned
		}
		for i := range log {
			for index, operation := range log[i].Batch.Operations {
				if log[i].Results[index].Status == history.StatusOK && slices.ContainsFunc(operation.Changes, isMatch) {
					return true, nil
				}
			}
		}
		query.Version += uint64(len(log))
	}
	return false, nil
}

// conditionError is an engine.ErrConditionFailed with its condition.
type conditionError struct {
	error
	condition history.Condition
}

func (e *conditionError) Unwrap() error { return e.error }

// findFailedCondition returns the zero Condition unless err is a conditionError.
func findFailedCondition(err error) history.Condition {
	if failure, isFound := errors.AsType[*conditionError](err); isFound {
		return failure.condition
	}
	return history.Condition{}
}
