package history

import (
	"encoding/binary"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

func (k keyBuilder) makeLocationKey(location cluster.AllocationID) []byte {
	return location.AppendKey(k.makeSpreadPrefix(tagLocation))
}

func (k keyBuilder) makeQueuePrefix(location cluster.AllocationID, kind byte) []byte {
	return append(location.AppendKey(k.makeSpreadPrefix(tagQueue)), kind)
}

func (a *applier) setBlobQueued(location cluster.AllocationID, blob cluster.UniqueID, isQueued bool) {
	a.setPresence(blob.AppendKey(a.keys.makeQueuePrefix(location, queuedBlob)), isQueued, &a.state.Spread.QueuedCount)
}

func (a *applier) setRangeQueued(location cluster.AllocationID, counters BlobRange, isQueued bool) {
	key := binary.BigEndian.AppendUint64(a.keys.makeQueuePrefix(location, queuedRange), counters.getLast())
	a.setPresence(key, isQueued, &a.state.Spread.QueuedCount)
}

func (a *applier) applyAddLocation(change *Change) Status {
	if change.Spread.Peer == a.keys.allocation {
		return StatusConflict
	}
	key := a.keys.makeLocationKey(change.Spread.Peer)
	a.setPresence(key, true, &a.state.Spread.LocationCount)
	a.setValue(key, []byte{change.Spread.Weight})
	return StatusOK
}

func (a *applier) applyReserveRange(change *Change) Status {
	location, counters := change.Spread.Peer, change.Spread.Range
	if a.getValue(a.keys.makeLocationKey(location)) == nil {
		return StatusNotFound
	}
	if _, overlaps := a.findRange(counters); overlaps {
		return StatusConflict
	}
	a.storeRange(&rangeRecord{BlobRange: counters, location: location, version: a.version})
	a.state.Spread.RangeCount++
	a.setPresence(a.keys.makeCounterKey(tagOpenRange, counters.getLast()), true, &a.state.Spread.OpenRangeCount)
	return StatusOK
}

func (a *applier) applySealRange(change *Change) Status {
	record, isFound := a.findRange(change.Spread.Range)
	if !isFound || record.BlobRange != change.Spread.Range || record.location != change.Spread.Peer {
		return StatusNotFound
	}
	if !record.isSealed {
		record.isSealed = true
		a.storeRange(&record)
		a.setPresence(a.keys.makeCounterKey(tagOpenRange, record.getLast()), false, &a.state.Spread.OpenRangeCount)
		a.setRangeQueued(record.location, record.BlobRange, true)
	}
	return StatusOK
}

// isReserved reports whether a remote blob may get its first reference.
func (a *applier) isReserved(blob Blob) bool {
	record, isFound := a.findRange(BlobRange{First: blob.ID.Origin, Count: 1})
	return isFound && !record.isSealed && record.location == blob.Location && !a.isCounterUsed(blob)
}

func (a *applier) applyFinishRelease(change *Change) Status {
	finished := change.Spread
	if finished.Range.Count > 0 {
		a.setRangeQueued(finished.Peer, finished.Range, false)
	}
	for _, blob := range finished.Blobs {
		a.setBlobQueued(finished.Peer, blob, false)
	}
	return StatusOK
}

// maxReleasedRanges bounds the ranges that one Release closes. Each writing process seals its own, so a step must take many.
const maxReleasedRanges = 64

// Release is one step of an owner's release queue. Finishes may be committed in the owner once Deletions are committed in Location.
type Release struct {
	Location            cluster.AllocationID
	Deletions, Finishes []Change
	// IsPartial is set if the queue of Location may have further entries.
	IsPartial bool
}

// ListReleases returns the next step for each location that has one. reader must show a committed state.
func ListReleases(reader kv.Reader, owner cluster.AllocationID) (releases []Release) {
	for _, location := range ListLocations(reader, owner) {
		if release := makeRelease(reader, keyBuilder{owner}, location.ID); len(release.Deletions) > 0 {
			releases = append(releases, release)
		}
	}
	return releases
}

// makeRelease takes ranges and blobs together, so that neither queue starves the other.
func makeRelease(reader kv.Reader, keys keyBuilder, location cluster.AllocationID) Release {
	release := Release{Location: location}
	addStep := func(kind ChangeKind, deletion, finish SpreadChange) {
		deletion.Peer, finish.Peer = keys.allocation, location
		release.Deletions = append(release.Deletions, Change{Kind: kind, Spread: &deletion})
		release.Finishes = append(release.Finishes, Change{Kind: ChangeFinishRelease, Spread: &finish})
	}
	publishedCount := 0
	for key := range kv.ScanPrefix(reader, keys.makeQueuePrefix(location, queuedRange)) {
		if release.IsPartial = len(release.Deletions) == maxReleasedRanges || publishedCount >= MaxRangeLength; release.IsPartial {
			break
		}
		counters := mustLoadRange(reader, keys, key).BlobRange
		published := listPublishedBlobs(reader, keys, location, counters)
		publishedCount += len(published)
		addStep(ChangeCloseRange, SpreadChange{Range: counters, Blobs: published}, SpreadChange{Range: counters})
	}
	if blobs := listQueuedBlobs(reader, keys, location); len(blobs) > 0 {
		release.IsPartial = release.IsPartial || len(blobs) == MaxRangeLength
		addStep(ChangeDeleteBlobs, SpreadChange{Blobs: blobs}, SpreadChange{Blobs: blobs})
	}
	return release
}

// mustLoadRange returns the range whose last counter ends indexKey.
func mustLoadRange(reader kv.Reader, keys keyBuilder, indexKey []byte) (record rangeRecord) {
	decodeStored(reader.Get(append(keys.makeSpreadPrefix(tagRange), indexKey[len(indexKey)-versionKeyLength:]...)), &record)
	return record
}

func listQueuedBlobs(reader kv.Reader, keys keyBuilder, location cluster.AllocationID) (blobs []cluster.UniqueID) {
	for key := range kv.ScanPrefix(reader, keys.makeQueuePrefix(location, queuedBlob)) {
		if blobs = append(blobs, cluster.ParseUniqueKey(key[len(key)-cluster.UniqueKeyLength:])); len(blobs) == MaxRangeLength {
			break
		}
	}
	return blobs
}

// listPublishedBlobs returns the referenced blobs of a sealed range. That set only shrinks.
func listPublishedBlobs(reader kv.Reader, keys keyBuilder, location cluster.AllocationID, counters BlobRange) (blobs []cluster.UniqueID) {
	lower, upper := cluster.UniqueID{Origin: counters.First}, cluster.UniqueID{Origin: counters.getLast() + 1}
	for key, value := range kv.ScanRange(reader, keys.makeBlobKey(lower), keys.makeBlobKey(upper)) {
		var record blobRecord
		if decodeStored(value, &record); record.hasFragments() && record.location == location {
			blobs = append(blobs, cluster.ParseUniqueKey(key[kv.PrefixLength:]))
		}
	}
	return blobs
}

// HasOmittedBlob reports whether reader has a published blob in the range of closing that closing does not list.
func HasOmittedBlob(reader kv.Reader, owner, location cluster.AllocationID, closing *SpreadChange) bool {
	isListed := make(map[cluster.UniqueID]bool, len(closing.Blobs))
	for _, blob := range closing.Blobs {
		isListed[blob] = true
	}
	published := listPublishedBlobs(reader, keyBuilder{owner}, location, closing.Range)
	return slices.ContainsFunc(published, func(blob cluster.UniqueID) bool { return !isListed[blob] })
}

// isCounterUsed reports whether another blob has the counter of blob. One blob for each counter bounds the published set.
func (a *applier) isCounterUsed(blob Blob) bool {
	a.work += iteratorWork
	for range kv.ScanPrefix(a.effects.Writes, a.keys.makeBlobKey(blob.ID)[:kv.PrefixLength+versionKeyLength]) {
		return true
	}
	return false
}

// FindIdleRange returns the change that seals a range which was reserved up to version.
func FindIdleRange(reader kv.Reader, owner cluster.AllocationID, version uint64) (Change, bool) {
	keys := keyBuilder{owner}
	for key := range kv.ScanPrefix(reader, keys.makeSpreadPrefix(tagOpenRange)) {
		if record := mustLoadRange(reader, keys, key); record.version <= version {
			return Change{Kind: ChangeSealRange, Spread: &SpreadChange{Peer: record.location, Range: record.BlobRange}}, true
		}
	}
	return Change{}, false
}
