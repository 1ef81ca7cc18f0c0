package kv

import (
	"bytes"
	"iter"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// Space is the first byte of a key. The allocation's ID follows it, except in SpaceNode.
type Space byte

// Lower-case spaces are replicated: all members have the same keys at the same
// committed version. Upper-case spaces are local to a node.
const (
	SpaceBlob    Space = 'b' // reference counts and abort records of blobs
	SpaceFile    Space = 'f' // the current file of each path
	SpaceHistory Space = 'h' // batch records by version; those above the committed version are the local tail
	SpaceOld     Space = 'o' // superseded files: the undo records and tombstones
	SpaceUpload  Space = 'u' // multipart uploads and their parts

	SpaceCollection Space = 'C' // ages of versions, and progress of the collector
	SpaceFragment   Space = 'F' // fragments by blob, stripe and slot
	SpaceMissing    Space = 'M' // committed blobs of which this node lacks fragments
	SpaceNode       Space = 'N' // state of the node itself
	SpaceReplica    Space = 'R' // one header for each replica
	SpaceStaged     Space = 'S' // staged blobs that no committed batch names
)

// ReplicatedSpaces lists, in key order, the spaces that a state transfer copies.
var ReplicatedSpaces = []Space{SpaceBlob, SpaceFile, SpaceHistory, SpaceOld, SpaceUpload}

// IsFragmentKey reports whether key is in SpaceFragment.
func IsFragmentKey(key []byte) bool {
	return len(key) > 0 && Space(key[0]) == SpaceFragment
}

// PrefixLength is the length of the key that MakeKey returns.
const PrefixLength = 1 + cluster.AllocationKeyLength

// MakeKey returns the prefix of the allocation's keys in space, with capacity for suffixLength more bytes.
func MakeKey(space Space, allocation cluster.AllocationID, suffixLength int) []byte {
	return allocation.AppendKey(append(make([]byte, 0, PrefixLength+suffixLength), byte(space)))
}

// GetPrefixEnd returns the lowest key above all keys that start with prefix.
// prefix must have a byte below 0xff, as every Space is.
func GetPrefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// ScanRange iterates over the keys and values in [lower, upper). Both are valid for one step.
func ScanRange(reader Reader, lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		iterator := reader.NewIterator(lower, upper)
		defer iterator.Close()
		valid := iterator.SeekGE(lower)
		for valid && yield(iterator.Key(), iterator.Value()) {
			valid = iterator.Next()
		}
	}
}

// ScanPrefix is ScanRange over the keys that start with prefix.
func ScanPrefix(reader Reader, prefix []byte) iter.Seq2[[]byte, []byte] {
	return ScanRange(reader, prefix, GetPrefixEnd(prefix))
}
