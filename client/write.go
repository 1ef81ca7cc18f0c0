package client

import (
	"context"
	"math"
	"time"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// MaxPathLength is the limit on the bytes of a path or a prefix.
const MaxPathLength = history.MaxPathLength

// Condition guards one path. All fields that are set must hold, or the write returns ErrConditionFailed.
// A condition replaces the check for ErrConcurrentWrite on its path, and leaves it in effect on the write's other paths.
type Condition struct {
	IfAbsent bool
	IfExists bool
	// IfVersion, unless 0, requires a file with this FileInfo.Version.
	IfVersion uint64
	// IfETag, unless empty, requires a file with this ETag. It may have quotation marks.
	IfETag string
	// IfFileID, unless 0, requires a file with this FileInfo.FileID. A put then overwrites that file, and keeps its ID,
	// unless its batch has renamed that file before.
	IfFileID uint64
	// IfContentVersion, unless 0, requires a file with this FileInfo.ContentVersion.
	IfContentVersion uint64
	// IfLocked requires that a lock in the same allocation is still held, or fails with ErrLockLost. The conflict check still applies.
	IfLocked *Lock
}

func (c Condition) namesFile() bool { return c.IfFileID != 0 || c.IfContentVersion != 0 }

// DeleteOptions are the optional parameters of a delete.
type DeleteOptions struct {
	Condition Condition
	// IgnoreMissing makes the deletion of an absent path succeed instead of returning ErrNotFound.
	IgnoreMissing bool
}

// RenameOptions has the conditions of a rename.
type RenameOptions struct{ Source, Target Condition }

// BeginWrite returns a handle whose writes count as having begun now, for a change that takes several calls.
// Each of them returns ErrConcurrentWrite if a write has changed its path since, even one through the same handle.
func (a *Allocation) BeginWrite(ctx context.Context) (*Allocation, error) {
	begun, err := a.beginCall().BeginWrite(ctx, "")
	if err != nil {
		return nil, a.wrapError("write to", "", err)
	}
	return (*Allocation)(begun), nil
}

// WithStartTime returns a handle whose writes, and BeginWrite, count as having begun at startedAt, which may precede Open.
// startedAt must come from time.Now in this process. The handle costs one read, in the background.
func (a *Allocation) WithStartTime(startedAt time.Time) *Allocation {
	return (*Allocation)(a.getHandle().TrackStartTime(startedAt))
}

// Delete removes a file, and returns the new version of the allocation.
func (a *Allocation) Delete(ctx context.Context, path string, options DeleteOptions) (uint64, error) {
	var m mutation
	m.addDelete(path, options)
	result, err := a.beginCall().Commit(ctx, &m.Mutation)
	return result.Version, a.wrapError("delete", path, err)
}

// Rename moves a file atomically and replaces any file at target. It copies no data, and returns the file's new version.
func (a *Allocation) Rename(ctx context.Context, source, target string, options RenameOptions) (uint64, error) {
	var m mutation
	m.addRename(source, target, options)
	result, err := a.beginCall().Commit(ctx, &m.Mutation)
	return result.GetFileVersion(), a.wrapError("rename to", target, err)
}

// mutation builds an operation from the options of the API.
type mutation struct {
	engine.Mutation
	// isRenamed has the sources of the renames so far. Their files have taken their IDs along.
	isRenamed map[string]bool
}

func (m *mutation) addCondition(path string, condition Condition) {
	add := func(isSet bool, added history.Condition) {
		if isSet {
			added.Path = path
			m.Operation.Conditions = append(m.Operation.Conditions, added)
		}
	}
	add(condition.IfAbsent, history.Condition{Kind: history.ConditionAbsent})
	add(condition.IfExists, history.Condition{Kind: history.ConditionPresent})
	add(condition.IfVersion != 0, history.Condition{Kind: history.ConditionVersion, Version: condition.IfVersion})
	add(condition.namesFile(),
		history.Condition{Kind: history.ConditionFile, FileID: condition.IfFileID, ContentVersion: condition.IfContentVersion})
	if condition.IfLocked != nil {
		isHeld, _ := condition.IfLocked.lock.GetCondition()
		m.AddCondition(isHeld)
	}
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
	m.AddChange(history.Change{Kind: history.ChangeDelete, Path: path, IgnoreAbsent: options.IgnoreMissing})
}

func (m *mutation) addRename(source, target string, options RenameOptions) {
	m.addCondition(source, options.Source)
	m.addCondition(target, options.Target)
	m.AddChange(history.Change{Kind: history.ChangeRename, Source: source, Path: target})
	if m.isRenamed == nil {
		m.isRenamed = map[string]bool{}
	}
	m.isRenamed[source] = true
}

func (m *mutation) addPut(path string, condition Condition, body *engine.PreparedBody) {
	m.addCondition(path, condition)
	change := history.Change{Kind: history.ChangePut, Path: path}
	if !m.isRenamed[path] {
		change.FileID = condition.IfFileID
	}
	m.AddContent(change, body)
}
