package engine

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// The read of a write's base version also says where its blobs go. A frame is staged beside that read, in the group of the ID that
// the name had, and again if the answer names another target: journal/frames-in-two-rounds.md.

// maxReplayBytes bounds what is read of a body before that answer. For a larger body, one round is a small part of the time.
const maxReplayBytes = staging.MaxWindow * erasure.StripeSize

var errTargetChanged = errors.New("the name has another allocation, or the allocation is spread")

// guessTarget begins the read of t, and returns the allocation whose own group is expected to take a body of declaredSize.
// A process that has never heard the allocation makes no guess, or each short-lived one would send a frame to a spread allocation's group.
func (c Call) guessTarget(ctx context.Context, t *BaseTracker, declaredSize int64) (id cluster.AllocationID, isGuessed bool) {
	if declaredSize > maxReplayBytes {
		return id, false
	}
	defer c.recordWait(c.engine.env.Clock.GetElapsed())
	t.startRead()
	select {
	case <-t.isAdmitted:
	case <-t.isRead:
		return id, false
	case <-ctx.Done():
		return id, false
	}
	if declaredSize > 0 {
		c.engine.router.ExpectWrite(t.firstAllocation)
	}
	locations, _ := c.engine.locations.GetLocations(t.firstAllocation)
	return t.firstAllocation, !t.hasEnded() && len(locations) == 0 && c.engine.router.GetCoordinator(t.firstAllocation).GetKnownVersion() > 0
}

// stageBesideRead stages stream in the group of id. After errTargetChanged, stream has the whole body again.
func (c Call) stageBesideRead(
	ctx context.Context, t *BaseTracker, id cluster.AllocationID, stream *Stream, getAttributes AttributeFunc,
) (PreparedBody, error) {
	recorder := &replayRecorder{source: stream.Reader, tracker: t, checkTarget: func() error {
		base, err := c.requireBase(ctx, t)
		if err == nil && (base.allocation != id || len(base.locations) > 0) {
			return errTargetChanged
		}
		return err
	}}
	recorded := *stream
	recorded.Reader = recorder
	body, err := c.stageStream(ctx, BaseVersion{allocation: id}, recorded, func(content history.Content) ([]history.Attribute, error) {
		if err := recorder.checkTarget(); err != nil {
			return nil, err
		}
		return getAttributes(content)
	})
	if err == nil || recorder.hasReadFailed {
		return body, err
	}
	// The failure of a wrong target says nothing about the right one.
	if targetError := recorder.checkTarget(); targetError != nil {
		stream.Reader = io.MultiReader(append(recorder.replay, stream.Reader)...)
		return PreparedBody{}, targetError
	}
	return PreparedBody{}, err
}

// replayRecorder keeps what is read from source until checkTarget has succeeded.
type replayRecorder struct {
	source  io.Reader
	tracker *BaseTracker
	// checkTarget waits for the read of tracker.
	checkTarget func() error

	replay                   []io.Reader
	size                     int
	isChecked, hasReadFailed bool
}

func (r *replayRecorder) Read(buffer []byte) (int, error) {
	if !r.isChecked && (r.size >= maxReplayBytes || r.tracker.hasEnded()) {
		if err := r.checkTarget(); err != nil {
			return 0, err
		}
		r.isChecked, r.replay = true, nil
	}
	readCount, err := r.source.Read(buffer)
	r.hasReadFailed = err != nil && err != io.EOF
	if !r.isChecked {
		r.replay, r.size = append(r.replay, bytes.NewReader(bytes.Clone(buffer[:readCount]))), r.size+readCount
	}
	return readCount, err
}
