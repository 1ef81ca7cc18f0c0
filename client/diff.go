package client

import (
	"cmp"
	"context"
	"iter"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// The values of Difference.Kind.
const (
	DifferenceAdded    = "added"
	DifferenceDeleted  = "deleted"
	DifferenceModified = "modified"
)

// Difference is a path whose files differ between two versions.
type Difference struct {
	Kind string `json:"kind"`
	Path string `json:"path"`
	// From is nil for an added file, and To for a deleted one. Neither has attributes.
	From *FileInfo `json:"from,omitempty"`
	To   *FileInfo `json:"to,omitempty"`
}

// Diff iterates in byte order over the paths with prefix that differ between two readable versions, and ends after an error.
// A file that was written in between counts as modified, also with equal content.
// The nodes compare about a thousand files for each part of prefix that has changed since the earlier version.
func (a *Allocation) Diff(ctx context.Context, prefix string, fromVersion, toVersion uint64) iter.Seq2[Difference, error] {
	return a.AtVersion(toVersion).diffFrom(ctx, prefix, fromVersion)
}

// diffFrom is Diff up to the version of the handle. Without one, each page is compared with the then current files.
func (a *Allocation) diffFrom(ctx context.Context, prefix string, fromVersion uint64) iter.Seq2[Difference, error] {
	if !a.hasScanQueries() {
		return a.compareListings(ctx, prefix, fromVersion)
	}
	query := history.Query{Kind: history.QueryDiff, Path: prefix, Version: fromVersion, ToVersion: history.CurrentVersion}
	if pinned := a.getHandle().GetPinnedVersion(); pinned != nil {
		query.ToVersion = min(*pinned, history.CurrentVersion-1)
	}
	return func(yield func(Difference, error) bool) {
		for scan, err := range a.scanPages(ctx, query) {
			if err != nil {
				yield(Difference{}, a.wrapError("compare", prefix, err))
				return
			}
			for index := range scan.Differences {
				if !yield(makeDifference(&scan.Differences[index]), nil) {
					return
				}
			}
		}
	}
}

func makeDifference(stored *history.Difference) Difference {
	difference := Difference{Kind: DifferenceModified, Path: stored.Path}
	if stored.From == nil {
		difference.Kind = DifferenceAdded
	} else {
		difference.From = new(makeFileInfo(stored.Path, stored.From))
	}
	if stored.To == nil {
		difference.Kind = DifferenceDeleted
	} else {
		difference.To = new(makeFileInfo(stored.Path, stored.To))
	}
	return difference
}

func (a *Allocation) compareListings(ctx context.Context, prefix string, fromVersion uint64) iter.Seq2[Difference, error] {
	return func(yield func(Difference, error) bool) {
		from := newListCursor(a.AtVersion(fromVersion).List(ctx, ListOptions{Prefix: prefix}))
		defer from.stop()
		to := newListCursor(a.List(ctx, ListOptions{Prefix: prefix}))
		defer to.stop()
		for from.err == nil && to.err == nil && (from.file != nil || to.file != nil) {
			if difference, isFound := compareNextPath(from, to); isFound && !yield(difference, nil) {
				return
			}
		}
		if err := cmp.Or(from.err, to.err); err != nil {
			yield(Difference{}, err)
		}
	}
}

// compareNextPath advances past the lowest path of both cursors.
func compareNextPath(from, to *listCursor) (_ Difference, isDifferent bool) {
	switch {
	case to.file == nil || (from.file != nil && from.file.Path < to.file.Path):
		deleted := from.takeFile()
		return Difference{Kind: DifferenceDeleted, Path: deleted.Path, From: deleted}, true
	case from.file == nil || to.file.Path < from.file.Path:
		added := to.takeFile()
		return Difference{Kind: DifferenceAdded, Path: added.Path, To: added}, true
	default:
		before, after := from.takeFile(), to.takeFile()
		return Difference{Kind: DifferenceModified, Path: after.Path, From: before, To: after}, before.Version != after.Version
	}
}

// listCursor is a position in a listing. file is nil at its end, and after an error.
type listCursor struct {
	readNext func() (Entry, error, bool)
	stop     func()
	file     *FileInfo
	err      error
}

func newListCursor(entries iter.Seq2[Entry, error]) *listCursor {
	c := new(listCursor)
	c.readNext, c.stop = iter.Pull2(entries)
	c.takeFile()
	return c
}

// takeFile returns the file at the cursor, and advances.
func (c *listCursor) takeFile() *FileInfo {
	taken := c.file
	entry, err, isFound := c.readNext()
	if c.file, c.err = nil, err; isFound && err == nil {
		c.file = &entry.FileInfo
	}
	return taken
}
