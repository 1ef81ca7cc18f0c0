package engine

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/engine/transfer"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Mutation is an operation under construction, with its data.
type Mutation struct {
	Operation history.Operation
	// payloads has the content of each inline blob, in the order of the changes.
	payloads [][]byte
	// bodies belong to Base.allocation.
	bodies []*transfer.StagedBody
	Base   BaseVersion
	// allocation is the target of the latest commit attempt.
	allocation cluster.AllocationID
}

// AddContent appends change with the content and the attributes of body.
func (m *Mutation) AddContent(change history.Change, body *PreparedBody) {
	change.Content, change.Attributes = body.Content, body.Attributes
	m.AddChange(change)
	if body.staged != nil {
		m.bodies = append(m.bodies, body.staged...)
	} else if body.Content.IsInline() {
		m.payloads = append(m.payloads, body.payload)
	}
}

// AddChange appends a change without content.
func (m *Mutation) AddChange(change history.Change) {
	m.Operation.Changes = append(m.Operation.Changes, change)
}

// Commit returns a result with StatusOK, or a zero result and an error.
func (c Call) Commit(ctx context.Context, m *Mutation) (result history.Result, err error) {
	m.Operation.Author = c.author
	if base := c.getBase(); base.hasVersion() {
		m.Base = base
	} else if m.Base.startedAt.IsZero() {
		m.Base.startedAt = c.getStartTime()
	}
	if len(m.bodies) > 0 {
		// A refusal would waste the upload.
		c.deadline.MarkAdmitted()
	}
	switch err = m.Operation.Validate(); {
	case err != nil:
		err = MakeInvalidError("%v", err)
	case m.Base.hasVersion():
		result, err = c.commitToBase(ctx, m)
	default:
		result, err = c.commitToName(ctx, m)
	}
	if err != nil {
		c.abortBlobs(m.bodies, err)
		return history.Result{}, err
	}
	c.forgetBlobs(m.bodies)
	return result, nil
}

// commitToName commits a mutation without a base version. Its coordinator derives one from the start time.
func (c Call) commitToName(ctx context.Context, m *Mutation) (result history.Result, err error) {
	err = c.runResolved(ctx, api.AccessWrite, func(id cluster.AllocationID) (err error) {
		endStep, err := c.waitForAdmission(ctx, id)
		if err != nil {
			return err
		}
		defer endStep()
		result, err = c.CommitTo(ctx, id, m)
		return err
	})
	return result, err
}

// commitToBase does not follow the name to a later allocation, in which the base version has no meaning.
func (c Call) commitToBase(ctx context.Context, m *Mutation) (result history.Result, err error) {
	if c.key != nil {
		err = c.authorizeKey(ctx, c.key, m.Base.allocation, api.AccessWrite)
	}
	if err = cmp.Or(c.checkWritable(), err); err == nil {
		result, err = c.CommitTo(ctx, m.Base.allocation, m)
	}
	if errors.Is(err, ErrAllocationNotFound) {
		c.engine.control.InvalidateAllocation(c.name)
	}
	return result, err
}

// commitMutation is CommitTo with the content as m has it.
func (c Call) commitMutation(ctx context.Context, id cluster.AllocationID, m *Mutation) (history.Result, error) {
	caller, err := runCommitCheck(ctx, &m.Operation)
	if err != nil {
		return history.Result{}, err
	}
	defer c.engine.control.RecordCommit(time.Now())
	m.allocation, m.Operation.Author = id, c.author
	c.clearRedundantUnattended(ctx, id, &m.Operation)
	path := m.Operation.Changes[0].Path
	result, err := c.submitInSequence(ctx, m, caller)
	for err == nil && result.IsRepetition && caller.ReplaceReusedID != nil {
		var isReused bool
		recorded := c.describeRecordedResult(ctx, m, &result)
		if caller.RequestID, isReused = caller.ReplaceReusedID(path, caller.RequestID, recorded); !isReused {
			break
		}
		caller.setRequest(&m.Operation)
		result, err = c.submitMutation(ctx, m)
	}
	if err == nil {
		c.engine.locations.SetShortOfSpace(id, result.IsShortOfSpace)
	}
	switch status, isStatus := errors.AsType[staging.StatusError](err); {
	case isStatus:
		err = ConvertStatus(history.Status(status))
	case err != nil:
	case result.Status != history.StatusOK:
		err = convertResult(&m.Operation, &result)
	case result.IsRepetition:
		err = newAlreadyAppliedError(&result)
	case caller.RecordVersion != nil:
		caller.RecordVersion(path, result.GetFileVersion())
	}
	return result, err
}

// submitInSequence is submitMutation without conflicts with the caller's own earlier writes.
func (c Call) submitInSequence(ctx context.Context, m *Mutation, caller Caller) (history.Result, error) {
	if caller.FindPredecessor == nil {
		return c.submitMutation(ctx, m)
	}
	// Only a conflict reveals that a later write has overtaken this one, so it is checked despite last-writer-wins.
	for m.Operation.IsUnattended = true; ; {
		result, err := c.submitMutation(ctx, m)
		if err != nil || result.Status != history.StatusConflict {
			return result, err
		}
		switch version, err := caller.FindPredecessor(m.allocation, m.Base.found.Version); {
		case err != nil:
			return history.Result{}, err
		case version > m.Base.found.Version:
			m.Base.found.Version = version
		case caller.HasLeft:
			return result, nil
		default:
			m.Operation.IsUnattended = false
			return c.submitMutation(ctx, m)
		}
	}
}

func (c Call) submitMutation(ctx context.Context, m *Mutation) (history.Result, error) {
	write := m.makeWrite()
	if !m.Base.startedAt.IsZero() {
		write.Submission.InitStartTime(c.engine.convertToElapsed(m.Base.startedAt))
	}
	return c.commitWrite(ctx, c.engine.router, write)
}

func (m *Mutation) makeWrite() router.Write {
	submission := coordinator.Submission{Operation: m.Operation, Payloads: m.payloads}
	if m.Base.allocation == m.allocation {
		submission.Operation.BaseVersion, submission.BaseVersionFixed = m.Base.found.Version, true
		submission.Operation.IsBaseUncertain = m.Base.found.IsUncertain
	}
	return router.Write{Allocation: m.allocation, Submission: submission, FinalChanges: &m.Operation.Changes}
}

func (h *Handle) forgetBlobs(bodies []*transfer.StagedBody) {
	for _, body := range bodies {
		body.ForgetBlobs(h.engine.stager)
	}
}

// Abort frees the staged content of a mutation that will not be committed because of cause, which may be nil.
func (h *Handle) Abort(m *Mutation, cause error) { h.abortBlobs(m.bodies, cause) }

// abortBlobs frees the blobs of a write that failed with cause, in the background.
// It is only an optimization: nodes expire abandoned blobs themselves.
func (h *Handle) abortBlobs(bodies []*transfer.StagedBody, cause error) {
	h.forgetBlobs(bodies)
	// After an unknown outcome the write may still commit. After the other causes an abort would fail too.
	if len(bodies) == 0 || errors.Is(cause, wire.ErrOutcomeUnknown) || errors.Is(cause, wire.ErrUnavailable) ||
		errors.Is(cause, wire.ErrPermission) || errors.Is(cause, ErrAllocationNotFound) {
		return
	}
	aborts := map[cluster.AllocationID]*Mutation{}
	for _, body := range bodies {
		for _, blob := range body.Blobs {
			id := blob.GetAllocation(body.Allocation)
			if aborts[id] = cmp.Or(aborts[id], new(Mutation)); len(aborts[id].Operation.Changes) < history.MaxChanges {
				aborts[id].AddChange(history.Change{Kind: history.ChangeAbortBlob, Blob: blob.ID})
			}
		}
	}
	for id, abort := range aborts {
		h.startAbort(id, abort)
	}
}

func (h *Handle) startAbort(id cluster.AllocationID, abort *Mutation) {
	if abort.Operation.Validate() != nil {
		return
	}
	h.engine.startCleanup(func(ctx context.Context) {
		if _, err := (Call{h, new(deadline.Deadline)}).CommitTo(ctx, id, abort); err != nil {
			h.engine.logger.Debug("abort of staged blobs failed", "allocation", id, "error", err)
		}
	})
}
