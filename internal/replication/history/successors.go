package history

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// An earlier version has up to two *successors*: the current file of its path, and the file that it has become through overwrites
// and renames. If that one was deleted, the path's next file takes its role, because an editor saves by renaming a file to a backup,
// writing a new one, and deleting the backup.

// maxFollowedRenames bounds the search of a prune. With more, it keeps the file, and the collector decides.
const maxFollowedRenames = 16

// renameFollower finds successors in one state.
type renameFollower struct {
	reader kv.Reader
	keys   keyBuilder
	// destinations has the result for each rename that was followed, so a search takes one step for each.
	destinations map[departure]string
	// followedCount counts those renames. Beyond a limit that is not 0, each result is invalid.
	followedCount, limit int
}

func newRenameFollower(reader kv.Reader, keys keyBuilder, limit int) *renameFollower {
	return &renameFollower{reader: reader, keys: keys, destinations: map[departure]string{}, limit: limit}
}

func (f *renameFollower) isExhausted() bool { return f.limit != 0 && f.followedCount > f.limit }

// findDestination returns the path of the current file that has come from path since position, or "" if there is none.
func (f *renameFollower) findDestination(path string, position renamePosition) string {
	if rename, isRenamed := findDeparture(f.reader, f.keys, path, position); isRenamed {
		return f.followRename(rename)
	}
	if f.reader.Get(f.keys.makeFileKey(path)) == nil {
		return ""
	}
	return path
}

func (f *renameFollower) followRename(rename departure) string {
	destination, isKnown := f.destinations[rename]
	if isKnown {
		return destination
	}
	if f.followedCount++; f.isExhausted() {
		return rename.target
	}
	if destination = f.findDestination(rename.target, rename.position.getNext()); destination == "" {
		destination = f.findDestination(rename.source, rename.position.getNext())
	}
	f.destinations[rename] = destination
	return destination
}

// hasRenamedSuccessor reports whether the file that version superseded at path, which is absent, may have become one with other content.
// One with the same content needs no earlier version, and is superseded itself before that content is released.
func (a *applier) hasRenamedSuccessor(path string, version uint64) bool {
	if a.state.Renames.RenameCount == 0 {
		return false
	}
	follower := newRenameFollower(a.effects.Writes, a.keys, maxFollowedRenames)
	destination := follower.findDestination(path, renamePosition{version: version})
	a.work += scannedPathWork * (1 + 2*follower.followedCount)
	return follower.isExhausted() ||
		(destination != "" && !slices.Equal(a.getFile(destination).Extents, a.mustGetOldFile(path, version).Extents))
}
