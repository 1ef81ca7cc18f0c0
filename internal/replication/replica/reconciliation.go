package replica

import (
	"bytes"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A state transfer skips the batches that named and released blobs. So the replica then deletes what no reference names, and records
// what it lacks. No key says whether a small blob is named, so a *sweep* loads the next local blobs, and scans all references for them.
// journal/state-transfer.md has the alternatives.

// maxSweptBlobs bounds the memory of a sweep to about 70 MiB. A replica with more local blobs needs several.
var maxSweptBlobs = 4 << 20

// reconciliationStepLength bounds the keys and extents that one step reads.
var reconciliationStepLength = 2048

type sweepStage uint8

const (
	stageLoad sweepStage = iota
	stageMark
	stageDelete
)

// sweep covers the keys of one space from Installation.Cursor up to end, which is nil for all that remain.
type sweep struct {
	stage sweepStage
	end   []byte
	// position is the stage's next key, or nil at its start.
	position []byte
	// blobs is sorted, and isNamed has the same indexes.
	blobs   []cluster.UniqueID
	isNamed []bool
}

// reconciliation is the part of an Installation that a restart derives again.
type reconciliation struct {
	sweep sweep
	// hasFragments is nil until phaseRecordMissing has looked.
	hasFragments *bool
	// missingCount covers the records below countCursor.
	missingCount uint64
	countCursor  cluster.UniqueID
}

// reconciliationStep is one call of Reconcile.
type reconciliationStep struct {
	*Installation
	replica *Replica
	t       *transaction
	// readCount is compared with reconciliationStepLength.
	readCount int
}

func (s *reconciliationStep) isFull() bool { return s.readCount >= reconciliationStepLength }

// Reconcile takes the next step after PhaseCheck, and returns the number of keys that it wrote.
// After the last one, the replica answers again. Its promise is unchanged.
func (i *Installation) Reconcile(r *Replica) (writtenCount int, err error) {
	if err := i.checkIdentity(r); err != nil {
		return 0, err
	}
	r.dropSkippedUndoneBatches()
	s := &reconciliationStep{Installation: i, replica: r, t: r.beginTransaction()}
	// Each phase reads the writes of the earlier ones from the store.
	for !s.isFull() && len(s.t.mutations) == 0 && r.header.Installing {
		switch i.Phase {
		case phaseSweepStaged:
			s.advanceSweep(kv.SpaceStaged, func(_ []byte, isNamed bool) bool { return isNamed })
		case phaseSweepFragments:
			isUndone := r.listUndoneBlobs()
			s.advanceSweep(kv.SpaceFragment, func(key []byte, isNamed bool) bool { return r.isUnneededFragment(key, isNamed, isUndone) })
		case phaseSweepMissing:
			s.advanceSweep(kv.SpaceMissing, func(_ []byte, isNamed bool) bool { return !isNamed })
		case phaseRecordMissing:
			s.recordMissingBlobs()
		default:
			s.countMissingFragments()
		}
	}
	if writtenCount = len(s.t.mutations); r.header.Installing {
		i.writeStep(r, s.t)
	} else {
		r.deleteInstallationProgress(s.t)
		r.writeTransaction(s.t)
	}
	return writtenCount, nil
}

// dropSkippedUndoneBatches keeps only those above the committed version, which may still be kept. Any other is named or in conflict.
func (r *Replica) dropSkippedUndoneBatches() {
	r.header.undone = slices.DeleteFunc(r.header.undone, func(u wire.UndoneBatch) bool { return u.Head.Version <= r.GetCommitted().Version })
}

func (r *Replica) listUndoneBlobs() map[cluster.UniqueID]bool {
	isUndone := map[cluster.UniqueID]bool{}
	for _, undone := range r.header.undone {
		for _, blob := range undone.Blobs {
			isUndone[blob] = true
		}
	}
	return isUndone
}

// isUnneededFragment is false for those of named blobs, of staged blobs, and of batches that may yet be committed.
func (r *Replica) isUnneededFragment(key []byte, isNamed bool, isUndone map[cluster.UniqueID]bool) bool {
	_, address := ParseFragmentKey(key)
	return (!isNamed || erasure.IsExtraSlot(address.Slot)) && !isUndone[address.Blob] &&
		r.store.Get(makeBlobKey(kv.SpaceStaged, r.allocation, address.Blob)) == nil
}

func (s *reconciliationStep) advanceSweep(space kv.Space, isUnneeded func(key []byte, isNamed bool) bool) {
	switch s.sweep.stage {
	case stageLoad:
		s.loadSweptBlobs(space)
	case stageMark:
		s.markNamedBlobs()
	case stageDelete:
		s.deleteSweptKeys(space, isUnneeded)
	}
}

// scanSweep calls visit with the stage's next keys, until it returns false or the step is full. It reports whether the stage has ended.
func (s *reconciliationStep) scanSweep(space kv.Space, visit func(key []byte, blob cluster.UniqueID) bool) (isEnded bool) {
	prefix := kv.MakeKey(space, s.replica.allocation, 0)
	lower, upper := prefix, kv.GetPrefixEnd(prefix)
	if s.sweep.position != nil {
		lower = s.sweep.position
	} else if s.Cursor != nil {
		lower = s.Cursor
	}
	if s.sweep.end != nil {
		upper = s.sweep.end
	}
	for key := range kv.ScanRange(s.replica.store, lower, upper) {
		if s.isFull() {
			s.sweep.position = bytes.Clone(key)
			return false
		}
		if s.readCount++; !visit(key, cluster.ParseUniqueKey(key[kv.PrefixLength:])) {
			break
		}
	}
	s.sweep.position = nil
	return true
}

func (s *reconciliationStep) loadSweptBlobs(space kv.Space) {
	w := &s.sweep
	isLoaded := s.scanSweep(space, func(key []byte, blob cluster.UniqueID) bool {
		switch {
		case len(w.blobs) > 0 && w.blobs[len(w.blobs)-1] == blob:
		case len(w.blobs) == maxSweptBlobs:
			w.end = bytes.Clone(key)
		default:
			w.blobs = append(w.blobs, blob)
		}
		return w.end == nil
	})
	if !isLoaded {
		return
	}
	if w.stage, w.isNamed = stageMark, make([]bool, len(w.blobs)); len(w.blobs) == 0 || s.State.Deleted {
		w.stage = stageDelete
	}
}

// scanReferences calls visit with the extents of the references from start on. It returns the next start, or nil after the last.
func (s *reconciliationStep) scanReferences(start []byte, visit func(blob history.Blob, isSuperseded bool)) (next []byte) {
	for reference := range history.ScanReferences(s.replica.store, s.replica.allocation, start) {
		if s.isFull() {
			return bytes.Clone(reference.Key)
		}
		s.readCount += max(len(reference.Extents), 1)
		for _, extent := range reference.Extents {
			visit(extent.Blob, reference.Kind == history.ReferenceSuperseded)
		}
	}
	return nil
}

func (s *reconciliationStep) markNamedBlobs() {
	w := &s.sweep
	w.position = s.scanReferences(w.position, func(blob history.Blob, _ bool) {
		if index, isFound := slices.BinarySearchFunc(w.blobs, blob.ID, cluster.UniqueID.Compare); isFound {
			w.isNamed[index] = true
		}
	})
	if w.position == nil {
		w.stage = stageDelete
	}
}

func (s *reconciliationStep) deleteSweptKeys(space kv.Space, isUnneeded func(key []byte, isNamed bool) bool) {
	w := &s.sweep
	isEnded := s.scanSweep(space, func(key []byte, blob cluster.UniqueID) bool {
		// A blob that has appeared since stageLoad was not looked for.
		if index, isFound := slices.BinarySearchFunc(w.blobs, blob, cluster.UniqueID.Compare); isFound && isUnneeded(key, w.isNamed[index]) {
			s.t.deleteKey(bytes.Clone(key))
		}
		return true
	})
	if !isEnded {
		return
	}
	if s.Cursor = w.end; w.end == nil {
		s.Phase++
	}
	*w = sweep{blobs: w.blobs[:0]}
}

func (s *reconciliationStep) recordMissingBlobs() {
	r := s.replica
	if s.sweep = (sweep{}); s.hasFragments == nil {
		s.hasFragments = new(false)
		for range kv.ScanPrefix(r.store, kv.MakeKey(kv.SpaceFragment, r.allocation, 0)) {
			*s.hasFragments = true
			break
		}
	}
	if !s.State.Deleted {
		s.Cursor = s.scanReferences(s.Cursor, s.recordMissingBlob)
	}
	if s.Cursor == nil {
		s.Phase++
	}
}

// recordMissingBlob gives the same result for each reference to blob, except for IsSuperseded, which the rebuild ignores for a shared one.
func (s *reconciliationStep) recordMissingBlob(blob history.Blob, isSuperseded bool) {
	r, stripeCount := s.replica, erasure.CountStripes(blob.Size)
	key := makeBlobKey(kv.SpaceMissing, r.allocation, blob.ID)
	missing := MissingBlob{Blob: blob, Version: s.State.Head.Version, FragmentCount: stripeCount, IsSuperseded: isSuperseded}
	// An empty replica has no damaged fragment either, and so needs no lookup.
	if *s.hasFragments {
		stored := LoadMissingBlob(r.store, r.allocation, blob.ID)
		missing.DamagedStripes = stored.DamagedStripes
		missing.FragmentCount = r.countAbsentFragments(r.store, blob) + uint32(len(stored.DamagedStripes))
		s.readCount += int(stripeCount)
		if missing.FragmentCount == 0 && stored.FragmentCount > 0 {
			s.t.deleteKey(key)
		}
	}
	if missing.FragmentCount > 0 {
		s.t.setKey(key, codec.Encode(&missing))
	}
}

func (s *reconciliationStep) countMissingFragments() {
	r := s.replica
	for missing := range ScanMissingBlobs(r.store, r.allocation, s.countCursor) {
		if s.isFull() {
			s.countCursor = missing.ID
			return
		}
		s.readCount, s.missingCount = s.readCount+1, s.missingCount+uint64(missing.FragmentCount)
	}
	r.header.MissingFragments = s.missingCount
	r.header.Installing = false
}
