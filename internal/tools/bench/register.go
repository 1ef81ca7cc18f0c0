package bench

import (
	"math"
	"slices"
)

// tick is a value of an allocation's logical clock, which orders the generator's own events.
type tick uint64

const never tick = math.MaxUint64

// write is one attempt to put or delete a file. A retry is a new write, because the first may still be applied.
type write struct {
	sequence uint32
	isDelete bool
	size     int64
	// etag is empty while it is unknown.
	etag    string
	started tick
	// applied is when an acknowledgement or a read first proved that the write had taken effect.
	applied tick
	// superseded is when it was first proved that a later write had taken effect.
	superseded tick
}

// register holds the values that a read of one path may return. Every inference in it is true of any linearizable
// store, so it reports no false violation. It may miss one among writes that overlap each other.
type register struct {
	lastSequence uint32
	// current holds the writes that may be the path's value, now or later, in order of sequence.
	current []*write
	// superseded holds the writes that a read in flight may still return, oldest first.
	superseded []*write
	// lastAcknowledged and unacknowledgedCount tell whether a conflict has a cause.
	lastAcknowledged    tick
	unacknowledgedCount int
}

// newRegister returns the register of a path that was never written.
func newRegister() *register { return &register{current: []*write{{isDelete: true}}} }

// addWrite assigns the next sequence to added and returns the floor of its descriptor.
func (r *register) addWrite(added *write) uint32 {
	r.lastSequence++
	r.unacknowledgedCount++
	added.sequence = r.lastSequence
	r.current = append(r.current, added)
	return r.current[slices.IndexFunc(r.current, func(w *write) bool { return w.applied == never })].sequence
}

// markApplied records that applied took effect after every other write that was applied before the tick bound.
func (r *register) markApplied(applied *write, bound, now tick) {
	applied.applied = min(applied.applied, now)
	r.supersedeWrites(now, func(w *write) bool { return w != applied && w.applied < max(bound, applied.started) })
}

func (r *register) supersedeWrites(now tick, isSuperseded func(*write) bool) {
	r.current = slices.DeleteFunc(r.current, func(w *write) bool {
		if !isSuperseded(w) {
			return false
		}
		w.superseded = now
		r.superseded = append(r.superseded, w)
		return true
	})
}

// pruneWrites forgets the writes that were superseded before the oldest read in flight began.
func (r *register) pruneWrites(oldestRead tick) {
	count := 0
	for count < len(r.superseded) && r.superseded[count].superseded < oldestRead {
		count++
	}
	clear(r.superseded[:count])
	r.superseded = r.superseded[count:]
}

// findCandidates counts the writes that match and that a read begun at started may return, and returns one of them.
func (r *register) findCandidates(started tick, matches func(*write) bool) (found *write, count int) {
	for _, candidate := range r.current {
		if matches(candidate) {
			found, count = candidate, count+1
		}
	}
	for _, candidate := range slices.Backward(r.superseded) {
		if candidate.superseded < started {
			break
		}
		if matches(candidate) {
			found, count = candidate, count+1
		}
	}
	return found, count
}

// observation is what a read returned for one path.
type observation struct {
	exists bool
	size   int64
	etag   string
	// sequence is zero for a stat or a listing, which identify the write by size and ETag.
	sequence uint32
}

func (o *observation) matchesMetadata(w *write) bool {
	return w.size == o.size && (w.etag == "" || w.etag == o.etag)
}

func (o *observation) matchesWrite(w *write) bool {
	switch {
	case w.isDelete || !o.exists:
		return w.isDelete && !o.exists
	case o.sequence != 0:
		return w.sequence == o.sequence
	default:
		return o.matchesMetadata(w)
	}
}

// checkRead checks a read that began at started, and records what it proves. It returns "" for a right answer.
func (r *register) checkRead(observed observation, started, now tick) violationKind {
	source, count := r.findCandidates(started, observed.matchesWrite)
	switch {
	case count == 0 && !observed.exists:
		return lostFile
	case count == 0 && !slices.ContainsFunc(r.current, func(w *write) bool { return !w.isDelete }):
		return resurrectedFile
	case count == 0:
		return staleRead
	case observed.exists && !observed.matchesMetadata(source):
		return wrongMetadata
	case len(r.current) == 1 && r.current[0] == source && source.applied != never:
		// The read proves nothing new. Even unchanged stores would take the cache lines from other cores.
	case count == 1:
		r.markApplied(source, started, now)
	default:
		r.supersedeWrites(now, func(w *write) bool { return w.applied < started && !observed.matchesWrite(w) })
	}
	return ""
}
