package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// MirrorOptions are the optional parameters of NewMirror.
type MirrorOptions struct {
	// OnProgress, unless nil, gets the changed files and the transferred bytes of each commit. Its calls may be concurrent.
	OnProgress func(fileCount, byteCount int64)
}

// MirrorResult describes one call of Mirror.CopyChanges.
type MirrorResult struct {
	MirrorStatus
	// FileCount includes the deleted and the renamed files, whose bytes are not in ByteCount.
	FileCount int64 `json:"files"`
	ByteCount int64 `json:"bytes"`
	// Lag is the age of the source's snapshot when the target had all of it. It is 0 if nothing has changed.
	Lag time.Duration `json:"lag"`
}

// Mirror copies the differences between snapshots of a source allocation to a target, usually in another cluster.
// It needs a write grant on the source, and an admin key of the target. It is not safe for concurrent use.
type Mirror struct {
	source, target *Allocation
	options        MirrorOptions
	// owner is 0 until the target has stored id.
	id, owner            uint64
	fileCount, byteCount atomic.Int64
}

// NewMirror performs no I/O. All progress is stored in the target, so a new Mirror continues the work of an earlier one.
func NewMirror(source, target *Allocation, options MirrorOptions) *Mirror {
	return &Mirror{source: source, target: target, options: options, id: newMirrorToken()}
}

// CopyChanges returns once the target equals a snapshot with every write that the source acknowledged before the call.
// Call it repeatedly to follow the source. It creates a missing target, which is then read-only until Promote.
// It tolerates an outage of a minute. It returns ErrMirrorEnded after a promotion, or once a later Mirror has taken over.
func (m *Mirror) CopyChanges(ctx context.Context) (result MirrorResult, err error) {
	m.fileCount.Store(0)
	m.byteCount.Store(0)
	err = repeatMirrorAttempt(ctx, m.fileCount.Load, func() error {
		cursor, requiredVersion, err := m.loadCursor(ctx)
		for err == nil && (cursor.SourceTime == 0 || cursor.SourceVersion < requiredVersion) {
			result.Lag, err = m.copySnapshot(ctx, cursor)
		}
		if err == nil {
			result.MirrorStatus = *makeMirrorStatus(&cursor.MirrorState)
		}
		return err
	})
	result.FileCount, result.ByteCount = m.fileCount.Load(), m.byteCount.Load()
	return result, m.source.wrapError("mirror", "", err)
}

// loadCursor also returns the source's last version that changed a file.
func (m *Mirror) loadCursor(ctx context.Context) (_ *mirrorCursor, requiredVersion uint64, _ error) {
	answer, err := m.source.beginCall().RunQuery(ctx, history.Query{Kind: history.QueryState})
	if err != nil {
		return nil, 0, err
	}
	identity, err := m.source.GetIdentity(ctx)
	if err != nil {
		return nil, 0, err
	}
	if answer.State.Mirror.IsActive() {
		return nil, 0, engine.MakeInvalidError("the source is itself the target of a mirror; copy from its source, or promote it")
	}
	cursor, err := m.openTarget(ctx, identity)
	switch {
	case err != nil:
		err = fmt.Errorf("target: %w", engine.TranslateError(err))
	case cursor.Phase != history.MirrorFollowing:
		err = fmt.Errorf("%w: the target was promoted", ErrMirrorEnded)
	case cursor.Source != identity:
		err = fmt.Errorf("%w: the target follows another allocation, or an earlier one with this name", ErrMirrorEnded)
	case m.owner != 0 && cursor.Owner != m.owner:
		err = fmt.Errorf("%w: another process has taken over the target", ErrMirrorEnded)
	}
	return cursor, answer.State.LastChangeVersion, err
}

// openTarget creates the target, and makes it follow the source with identity, unless it has a cursor.
func (m *Mirror) openTarget(ctx context.Context, identity string) (*mirrorCursor, error) {
	cursor, err := m.target.readMirrorCursor(ctx)
	if errors.Is(err, ErrAllocationNotFound) && m.owner == 0 {
		_, err = (*Client)(m.target.getEngine()).CreateAllocation(ctx, m.target.GetName())
		if err == nil || errors.Is(err, ErrAllocationExists) {
			cursor, err = m.target.readMirrorCursor(ctx)
		}
	}
	if err != nil || cursor.Phase != history.MirrorNone || m.owner != 0 {
		return cursor, err
	}
	if targetIdentity, err := m.target.GetIdentity(ctx); err != nil {
		return nil, err
	} else if targetIdentity == identity {
		return nil, engine.MakeInvalidError("it is the source itself")
	}
	if cursor.fileCount > 0 {
		return nil, fmt.Errorf("%w: it has %d files, and a new mirror needs an empty one", ErrConflict, cursor.fileCount)
	}
	cursor.Phase, cursor.Source = history.MirrorFollowing, identity
	attach := cursor.newMutation(makeMirrorSnapshotChange(history.ChangeCreateSnapshot))
	attach.AddCondition(history.Condition{Kind: history.ConditionPrefixAbsent})
	return cursor, cursor.storeState(ctx, attach)
}

// copySnapshot completes the pending snapshot, or a new one.
func (m *Mirror) copySnapshot(ctx context.Context, cursor *mirrorCursor) (lag time.Duration, _ error) {
	targetIdentity, err := m.target.GetIdentity(ctx)
	if err != nil {
		return 0, err
	}
	// Each target has its own snapshots in the source.
	namePrefix := fmt.Sprintf("mirror-%.6x-", sha256.Sum256([]byte(targetIdentity)))
	if err := m.beginSnapshot(ctx, cursor, namePrefix); err != nil {
		return 0, err
	}
	if err := m.copyDifferences(ctx, cursor); err != nil {
		return 0, err
	}
	// The reads went by name. If that has passed to a new allocation, their versions mean nothing.
	if identity, err := m.source.GetIdentity(ctx); err != nil {
		return 0, err
	} else if identity != cursor.Source {
		return 0, fmt.Errorf("%w: the source was deleted and created again", ErrMirrorEnded)
	}
	cursor.SourceVersion, cursor.SourceTime, cursor.PendingTime = cursor.PendingVersion, cursor.PendingTime, 0
	complete := cursor.newMutation(makeMirrorSnapshotChange(history.ChangeDeleteSnapshot))
	complete.AddChange(makeMirrorSnapshotChange(history.ChangeCreateSnapshot))
	if err := cursor.storeState(ctx, complete); err != nil {
		return 0, err
	}
	if err := m.deleteSourceSnapshots(ctx, namePrefix, cursor.SourceVersion); err != nil {
		return 0, err
	}
	now, err := m.source.GetTime(ctx)
	return max(now.Sub(time.Unix(0, cursor.SourceTime)), 0), err
}

// beginSnapshot stores a new token, with a pending snapshot that the source has.
func (m *Mirror) beginSnapshot(ctx context.Context, cursor *mirrorCursor, namePrefix string) error {
	hasBase, err := m.isSourceReadable(ctx, cursor.SourceVersion, cursor.SourceTime)
	if err != nil {
		return err
	}
	isResumed, err := m.isSourceReadable(ctx, cursor.PendingVersion, cursor.PendingTime)
	if err != nil {
		return err
	}
	if !isResumed {
		snapshot, err := m.acquireSourceSnapshot(ctx, namePrefix, cursor.SourceVersion)
		if err != nil {
			return err
		}
		// The target may have any files of an abandoned snapshot.
		cursor.ComparesAllFiles = cursor.PendingTime != 0
		cursor.PendingVersion, cursor.PendingTime, cursor.StartVersion = snapshot.Version, snapshot.CreatedAt.UnixNano(), 0
	}
	cursor.Owner, cursor.ComparesAllFiles, cursor.isResumed = m.id, cursor.ComparesAllFiles || !hasBase, isResumed
	if err = cursor.storeState(ctx, cursor.newMutation()); err == nil {
		m.owner = m.id
	}
	return err
}

// acquireSourceSnapshot prefers a snapshot above afterVersion that an earlier attempt could not store in the target.
// Otherwise, a target that serves reads but no writes would exhaust the source's limit on snapshots.
func (m *Mirror) acquireSourceSnapshot(ctx context.Context, namePrefix string, afterVersion uint64) (Snapshot, error) {
	answer, err := m.source.beginCall().RunQuery(ctx, history.Query{Kind: history.QuerySnapshots, Path: namePrefix})
	if err != nil {
		return Snapshot{}, err
	}
	for index := range answer.Snapshots {
		if snapshot := &answer.Snapshots[index]; snapshot.Version > afterVersion {
			if isReadable, err := m.isSourceReadable(ctx, snapshot.Version, snapshot.CreationTime); isReadable || err != nil {
				return makeSnapshot(snapshot), err
			}
		}
	}
	return m.source.CreateSnapshot(ctx, fmt.Sprintf("%s%016x", namePrefix, rand.Uint64()), SnapshotOptions{})
}

// isSourceReadable is false for a snapshot without a time, for one before the key's grant, and for a deleted one, once that is pruned.
func (m *Mirror) isSourceReadable(ctx context.Context, version uint64, creationTime int64) (bool, error) {
	if creationTime == 0 {
		return false, nil
	}
	err := m.source.checkVersionIsReadable(ctx, version)
	if errors.Is(err, ErrVersionPruned) || errors.Is(err, ErrPermission) {
		return false, nil
	}
	return err == nil, err
}

// deleteSourceSnapshots is safe for a process that has been replaced too, because the target's version only rises.
func (m *Mirror) deleteSourceSnapshots(ctx context.Context, namePrefix string, belowVersion uint64) error {
	answer, err := m.source.beginCall().RunQuery(ctx, history.Query{Kind: history.QuerySnapshots, Path: namePrefix})
	if err != nil {
		return err
	}
	for _, snapshot := range answer.Snapshots {
		if snapshot.Version >= belowVersion {
			continue
		}
		// Only an admin may delete the snapshot of an earlier key.
		_, err := m.source.DeleteSnapshot(ctx, snapshot.Name)
		if err != nil && !errors.Is(err, ErrSnapshotNotFound) && !errors.Is(err, ErrPermission) {
			return err
		}
	}
	return nil
}
