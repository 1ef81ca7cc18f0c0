package client

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// The limits of one atomic write: a Batch, or a change of a prefix.
const (
	// MaxChangedFiles limits the files that it changes.
	MaxChangedFiles = history.MaxChangedFiles
	// MaxBatchBytes limits its paths and attributes, with up to 100 further bytes for each change and condition.
	MaxBatchBytes = history.MaxBatchBytes - history.MaxDigestBytes
)

// ChangeResult describes an atomic change of any number of files.
type ChangeResult struct {
	Version uint64 `json:"version"`
	// FileCount is the number of files that were written, deleted or renamed.
	FileCount int `json:"files"`
}

// AtVersion returns a read-only handle whose files and listings are those of version, and whose Log starts there.
// Its reads return ErrVersionPruned once the version is pruned: after the retention, unless a snapshot keeps it.
func (a *Allocation) AtVersion(version uint64) *Allocation {
	return (*Allocation)(a.getHandle().AtVersion(version))
}

// GetTime returns the present time by the clocks of the allocation's members, which date its versions.
func (a *Allocation) GetTime(ctx context.Context) (time.Time, error) {
	now, err := a.beginCall().ReadGroupTime(ctx)
	return now, a.wrapError("read the time of", "", err)
}

// FindVersionAtTime returns the version that was current at instant, by the clocks of the allocation's members, or ErrVersionPruned.
func (a *Allocation) FindVersionAtTime(ctx context.Context, instant time.Time) (uint64, error) {
	// Sub saturates, whereas UnixNano overflows outside the years 1678 to 2262.
	answer, err := a.beginCall().RunQuery(ctx, history.Query{Kind: history.QueryVersionAtTime, Time: int64(instant.Sub(time.Unix(0, 0)))})
	if err != nil {
		return 0, a.wrapError("find the version at "+instant.Format(time.RFC3339)+" of", "", err)
	}
	return answer.FoundVersion, nil
}

// RenamePrefixOptions are the optional parameters of RenamePrefix.
type RenamePrefixOptions struct {
	// IfAbsent requires that no path starts with the target.
	IfAbsent bool
}

// RenamePrefix replaces the prefix source by target in each path, atomically, and replaces files at the new paths.
// The prefixes of directories end with a slash. No match is ErrNotFound, and more than MaxChangedFiles is ErrTooManyFiles.
func (a *Allocation) RenamePrefix(ctx context.Context, source, target string, options RenamePrefixOptions) (ChangeResult, error) {
	var m mutation
	if options.IfAbsent {
		m.Operation.Conditions = []history.Condition{{Kind: history.ConditionPrefixAbsent, Path: target}}
	}
	result, err := commitChange(ctx, a.beginCall(), &m, history.Change{Kind: history.ChangeRenamePrefix, Source: source, Path: target})
	return result, a.wrapError("rename to", target, err)
}

// DeletePrefix atomically removes each path that starts with prefix. Its errors are those of RenamePrefix.
func (a *Allocation) DeletePrefix(ctx context.Context, prefix string) (ChangeResult, error) {
	result, err := commitChange(ctx, a.beginCall(), new(mutation), history.Change{Kind: history.ChangeDeletePrefix, Path: prefix})
	return result, a.wrapError("delete", prefix, err)
}

func commitChange(ctx context.Context, call engine.Call, m *mutation, change history.Change) (ChangeResult, error) {
	m.AddChange(change)
	result, err := call.Commit(ctx, &m.Mutation)
	return ChangeResult{Version: result.GetFileVersion(), FileCount: int(result.FileCount)}, err
}
