package history

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// Each snapshot has a pin on its version. A prune releases no file that is visible at a pinned version. It indexes that file
// under the newest such pin, and expires it again when the pin ends. journal/snapshots.md has the alternatives.

// unpinnedFilesPerStep bounds the work between two checks of a prune's limit.
const unpinnedFilesPerStep = 16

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

// findFirstKey returns the first key with tag from firstNumber on, and its value. Both are nil if there is none.
func (a *applier) findFirstKey(tag byte, firstNumber uint64) (key, value []byte) {
	a.work += scannedPathWork
	for key, value := range kv.ScanRange(a.effects.Writes, a.keys.makeNumberKey(tag, firstNumber), a.keys.makeNumberKey(tag+1)) {
		return bytes.Clone(key), bytes.Clone(value)
	}
	return nil, nil
}

// endExpiredPin removes the first deleted pin. Its files expire only after the horizon has reached the prune's target,
// so that they do not pass through each of many snapshots that were deleted together.
func (a *applier) endExpiredPin() {
	state := &a.state.Snapshots
	key, value := a.findFirstKey(tagDeletedPin, state.FirstDeletionVersion)
	if key == nil {
		a.failForAbsentKey("the pin of a snapshot that version %d deleted", state.FirstDeletionVersion)
	}
	deletionVersion, id, _ := parseNumberKey(key)
	a.setValue(key, nil)
	a.setValue(a.keys.makePinKey(binary.BigEndian.Uint64(value), id), nil)
	a.setValue(a.keys.makeNumberKey(tagEndedPin, deletionVersion, id), a.keys.makeNumberKey(tagPinnedFile, id))
	state.DeletedCount, state.EndedCount, state.FirstDeletionVersion = state.DeletedCount-1, state.EndedCount+1, 0
	if nextKey, _ := a.findFirstKey(tagDeletedPin, deletionVersion); nextKey != nil {
		state.FirstDeletionVersion, _, _ = parseNumberKey(nextKey)
	}
}

// pruneEndedPin expires the next files of the first ended pin. It stores its position in the index,
// because each step would otherwise scan the store's tombstones of all earlier ones.
func (a *applier) pruneEndedPin(options *PruneOptions) {
	key, position := a.findFirstKey(tagEndedPin, 0)
	if key == nil {
		a.failForAbsentKey("a pin that ended by version %d", a.state.Horizon)
	}
	_, id, _ := parseNumberKey(key)
	var indexKeys [][]byte
	for indexKey := range kv.ScanRange(a.effects.Writes, position, a.keys.makeNumberKey(tagPinnedFile, id+1)) {
		if indexKeys = append(indexKeys, bytes.Clone(indexKey)); len(indexKeys) == unpinnedFilesPerStep {
			break
		}
	}
	for _, position = range indexKeys {
		_, version, path := parseNumberKey(position)
		a.setValue(position, nil)
		a.state.Snapshots.FileCount--
		a.expireOldFile(string(path), version, options)
	}
	if len(indexKeys) < unpinnedFilesPerStep {
		position = nil
		a.state.Snapshots.EndedCount--
	}
	a.setValue(key, position)
}

// checkSnapshotCounts is the part of CheckCompleteness for snapshots. Without a pin, a prune would release a snapshot's files.
func checkSnapshotCounts(reader kv.Reader, keys keyBuilder, state *SnapshotState) error {
	if state.LastID == 0 {
		return nil
	}
	return cmp.Or(
		checkCount("snapshots", countKeys(reader, keys.makeSnapshotKey("")), int64(state.Count)),
		checkCount("pins", countKeys(reader, keys.makeNumberKey(tagPin)), int64(state.Count+state.DeletedCount)),
		checkCount("deleted pins", countKeys(reader, keys.makeNumberKey(tagDeletedPin)), int64(state.DeletedCount)),
		checkCount("ended pins", countKeys(reader, keys.makeNumberKey(tagEndedPin)), int64(state.EndedCount)),
		checkCount("index keys of pinned files", countKeys(reader, keys.makeNumberKey(tagPinnedFile)), int64(state.FileCount)),
	)
}
