//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/content"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	retryInterval = 100 * time.Millisecond
	// The weights of volume.pathLock.
	sharedWeight    = 1
	exclusiveWeight = math.MaxInt32
)

// volume is one mounted allocation. Its methods wait for a quorum up to timeout, and return the error classes of package engine.
type volume struct {
	handle *engine.Handle
	// id is fixed, because the versions that the mount remembers mean nothing in a later allocation of the same name.
	id       cluster.AllocationID
	prefix   string
	timeout  time.Duration
	lifetime context.Context
	cache    *content.Cache
	// inodeMask separates the inode numbers of the allocations of one mount.
	inodeMask     uint64
	hasWriteGrant atomic.Bool
	// pathLock is shared from the computation of a path to the end of its use. The rename of a directory holds it exclusively.
	pathLock *semaphore.Weighted
	// fileSystem.mutex guards bases.
	bases baseTable
}

func (f *fileSystem) openVolume(ctx context.Context, name string) (*volume, error) {
	allocation, err := f.engine.ResolveName(ctx, name)
	if err != nil {
		return nil, engine.TranslateError(err)
	}
	v := &volume{
		handle: f.engine.NewHandle(name), id: allocation.ID, prefix: f.config.Prefix, timeout: f.config.Timeout,
		lifetime: f.lifetime, cache: f.cache, inodeMask: makeInodeMask(name),
		pathLock: semaphore.NewWeighted(exclusiveWeight), bases: baseTable{paths: map[string]*pathBases{}},
	}
	_ = v.checkWriteGrant(ctx) // It records a success, so that no save waits for a controller.
	return v, nil
}

func makeInodeMask(allocationName string) uint64 {
	return xxh3.HashString(allocationName) % history.ProposedFileIDBit
}

// checkWriteGrant refuses at the open what the members would refuse at the close. v may be nil.
func (v *volume) checkWriteGrant(ctx context.Context) error {
	if v == nil {
		return syscall.EACCES
	}
	if !v.hasWriteGrant.Load() {
		if err := engine.TranslateError(v.handle.GetEngine().AuthorizeSelf(ctx, v.id, api.AccessWrite)); errors.Is(err, engine.ErrPermission) {
			return err
		}
		v.hasWriteGrant.Store(true)
	}
	return nil
}

// repeatWhileUnavailable calls attempt, which must be idempotent, until a quorum answers or the timeout has passed.
func (v *volume) repeatWhileUnavailable(ctx context.Context, attempt func() error) error {
	for deadline := time.Now().Add(v.timeout); ; {
		err := engine.TranslateError(attempt())
		if !errors.Is(err, engine.ErrUnavailable) || time.Now().After(deadline) {
			return err
		}
		if !wait.Sleep(ctx, retryInterval) {
			return ctx.Err()
		}
	}
}

func (v *volume) readQuorum(ctx context.Context, options coordinator.ReadOptions) (result engine.ReadResult, err error) {
	err = v.repeatWhileUnavailable(ctx, func() (err error) {
		result, err = v.handle.BeginCall().ReadAllocation(ctx, v.id, options)
		return err
	})
	return result, err
}

func (v *volume) readState(ctx context.Context) (*history.State, error) {
	result, err := v.readQuorum(ctx, coordinator.ReadOptions{Query: history.Query{Kind: history.QueryState}})
	if err != nil {
		return nil, err
	}
	return result.Answer.State, nil
}

// commitOperation commits what build adds to a mutation, and then calls apply. Both run with the mutex held,
// and no directory is renamed in between. weight is that with which it holds the path lock.
func (f *fileSystem) commitOperation(
	ctx context.Context, v *volume, weight int64, build func(*engine.Mutation), apply func(*history.Result),
) error {
	if err := v.pathLock.Acquire(ctx, weight); err != nil {
		return err
	}
	defer v.pathLock.Release(weight)
	var m engine.Mutation
	f.runLocked(func() { build(&m) })
	result, err := v.handle.BeginCall().CommitConditional(ctx, v.id, &m, v.timeout)
	switch {
	case err == nil:
		f.runLocked(func() { apply(&result) })
	case result.Status == history.StatusInvalidPath:
		return syscall.ENAMETOOLONG
	case result.Status == history.StatusConditionFailed:
		return &conditionError{error: err, condition: m.Operation.Conditions[result.Index]}
	}
	return engine.TranslateError(err)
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

// StageContent implements content.Stager.
func (v *volume) StageContent(ctx context.Context, data *io.SectionReader, fileSize int64) (body *engine.PreparedBody, err error) {
	// The commit checks the quota exactly. This check ends a stream that cannot fit whatever its commit replaces.
	if fileSize > content.RetainedBytes {
		state, err := v.readState(ctx)
		if err != nil {
			return nil, err
		}
		if quota := state.Settings.QuotaBytes; quota != 0 && fileSize > max(quota, state.GetUsedBytes()) {
			return nil, fmt.Errorf("%w: the file has %d bytes, and the quota is %d", engine.ErrQuotaExceeded, fileSize, quota)
		}
	}
	err = v.repeatWhileUnavailable(ctx, func() (err error) {
		body, err = v.handle.BeginCall().StageBody(ctx, v.id, io.NewSectionReader(data, 0, data.Size()))
		return err
	})
	return body, err
}

// AbortContent implements content.Stager.
func (v *volume) AbortContent(body *engine.PreparedBody) { v.handle.AbortBody(body, nil) }

// makeSource returns the source of a file that was current at version.
func (v *volume) makeSource(version uint64) content.Source {
	return content.Source{Cache: v.cache, Allocation: v.id, Download: func(extent history.Extent) (data []byte, err error) {
		mayBePruned := false
		err = v.repeatWhileUnavailable(v.lifetime, func() (err error) {
			if data, err = v.handle.DownloadExtent(v.lifetime, v.id, extent); err == nil {
				return nil
			}
			// The quorum may have returned just after the first failure, so only a second one shows that the content is gone.
			hadQuorum := mayBePruned
			if mayBePruned = v.isVersionPruned(version); mayBePruned && hadQuorum {
				return engine.ErrVersionPruned
			}
			return err
		})
		return data, err
	}}
}

// isVersionPruned is false without a quorum.
func (v *volume) isVersionPruned(version uint64) bool {
	options := coordinator.ReadOptions{Query: history.Query{Kind: history.QueryState}}
	result, err := v.handle.BeginCall().ReadAllocation(v.lifetime, v.id, options)
	return err == nil && result.Answer.State.Horizon > version
}
