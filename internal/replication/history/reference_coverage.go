package history

import (
	"encoding/binary"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// GetStripeRange returns the stripes of the blob that the extent covers, as [first, end).
func (e *Extent) GetStripeRange() (first, end uint32) {
	return erasure.CountStripes(e.Offset+1) - 1, erasure.CountStripes(e.Offset + e.Length)
}

// LoadSnapshots returns the allocation's snapshots in order of name.
func LoadSnapshots(reader kv.Reader, allocation cluster.AllocationID) (snapshots []Snapshot) {
	for _, value := range kv.ScanPrefix(reader, keyBuilder{allocation}.makeSnapshotKey("")) {
		snapshots = append(snapshots, decodeSnapshot(value))
	}
	return snapshots
}

// FindSnapshot returns the name of the first of snapshots that keeps an earlier version from expiring, or "".
func (r *Reference) FindSnapshot(snapshots []Snapshot) string {
	if r.Kind != ReferenceSuperseded {
		return ""
	}
	supersedingVersion := binary.BigEndian.Uint64(r.Key[len(r.Key)-versionKeyLength:])
	for index := range snapshots {
		if snapshot := &snapshots[index]; r.Version <= snapshot.Version && snapshot.Version < supersedingVersion {
			return snapshot.Name
		}
	}
	return ""
}
