// Package spreading is an executable model of data allocations: allocations in other groups that store blobs for an owner.
//
// It explores every interleaving of one save, its fallback, two relocations, the collector and the controllers.
// A relocation starts from the saved copy, from the fallback, or from the copy of the other. Each history is
// one serial state machine, which the parent directory's model justifies. A message that was sent may arrive at any later
// time, repeatedly or never, so a crash or a pause of its sender needs no action of its own. Fragment counts are not modelled.
package spreading

// copyID names one copy of the file's content, and the range that reserves its ID.
type copyID uint8

const (
	// savedCopy is stored in data allocation 0. The relocations store theirs in data allocation 1.
	savedCopy copyID = iota
	firstRelocatedCopy
	secondRelocatedCopy
	remoteCopyCount
	// localCopy is the fallback in the owner's own group.
	localCopy
	noCopy
)

const locationCount = 2

func (id copyID) getLocation() int { return min(int(id), 1) }

type rangeState uint8

const (
	rangeAbsent rangeState = iota
	rangeOpen
	// rangeSealed permits no publication. The data allocation has yet to learn of it.
	rangeSealed
	rangeCollected
)

type recordState uint8

const (
	recordAbsent recordState = iota
	recordReferenced
	// recordQueued is released, and in the release queue.
	recordQueued
	recordReleased
)

// ownerState is the replicated state of the owner.
type ownerState struct {
	ranges  [remoteCopyCount]rangeState
	records [remoteCopyCount]recordState
	// content is the copy that readers of the file use.
	content copyID
	// hasLocalFragments means that the members keep those of localCopy.
	hasLocalFragments bool
	isDeleted         bool
}

// remoteCopy is what a data allocation's committed state has for one copy.
type remoteCopy struct{ isStored, isAborted, isSealed bool }

// catalogState is what the controllers know. A restore can make it wrong.
type catalogState struct{ lacksOwner, lacksDataAllocations, hasTombstone bool }

// messageKind is an operation that a client or the collector submits for one copy.
type messageKind uint8

const (
	// For the owner.
	messageReserve messageKind = iota
	messagePublish
	messageDequeue
	messageCollectRange
	// For a data allocation.
	messagePut
	messageDelete
	messageSealKeeping
	messageSealDeleting
	messageKindCount
)

var messageNames = [messageKindCount]string{
	"reserve", "publish", "dequeue", "collect range", "put", "delete", "seal that keeps", "seal that deletes",
}

// state is comparable, so that the search can index it.
type state struct {
	// committed and tentative are equal unless the owner has a batch that may still be rolled back.
	committed, tentative ownerState
	copies               [remoteCopyCount]remoteCopy
	isLocationDeleted    [locationCount]bool
	catalog              catalogState
	// sources has the copy that each relocation has read, once it has sent its reservation.
	sources [remoteCopyCount]copyID
	// sent has bit 1<<kind set for each message that may still arrive.
	sent [remoteCopyCount]uint8
}

func (s *state) isSent(kind messageKind, id copyID) bool { return s.sent[id]>>kind&1 != 0 }

func (s *state) isStored(id copyID) bool {
	return s.copies[id].isStored && !s.isLocationDeleted[id.getLocation()]
}
