package staging

import (
	"cmp"
	"slices"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// resolveSharedContent adds the lookups of the committed extents that the operation would make current.
func (c *confirmation) resolveSharedContent() {
	requiredVersions, isResolved := map[string]uint64{}, map[history.Query]bool{}
	for _, condition := range c.operation.Conditions {
		if condition.Kind == history.ConditionVersion || condition.Kind == history.ConditionSourceVersion {
			requiredVersions[condition.Path] = condition.Version
		}
	}
	for _, query := range findCopySources(c.operation.Changes) {
		if !isResolved[query] {
			isResolved[query] = true
			c.resolveSource(query, requiredVersions[query.Path])
		}
	}
	for i := range c.operation.Changes {
		switch change := &c.operation.Changes[i]; change.Kind {
		case history.ChangeCompleteUpload:
			c.resolveParts(change, 0)
		case history.ChangeCopyVersion:
			c.addLookup(makePastQuery(change.Source, change.Version), c.addFile)
		case history.ChangeRestore:
			c.addLookup(makePastQuery(change.Path, change.Version), c.addFile)
		case history.ChangeRestorePrefix:
			c.resolveRestoredPrefix(change)
		default:
		}
	}
}

// resolveTargets adds the lookups of the extents that the operation's copies and restored prefixes made current at version.
// The confirmation before the last attempt has covered its other changes.
func (c *confirmation) resolveTargets(version uint64) {
	c.request.Staged = nil
	for _, change := range c.operation.Changes {
		switch change.Kind {
		case history.ChangeCopy, history.ChangeWriteRanges, history.ChangeRename:
			// A later change of the operation may have renamed the copy.
			c.addLookup(makePastQuery(change.Path, version), c.addFile)
		case history.ChangeCopyPart:
			change.Parts = []history.CompletedPart{{Number: change.PartNumber}}
			c.resolveParts(&change, change.PartNumber-1)
		case history.ChangeRestorePrefix:
			// Each restored file has a new version, so the listing now shows it as changed.
			c.resolveRestoredPrefix(&change)
		default:
		}
	}
}

// addFile adds the extents of a file that may be absent.
func (c *confirmation) addFile(answer *history.Answer) {
	if answer.Status == history.StatusOK {
		c.request.Shared = append(c.request.Shared, answer.File.Extents...)
	}
}

func makePastQuery(path string, version uint64) history.Query {
	return history.Query{Kind: history.QueryFile, Path: path, AtVersion: true, Version: version}
}

// findCopySources returns a query for each file that the changes copy. It follows each source back through earlier renames.
// It omits those that the operation itself has put or copied, because their content is confirmed with that change.
func findCopySources(changes []history.Change) (sources []history.Query) {
	// origins has each path that an earlier change wrote, with the path that its file had before the operation, or "".
	origins := map[string]string{}
	for _, change := range changes {
		origin, isWritten := origins[change.Source]
		if !isWritten {
			origin = change.Source
		}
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
		case history.ChangeCopy, history.ChangeWriteRanges:
			if origin != "" && change.SharesContent() {
				sources = append(sources, history.Query{Kind: history.QueryFile, Path: origin})
			}
			origins[change.Path] = ""
		default:
			origins[change.Path] = ""
		}
	}
	return sources
}

// resolveSource adds a condition, because a rename could put unconfirmed content at the source before the commit.
// Any other write to it confirms its own content, and must not fail the condition: a copy of a busy file would never commit.
// requiredVersion, unless it is 0, is the version that a condition of the caller requires of the source.
func (c *confirmation) resolveSource(query history.Query, requiredVersion uint64) {
	// An earlier attempt without the condition may still apply, also after a rename that follows this lookup.
	c.hasNewSource = c.hasNewSource || c.write.hasUnguardedAttempt
	c.addLookup(query, func(answer *history.Answer) {
		condition := history.Condition{Kind: history.ConditionNotRenamedOnto, Path: query.Path}
		if answer.Status == history.StatusOK {
			condition.Version = answer.File.Version
		}
		c.hasNewSource = c.hasNewSource || answer.Status != history.StatusOK || condition.Version > c.write.decided.Version
		if requiredVersion == 0 || requiredVersion != condition.Version {
			c.operation.Conditions = append(c.operation.Conditions, condition)
		}
		if change := c.findOnlyRangeWrite(); change != nil && answer.Status == history.StatusOK {
			// A range that the write replaces may be lost.
			c.request.Shared = append(c.request.Shared, change.ListKeptExtents(answer.File)...)
		} else {
			c.addFile(answer)
		}
	})
}

// findOnlyRangeWrite returns the operation's ChangeWriteRanges, if no other change shares content.
func (c *confirmation) findOnlyRangeWrite() (found *history.Change) {
	for index := range c.operation.Changes {
		if change := &c.operation.Changes[index]; change.SharesContent() {
			if found != nil || change.Kind != history.ChangeWriteRanges {
				return nil
			}
			found = change
		}
	}
	return found
}

// resolveParts needs no condition: a part that is replaced meanwhile is confirmed by the write that replaces it.
// A list that is not in ascending order fails the operation.
func (c *confirmation) resolveParts(change *history.Change, afterPart uint32) {
	query := history.Query{Kind: history.QueryParts, Path: change.Path, Upload: change.Upload, WithExtents: true, AfterPart: afterPart}
	c.addLookup(query, func(answer *history.Answer) {
		for _, part := range answer.Parts {
			if _, isListed := slices.BinarySearchFunc(change.Parts, part.Number, comparePartNumber); isListed {
				c.request.Shared = append(c.request.Shared, part.File.Extents...)
			}
		}
		if answer.Status == history.StatusNoSuchUpload {
			c.resolveCompletedFile(change)
		} else if answer.Truncated {
			c.resolveParts(change, answer.Parts[len(answer.Parts)-1].Number)
		}
	})
}

func comparePartNumber(part history.CompletedPart, number uint32) int {
	return cmp.Compare(part.Number, number)
}

// resolveCompletedFile applies to an upload that is gone. An earlier attempt may have completed it, and this one would
// return its result. If the path has another file by now, the log has the version of the completed one.
func (c *confirmation) resolveCompletedFile(change *history.Change) {
	c.addLookup(history.Query{Kind: history.QueryFile, Path: change.Path}, func(answer *history.Answer) {
		if hasCompletedFile(answer, change) {
			c.addFile(answer)
		} else {
			c.searchCompletion(change, c.write.decided.Version+1, answer.Version)
		}
	})
}

func hasCompletedFile(answer *history.Answer, change *history.Change) bool {
	return answer.Status == history.StatusOK && answer.File.ETag == history.GetMultipartETag(change.Parts)
}

// searchCompletion adds the file that a batch from firstVersion to lastVersion has made of the upload of change.
// Without that file, no further attempt is made.
func (c *confirmation) searchCompletion(change *history.Change, firstVersion, lastVersion uint64) {
	if firstVersion > lastVersion {
		c.endConfirmation(0, StatusError(history.StatusNoSuchUpload))
		return
	}
	c.addLookup(history.Query{Kind: history.QueryLog, AtVersion: true, Version: firstVersion}, func(page *history.Answer) {
		index := slices.IndexFunc(page.Log, func(entry history.LogEntry) bool { return hasCompletion(&entry, change) })
		switch {
		case index >= 0:
			c.addLookup(makePastQuery(change.Path, page.Log[index].Batch.Version), func(answer *history.Answer) {
				if !hasCompletedFile(answer, change) {
					c.endConfirmation(0, StatusError(history.StatusNoSuchUpload))
				}
				c.addFile(answer)
			})
		case page.Truncated:
			c.searchCompletion(change, page.Log[len(page.Log)-1].Batch.Version+1, lastVersion)
		default:
			c.endConfirmation(0, StatusError(history.StatusNoSuchUpload))
		}
	})
}

// hasCompletion reports whether the batch of entry has completed the upload of change.
func hasCompletion(entry *history.LogEntry, change *history.Change) bool {
	completesUpload := func(logged history.Change) bool {
		return logged.Kind == history.ChangeCompleteUpload && logged.Path == change.Path && logged.Upload == change.Upload
	}
	for index, result := range entry.Results {
		isApplied := result.Status == history.StatusOK && !result.Duplicate
		if isApplied && slices.ContainsFunc(entry.Batch.Operations[index].Changes, completesUpload) {
			return true
		}
	}
	return false
}

// prefixRestore merges two listings of a prefix, to find each file that has been replaced or deleted since a version.
type prefixRestore struct {
	*confirmation
	past, current listing
	changedCount  int
}

// listing has the unread entries of its last page.
type listing struct {
	query      history.Query
	entries    []history.Entry
	isLastPage bool
}

func (l *listing) needsPage() bool { return len(l.entries) == 0 && !l.isLastPage }

func (c *confirmation) resolveRestoredPrefix(change *history.Change) {
	current := listing{query: history.Query{Kind: history.QueryList, Path: change.Path, WithoutAttributes: true}}
	r := &prefixRestore{confirmation: c, past: current, current: current}
	r.past.query.AtVersion, r.past.query.Version = true, change.Version
	c.hasListedPrefix = true
	r.mergeListings()
}

// mergeListings continues until it needs another page, or the past listing ends.
func (r *prefixRestore) mergeListings() {
	for len(r.past.entries) > 0 && !r.current.needsPage() {
		past, current := &r.past.entries[0], r.current.entries
		if len(current) > 0 && current[0].Path < past.Path {
			r.current.entries = current[1:]
			continue
		}
		if len(current) == 0 || current[0].Path != past.Path || current[0].File.Version != past.File.Version {
			r.changedCount++
			r.addLookup(makePastQuery(past.Path, r.past.query.Version), r.addFile)
		}
		r.past.entries = r.past.entries[1:]
	}
	switch {
	case r.changedCount > history.MaxChangedFiles:
		r.endConfirmation(0, StatusError(history.StatusTooManyFiles))
	case r.past.needsPage():
		r.readPage(&r.past)
	case len(r.past.entries) > 0:
		r.readPage(&r.current)
	}
}

func (r *prefixRestore) readPage(l *listing) {
	r.addLookup(l.query, func(answer *history.Answer) {
		l.entries, l.isLastPage = answer.Entries, !answer.Truncated
		if answer.Truncated {
			l.query.StartAfter = answer.Entries[len(answer.Entries)-1].Path
		}
		r.mergeListings()
	})
}
