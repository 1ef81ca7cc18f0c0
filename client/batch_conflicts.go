package client

import (
	"crypto/rand"
	"slices"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// forceConflictChecks returns equivalent changes in which no path that is written twice starts with the file's current content.
// Members check only the first write of each path, and excuse it if its result equals the concurrent write's.
// That exception is right only for the path's final result.
func forceConflictChecks(changes []history.Change) []history.Change {
	checked := history.Operation{Changes: insertConflictChecks(changes)}
	// The other half is for the conditions. A smaller batch keeps its renames for the log.
	if len(checked.Changes) <= history.MaxChanges && checked.GetEncodedSize() <= history.MaxBatchBytes/2 {
		return checked.Changes
	}
	return insertConflictChecks(foldRenames(changes))
}

// foldRenames turns a put or copy, and the rename of its file, into one of the target and a deletion, which need no inserted change.
// It requires that no other change names either path. The puts keep their order, which is that of their payloads.
func foldRenames(changes []history.Change) []history.Change {
	useCounts, putIndexes := map[string]int{}, map[string]int{}
	for index := range changes {
		useCounts[changes[index].Path]++
		useCounts[changes[index].Source]++
	}
	folded := slices.Clone(changes)
	for index, change := range changes {
		if change.Kind == history.ChangePut || change.Kind == history.ChangeCopy {
			putIndexes[change.Path] = index
		}
		putIndex, hasPut := putIndexes[change.Source]
		if change.Kind == history.ChangeRename && hasPut && useCounts[change.Source] == 2 && useCounts[change.Path] == 1 {
			folded[putIndex].Path = change.Path
			folded[index] = history.Change{Kind: history.ChangeDelete, Path: change.Source, IgnoreAbsent: true}
		}
	}
	return folded
}

func insertConflictChecks(changes []history.Change) []history.Change {
	lastWrite := make(map[string]int, len(changes))
	isResultRead := make([]bool, len(changes))
	for index := range changes {
		change := &changes[index]
		if writeIndex, hasWrite := lastWrite[change.Source]; hasWrite {
			isResultRead[writeIndex] = true
		}
		lastWrite[change.Path] = index
		if change.Kind == history.ChangeRename {
			lastWrite[change.Source] = index
		}
	}
	checked, isWritten := make([]history.Change, 0, len(changes)), map[string]bool{}
	for index, change := range changes {
		if path := change.Path; lastWrite[path] > index && !isWritten[path] && change.Kind != history.ChangeDelete {
			switch {
			case change.Source != path:
				checked = append(checked, history.Change{Kind: history.ChangeDelete, Path: path, IgnoreAbsent: true})
			case change.Kind == history.ChangeRename: // It deletes its source first.
			case change.ReplaceAttributes || !isResultRead[index]:
				// No later change sees these attributes.
				attributes := []history.Attribute{{Key: rand.Text()}}
				checked = append(checked, history.Change{
					Kind: history.ChangeCopy, Source: path, Path: path, ReplaceAttributes: true, Attributes: attributes,
				})
			default:
				continue // This copy has no effect, and a later change also requires the file to exist.
			}
		}
		checked = append(checked, change)
		if lastWrite[change.Path] > index {
			isWritten[change.Path] = true
		}
		if change.Kind == history.ChangeRename {
			isWritten[change.Source] = true
		}
	}
	return checked
}
