package engine

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Caller describes the remote client for which a process writes.
type Caller struct {
	// RequestID, unless it is zero, is equal in all attempts of the client's call. The call then writes each path at most once.
	RequestID cluster.UniqueID
	Attempt   uint32
	// ReplaceReusedID is set if another call may have had RequestID. It reports whether the result that was recorded for id
	// is such a call's. The write of path is then submitted again with nextID, which may be zero.
	ReplaceReusedID func(path string, id cluster.UniqueID, recorded RecordedResult) (nextID cluster.UniqueID, isReused bool)
	// RecordVersion, unless nil, gets the file's version once this attempt has written path.
	RecordVersion func(path string, version uint64)
	// HasLeft means that the client no longer waits, and so may have saved again. See history.Operation.IsUnattended.
	HasLeft bool
	// FindPredecessor is set if the write follows writes of the same client that may overlap it. After a conflict, it returns
	// the version of such a write above base, or else 0. Its error ends the write.
	FindPredecessor func(id cluster.AllocationID, base uint64) (version uint64, err error)
}

// RecordedResult describes the operation whose result a write has found for its request ID.
type RecordedResult struct {
	Time time.Time
	// ReadAttempt returns the Caller.Attempt of that operation, or 0 if its batch is pruned.
	ReadAttempt func() (uint32, error)
}

func (c Call) describeRecordedResult(ctx context.Context, m *Mutation, result *history.Result) RecordedResult {
	query := history.Query{Kind: history.QueryLog, AtVersion: true, Version: result.Version, Limit: 1}
	return RecordedResult{Time: time.Unix(0, result.Time), ReadAttempt: func() (attempt uint32, err error) {
		read, err := c.ReadAllocation(ctx, m.allocation, coordinator.ReadOptions{Query: query})
		if err != nil || len(read.Answer.Log) == 0 || read.Answer.Log[0].Batch.Version != query.Version {
			return 0, err
		}
		entry := &read.Answer.Log[0]
		for index := range min(len(entry.Batch.Operations), len(entry.Results)) {
			if request := entry.Batch.Operations[index].Request; request.ID == m.Operation.Request.ID && !entry.Results[index].Duplicate {
				attempt = request.Attempt
			}
		}
		return attempt, nil
	}}
}

type commitCheckKey struct{}

// WithCommitCheck returns a context whose writes call check after their lookups and reads, just before the submission.
// A write returns the error of check, and is not applied. Concurrent writes call check concurrently.
func WithCommitCheck(ctx context.Context, check func() (Caller, error)) context.Context {
	return context.WithValue(ctx, commitCheckKey{}, check)
}

// runCommitCheck also sets the fields of operation that describe its caller.
func runCommitCheck(ctx context.Context, operation *history.Operation) (Caller, error) {
	check, found := ctx.Value(commitCheckKey{}).(func() (Caller, error))
	if !found {
		return Caller{}, nil
	}
	caller, err := check()
	operation.IsUnattended = caller.HasLeft
	caller.setRequest(operation)
	return caller, err
}

func (c *Caller) setRequest(operation *history.Operation) {
	if operation.Request = (history.Request{}); !c.RequestID.IsZero() {
		operation.Request = history.Request{ID: c.RequestID, Attempt: c.Attempt}
		operation.Request.ID.Sequence ^= xxh3.HashStringSeed(operation.Changes[0].Path, c.RequestID.Origin)
	}
}

// clearRedundantUnattended lets members record the conflict of a copy for its repetitions. They record none of an unattended
// operation with any condition, and a copy may have one on its source, also from its confirmation.
func (c Call) clearRedundantUnattended(ctx context.Context, id cluster.AllocationID, operation *history.Operation) {
	if !operation.IsUnattended || operation.Request.ID.IsZero() || !operation.IsUnguardedCopy() {
		return
	}
	read, err := c.ReadAllocation(ctx, id, coordinator.ReadOptions{Query: history.Query{Kind: history.QueryState}})
	operation.IsUnattended = err != nil || read.Answer.State.Settings.LastWriterWins
}

// AlreadyAppliedError ends a write, without any effect, because another attempt with its Caller.RequestID has succeeded.
// It has the result of that attempt.
type AlreadyAppliedError struct {
	Version uint64
	ETag    string
	Time    time.Time
}

func (e *AlreadyAppliedError) Error() string {
	return fmt.Sprintf("another attempt of the request was applied at version %d", e.Version)
}

func newAlreadyAppliedError(result *history.Result) error {
	return &AlreadyAppliedError{Version: result.GetFileVersion(), ETag: result.ETag.String(), Time: time.Unix(0, result.Time)}
}

// A later attempt may still succeed.
var errRequestCanceled = fmt.Errorf("%w: %s", ErrOutcomeUnknown, history.StatusCanceled)

// CancelAttempts returns nil once no attempt up to that of the context's Caller has written path, or ever will.
// Otherwise its error is an *AlreadyAppliedError, the recorded conflict, or a failure to find out.
func (c Call) CancelAttempts(ctx context.Context, path string) error {
	if _, err := c.Commit(ctx, makeCancellation(path)); !errors.Is(err, errRequestCanceled) {
		return TranslateError(err)
	}
	return nil
}
