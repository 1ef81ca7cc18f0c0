package api

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// Each delta for a node has the disks of all its peers, and mostly only their positions have changed.
// So a heartbeat names the rest by a digest, and the reply omits that if it is current.

// HashDisks covers everything but the positions. It is never 0.
func HashDisks(disks map[cluster.NodeID]DiskPosition) (digest uint64) {
	var buffer [7 * 8]byte
	for id, disk := range disks {
		isFirstDisk := uint64(0)
		if disk.IsFirstDisk {
			isFirstDisk = 1
		}
		fields := [...]uint64{uint64(id), disk.DiskID, disk.Incarnation, disk.Serial, isFirstDisk, disk.LostStateSerial, disk.RefutedIncarnation}
		for index, field := range fields {
			binary.LittleEndian.PutUint64(buffer[8*index:], field)
		}
		digest ^= xxh3.Hash(buffer[:])
	}
	return digest | 1
}

// OmitKnownDisks replaces Disks by DiskPositions if knownDigest is their HashDisks.
func (d *NodeDelta) OmitKnownDisks(knownDigest uint64) {
	if len(d.Disks) == 0 || HashDisks(d.Disks) != knownDigest {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(d.Disks)) {
		d.DiskPositions = append(d.DiskPositions, d.Disks[id].Position)
	}
	d.Disks = nil
}

// restoreDisks reverses OmitKnownDisks. It takes the disks whose digest the request had.
func (d *NodeDelta) restoreDisks(known map[cluster.NodeID]DiskPosition) error {
	if d == nil || len(d.DiskPositions) == 0 {
		return nil
	}
	if len(d.DiskPositions) != len(known) {
		return NewError(ErrUnavailable, "the delta has %d disk positions, expected %d", len(d.DiskPositions), len(known))
	}
	d.Disks = make(map[cluster.NodeID]DiskPosition, len(known))
	for index, id := range slices.Sorted(maps.Keys(known)) {
		disk := known[id]
		disk.Position = d.DiskPositions[index]
		d.Disks[id] = disk
	}
	return nil
}

// getDisks returns an immutable map.
func (k *RecordKeeper) getDisks() map[cluster.NodeID]DiskPosition {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.record.Progress.Disks
}
