package engine

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// All attempts of a client's call begin with the first, and the process that has received that one may be gone.
// So an attempt that may never reach its commit leaves marks at the members. A mark is a canceled request with a derived ID:
// it changes no file, and each further commit of it returns the version of the first.
const (
	// startMark has a version at which the call had begun.
	startMark = 1 + iota
	// overlapMark precedes searchMark if a file was stored at the path between the call's start and that version.
	overlapMark
	// searchMark precedes each search for overlapMark, because a search leaves that mark too.
	searchMark
)

func (c Call) commitMark(ctx context.Context, path string, requestID cluster.UniqueID, mark uint64) (version uint64, err error) {
	requestID.Origin ^= mark
	ctx = WithCommitCheck(ctx, func() (Caller, error) { return Caller{RequestID: requestID}, nil })
	result, err := c.commitToName(ctx, makeCancellation(path))
	if !errors.Is(err, errRequestCanceled) {
		return 0, err
	}
	return result.Version, nil
}

// markStart returns this attempt's base version, and the version of the start mark, which another attempt may have left.
func (c Call) markStart(ctx context.Context, path string, requestID cluster.UniqueID) (base BaseVersion, startVersion uint64, err error) {
	if startVersion, err = c.commitMark(ctx, path, requestID, startMark); err != nil {
		return base, 0, err
	}
	// The read follows the mark, so it finds each file that the mark does not precede.
	base, err = c.readBaseVersion(ctx, path, c.getStartTime())
	if err == nil && base.hasNewerFile && !base.found.IsUncertain {
		_, err = c.commitMark(ctx, path, requestID, overlapMark)
	}
	return base, startVersion, err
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

// BeginRepeatedWrite is BeginWrite for a repetition of the call requestID. It begins no later than any attempt that has left its marks.
func (c Call) BeginRepeatedWrite(ctx context.Context, path string, requestID cluster.UniqueID) (*Handle, error) {
	base, startVersion, err := c.markStart(ctx, path, requestID)
	if err != nil {
		return nil, TranslateError(err)
	}
	searchVersion, err := c.commitMark(ctx, path, requestID, searchMark)
	if err != nil {
		return nil, TranslateError(err)
	}
	begun := *c.Handle
	if !begun.base.hasVersion() {
		begun.base = base
	}
	switch overlapVersion, err := c.commitMark(ctx, path, requestID, overlapMark); {
	case err != nil:
		return nil, TranslateError(err)
	case overlapVersion < searchVersion:
		begun.base.found = coordinator.Base{}
	case startVersion <= begun.base.found.Version:
		// No write in the mark's batch was acknowledged before the mark.
		begun.base.found = coordinator.Base{Version: startVersion - 1}
	}
	return &begun, nil
}

// BackdateWrite is BeginWrite for the earlier time startedAt. If the members no longer know which writes were acknowledged
// by then, the times of the versions decide, and a later change of path gives ErrBaseUncertain instead of a conflict.
func (c Call) BackdateWrite(ctx context.Context, path string, startedAt time.Time) (*Handle, error) {
	base, err := c.readBaseVersion(ctx, path, startedAt)
	if err == nil && base.found.IsUncertain {
		var version uint64
		version, err = c.estimateVersionAt(ctx, base.allocation, path, startedAt)
		base.found.Version = max(base.found.Version, version)
	}
	if err != nil {
		return nil, TranslateError(err)
	}
	begun := *c.WithStartTime(startedAt)
	begun.base = base
	return &begun, nil
}

// estimateVersionAt returns a version above which each change of path was made after instant, by the members' clocks.
func (c Call) estimateVersionAt(ctx context.Context, id cluster.AllocationID, path string, instant time.Time) (uint64, error) {
	// maxMedianError is by how much the medians of two sets of members' clocks may differ.
	const maxMedianError = 100 * time.Millisecond
	age := time.Since(instant)
	now, err := c.engine.readGroupTime(ctx, id)
	if err != nil {
		return 0, err
	}
	query := history.Query{Kind: history.QueryVersionAtTime, Time: now.Add(maxMedianError - age).UnixNano()}
	read, err := c.ReadAllocation(ctx, id, coordinator.ReadOptions{Query: query})
	if err != nil {
		return 0, err
	}
	version := read.Answer.FoundVersion
	if read.Answer.Status != history.StatusVersionPruned || path == "" {
		return version, nil
	}
	// That version is the horizon, below which only the current file has kept its time.
	read, err = c.ReadAllocation(ctx, id, coordinator.ReadOptions{Query: history.Query{Kind: history.QueryFile, Path: path, HasRange: true}})
	switch {
	case err != nil || read.Answer.File == nil:
		// No query dates a pruned deletion. Its tombstone refuses each lower base version.
		return 0, err
	case read.Answer.File.Time > query.Time:
		return min(version, read.Answer.File.Version-1), nil
	default:
		return version, nil
	}
}

// BeginUncertainWrite returns the handle for a write that may have begun before its start time, at any time between from and until.
// A change of path in that period may or may not overlap it, and so gives ErrBaseUncertain.
func (c Call) BeginUncertainWrite(ctx context.Context, path string, from, until time.Time) (*Handle, error) {
	late, err := c.readBaseVersion(ctx, path, until)
	if err != nil || late.hasNewerFile {
		return c.Handle, TranslateError(err)
	}
	early, err := c.readBaseVersion(ctx, path, from)
	if err != nil || (early.hasFile && !early.hasNewerFile) {
		return c.Handle, TranslateError(err)
	}
	begun := *c.Handle
	begun.base, begun.base.found.IsUncertain = early, true
	return &begun, nil
}

// BeginUndatedWrite is BeginWrite for a write that may have begun at any time since from.
// If another author has stored the file at path in that period, replacing it gives ErrBaseUncertain.
func (c Call) BeginUndatedWrite(ctx context.Context, path string, from time.Time) (*Handle, error) {
	begun, err := c.BeginWrite(ctx, path)
	if err != nil {
		return nil, err
	}
	version, err := c.findRecentSaveByOthers(ctx, begun.base.allocation, path, from)
	if err != nil {
		return nil, TranslateError(err)
	}
	if version != 0 && version <= begun.base.found.Version {
		begun.base.found = coordinator.Base{Version: version - 1, IsUncertain: true}
	}
	return begun, nil
}

// BeginWriteAfterCrash is BeginUndatedWrite for each change of path since from, also a deletion, and by any author.
func (c Call) BeginWriteAfterCrash(ctx context.Context, path string, from time.Time) (*Handle, error) {
	begun, err := c.BeginWrite(ctx, path)
	if err != nil {
		return nil, err
	}
	version, err := c.estimateVersionAt(ctx, begun.base.allocation, path, from)
	if err != nil {
		return nil, TranslateError(err)
	}
	if version < begun.base.found.Version {
		begun.base.found = coordinator.Base{Version: version, IsUncertain: true}
	}
	return begun, nil
}

// findRecentSaveByOthers returns the version of the file at path, or 0 if that is absent, precedes from, or has the handle's author.
// It follows that author's renames to the save.
func (c Call) findRecentSaveByOthers(ctx context.Context, id cluster.AllocationID, path string, from time.Time) (uint64, error) {
	read, err := c.ReadAllocation(ctx, id, coordinator.ReadOptions{Query: history.Query{Kind: history.QueryFile, Path: path, HasRange: true}})
	if err != nil || read.Answer.File == nil {
		return 0, err
	}
	file := read.Answer.File
	now, err := c.engine.readGroupTime(ctx, id)
	if err != nil {
		return 0, err
	}
	earliestTime, currentVersion := now.Add(-time.Since(from)).UnixNano(), file.Version
	// A rename by the handle's author may have moved another author's save. A longer chain counts as if it had.
	const maxRenameCount = 16
	for range maxRenameCount {
		if file == nil || file.Time < earliestTime {
			return 0, nil
		}
		query := history.Query{Kind: history.QueryLog, Path: path, AtVersion: true, Version: file.Version, Limit: 1, WithoutAttributes: true}
		if read, err = c.ReadAllocation(ctx, id, coordinator.ReadOptions{Query: query}); err != nil {
			return 0, err
		}
		log := read.Answer.Log
		if len(log) != 1 || log[0].Batch.Version != file.Version || !isOnlyAuthor(&log[0], path, c.author) {
			break
		}
		source := findRenameSource(&log[0], path)
		if source == path {
			return 0, nil
		}
		query = history.Query{Kind: history.QueryFile, Path: source, HasRange: true, AtVersion: true, Version: file.Version - 1}
		if read, err = c.ReadAllocation(ctx, id, coordinator.ReadOptions{Query: query}); err != nil {
			return 0, err
		}
		if read.Answer.Status == history.StatusVersionPruned {
			break
		}
		path, file = source, read.Answer.File
	}
	return currentVersion, nil
}

// findRenameSource returns what path was called before the renames in entry.
func findRenameSource(entry *history.LogEntry, path string) string {
	for index := min(len(entry.Batch.Operations), len(entry.Results)) - 1; index >= 0; index-- {
		if result := &entry.Results[index]; result.Status != history.StatusOK || result.Duplicate {
			continue
		}
		for _, change := range slices.Backward(entry.Batch.Operations[index].Changes) {
			suffix, hasPrefix := strings.CutPrefix(path, change.Path)
			if hasPrefix && (change.Kind == history.ChangeRenamePrefix || (change.Kind == history.ChangeRename && suffix == "")) {
				path = change.Source + suffix
			}
		}
	}
	return path
}

// isOnlyAuthor reports whether author has made all of the changes in entry that name path or a prefix of it, and at least one.
func isOnlyAuthor(entry *history.LogEntry, path, author string) (isFound bool) {
	for index := range min(len(entry.Batch.Operations), len(entry.Results)) {
		operation, result := &entry.Batch.Operations[index], &entry.Results[index]
		namesPath := slices.ContainsFunc(operation.Changes, func(change history.Change) bool {
			return change.Path == path || (change.Kind.IsPrefix() && strings.HasPrefix(path, change.Path))
		})
		if !namesPath || result.Status != history.StatusOK || result.Duplicate {
			continue
		}
		if isFound = operation.Author == author; !isFound {
			return false
		}
	}
	return isFound
}

// CancelCall is CancelAttempts for the later attempts too.
func (c Call) CancelCall(ctx context.Context, path string, requestID cluster.UniqueID) error {
	return c.CancelAttempts(WithCommitCheck(ctx, func() (Caller, error) {
		return Caller{RequestID: requestID, Attempt: math.MaxUint32}, nil
	}), path)
}

func makeCancellation(path string) *Mutation {
	m := new(Mutation)
	m.AddChange(history.Change{Kind: history.ChangeCancelRequest, Path: path})
	return m
}
