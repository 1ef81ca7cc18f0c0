package client

import (
	"context"
	"errors"
	"math"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/transfer"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Condition guards one path. All fields that are set must hold, or the write returns ErrConditionFailed.
// A condition replaces the check for ErrConcurrentWrite on its path, and leaves it in effect on the write's other paths.
type Condition struct {
	IfAbsent bool
	IfExists bool
	// IfVersion, unless 0, requires a file with this FileInfo.Version.
	IfVersion uint64
	// IfETag, unless empty, requires a file with this ETag. It may have quotation marks.
	IfETag string
}

// DeleteOptions are the optional parameters of a delete.
type DeleteOptions struct {
	Condition Condition
	// IgnoreMissing makes the deletion of an absent path succeed instead of returning ErrNotFound.
	IgnoreMissing bool
}

// RenameOptions has the conditions of a rename.
type RenameOptions struct{ Source, Target Condition }

// Delete removes a file, and returns the new version of the allocation.
func (a *Allocation) Delete(ctx context.Context, path string, options DeleteOptions) (uint64, error) {
	var m mutation
	m.addDelete(path, options)
	result, err := a.commitMutation(ctx, &m)
	return result.Version, a.wrapError("delete", path, err)
}

// Rename moves a file atomically and replaces any file at target. It copies no data, and returns the file's new version.
func (a *Allocation) Rename(ctx context.Context, source, target string, options RenameOptions) (uint64, error) {
	var m mutation
	m.addRename(source, target, options)
	result, err := a.commitMutation(ctx, &m)
	return result.GetFileVersion(), a.wrapError("rename to", target, err)
}

// mutation is an operation under construction, with its data.
type mutation struct {
	operation history.Operation
	// payloads has the content of each inline blob, in the order of the changes.
	payloads [][]byte
	// blobs belong to base.allocation.
	blobs []*transfer.StagedBlob
	// base is zero if the coordinator fixes the base version.
	base baseVersion
	// allocation is the target of the latest commit attempt.
	allocation cluster.AllocationID
}

func (m *mutation) addCondition(path string, condition Condition) {
	add := func(isSet bool, added history.Condition) {
		if added.Path = path; isSet {
			m.operation.Conditions = append(m.operation.Conditions, added)
		}
	}
	add(condition.IfAbsent, history.Condition{Kind: history.ConditionAbsent})
	add(condition.IfExists, history.Condition{Kind: history.ConditionPresent})
	add(condition.IfVersion != 0, history.Condition{Kind: history.ConditionVersion, Version: condition.IfVersion})
	if condition.IfETag != "" {
		etag, isValid := history.ParseETag(condition.IfETag)
		if !isValid {
			// As in S3, a malformed ETag is one that no file has.
			etag.PartCount = math.MaxUint32
		}
		add(true, history.Condition{Kind: history.ConditionETag, ETag: etag})
	}
}

func (m *mutation) addDelete(path string, options DeleteOptions) {
	m.addCondition(path, options.Condition)
	m.addChange(history.Change{Kind: history.ChangeDelete, Path: path, IgnoreAbsent: options.IgnoreMissing})
}

func (m *mutation) addRename(source, target string, options RenameOptions) {
	m.addCondition(source, options.Source)
	m.addCondition(target, options.Target)
	m.addChange(history.Change{Kind: history.ChangeRename, Source: source, Path: target})
}

func (m *mutation) addPut(path string, condition Condition, body *preparedBody) {
	m.addCondition(path, condition)
	m.addChange(history.Change{Kind: history.ChangePut, Path: path, Content: body.content, Attributes: body.attributes})
	m.addData(body)
}

// addData attaches the blob or the payload of a change that has body's content.
func (m *mutation) addData(body *preparedBody) {
	if body.blob != nil {
		m.blobs = append(m.blobs, body.blob)
	} else if body.content.IsInline() {
		m.payloads = append(m.payloads, body.payload)
	}
}

func (m *mutation) addChange(change history.Change) {
	m.operation.Changes = append(m.operation.Changes, change)
}

// commitMutation returns a result with StatusOK, or a zero result and an error.
func (a *Allocation) commitMutation(ctx context.Context, m *mutation) (result history.Result, err error) {
	m.operation.Author = a.author
	m.operation.CheckOtherPaths()
	m.base.lowerTo(a.base)
	if err = m.operation.Validate(); err != nil {
		err = makeInvalidError("%v", err)
	} else if len(m.blobs) > 0 {
		result, err = a.client.commitTo(ctx, m.base.allocation, m)
	} else {
		err = a.runResolved(ctx, AccessWrite, func(id cluster.AllocationID) (err error) {
			result, err = a.client.commitTo(ctx, id, m)
			return err
		})
	}
	if err != nil {
		a.abortBlobs(m.blobs, err)
		return history.Result{}, err
	}
	stopRenewals(m.blobs)
	return result, nil
}

func (c *Client) commitTo(ctx context.Context, id cluster.AllocationID, m *mutation) (history.Result, error) {
	m.allocation = id
	if len(m.blobs) > 0 || m.hasSharedContent() {
		return c.commitConfirmed(ctx, m)
	}
	result, err := c.commitWrite(ctx, m.makeWrite())
	if err == nil && result.Status != history.StatusOK {
		err = convertResult(&m.operation, &result)
	}
	return result, err
}

func (m *mutation) makeWrite() router.Write {
	submission := coordinator.Submission{Operation: m.operation, Payloads: m.payloads}
	if m.base.allocation == m.allocation {
		submission.Operation.BaseVersion, submission.BaseVersionFixed = m.base.version, true
	}
	return router.Write{Allocation: m.allocation, Submission: submission, FinalChanges: &m.operation.Changes}
}

func stopRenewals(blobs []*transfer.StagedBlob) {
	for _, blob := range blobs {
		blob.StopRenewal()
	}
}

// abortBlobs frees the blobs of a write that failed with cause, in the background.
// It is only an optimization: nodes expire abandoned blobs themselves.
func (a *Allocation) abortBlobs(blobs []*transfer.StagedBlob, cause error) {
	stopRenewals(blobs)
	// After an unknown outcome the write may still commit. After the other causes an abort would fail too.
	if len(blobs) == 0 || errors.Is(cause, wire.ErrOutcomeUnknown) || errors.Is(cause, wire.ErrUnavailable) ||
		errors.Is(cause, wire.ErrPermission) || errors.Is(cause, ErrAllocationNotFound) {
		return
	}
	c, id, abort := a.client, blobs[0].Allocation, &mutation{operation: history.Operation{Author: a.author}}
	for _, blob := range blobs[:min(len(blobs), history.MaxChanges)] {
		abort.addChange(history.Change{Kind: history.ChangeAbortBlob, Blob: blob.ID})
	}
	if abort.operation.Validate() != nil {
		return
	}
	c.startCleanup(func(ctx context.Context) {
		if _, err := c.commitTo(ctx, id, abort); err != nil {
			c.logger.Debug("abort of staged blobs failed", "allocation", id, "error", err)
		}
	})
}
