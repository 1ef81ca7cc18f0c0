package history

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// FindKeptPath reports whether path has a kept file that a version up to lastVersion superseded. The result describes only the first.
func FindKeptPath(reader kv.Reader, allocation cluster.AllocationID, path string, lastVersion uint64) (KeptPath, bool) {
	keys := keyBuilder{allocation}
	key := findKeptKey(reader, keys, path, 0)
	if key == nil || parseSupersedingVersion(key) > lastVersion {
		return KeptPath{}, false
	}
	kept := newSuccessorFinder(reader, allocation).findSuccessor(path)
	kept.LastVersion = parseSupersedingVersion(key) - 1
	return kept, true
}
