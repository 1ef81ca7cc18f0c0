package history

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// Each snapshot has a pin on its version. A prune releases no file that is visible at a pinned version. It indexes that file
// under the newest such pin, and expires it again when the pin ends. journal/snapshots.md has the alternatives.

// unpinnedFilesPerStep bounds the work between two checks of a prune's limit.
const unpinnedFilesPerStep = 16

// deletedPin is the pin of a deleted snapshot.
type deletedPin struct {
	version uint64
	// lastKey is the last index key that was removed. Without it, each step would scan the store's tombstones of all earlier ones.
	lastKey string
}

// Code implements codec.Value.
func (p *deletedPin) Code(c *codec.Codec) {
	codec.Uint(c, &p.version)
	c.String(&p.lastKey)
}

// makeNumberKey returns the key in kv.SpaceOld with tag and numbers.
func (k keyBuilder) makeNumberKey(tag byte, numbers ...uint64) []byte {
	key := append(kv.MakeKey(kv.SpaceOld, k.allocation, 1+len(numbers)*versionKeyLength), tag)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// parseNumberKey splits a key that starts with a result of makeNumberKey for two numbers.
func parseNumberKey(key []byte) (first, second uint64, remainder []byte) {
	numbers := key[kv.PrefixLength+1:]
	return binary.BigEndian.Uint64(numbers), binary.BigEndian.Uint64(numbers[versionKeyLength:]), numbers[2*versionKeyLength:]
}

// makePinPrefix inverts version, so that the newest pin sorts first.
func (k keyBuilder) makePinPrefix(version uint64) []byte { return k.makeNumberKey(tagPin, ^version) }

func (k keyBuilder) makePinKey(version, id uint64) []byte {
	return binary.BigEndian.AppendUint64(k.makePinPrefix(version), id)
}

func (k keyBuilder) makeDeletedPinKey(deletionVersion, id uint64) []byte {
	return k.makeNumberKey(tagDeletedPin, deletionVersion, id)
}

// findPin returns the snapshot ID of the newest pin from firstVersion to lastVersion, or 0.
func (s *SnapshotState) findPin(reader kv.Reader, keys keyBuilder, firstVersion, lastVersion uint64) uint64 {
	if s.Count+s.DeletedCount == 0 || firstVersion > s.HighestVersion {
		return 0
	}
	for key := range kv.ScanRange(reader, keys.makePinPrefix(lastVersion), kv.GetPrefixEnd(keys.makePinPrefix(firstVersion))) {
		_, id, _ := parseNumberKey(key)
		return id
	}
	return 0
}

// pinFile indexes file, which version superseded at path, if a pin needs it. It reports whether it did.
func (a *applier) pinFile(path string, version uint64, file *File) bool {
	id := a.state.Snapshots.findPin(a.effects.Writes, a.keys, file.Version, version-1)
	if id != 0 {
		a.setValue(append(a.keys.makeNumberKey(tagPinnedFile, id, version), path...), []byte{0})
		a.state.Snapshots.FileCount++
		a.work += scannedPathWork
	}
	return id != 0
}

// hasExpiredPin reports whether the horizon has reached the deletion of a snapshot that is still pinned.
func (s *State) hasExpiredPin() bool {
	return s.Snapshots.DeletedCount > 0 && s.Snapshots.FirstDeletionVersion <= s.Horizon
}

// findDeletedPin returns the first in order of deletion, or a nil key.
func (a *applier) findDeletedPin() (key []byte, pin deletedPin) {
	lower := a.keys.makeNumberKey(tagDeletedPin, a.state.Snapshots.FirstDeletionVersion)
	for key, value := range kv.ScanRange(a.effects.Writes, lower, kv.GetPrefixEnd(a.keys.makeNumberKey(tagDeletedPin))) {
		decodeStored(value, &pin)
		return bytes.Clone(key), pin
	}
	return nil, pin
}

// pruneExpiredPin ends the first deleted pin, and expires the next of its files.
func (a *applier) pruneExpiredPin(options *PruneOptions) {
	state := &a.state.Snapshots
	key, pin := a.findDeletedPin()
	if key == nil {
		a.failForAbsentKey("the pin of a snapshot that version %d deleted", state.FirstDeletionVersion)
	}
	_, id, _ := parseNumberKey(key)
	a.setValue(a.keys.makePinKey(pin.version, id), nil)
	indexKeys := a.listPinnedFiles(id, pin.lastKey)
	for _, indexKey := range indexKeys {
		_, version, path := parseNumberKey(indexKey)
		a.setValue(indexKey, nil)
		state.FileCount--
		a.expireOldFile(string(path), version, options)
		pin.lastKey = string(indexKey)
	}
	if len(indexKeys) == unpinnedFilesPerStep {
		a.setValue(key, codec.Encode(&pin))
		return
	}
	a.setValue(key, nil)
	state.DeletedCount--
	nextKey, _ := a.findDeletedPin()
	if state.FirstDeletionVersion = 0; nextKey != nil {
		state.FirstDeletionVersion, _, _ = parseNumberKey(nextKey)
	}
}

// listPinnedFiles returns the next index keys of the pin id after lastKey, which may be empty.
func (a *applier) listPinnedFiles(id uint64, lastKey string) (keys [][]byte) {
	a.work += iteratorWork
	prefix := a.keys.makeNumberKey(tagPinnedFile, id)
	for key := range kv.ScanRange(a.effects.Writes, []byte(cmp.Or(lastKey, string(prefix))), kv.GetPrefixEnd(prefix)) {
		if keys = append(keys, bytes.Clone(key)); len(keys) == unpinnedFilesPerStep {
			break
		}
	}
	return keys
}

// checkSnapshotCounts is the part of CheckCompleteness for snapshots. Without a pin, a prune would release a snapshot's files.
func checkSnapshotCounts(reader kv.Reader, keys keyBuilder, state *SnapshotState) error {
	if state.LastID == 0 {
		return nil
	}
	return cmp.Or(
		checkCount("snapshots", countKeys(reader, keys.makeSnapshotKey("")), int64(state.Count)),
		checkCount("pins", countKeys(reader, keys.makeNumberKey(tagPin)), int64(state.Count+state.DeletedCount)-countEndingPins(reader, keys)),
		checkCount("deleted pins", countKeys(reader, keys.makeNumberKey(tagDeletedPin)), int64(state.DeletedCount)),
		checkCount("index keys of pinned files", countKeys(reader, keys.makeNumberKey(tagPinnedFile)), int64(state.FileCount)),
	)
}

// countEndingPins counts the deleted pins whose files a prune has begun to expire.
func countEndingPins(reader kv.Reader, keys keyBuilder) (pinCount int64) {
	for _, value := range kv.ScanPrefix(reader, keys.makeNumberKey(tagDeletedPin)) {
		var pin deletedPin
		if decodeStored(value, &pin); pin.lastKey != "" {
			pinCount++
		}
	}
	return pinCount
}
