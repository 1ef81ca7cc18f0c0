package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// MirrorSnapshotName is that of the snapshot in a mirror's target that equals the last completely copied one of the source.
const MirrorSnapshotName = history.MirrorSnapshotName

const (
	mirrorRetryInterval = 250 * time.Millisecond
	mirrorRetryTimeout  = time.Minute
)

// The values of MirrorStatus.State.
const (
	MirrorFollowing = "following"
	MirrorPromoting = "promoting"
	MirrorPromoted  = "promoted"
)

// MirrorStatus describes an allocation that is or was the target of a Mirror.
type MirrorStatus struct {
	State string `json:"state"`
	// SourceVersion and SourceTime are those of the last completely copied snapshot of the source. SourceTime is zero before the first.
	SourceVersion uint64    `json:"source_version"`
	SourceTime    time.Time `json:"source_time,omitzero"`
}

// makeMirrorStatus returns nil for an allocation that never was a target.
func makeMirrorStatus(state *history.MirrorState) *MirrorStatus {
	if state.Phase == history.MirrorNone {
		return nil
	}
	states := [...]string{
		history.MirrorFollowing: MirrorFollowing, history.MirrorPromoting: MirrorPromoting, history.MirrorPromoted: MirrorPromoted,
	}
	status := &MirrorStatus{State: states[state.Phase], SourceVersion: state.SourceVersion}
	if state.SourceTime != 0 {
		status.SourceTime = time.Unix(0, state.SourceTime).UTC()
	}
	return status
}

// mirrorCursor is one attempt's copy of the target's state. Each of its writes is conditional on the token. After an error it is invalid.
type mirrorCursor struct {
	history.MirrorState
	target *Allocation
	// version and fileCount are the target's, at the last access of the state.
	version   uint64
	fileCount int64
	// isResumed means that an earlier attempt may have copied files of the pending snapshot.
	isResumed bool
}

func (a *Allocation) readMirrorCursor(ctx context.Context) (*mirrorCursor, error) {
	if err := a.getEngine().RequireAdmin(ctx); err != nil {
		return nil, err
	}
	answer, err := a.beginCall().RunQuery(ctx, history.Query{Kind: history.QueryState})
	if err != nil {
		return nil, err
	}
	return &mirrorCursor{MirrorState: answer.State.Mirror, target: a, version: answer.Version, fileCount: answer.State.FileCount}, nil
}

func newMirrorToken() uint64 { return rand.Uint64() | 1 }

func makeMirrorSnapshotChange(kind history.ChangeKind) history.Change {
	return history.Change{Kind: kind, Snapshot: &history.Snapshot{Name: MirrorSnapshotName}, Version: history.CurrentVersion}
}

func (c *mirrorCursor) getCondition() history.Condition {
	return history.Condition{Kind: history.ConditionMirror, Version: c.Token}
}

func (c *mirrorCursor) newMutation(changes ...history.Change) *engine.Mutation {
	return &engine.Mutation{Operation: history.Operation{Conditions: []history.Condition{c.getCondition()}, Changes: changes}}
}

// storeState commits m together with the cursor, under a new token.
func (c *mirrorCursor) storeState(ctx context.Context, m *engine.Mutation) error {
	c.Token = newMirrorToken()
	m.AddChange(history.Change{Kind: history.ChangeSetMirror, Mirror: new(c.MirrorState)})
	result, err := c.target.beginCall().Commit(ctx, m)
	c.version, c.StartVersion = result.Version, cmp.Or(c.StartVersion, result.Version)
	return c.target.wrapError("store the cursor in the target", "", err)
}

// repeatMirrorAttempt repeats attempt after temporary errors, until countProgress has been constant for mirrorRetryTimeout.
// A failed condition counts as one: the next attempt reads who has replaced the token.
func repeatMirrorAttempt(ctx context.Context, countProgress func() int64, attempt func() error) error {
	temporaryErrors := []error{ErrUnavailable, ErrOutcomeUnknown, ErrConditionFailed, ErrConcurrentWrite, ErrVersionPruned}
	for progress, progressAt := countProgress(), time.Now(); ; {
		err := engine.TranslateError(attempt())
		if count := countProgress(); count != progress || errors.Is(err, ErrConditionFailed) {
			progress, progressAt = count, time.Now()
		}
		isTemporary := slices.ContainsFunc(temporaryErrors, func(temporary error) bool { return errors.Is(err, temporary) })
		if !isTemporary || time.Since(progressAt) > mirrorRetryTimeout {
			return err
		}
		if !wait.Sleep(ctx, mirrorRetryInterval) {
			return ctx.Err()
		}
	}
}
