package replica

import (
	"bytes"
	"iter"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// StateTransferPage is a result of StateTransfer.ReadPage. It has all keys above After, up to its last entry, or to the end if IsLast.
type StateTransferPage struct {
	After   []byte
	Entries []kv.Mutation
	IsLast  bool
}

// MeasureDifferences returns the size of the entries that reader lacks, and of its keys in the page's range that the page lacks.
func (p *StateTransferPage) MeasureDifferences(reader kv.Reader, allocation cluster.AllocationID) (changedBytes, deletedBytes int64) {
	for change := range p.scanDifferences(reader, allocation, false) {
		if change.Value == nil {
			deletedBytes += int64(len(change.Key))
		} else {
			changedBytes += int64(len(change.Key) + len(change.Value))
		}
	}
	return changedBytes, deletedBytes
}

// countChangedBytes is the first result of MeasureDifferences, in a time that does not depend on the second.
func (p *StateTransferPage) countChangedBytes(reader kv.Reader) (byteCount int64) {
	for _, entry := range p.Entries {
		if !bytes.Equal(reader.Get(entry.Key), entry.Value) {
			byteCount += int64(len(entry.Key) + len(entry.Value))
		}
	}
	return byteCount
}

// scanDifferences iterates in key order over the mutations that make reader equal to the page, or only its batch records.
func (p *StateTransferPage) scanDifferences(reader kv.Reader, allocation cluster.AllocationID, onlyRecords bool) iter.Seq[kv.Mutation] {
	return func(yield func(kv.Mutation) bool) {
		entries := p.Entries
		for key, value := range p.scanRange(reader, allocation, onlyRecords) {
			for ; len(entries) > 0 && bytes.Compare(entries[0].Key, key) < 0; entries = entries[1:] {
				if !yield(entries[0]) {
					return
				}
			}
			var change kv.Mutation
			if len(entries) > 0 && bytes.Equal(entries[0].Key, key) {
				change, entries = entries[0], entries[1:]
			} else {
				change.Key = bytes.Clone(key)
			}
			if !bytes.Equal(change.Value, value) && !yield(change) {
				return
			}
		}
		slices.Values(entries)(yield)
	}
}

// scanRange iterates over the keys that reader has in the page's range.
func (p *StateTransferPage) scanRange(reader kv.Reader, allocation cluster.AllocationID, onlyRecords bool) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, space := range kv.ReplicatedSpaces {
			lower := kv.MakeKey(space, allocation, 0)
			upper := kv.GetPrefixEnd(lower)
			if bytes.Compare(p.After, lower) >= 0 {
				lower = append(bytes.Clone(p.After), 0)
			}
			if !p.IsLast && bytes.Compare(p.Entries[len(p.Entries)-1].Key, upper) < 0 {
				upper = append(bytes.Clone(p.Entries[len(p.Entries)-1].Key), 0)
			}
			if bytes.Compare(lower, upper) >= 0 || (onlyRecords && space != kv.SpaceHistory) {
				continue
			}
			for key, value := range kv.ScanRange(reader, lower, upper) {
				if !yield(key, value) {
					return
				}
			}
		}
	}
}

// skipTo reduces the page to the range above key, which must be that of a deletion.
func (p *StateTransferPage) skipTo(key []byte) {
	index, _ := slices.BinarySearchFunc(p.Entries, key, func(entry kv.Mutation, key []byte) int { return bytes.Compare(entry.Key, key) })
	p.After, p.Entries = key, p.Entries[index:]
}
