package spreading

// Variant is the design, or the design with one rule broken.
type Variant string

// The variants.
const (
	Correct                     Variant = "correct"
	StoreBeforeReservation      Variant = "a blob is stored before its reservation is committed"
	PublishAfterSeal            Variant = "a sealed range permits a publication"
	PublishReleasedBlob         Variant = "a released blob can be published again"
	FallbackReusesID            Variant = "the fallback uses the ID of the abandoned blob"
	CollectorReadsTail          Variant = "the collector acts on a tentative batch"
	PublishedSetBeforeSeal      Variant = "the published set is read before the owner seals the range"
	SealPermitsPuts             Variant = "a data allocation accepts puts in a sealed range"
	DeleteWithoutAbortRecord    Variant = "a deletion leaves no abort record"
	DequeueBeforeDeletion       Variant = "an entry leaves the queue before its deletion is committed"
	RelocationsShareID          Variant = "two relocations give their copies one ID"
	RelocationWithoutComparison Variant = "a relocation does not compare the location that it replaces"
	RelocationKeepsSource       Variant = "a relocation does not release its source"
	AbsenceDeletes              Variant = "an owner that the catalog lacks loses its data allocations"
	TombstoneDeletes            Variant = "a catalog tombstone deletes the data allocations"
	OwnerOnlyInCatalog          Variant = "only the catalog names the owner of a data allocation"
)

// getStoredID returns the ID under which the data allocation stores a copy.
func (v Variant) getStoredID(id copyID) copyID {
	if v == RelocationsShareID && id == secondRelocatedCopy {
		return firstRelocatedCopy
	}
	return id
}

// maySend reports whether a process that has read s sends the message. It may then be delayed, so reading s is atomic.
func (v Variant) maySend(s *state, kind messageKind, id copyID) bool {
	owner, stored := &s.committed, s.copies[v.getStoredID(id)]
	if v == CollectorReadsTail && kind > messagePut {
		owner = &s.tentative
	}
	switch kind {
	case messageReserve:
		return id == savedCopy || (owner.content != noCopy && !s.isSent(messageReserve, id) && s.isSent(messageReserve, id-1))
	case messagePut:
		return owner.ranges[id] == rangeOpen || (v == StoreBeforeReservation && s.tentative.ranges[id] == rangeOpen)
	case messagePublish:
		return s.isSent(messagePut, id) && s.isStored(v.getStoredID(id))
	case messageDelete:
		return owner.records[id] == recordQueued
	case messageDequeue:
		isApplied := stored.isAborted || (v == DeleteWithoutAbortRecord && !stored.isStored)
		return s.isSent(messageDelete, id) && (isApplied || v == DequeueBeforeDeletion)
	case messageCollectRange:
		return owner.ranges[id] == rangeSealed && stored.isSealed
	default:
		isDue := owner.ranges[id] == rangeSealed || (v == PublishedSetBeforeSeal && owner.ranges[id] == rangeOpen)
		return isDue && (kind == messageSealKeeping) == (owner.records[id] == recordReferenced)
	}
}

// applyToOwner evaluates a message below messagePut.
func (v Variant) applyToOwner(o *ownerState, kind messageKind, id, source copyID) {
	switch {
	case o.isDeleted:
	case kind == messageReserve && o.ranges[id] == rangeAbsent:
		o.ranges[id] = rangeOpen
	case kind == messagePublish:
		v.publishCopy(o, id, source)
	case kind == messageDequeue && o.records[id] == recordQueued:
		o.records[id] = recordReleased
	case kind == messageCollectRange && o.ranges[id] == rangeSealed:
		o.ranges[id] = rangeCollected
	}
}

// publishCopy is the put of the file for savedCopy, and a relocation for any other.
func (v Variant) publishCopy(o *ownerState, id, source copyID) {
	isReserved := o.ranges[id] == rangeOpen || (v == PublishAfterSeal && o.ranges[id] != rangeAbsent)
	if !isReserved || (o.records[id] != recordAbsent && v != PublishReleasedBlob) {
		return
	}
	switch {
	case id == savedCopy && o.content == noCopy:
	case id != savedCopy && (o.content == source || v == RelocationWithoutComparison):
		if v != RelocationKeepsSource {
			o.releaseCopy(source)
		}
	default:
		return
	}
	o.content, o.records[id] = id, recordReferenced
}

// publishFallback is the put of a writer that has given up on savedCopy.
func (v Variant) publishFallback(o *ownerState) {
	if o.isDeleted || o.content != noCopy || o.records[savedCopy] != recordAbsent {
		return
	}
	o.content, o.hasLocalFragments = localCopy, true
	if v == FallbackReusesID {
		o.records[savedCopy] = recordReferenced
	}
}

// releaseContent is the prune of the last reference.
func (o *ownerState) releaseContent() {
	o.releaseCopy(o.content)
	o.content = noCopy
}

func (o *ownerState) releaseCopy(id copyID) {
	if id < remoteCopyCount {
		o.records[id] = max(o.records[id], recordQueued)
	}
	o.hasLocalFragments = o.hasLocalFragments && id != localCopy
}

// sealRange is an expiry or an abort.
func (o *ownerState) sealRange(id copyID) {
	if o.ranges[id] == rangeOpen {
		o.ranges[id] = rangeSealed
	}
}

// applyToCopy evaluates a message from messagePut on. Nobody acts on a data allocation's tentative batches.
func (v Variant) applyToCopy(c *remoteCopy, kind messageKind) {
	switch kind {
	case messagePut:
		c.isStored = c.isStored || (!c.isAborted && (!c.isSealed || v == SealPermitsPuts))
	case messageDelete:
		c.isStored, c.isAborted = false, v != DeleteWithoutAbortRecord
	default:
		c.isStored, c.isSealed = c.isStored && kind == messageSealKeeping, true
	}
}

// mayDeleteLocations reports whether the data allocations are deleted as a whole.
func (v Variant) mayDeleteLocations(s *state) bool {
	switch {
	case v == AbsenceDeletes && s.catalog.lacksOwner, v == TombstoneDeletes && s.catalog.hasTombstone:
		return true
	case v == OwnerOnlyInCatalog && s.catalog.lacksDataAllocations:
		return false
	default:
		return s.committed.isDeleted
	}
}
