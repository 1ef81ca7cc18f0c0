package history

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// FindKeptPath reports whether path has a kept file outside pins that a version up to lastVersion superseded.
// The result describes only the first.
func FindKeptPath(reader kv.Reader, allocation cluster.AllocationID, path string, lastVersion uint64, pins FilePins) (KeptPath, bool) {
	keys := keyBuilder{allocation}
	key := findUnpinnedKeptKey(reader, keys, path, pins)
	if key == nil || parseSupersedingVersion(key) > lastVersion {
		return KeptPath{}, false
	}
	return KeptPath{Path: path, LastVersion: parseSupersedingVersion(key) - 1, Current: loadCurrentFile(reader, keys, path)}, true
}

func loadCurrentFile(reader kv.Reader, keys keyBuilder, path string) *File {
	return resolveCopies(reader, keys, decodeFile(reader.Get(keys.makeFileKey(path))))
}
