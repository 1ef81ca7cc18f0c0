package client

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// scanDifferences is Diff with the stored form of the files.
func (a *Allocation) scanDifferences(ctx context.Context, query history.Query) iter.Seq2[history.Difference, error] {
	return func(yield func(history.Difference, error) bool) {
		for answer, err := range a.scanPages(ctx, query) {
			if err != nil {
				yield(history.Difference{}, a.wrapError("compare the versions of", query.Path, err))
				return
			}
			for _, difference := range answer.Differences {
				if !yield(difference, nil) {
					return
				}
			}
		}
	}
}

// compareAllFiles iterates over the paths at which the target may differ from source. The caller may change those that it has received.
func (c *mirrorCursor) compareAllFiles(ctx context.Context, source *Allocation) iter.Seq2[history.Difference, error] {
	return func(yield func(history.Difference, error) bool) {
		from, to := &entryCursor{allocation: c.target}, &entryCursor{allocation: source}
		for {
			if err := cmp.Or(from.loadPage(ctx), to.loadPage(ctx)); err != nil {
				yield(history.Difference{}, err)
				return
			}
			path := cmp.Or(min(from.getPath(), to.getPath()), from.getPath(), to.getPath())
			if path == "" {
				return
			}
			difference := history.Difference{Path: path, From: from.takeFile(path), To: to.takeFile(path)}
			if !c.isCopyOf(difference.From, difference.To) && !yield(difference, nil) {
				return
			}
		}
	}
}

// isCopyOf reports whether a file of the target is known to equal that of the pending snapshot. Either may be nil.
func (c *mirrorCursor) isCopyOf(target, source *history.File) bool {
	return target != nil && source != nil &&
		(target.Version > c.StartVersion || (hasSameDigest(target, source) && slices.Equal(target.Attributes, source.Attributes)))
}

func hasSameDigest(a, b *history.File) bool {
	return a.Digest.IsSet() && a.Digest == b.Digest && a.ETag == b.ETag
}

// entryCursor is a position in a listing of all files.
type entryCursor struct {
	allocation *Allocation
	entries    []history.Entry
	lastPath   string
	isLastPage bool
}

// loadPage does nothing while the cursor has an entry.
func (c *entryCursor) loadPage(ctx context.Context) error {
	if len(c.entries) > 0 || c.isLastPage {
		return nil
	}
	answer, err := c.allocation.beginCall().RunQuery(ctx, history.Query{Kind: history.QueryList, StartAfter: c.lastPath, Limit: MaxPageSize})
	if err == nil {
		c.entries, c.isLastPage = answer.Entries, !answer.Truncated
	}
	return c.allocation.wrapError("list", "", err)
}

// getPath returns the empty string at the end.
func (c *entryCursor) getPath() string {
	if len(c.entries) == 0 {
		return ""
	}
	return c.entries[0].Path
}

// takeFile advances if the cursor is at path, and otherwise returns nil.
func (c *entryCursor) takeFile(path string) (file *history.File) {
	if c.getPath() == path {
		file, c.entries, c.lastPath = &c.entries[0].File, c.entries[1:], path
	}
	return file
}
