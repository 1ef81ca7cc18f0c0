package client

import (
	"context"
	"io"

	"github.com/picoleta/ostraka/internal/engine"
)

// Append adds body to the end of an existing file, atomically. No other append or edit makes it fail, but it makes an open Edit fail.
// Files that are open on a mount follow it. It returns ErrConcurrentWrite if another file takes the path meanwhile.
// Appends and edits that compete for one file take turns, in the order of their arrival. If other kinds of change
// precede each attempt for 20 s, it returns ErrUnavailable.
func (a *Allocation) Append(ctx context.Context, path string, body io.Reader, condition Condition) (WriteResult, error) {
	e, err := a.Edit(ctx, path)
	if err != nil {
		return WriteResult{}, err
	}
	defer e.Abort()
	if _, err := io.Copy(io.NewOffsetWriter(e, e.file.Size), body); err != nil {
		return WriteResult{}, a.wrapError("append to", path, err)
	}
	if err := e.checkStartTime(condition); err != nil {
		return WriteResult{}, a.wrapError("append to", path, err)
	}
	var result WriteResult
	// The wait for a turn does not count towards the edit's deadline.
	err = a.getHandle().RepeatAppend(ctx, e.getQueue(), func(ticket *engine.AppendTicket) (err error) {
		result, err = e.commitDraft(condition, ticket, true)
		return err
	}, func() (bool, error) { return e.rebaseAppend(condition) })
	return result, a.wrapError("append to", path, err)
}

// rebaseAppend moves the appended bytes to the end of the file's current version.
func (e *Edit) rebaseAppend(condition Condition) (hasChanged bool, _ error) {
	previous := e.file
	if err := e.readBase(); err != nil {
		return false, err
	}
	e.draft.ReplacePrefix(previous.Size, e.base)
	return e.file.ContentVersion != previous.ContentVersion, e.checkStartTime(condition)
}
