package engine

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// parallelLookupCount is the number of files whose extents a confirmation reads at a time.
const parallelLookupCount = 16

// findCopySources returns a query for each file that the changes copy. It follows each source back through earlier renames.
// It omits those that the operation itself has put or copied, because their content is confirmed with that change.
func findCopySources(changes []history.Change) (sources []history.Query) {
	// origins has each path that an earlier change wrote, with the path that its file had before the operation, or "".
	origins := map[string]string{}
	findOrigin := func(path string) string {
		if origin, isWritten := origins[path]; isWritten {
			return origin
		}
		return path
	}
	for _, change := range changes {
		origin := findOrigin(change.Source)
		switch change.Kind {
		case history.ChangeRename:
			origins[change.Source] = ""
			origins[change.Path] = origin
		case history.ChangeCopyPart:
			query := history.Query{Kind: history.QueryFile, Path: origin, HasRange: true, Offset: change.Offset, Length: change.Length}
			if change.Length == history.ToEnd {
				query.Length = history.MaxFileSize
			}
			sources = append(sources, query)
		case history.ChangeCopy:
			if origin != "" {
				sources = append(sources, history.Query{Kind: history.QueryFile, Path: origin})
			}
			origins[change.Path] = ""
		default:
			origins[change.Path] = ""
		}
	}
	return sources
}

// resolveSharedContent returns the committed extents that the operation would make current. It adds conditions to submitted.
func (n *contentConfirmation) resolveSharedContent(ctx context.Context, submitted *history.Operation) ([]history.Extent, error) {
	extents, err := n.resolveSources(ctx, submitted)
	for i := 0; i < len(n.operation.Changes) && err == nil; i++ {
		var resolved []history.Extent
		switch change := &n.operation.Changes[i]; change.Kind {
		case history.ChangeCompleteUpload:
			resolved, err = n.resolveParts(ctx, change)
		case history.ChangeRestore:
			resolved, err = n.readExtents(ctx, makePastQuery(change.Path, change.Version))
		case history.ChangeRestorePrefix:
			resolved, err = n.resolveRestoredPrefix(ctx, change)
		default:
		}
		extents = append(extents, resolved...)
	}
	return extents, err
}

// resolveSources adds one condition for each source, because a rename could put unconfirmed content there before the commit.
// Any other write to a source confirms its own content, and must not fail the condition: a copy of a busy file would never commit.
func (n *contentConfirmation) resolveSources(ctx context.Context, submitted *history.Operation) ([]history.Extent, error) {
	queries := findCopySources(n.operation.Changes)
	files, err := n.readFiles(ctx, queries)
	if err != nil {
		return nil, err
	}
	submitted.Conditions = slices.Clone(n.operation.Conditions)
	for i, file := range files {
		condition := history.Condition{Kind: history.ConditionNotRenamedOnto, Path: queries[i].Path, Version: file.Version}
		submitted.Conditions = append(submitted.Conditions, condition)
	}
	if err := submitted.Validate(); err != nil {
		return nil, MakeInvalidError("%v", err)
	}
	return collectExtents(files), nil
}

// resolveParts needs no condition: a part that is replaced meanwhile is confirmed by the write that replaces it.
func (n *contentConfirmation) resolveParts(ctx context.Context, change *history.Change) (extents []history.Extent, err error) {
	isListed := make(map[uint32]bool, len(change.Parts))
	for _, part := range change.Parts {
		isListed[part.Number] = true
	}
	query := history.Query{Kind: history.QueryParts, Path: change.Path, Upload: change.Upload, WithExtents: true}
	for {
		answer, err := n.readAnswer(ctx, query)
		if err != nil {
			return nil, err
		}
		if answer.Status == history.StatusNoSuchUpload {
			// An earlier attempt may have completed the upload, and this one would return its result.
			return n.readExtents(ctx, history.Query{Kind: history.QueryFile, Path: change.Path})
		}
		for _, part := range answer.Parts {
			if isListed[part.Number] {
				extents = append(extents, part.File.Extents...)
			}
			query.AfterPart = part.Number
		}
		if !answer.Truncated {
			return extents, nil
		}
	}
}

// resolveRestoredPrefix returns the extents of each file with the prefix that has been replaced or deleted since the version.
func (n *contentConfirmation) resolveRestoredPrefix(ctx context.Context, change *history.Change) ([]history.Extent, error) {
	current := entryCursor{confirmation: n, query: history.Query{Kind: history.QueryList, Path: change.Path, WithoutAttributes: true}}
	past := current
	past.query.AtVersion, past.query.Version = true, change.Version
	var queries []history.Query
	for path := ""; len(queries) <= history.MaxChangedFiles; {
		pastEntry, err := past.seekEntry(ctx, path)
		if err != nil {
			return nil, err
		}
		if pastEntry == nil {
			return n.readExtents(ctx, queries...)
		}
		currentEntry, err := current.seekEntry(ctx, pastEntry.Path)
		if err != nil {
			return nil, err
		}
		if currentEntry == nil || currentEntry.Path != pastEntry.Path || currentEntry.File.Version != pastEntry.File.Version {
			queries = append(queries, makePastQuery(pastEntry.Path, change.Version))
		}
		path = pastEntry.Path + "\x00"
	}
	return nil, ErrTooManyFiles
}

func makePastQuery(path string, version uint64) history.Query {
	return history.Query{Kind: history.QueryFile, Path: path, AtVersion: true, Version: version}
}

// entryCursor reads a listing page by page.
type entryCursor struct {
	confirmation *contentConfirmation
	query        history.Query
	entries      []history.Entry
	isLastPage   bool
}

// seekEntry advances to the first entry whose path is at least path, and returns it, or nil.
func (c *entryCursor) seekEntry(ctx context.Context, path string) (*history.Entry, error) {
	for {
		for ; len(c.entries) > 0; c.entries = c.entries[1:] {
			if c.entries[0].Path >= path {
				return &c.entries[0], nil
			}
			c.query.StartAfter = c.entries[0].Path
		}
		if c.isLastPage {
			return nil, nil
		}
		answer, err := c.confirmation.readAnswer(ctx, c.query)
		if err == nil {
			err = ConvertStatus(answer.Status)
		}
		if err != nil {
			return nil, err
		}
		c.entries, c.isLastPage = answer.Entries, !answer.Truncated
	}
}

// readFiles returns the file of each query. That of an absent path is zero.
func (n *contentConfirmation) readFiles(ctx context.Context, queries []history.Query) ([]history.File, error) {
	files := make([]history.File, len(queries))
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(parallelLookupCount)
	for i, query := range queries {
		workers.Go(func() error {
			answer, err := n.readAnswer(ctx, query)
			if err != nil || answer.Status == history.StatusNotFound {
				return err
			}
			if answer.Status == history.StatusOK {
				files[i] = history.File{Version: answer.File.Version, Extents: answer.File.Extents}
			}
			return ConvertStatus(answer.Status)
		})
	}
	return files, workers.Wait()
}

func (n *contentConfirmation) readExtents(ctx context.Context, queries ...history.Query) ([]history.Extent, error) {
	files, err := n.readFiles(ctx, queries)
	return collectExtents(files), err
}

func collectExtents(files []history.File) (extents []history.Extent) {
	for _, file := range files {
		extents = append(extents, file.Extents...)
	}
	return extents
}
