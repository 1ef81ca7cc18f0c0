//go:build linux

package mount

import (
	"context"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// maxDirectoryRenames bounds volume.directoryRenames.
const maxDirectoryRenames = 256

// directoryRename is one that this mount has committed at version. Both paths end with a slash.
type directoryRename struct {
	source, target string
	version        uint64
}

// recordDirectoryRename needs the mutex.
func (v *volume) recordDirectoryRename(committed directoryRename) {
	kept := v.directoryRenames[max(len(v.directoryRenames)+1-maxDirectoryRenames, 0):]
	v.directoryRenames = append(slices.Clip(kept), committed)
}

// findEarlierPath undoes this mount's renames of directories since version. The caller holds the mutex.
func (v *volume) findEarlierPath(path string, version uint64) string {
	for _, renamed := range slices.Backward(v.directoryRenames) {
		if remainder, isMoved := strings.CutPrefix(path, renamed.target); isMoved && renamed.version > version {
			path = renamed.source + remainder
		}
	}
	return path
}

// readMovedVersions follows baseTable.renamePrefix, which cannot know whether a base was current. After a failure, none counts as such.
func (f *fileSystem) readMovedVersions(ctx context.Context, v *volume, renamed directoryRename, userID uint32) {
	query := history.Query{Kind: history.QueryList, Path: renamed.target, WithoutAttributes: true}
	for isTruncated := true; isTruncated; {
		result, err := v.ReadQuorum(ctx, coordinator.ReadOptions{Query: query})
		if err != nil {
			return
		}
		f.runLocked(func() {
			for i := range result.Answer.Entries {
				moved := &result.Answer.Entries[i]
				if sourcePath := renamed.source + moved.Path[len(renamed.target):]; len(v.bases.getBases(sourcePath)) > 0 {
					v.bases.recordMovedVersion(sourcePath, userID, stamp{moved.File.ID, moved.File.ContentVersion})
				}
				query.StartAfter = moved.Path
			}
		})
		isTruncated = result.Answer.Truncated
	}
}
