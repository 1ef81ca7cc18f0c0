//go:build linux

package tree

import (
	"slices"
	"strings"
)

// maxDirectoryRenames bounds Volume.directoryRenames.
const maxDirectoryRenames = 256

// DirectoryRename is one that this mount has committed at version. Both paths end with a slash.
type DirectoryRename struct {
	Source, Target string
	Version        uint64
}

// RecordDirectoryRename needs the mutex.
func (v *Volume) RecordDirectoryRename(committed DirectoryRename) {
	v.directoryRenameCount++
	kept := v.directoryRenames[max(len(v.directoryRenames)+1-maxDirectoryRenames, 0):]
	v.directoryRenames = append(slices.Clip(kept), committed)
}

// FindEarlierPath undoes this mount's renames of directories since version. The caller holds the mutex.
func (v *Volume) FindEarlierPath(path string, version uint64) string {
	for _, renamed := range slices.Backward(v.directoryRenames) {
		if remainder, isMoved := strings.CutPrefix(path, renamed.Target); isMoved && renamed.Version > version {
			path = renamed.Source + remainder
		}
	}
	return path
}
