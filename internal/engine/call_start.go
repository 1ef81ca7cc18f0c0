package engine

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// All attempts of a client's call begin with the first, and the process that has received that one may be gone.
// So an attempt that may never reach its commit leaves marks at the members. A mark is a canceled request with a derived ID:
// it changes no file, and a further commit of it repeats its result, unless that commit has a higher attempt number.
const (
	// startMark has a version at which the call had begun.
	startMark = 1 + iota
	// overlapMark has the attempt number allAttempts if a file was stored at the path between the call's start and that version.
	overlapMark

	allAttempts = math.MaxUint32
)

func (c Call) commitMark(ctx context.Context, path string, caller Caller, mark uint64) (result history.Result, err error) {
	caller.RequestID.Origin ^= mark
	ctx = WithCommitCheck(ctx, func() (Caller, error) { return caller, nil })
	if result, err = c.commitToName(ctx, makeCancellation(path)); errors.Is(err, errRequestCanceled) {
		return result, nil
	}
	return result, err
}

// markStart returns this attempt's base version, and the version of the start mark, which another attempt may have left.
func (c Call) markStart(ctx context.Context, path string, requestID cluster.UniqueID) (base BaseVersion, startVersion uint64, err error) {
	start, err := c.commitMark(ctx, path, Caller{RequestID: requestID}, startMark)
	if err != nil {
		return base, 0, err
	}
	// The read follows the mark, so it finds each file that the mark does not precede.
	base, err = c.readBaseVersion(ctx, path, c.getStartTime())
	if err == nil && base.hasNewerFile && !base.found.IsUncertain {
		_, err = c.commitMark(ctx, path, Caller{RequestID: requestID, Attempt: allAttempts}, overlapMark)
	}
	return base, start.Version, err
}

// MarkCallStart records in the background that the call requestID, which writes path, began at the handle's start time.
func (h *Handle) MarkCallStart(path string, requestID cluster.UniqueID) {
	detached := *h
	detached.requestDeadline = nil
	h.engine.startCleanup(func(ctx context.Context) {
		if _, _, err := detached.BeginCall().markStart(ctx, path, requestID); err != nil {
			h.engine.logger.Debug("the start of a call was not recorded", "allocation", h.name, "path", path, "error", err)
		}
	})
}

// BeginRepeatedWrite is BeginWrite for a repetition by caller. It begins no later than any attempt that has left its marks.
func (c Call) BeginRepeatedWrite(ctx context.Context, path string, caller Caller) (*Handle, error) {
	base, startVersion, err := c.markStart(ctx, path, caller.RequestID)
	if err != nil {
		return nil, TranslateError(err)
	}
	begun := *c.Handle
	if !begun.base.hasVersion() {
		begun.base = base
	}
	switch overlap, err := c.commitMark(ctx, path, caller, overlapMark); {
	case err != nil:
		return nil, TranslateError(err)
	case overlap.IsRepetition:
		begun.base.found = coordinator.Base{}
	case startVersion <= begun.base.found.Version:
		// No write in the mark's batch was acknowledged before the mark.
		begun.base.found = coordinator.Base{Version: startVersion - 1}
	}
	return &begun, nil
}

// BackdateWrite is BeginWrite for the earlier time startedAt. It returns the handle unchanged if the members no longer know
// which writes preceded that time, because the write could then replace no file.
func (c Call) BackdateWrite(ctx context.Context, path string, startedAt time.Time) (*Handle, error) {
	base, err := c.readBaseVersion(ctx, path, startedAt)
	if err != nil || base.found.IsUncertain {
		return c.Handle, TranslateError(err)
	}
	begun := *c.WithStartTime(startedAt)
	begun.base = base
	return &begun, nil
}

// BeginUncertainWrite returns the handle for a write that may have begun before its start time, at any time between from and until.
// A file that was stored in that period may or may not overlap it, so replacing that file gives ErrBaseUncertain.
func (c Call) BeginUncertainWrite(ctx context.Context, path string, from, until time.Time) (*Handle, error) {
	late, err := c.readBaseVersion(ctx, path, until)
	if err != nil || late.hasNewerFile {
		return c.Handle, TranslateError(err)
	}
	early, err := c.readBaseVersion(ctx, path, from)
	if err != nil || (path != "" && !early.hasNewerFile) {
		return c.Handle, TranslateError(err)
	}
	begun := *c.Handle
	begun.base, begun.base.found.IsUncertain = early, true
	return &begun, nil
}

// CancelCall is CancelAttempts for the later attempts too.
func (c Call) CancelCall(ctx context.Context, path string, requestID cluster.UniqueID) error {
	return c.CancelAttempts(WithCommitCheck(ctx, func() (Caller, error) {
		return Caller{RequestID: requestID, Attempt: allAttempts}, nil
	}), path)
}

func makeCancellation(path string) *Mutation {
	m := new(Mutation)
	m.AddChange(history.Change{Kind: history.ChangeCancelRequest, Path: path})
	return m
}
