package client

import (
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
	// From is nil for an added file, and To for a deleted one.
	From *FileInfo `json:"from,omitempty"`
	To   *FileInfo `json:"to,omitempty"`
}

// Diff iterates in byte order over the paths with prefix that differ between two readable versions, and ends after an error.
// A file that was written in between counts as modified, also with equal content. Its time follows the number of writes
// between the versions, or that of the files with prefix if that is lower.
func (a *Allocation) Diff(ctx context.Context, prefix string, fromVersion, toVersion uint64) iter.Seq2[Difference, error] {
	return func(yield func(Difference, error) bool) {
		query := history.Query{Kind: history.QueryDiff, Path: prefix, Version: fromVersion, ToVersion: toVersion}
		for difference, err := range a.scanDifferences(ctx, query) {
			if err != nil {
				yield(Difference{}, err)
			} else if !yield(makeDifference(&difference), nil) {
				return
			}
		}
	}
}

// scanPages iterates over the answers to a query that sets Answer.Position, and ends after an error.
func (a *Allocation) scanPages(ctx context.Context, query history.Query) iter.Seq2[*history.Answer, error] {
	return func(yield func(*history.Answer, error) bool) {
		for {
			answer, err := a.beginCall().RunQuery(ctx, query)
			if !yield(answer, err) || err != nil || !answer.Truncated {
				return
			}
			query.StartAfter = answer.Position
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
