//go:build linux

package mount

import (
	"slices"
	"strings"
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

// findPreviousPath undoes only the last rename that has moved path. The caller holds the mutex.
func (v *volume) findPreviousPath(path string) (previous string, isMoved bool) {
	for _, renamed := range slices.Backward(v.directoryRenames) {
		if remainder, isMoved := strings.CutPrefix(path, renamed.target); isMoved {
			return renamed.source + remainder, true
		}
	}
	return "", false
}
