package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	editCacheBytes = 32 << 20
	// maxWriteSize is the most that an Edit takes before it waits for its uploads.
	maxWriteSize = 1 << 20
)

var (
	errOtherAttributes = fmt.Errorf("%w: its attributes have changed", ErrConcurrentWrite)
	errAttemptIsFinal  = errors.New("the attempt must not be repeated")
)

// Edit changes ranges of an existing file, and uploads only those, in bounded memory. The changes appear atomically at Commit.
// The file keeps its ID and its attributes. An Edit must end with Commit or Abort, and is not safe for concurrent use.
type Edit struct {
	allocation *Allocation
	path       string
	store      content.Store
	file       *history.File
	base       *content.Version
	// draft is nil after the end of the edit.
	draft *content.Draft
}

// Edit begins to change the current version of a file. ctx governs all calls of the Edit.
func (a *Allocation) Edit(ctx context.Context, path string) (*Edit, error) {
	e := &Edit{allocation: a, path: path}
	e.store = content.Store{Handle: a.getHandle().WithSharedDeadline(), Cache: content.NewCache(editCacheBytes, nil), Lifetime: ctx}
	if err := e.readBase(); err != nil {
		return nil, e.wrapError(err)
	}
	e.draft = content.NewDraft(e.base, &e.store, &content.SpoolSpace{MaxMemoryBytes: math.MaxInt64})
	return e, nil
}

// readBase returns ErrConcurrentWrite if the path has another file than at the first call.
func (e *Edit) readBase() error {
	options := coordinator.ReadOptions{Query: history.Query{Kind: history.QueryFile, Path: e.path}}
	result, err := e.store.Handle.BeginCall().Read(e.store.Lifetime, api.AccessWrite, options)
	switch {
	case err != nil:
		return err
	case result.Answer.File == nil:
		return engine.ConvertStatus(result.Answer.Status)
	case e.file == nil:
		e.store.Allocation = result.GetAllocation()
	case e.file.ID != result.Answer.File.ID || e.store.Allocation != result.GetAllocation():
		return ErrConcurrentWrite
	}
	e.file = result.Answer.File
	source := e.store.MakeSource(engine.ReadFile{Path: e.path, ContentVersion: e.file.ContentVersion, Version: result.Answer.Version})
	e.base = content.NewVersion(source, e.file.Extents)
	return nil
}

// isBaseReplaced tells a base that a later save has let the members prune from one that is unavailable. It is false without a quorum.
func (e *Edit) isBaseReplaced() bool {
	current := *e
	err := current.readBase()
	return errors.Is(err, ErrConcurrentWrite) || (err == nil && current.file.ContentVersion != e.file.ContentVersion)
}

func (e *Edit) wrapError(err error) error { return e.allocation.wrapError("edit", e.path, err) }

// GetInfo describes the version that the edit changes.
func (e *Edit) GetInfo() FileInfo { return makeFileInfo(e.path, e.file) }

func (e *Edit) checkRange(offset int64, length int) error {
	if e.draft == nil {
		return fs.ErrClosed
	}
	if offset < 0 || offset > MaxFileSize-int64(length) {
		return engine.MakeInvalidError("range has offset %d and length %d; a file has at most %d bytes", offset, length, int64(MaxFileSize))
	}
	return nil
}

// WriteAt implements io.WriterAt. A write beyond the end leaves a hole, which reads as zeros. A failed upload aborts the edit.
func (e *Edit) WriteAt(data []byte, offset int64) (int, error) {
	if err := e.checkRange(offset, len(data)); err != nil {
		return 0, e.wrapError(err)
	}
	if err := e.draft.CheckWrite(offset, int64(len(data))); err != nil {
		return 0, e.wrapError(err)
	}
	for start := 0; start < len(data); start += maxWriteSize {
		err := e.draft.WaitForSpace(e.store.Lifetime)
		if err == nil {
			err = e.draft.WriteAt(data[start:min(start+maxWriteSize, len(data))], offset+int64(start))
		}
		if err != nil {
			e.Abort()
			return start, e.wrapError(err)
		}
	}
	return len(data), nil
}

// ReadAt implements io.ReaderAt, for the content with the changes so far.
func (e *Edit) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := e.checkRange(offset, 0); err != nil {
		return 0, e.wrapError(err)
	}
	length := int(max(min(int64(len(buffer)), e.draft.GetSize()-offset), 0))
	if err := e.draft.ReadAt(e.store.Lifetime, buffer[:length], offset); err != nil {
		return 0, e.wrapError(err)
	}
	if length < len(buffer) {
		return length, io.EOF
	}
	return length, nil
}

// Truncate sets the size. Growth adds a hole.
func (e *Edit) Truncate(size int64) error {
	err := e.checkRange(size, 0)
	if err == nil {
		e.draft.Truncate(size)
	}
	return e.wrapError(err)
}

// Abort discards the changes. It does nothing after the end of the edit.
func (e *Edit) Abort() {
	if e.draft != nil {
		e.draft.Discard()
		e.draft = nil
	}
}

// Commit stores the changes, and ends the edit. It returns ErrConcurrentWrite if the file's content has changed since the
// edit began, even with last-writer-wins, because ranges of two saves are never mixed.
func (e *Edit) Commit(condition Condition) (WriteResult, error) {
	defer e.Abort()
	// The edit takes turns with the appends that wait, or a fast editor would starve them. Its own conflict is final.
	var result WriteResult
	var finalErr error
	err := e.store.Handle.RepeatAppend(e.store.Lifetime, e.getQueue(), func(ticket *engine.AppendTicket) (err error) {
		if err = e.checkStartTime(condition); err == nil {
			result, err = e.commitDraft(condition, ticket, false)
		}
		if err != nil && !errors.Is(err, errOtherAttributes) && !errors.Is(err, ErrLocked) {
			finalErr, err = err, errAttemptIsFinal
		}
		return err
	}, e.rebaseAttributes)
	return result, e.wrapError(cmp.Or(finalErr, err))
}

func (e *Edit) getQueue() engine.LockOptions {
	return engine.LockOptions{Allocation: e.store.Allocation, FileID: e.file.ID, Path: e.path}
}

// rebaseAttributes reads the file's current attributes, and returns ErrConcurrentWrite if its content has changed.
func (e *Edit) rebaseAttributes() (hasContentChanged bool, _ error) {
	file, base := e.file, e.base
	if err := e.readBase(); err != nil {
		return false, err
	}
	// The draft refers to the first reading of the content.
	if e.base = base; e.file.ContentVersion != file.ContentVersion {
		e.file = file
		return true, ErrConcurrentWrite
	}
	return false, nil
}

// checkStartTime applies the conflict check of BeginWrite and WithStartTime, which a condition on the file replaces.
// The commit's own conditions cover the time since the read of e.file.
func (e *Edit) checkStartTime(condition Condition) error {
	if condition.IfLocked = nil; condition != (Condition{}) || e.draft == nil {
		return nil
	}
	return e.store.Handle.BeginCall().CheckUnchanged(e.store.Lifetime, e.store.Allocation, e.path, e.file.Version)
}

func (e *Edit) commitDraft(condition Condition, ticket *engine.AppendTicket, isAppend bool) (WriteResult, error) {
	if e.draft == nil {
		return WriteResult{}, fs.ErrClosed
	}
	ctx, size := e.store.Lifetime, e.draft.GetSize()
	prepared, err := e.draft.Prepare(ctx, e.base)
	if errors.Is(err, ErrUnavailable) && e.isBaseReplaced() {
		err = ErrConcurrentWrite
	}
	if err != nil {
		return WriteResult{}, err
	}
	var m mutation
	m.addCondition(e.path, condition)
	callerConditionCount := len(m.Operation.Conditions)
	content.Base{FileID: e.file.ID, ContentVersion: e.file.ContentVersion, Version: e.file.Version}.AddConditions(&m.Mutation, e.path)
	attributes := posixattr.Metadata{}.EncodeForNewContent(e.path, engine.DecodeAttributes(e.file.Attributes))
	prepared.AddTo(&m.Mutation, history.Change{Path: e.path, Source: e.path, FileID: e.file.ID, IsAppend: isAppend}, attributes)
	ticket.AddTo(&m.Mutation)
	result, err := e.store.Handle.BeginCall().CommitConditional(ctx, e.store.Allocation, &m.Mutation, 0)
	if result.Status == history.StatusConditionFailed && int(result.Index) >= callerConditionCount {
		if err = ErrConcurrentWrite; content.HasOtherAttributes(m.Operation.Conditions[result.Index]) {
			err = errOtherAttributes
		}
	}
	if err != nil {
		return WriteResult{}, err
	}
	e.draft.Finish(prepared)
	e.draft = nil
	result.Size, result.ETag = size, cmp.Or(result.ETag, prepared.Body.Content.ETag)
	return makeCopyResult(&result).WriteResult, nil
}
