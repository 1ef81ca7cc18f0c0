package engine

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/engine/transfer"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// maxEarlyBytes are staged in one round, beside the read of the base version. A longer body gains little from that.
const maxEarlyBytes = staging.MaxWindow * erasure.StripeSize

var errWrongTarget = errors.New("allocation has another ID or other data allocations than the cached ones")

// earlyBody is a body that is staged at the cached target, until the read of its base version shows the true one.
type earlyBody struct {
	ctx     context.Context
	tracker *BaseTracker
	source  io.Reader
	size    int64
	replay  transfer.Replay
	cached  BaseVersion
	// err is the result of checkTarget, if isChecked.
	isChecked bool
	err       error
}

// findCachedTarget returns false for an allocation that the process has not used. Each new process would otherwise miss its locations.
func (c Call) findCachedTarget(ctx context.Context) (target BaseVersion, isFound bool) {
	id, err := c.ResolveID(ctx, api.AccessWrite)
	if err != nil || c.engine.router.GetCoordinator(id).GetKnownVersion() == 0 {
		return BaseVersion{}, false
	}
	locations, _ := c.engine.locations.GetLocations(id)
	return BaseVersion{allocation: id, locations: locations}, true
}

// stageEarly is stageStream at the target that tracker finds. It begins at cached.
func (c Call) stageEarly(
	ctx context.Context, cached BaseVersion, stream Stream, tracker *BaseTracker, getAttributes AttributeFunc,
) (PreparedBody, error) {
	tracker.startRead()
	early := &earlyBody{ctx: ctx, tracker: tracker, source: stream.Reader, cached: cached}
	stream.Reader = early
	stagingContext, cancel := context.WithCancel(ctx)
	defer cancel()
	// The group of a deleted allocation may never acknowledge a stripe.
	go func() {
		if early.compareTarget(stagingContext) != nil {
			cancel()
		}
	}()
	body, err := c.stageStream(stagingContext, cached, stream, func(content history.Content) ([]history.Attribute, error) {
		if err := early.checkTarget(); err != nil {
			return nil, err
		}
		return getAttributes(content)
	})
	switch targetErr := early.checkTarget(); {
	case targetErr == nil:
		return body, err
	case errors.Is(targetErr, errWrongTarget):
		stream.Reader = early.replay.PrependTo(early.source)
		return c.stageAfterBase(ctx, stream, tracker, getAttributes)
	default:
		return PreparedBody{}, targetErr
	}
}

// compareTarget waits for the first answer of the read.
func (b *earlyBody) compareTarget(ctx context.Context) error {
	target, err := b.tracker.awaitTarget(ctx)
	hasSameID := func(first, second history.Location) bool { return first.ID == second.ID }
	if err == nil && (target.allocation != b.cached.allocation || !slices.EqualFunc(target.locations, b.cached.locations, hasSameID)) {
		return errWrongTarget
	}
	return err
}

func (b *earlyBody) checkTarget() error {
	if !b.isChecked {
		if b.isChecked, b.err = true, b.compareTarget(b.ctx); !errors.Is(b.err, errWrongTarget) {
			b.replay.DiscardBytes()
		}
	}
	return b.err
}

// Read implements io.Reader.
func (b *earlyBody) Read(buffer []byte) (int, error) {
	if b.size > maxEarlyBytes {
		// The upload may outlast the members' logs.
		if _, err := b.tracker.awaitBase(b.ctx); err != nil {
			return 0, err
		}
	}
	if b.tracker.hasTarget() {
		if err := b.checkTarget(); err != nil {
			return 0, err
		}
	}
	readCount, err := b.source.Read(buffer)
	if b.size += int64(readCount); !b.isChecked {
		b.replay.RecordBytes(buffer[:readCount])
	}
	return readCount, err
}
