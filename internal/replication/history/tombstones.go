package history

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// TombstoneLifetime is how long the conflict check still knows a deletion after its file is pruned.
const TombstoneLifetime = 30 * 24 * time.Hour

// A prune examines minSweptTombstones, and two more for each that it adds. So at most about half of all tombstones have expired.
const minSweptTombstones = 16

// tombstone replaces the last superseded file of a deleted path when that is pruned. Its key has only a hash of the path,
// so a prune always frees space. A collision can cause a conflict, but not hide one, because a later version replaces an earlier one.
type tombstone struct {
	version uint64
	// time is State.Time at the prune.
	time int64
}

// Code implements codec.Value.
func (t *tombstone) Code(c *codec.Codec) {
	codec.Uint(c, &t.version)
	codec.Int(c, &t.time)
}

func (k keyBuilder) makeTombstonePrefix() []byte {
	return append(kv.MakeKey(kv.SpaceOld, k.allocation, 1+versionKeyLength), tagTombstone)
}

func (k keyBuilder) makeTombstoneKey(path string) []byte {
	return binary.BigEndian.AppendUint64(k.makeTombstonePrefix(), xxh3.HashString(path))
}

// getTombstoneVersion returns 0 for a path without a tombstone.
func (a *applier) getTombstoneVersion(path string) uint64 {
	var stored tombstone
	if value := a.getValue(a.keys.makeTombstoneKey(path)); value != nil {
		decodeStored(value, &stored)
	}
	return stored.version
}

// mayBeDeletedAbove reports whether an absent path has lost a file above base, or whether the evidence of that may have expired.
func (a *applier) mayBeDeletedAbove(path string, base uint64) bool {
	if a.findSupersededFile(path, base) != nil {
		return true
	}
	return !a.isLegacy() && base < a.state.Horizon && (base < a.state.TombstoneHorizon || base < a.getTombstoneVersion(path))
}

// keepTombstone follows the prune of the file that version superseded at path.
func (a *applier) keepTombstone(path string, version uint64) {
	if !a.isLegacy() && version <= a.state.LastDeleteVersion && a.getValue(a.keys.makeFileKey(path)) == nil {
		kept := tombstone{version: max(version, a.getTombstoneVersion(path)), time: a.state.Time}
		a.setValue(a.keys.makeTombstoneKey(path), codec.Encode(&kept))
		a.newTombstoneCount++
	}
}

// sweepTombstones deletes the expired ones among a run of tombstones. The parent's hash selects the run, so the sweep needs no cursor.
// A wrong time can only raise State.TombstoneHorizon early, which refuses writes.
func (a *applier) sweepTombstones() {
	var expiredKeys [][]byte
	remainingCount := minSweptTombstones + 2*a.newTombstoneCount
	prefix, start := a.keys.makeTombstonePrefix(), a.keys.makeTombstoneKey(string(a.state.Head.Hash[:]))
	for _, bounds := range [][2][]byte{{start, kv.GetPrefixEnd(prefix)}, {prefix, start}} {
		for key, value := range kv.ScanRange(a.effects.Writes, bounds[0], bounds[1]) {
			if remainingCount--; remainingCount < 0 {
				break
			}
			var stored tombstone
			if decodeStored(value, &stored); a.state.Time-stored.time > int64(TombstoneLifetime) {
				expiredKeys = append(expiredKeys, bytes.Clone(key))
				a.state.TombstoneHorizon = max(a.state.TombstoneHorizon, stored.version)
			}
		}
	}
	for _, key := range expiredKeys {
		a.setValue(key, nil)
	}
	a.newTombstoneCount, a.work = 0, a.work+iteratorWork
}
