//go:build linux

package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// maxRetryCount bounds the attempts that another write or an expired upload has failed, without a conflict.
	maxRetryCount      = 5
	maxConcurrentReads = 16
)

// publishOutput commits all changes as one operation, or none.
func (j *job) publishOutput(ctx context.Context) error {
	p, err := j.scanOutput(ctx)
	if err != nil {
		return err
	}
	if m := p.buildMutation(); len(m.Operation.Changes) == 0 {
		return j.requireUnchangedFiles(ctx, p)
	} else if err := checkLimits(&m.Operation); err != nil {
		return err
	}
	if err = j.uploadBodies(ctx, p); err == nil {
		err = j.commitPlan(ctx, p)
	}
	if err != nil {
		j.store.Handle.Abort(p.buildMutation(), err)
		return err
	}
	for _, w := range p.writes {
		if w.action != actionNone && !w.isShared {
			j.result.WrittenCount++
		}
		if w.body != nil {
			j.result.UploadedBytes += w.local.size
		}
	}
	j.result.RemovedCount = len(p.removed)
	return nil
}

// checkLimits refuses before the upload what the commit would refuse after it.
func checkLimits(operation *history.Operation) error {
	changeCount, conditionCount, size := len(operation.Changes), len(operation.Conditions), operation.GetEncodedSize()
	if max(changeCount, conditionCount) > history.MaxChanges || size > history.MaxBatchBytes {
		return fmt.Errorf("%w: it needs %d changes, %d conditions and %d bytes, and the limits are %d, %d and %d", errTooManyChanges,
			changeCount, conditionCount, size, history.MaxChanges, history.MaxChanges, history.MaxBatchBytes)
	}
	for index := range operation.Changes {
		if change := &operation.Changes[index]; history.ValidateAttributes(change.Attributes) != nil {
			return fmt.Errorf("path %q: %w", change.Path, history.ValidateAttributes(change.Attributes))
		}
	}
	return nil
}

// commitPlan repeats only an operation that was certainly not applied.
func (j *job) commitPlan(ctx context.Context, p *plan) error {
	for retryCount := 0; ; {
		m := p.buildMutation()
		if len(m.Operation.Changes) == 0 {
			return j.requireUnchangedFiles(ctx, p) // Other jobs have created the same empty directories.
		}
		err := errors.Join(checkLimits(&m.Operation), j.guardRemovedDirectories(ctx, p, &m.Operation), ctx.Err())
		if err != nil {
			return err
		}
		// A signal waits for the outcome.
		result, err := j.store.Handle.BeginCall().CommitConditional(context.WithoutCancel(ctx), j.store.Allocation, m, j.config.Timeout)
		switch {
		case err == nil:
			j.result.Version = result.Version
			return nil
		case result.Status == history.StatusConditionFailed:
			err = j.shareDirectories(ctx, p, m.Operation.Conditions[result.Index].Path)
		case retryCount == maxRetryCount:
		case result.Status == history.StatusConflict:
			retryCount, err = retryCount+1, nil // The next attempt names the path, unless it is as before.
		case errors.Is(err, engine.ErrContentExpired):
			j.store.Handle.Abort(m, nil)
			retryCount, err = retryCount+1, j.uploadBodies(ctx, p)
		}
		if err != nil {
			return err
		}
	}
}

func (p *plan) makeConflictError(path string) error {
	return fmt.Errorf("%w: path %q has changed since version %d", engine.ErrConflict, path, p.pinnedVersion)
}

// requireUnchangedFiles replaces the conditions of an operation without a change, whose command may have rewritten files as they were.
func (j *job) requireUnchangedFiles(ctx context.Context, p *plan) error {
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentReads)
	for _, w := range p.writes {
		if w.fileType.IsDir() {
			continue
		}
		reads.Go(func() error {
			query := history.Query{Kind: history.QueryFile, Path: w.path, HasRange: true}
			result, err := j.store.ReadQuorum(ctx, coordinator.ReadOptions{Query: query})
			if err == nil && (result.Answer.File == nil || result.Answer.File.Version != w.previous.File.Version) {
				return p.makeConflictError(w.path)
			}
			return err
		})
	}
	return cmp.Or(reads.Wait(), ctx.Err())
}

// guardRemovedDirectories keeps the removal of a directory from deleting a file that the command has not seen. No condition says that.
// So it lists those directories at the current version, which becomes the base version above which the members refuse any change.
func (j *job) guardRemovedDirectories(ctx context.Context, p *plan, operation *history.Operation) error {
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentReads)
	for _, removal := range p.removals {
		if !removal.Mode.IsDir() {
			continue
		}
		if !operation.IsUnattended {
			state, err := j.store.ReadState(ctx)
			if err != nil {
				return err
			}
			// With IsUnattended, neither conditions nor last-writer-wins replace that check.
			operation.BaseVersion, operation.IsUnattended = state.Head.Version, true
		}
		reads.Go(func() error { return j.requireOnlyRemovedFiles(ctx, p, removal.Path) })
	}
	return reads.Wait()
}

// requireOnlyRemovedFiles reads the base version or later ones. So a file that it misses was written above the base version.
func (j *job) requireOnlyRemovedFiles(ctx context.Context, p *plan, directoryPath string) error {
	query := history.Query{Kind: history.QueryList, Path: directoryPath, WithoutAttributes: true}
	for {
		result, err := j.store.ReadQuorum(ctx, coordinator.ReadOptions{Query: query})
		if err != nil {
			return err
		}
		for _, entry := range result.Answer.Entries {
			if query.StartAfter = entry.Path; p.removed[entry.Path] != nil {
				continue
			}
			if entry.File.Version <= p.pinnedVersion {
				return fmt.Errorf("%w: a removed directory has the path %q, which a mount cannot show", engine.ErrConflict, entry.Path)
			}
			return p.makeConflictError(entry.Path)
		}
		if !result.Answer.Truncated {
			return nil
		}
	}
}

// shareDirectories follows a failed condition on failedPath. That is no conflict if another writer has only created the same
// directory. It then finds the other such directories too, level by level, so that many of them cost one more commit.
func (j *job) shareDirectories(ctx context.Context, p *plan, failedPath string) error {
	index := slices.IndexFunc(p.writes, func(w *write) bool { return w.path == failedPath && w.mayBeShared() })
	if index < 0 {
		return p.makeConflictError(failedPath)
	}
	p.writes[index].isShared = true
	for isRead := map[*write]bool{}; ; {
		unread := slices.DeleteFunc(slices.Clone(p.writes), func(w *write) bool { return isRead[w] || !w.mayBeShared() })
		if len(unread) == 0 {
			return nil
		}
		var reads errgroup.Group
		reads.SetLimit(maxConcurrentReads)
		for _, w := range unread {
			isRead[w] = true
			reads.Go(func() error {
				query := history.Query{Kind: history.QueryList, Path: w.path, Limit: 1, WithoutAttributes: true}
				result, err := j.store.ReadQuorum(ctx, coordinator.ReadOptions{Query: query})
				w.isShared = err == nil && len(result.Answer.Entries) > 0 && (!w.isKept || result.Answer.Entries[0].Path == w.path)
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		}
	}
}
