package history

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// From format 5, the rename log lets a prune follow an earlier version to the file that it has become. Each renamed file has a
// *departure* at its source, whose value is the target, and an *arrival* at its target. A departure stays while a superseded file or
// an arrival precedes it at its path. Each entry thus depends only on earlier ones, and no cycle outlasts the files.
// journal/rename-log.md has the alternatives.

// maxTrimSteps bounds the renames that the release of one file removes, and the work between two checks of a prune's limit.
const maxTrimSteps = 16

// RenameLogState describes the rename log.
type RenameLogState struct {
	// LastUnloggedVersion is the last version before format 5 that deleted or renamed a file.
	LastUnloggedVersion uint64
	// RenameCount counts the departures, each of which has one arrival.
	RenameCount uint64
	// QueuedCount counts the paths whose departures a prune has yet to examine.
	QueuedCount int64
}

// Code implements codec.Value.
func (s *RenameLogState) Code(c *codec.Codec) {
	codec.Uint(c, &s.LastUnloggedVersion)
	codec.Uint(c, &s.RenameCount)
	codec.Int(c, &s.QueuedCount)
}

// getLastUnloggedVersion returns the last version whose superseded files may precede a rename that the log lacks.
func (s *State) getLastUnloggedVersion() uint64 {
	if s.Format < 5 {
		return latestVersion
	}
	return s.Renames.LastUnloggedVersion
}

// renamePosition orders renames. The files of one change share a position, because it moves them all at once.
type renamePosition struct {
	version uint64
	// writeCount is the number of path writes that precede the change in its batch.
	writeCount uint32
}

func (p renamePosition) getNext() renamePosition { return renamePosition{p.version, p.writeCount + 1} }

// departure is one entry of the log.
type departure struct {
	source, target string
	position       renamePosition
}

func (k keyBuilder) makeRenameKey(tag byte, path string, position renamePosition) []byte {
	key := append(k.makeEscapedPrefix(kv.SpaceOld, tag, path), pathTerminator...)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(key, position.version), position.writeCount)
}

func (k keyBuilder) makeTrimQueueKey(path string) []byte {
	return append(k.makeNumberKey(tagTrimQueue), path...)
}

// findDeparture returns the first rename from path at or after position.
func findDeparture(reader kv.Reader, keys keyBuilder, path string, position renamePosition) (departure, bool) {
	upper := keys.makeRenameKey(tagDeparture, path, renamePosition{version: latestVersion})
	for key, target := range kv.ScanRange(reader, keys.makeRenameKey(tagDeparture, path, position), upper) {
		suffix := key[len(key)-versionKeyLength-numberKeyLength:]
		position = renamePosition{binary.BigEndian.Uint64(suffix), binary.BigEndian.Uint32(suffix[versionKeyLength:])}
		return departure{path, string(target), position}, true
	}
	return departure{}, false
}

// logRename precedes the rename of file.
func (a *applier) logRename(rename departure, file *File) {
	// A file of an earlier batch is about to be superseded, and then precedes its own departure.
	if file.Version < a.version || a.hasPredecessor(rename, a.version) {
		// These keys add no work, so that the upgrade refuses no rename that format 4 applies. They are at most as large as its other ones.
		work := a.work
		a.setRename(rename, []byte(rename.target), presenceValue)
		a.state.Renames.RenameCount, a.work = a.state.Renames.RenameCount+1, work
	}
}

func (a *applier) setRename(rename departure, departureValue, arrivalValue []byte) {
	a.setValue(a.keys.makeRenameKey(tagDeparture, rename.source, rename.position), departureValue)
	a.setValue(a.keys.makeArrivalKey(rename), arrivalValue)
}

// makeArrivalKey needs no source, because one change moves at most one file to a path.
func (k keyBuilder) makeArrivalKey(rename departure) []byte {
	return k.makeRenameKey(tagArrival, rename.target, rename.position)
}

// hasPredecessor reports whether a superseded file or an arrival from firstVersion on precedes rename at its source.
func (a *applier) hasPredecessor(rename departure, firstVersion uint64) bool {
	path, first := rename.source, renamePosition{version: firstVersion}
	return a.hasKeyBetween(a.keys.makeOldFileKey(path, firstVersion), a.keys.makeOldFileKey(path, rename.position.version+1)) ||
		a.hasKeyBetween(a.keys.makeRenameKey(tagArrival, path, first), a.keys.makeRenameKey(tagArrival, path, rename.position))
}

func (a *applier) hasKeyBetween(lower, upper []byte) bool {
	a.work += scannedPathWork
	if bytes.Compare(lower, upper) < 0 {
		for range kv.ScanRange(a.effects.Writes, lower, upper) {
			return true
		}
	}
	return false
}

// trimAfterRelease follows the release of the file that version superseded at path.
func (a *applier) trimAfterRelease(path string, version uint64) {
	if a.state.Renames.RenameCount == 0 {
		return
	}
	// Only a kept or pinned file outlasts later ones. Without those, no scan needs to pass the store's tombstones of earlier prunes.
	if a.state.KeptFileCount+a.state.Snapshots.FileCount > 0 {
		version = 0
	}
	a.trimRenames(path, version)
}

// trimRenames removes the departures from firstVersion on that nothing precedes at path, and then at their targets.
// It queues the paths that remain after maxTrimSteps.
func (a *applier) trimRenames(path string, firstVersion uint64) {
	paths := []string{path}
	for stepCount := 0; len(paths) > 0 && stepCount < maxTrimSteps; {
		a.work += scannedPathWork
		rename, isFound := findDeparture(a.effects.Writes, a.keys, paths[len(paths)-1], renamePosition{version: firstVersion})
		if !isFound || a.hasPredecessor(rename, firstVersion) {
			paths = paths[:len(paths)-1]
			continue
		}
		a.setRename(rename, nil, nil)
		a.state.Renames.RenameCount--
		paths, stepCount = append(paths, rename.target), stepCount+1
	}
	for _, path := range paths {
		a.setPresence(a.keys.makeTrimQueueKey(path), true, &a.state.Renames.QueuedCount)
	}
}

// trimQueuedPath takes one path from the queue.
func (a *applier) trimQueuedPath() {
	var path string
	for key := range kv.ScanPrefix(a.effects.Writes, a.keys.makeTrimQueueKey("")) {
		path = string(key[kv.PrefixLength+1:])
		break
	}
	if path == "" {
		a.failForAbsentKey("a path whose renames were queued by version %d", a.version)
	}
	a.setPresence(a.keys.makeTrimQueueKey(path), false, &a.state.Renames.QueuedCount)
	a.trimRenames(path, 0)
}

// checkRenameCounts is the part of CheckCompleteness for the rename log. Without a departure, a rename would count as a deletion.
func checkRenameCounts(reader kv.Reader, keys keyBuilder, state *RenameLogState) error {
	if state.RenameCount == 0 && state.QueuedCount == 0 {
		return nil
	}
	return cmp.Or(
		checkCount("departures of renamed files", countKeys(reader, keys.makeNumberKey(tagDeparture)), int64(state.RenameCount)),
		checkCount("arrivals of renamed files", countKeys(reader, keys.makeNumberKey(tagArrival)), int64(state.RenameCount)),
		checkCount("paths with queued renames", countKeys(reader, keys.makeTrimQueueKey("")), state.QueuedCount),
	)
}
