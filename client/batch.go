package client

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

var errBatchEnded = engine.MakeInvalidError("batch is already committed or aborted")

// Batch collects changes that commit atomically, as one version, in the order in which
// their calls returned. Its methods are safe for concurrent use. End it with Commit or Abort.
//
// Commit returns ErrConcurrentWrite if, after NewBatch, another write changes one of its paths that has no condition.
// docs/guarantees.md, "Conflicts", has the exact rule.
type Batch struct {
	allocation *Allocation

	mutex       sync.Mutex
	tracker     *engine.BaseTracker
	mutation    mutation
	inlineBytes int
	putCount    int // of Put calls in progress
	// err is the first failure of Put, or errBatchEnded.
	err error
}

// NewBatch begins an empty batch.
func (a *Allocation) NewBatch() *Batch {
	return &Batch{allocation: a, tracker: a.getHandle().TrackBatch()}
}

// Put reads body now, and uploads it unless it is small. If it fails, so does Commit.
func (b *Batch) Put(ctx context.Context, path string, body io.Reader, options PutOptions) error {
	if err := b.beginPut(); err != nil {
		return b.allocation.wrapError("put", path, err)
	}
	var prepared engine.PreparedBody
	err := validatePut(path, &options)
	if err == nil {
		call := b.allocation.beginCall()
		stream := options.makeStream(ctx, call, body, assumeAllFreed)
		prepared, err = call.PrepareBody(ctx, stream, b.refreshTracker(), b.reserveInline, options.makeAttributes)
		prepared.TrimBuffer()
	}
	err = b.allocation.wrapError("put", path, err)

	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.putCount--
	switch {
	case err != nil && b.err == nil:
		b.err = err
	case err == nil && errors.Is(b.err, errBatchEnded):
		err = b.allocation.wrapError("put", path, errBatchEnded)
		b.allocation.getHandle().AbortBody(&prepared, err)
	case err == nil:
		b.mutation.addPut(path, options.Condition, &prepared)
	}
	return err
}

func (b *Batch) refreshTracker() *engine.BaseTracker {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tracker = b.tracker.RestartIfFailed()
	return b.tracker
}

func (b *Batch) beginPut() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.err == nil {
		b.putCount++
	}
	return b.err
}

// reserveInline bounds the memory of the batch and the size of its messages. Further small files are staged.
func (b *Batch) reserveInline(size int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.inlineBytes+size > wire.MaxPayloadBytes {
		return false
	}
	b.inlineBytes += size
	return true
}

// Delete adds the removal of a file.
func (b *Batch) Delete(path string, options DeleteOptions) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.mutation.addDelete(path, options)
}

// Rename adds a move that replaces any file at target.
func (b *Batch) Rename(source, target string, options RenameOptions) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.mutation.addRename(source, target, options)
}

// RequirePath adds a condition. Like all conditions, it sees the state before the batch.
func (b *Batch) RequirePath(path string, condition Condition) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.mutation.addCondition(path, condition)
}

// RequireAllocationVersion adds the condition that no file has changed after version.
func (b *Batch) RequireAllocationVersion(version uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	condition := history.Condition{Kind: history.ConditionAllocationVersion, Version: version}
	b.mutation.Operation.Conditions = append(b.mutation.Operation.Conditions, condition)
}

// Commit applies all changes or none, and returns the version of the files that it wrote.
// A batch without a change, or with a Put in progress, is ErrInvalid.
func (b *Batch) Commit(ctx context.Context) (uint64, error) {
	call := b.allocation.beginCall()
	m, err := b.endBatch()
	if err != nil {
		call.Abort(&m.Mutation, err)
		return 0, b.allocation.wrapError("commit batch in", "", err)
	}
	m.Base = b.refreshTracker().FinishBase()
	result, err := call.Commit(ctx, &m.Mutation)
	return result.GetFileVersion(), b.allocation.wrapError("commit batch in", "", err)
}

// Abort discards the batch and frees its uploads. After Commit it does nothing, so it may be deferred.
func (b *Batch) Abort() {
	m, _ := b.endBatch()
	b.allocation.getHandle().Abort(&m.Mutation, nil)
}

func (b *Batch) endBatch() (mutation, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	m, err := b.mutation, b.err
	if err == nil && b.putCount > 0 {
		err = engine.MakeInvalidError("%d puts of the batch are still in progress", b.putCount)
	}
	b.mutation, b.err = mutation{}, errBatchEnded
	return m, err
}
