package history

import (
	"encoding/hex"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// Each file of a data allocation is one blob. It has no earlier versions, because only its owner retains content.

// MakeBlobPath returns the path of a blob's file in a data allocation. Paths sort as the IDs do.
func MakeBlobPath(blob cluster.UniqueID) string { return hex.EncodeToString(blob.AppendKey(nil)) }

// isMisdirected reports whether change is for another kind of allocation, or for a data allocation of another owner.
func (a *applier) isMisdirected(change *Change) bool {
	switch change.Kind {
	case ChangeStoreBlobs, ChangeDeleteBlobs, ChangeCloseRange:
		return change.Spread.Peer != a.state.Spread.Owner
	case ChangeSetOwner, ChangeAbortBlob, ChangeSettings, ChangePrune, ChangeDeleteAllocation:
		return false
	default:
		return a.state.IsDataAllocation()
	}
}

func (a *applier) applySetOwner(change *Change) Status {
	state, owner := &a.state, change.Spread.Peer
	isUnused := state.LastChangeVersion == 0 && state.UploadCount == 0 && state.Spread == SpreadState{}
	if owner == a.keys.allocation || (!isUnused && owner != state.Spread.Owner) {
		return StatusConflict
	}
	state.Spread.Owner = owner
	return StatusOK
}

// applyStoreBlobs is idempotent, so a writer may repeat it with a new operation ID.
func (a *applier) applyStoreBlobs(change *Change) Status {
	for _, blob := range change.Content.Staged {
		path := MakeBlobPath(blob.ID)
		if a.getValue(a.keys.makeFileKey(path)) != nil {
			continue
		}
		if _, isClosed := a.findRange(BlobRange{First: blob.ID.Origin, Count: 1}); isClosed || a.isCounterUsed(blob) {
			return StatusBlobAborted
		}
		content := Content{Size: blob.Size, Staged: []Blob{blob}}
		extents, status := a.nameContent(&content)
		if status != StatusOK {
			return status
		}
		a.setValue(a.keys.makeFileKey(path), encodeFile(&File{Version: a.version, Time: a.state.Time, Size: blob.Size, Extents: extents}))
		a.state.FileCount++
		a.state.FileBytes += blob.Size
	}
	return StatusOK
}

func (a *applier) applyDeleteBlobs(change *Change) Status {
	for _, blob := range change.Spread.Blobs {
		a.deleteBlob(blob)
	}
	return StatusOK
}

// deleteBlob leaves an abort record, also of a blob that has yet to arrive.
func (a *applier) deleteBlob(blob cluster.UniqueID) {
	path := MakeBlobPath(blob)
	file := a.getFile(path)
	if file == nil {
		a.applyAbortBlob(&Change{Blob: blob})
		return
	}
	a.releaseExtents(file.Extents)
	a.setValue(a.keys.makeFileKey(path), nil)
	a.state.FileCount--
	a.state.FileBytes -= file.Size
}

func (a *applier) applyCloseRange(change *Change) Status {
	counters, isPublished := change.Spread.Range, map[cluster.UniqueID]bool{}
	if _, isClosed := a.findRange(counters); isClosed {
		return StatusOK
	}
	a.storeRange(&rangeRecord{BlobRange: counters, isSealed: true})
	a.state.Spread.RangeCount++
	for _, blob := range change.Spread.Blobs {
		isPublished[blob] = true
	}
	var abandoned []cluster.UniqueID
	lower, upper := MakeBlobPath(cluster.UniqueID{Origin: counters.First}), MakeBlobPath(cluster.UniqueID{Origin: counters.getLast() + 1})
	for _, value := range kv.ScanRange(a.effects.Writes, a.keys.makeFileKey(lower), a.keys.makeFileKey(upper)) {
		if blob := decodeFile(value).Extents[0].Blob.ID; !isPublished[blob] {
			abandoned = append(abandoned, blob)
		}
	}
	for _, blob := range abandoned {
		a.deleteBlob(blob)
	}
	return StatusOK
}
