package history

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// FindPrunableVersion returns the highest version in [after, last] up to which each superseded path has no current file, or one
// that isReplicated accepts. version is the one that superseded the path. The versions must be committed and above the horizon.
func FindPrunableVersion(
	reader kv.Reader, allocation cluster.AllocationID, after, last uint64, isReplicated func(version uint64, current *File) bool,
) uint64 {
	keys := keyBuilder{allocation}
	for version := after + 1; version <= last; version++ {
		for _, path := range listSupersededPaths(reader, keys, version) {
			if current := decodeFileHeader(reader.Get(keys.makeFileKey(path))); current != nil && !isReplicated(version, current) {
				return version - 1
			}
		}
	}
	return last
}
