package bench

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/picoleta/ostraka/client"
)

type violationKind string

const (
	corruptContent   violationKind = "corrupt_content"
	wrongMetadata    violationKind = "wrong_size_or_etag"
	staleRead        violationKind = "stale_read" // also a version that was refused or never written
	resurrectedFile  violationKind = "resurrected_file"
	lostFile         violationKind = "lost_file"
	wrongListing     violationKind = "wrong_listing"
	spuriousConflict violationKind = "spurious_conflict"
	refusedWriteRead violationKind = "refused_write_was_read"
)

// violation is a wrong answer.
type violation struct {
	kind   violationKind
	detail string
}

func (v *violation) Error() string { return string(v.kind) + ": " + v.detail }

func newViolation(kind violationKind, format string, arguments ...any) error {
	return &violation{kind, fmt.Sprintf(format, arguments...)}
}

// checker checks the answers for one allocation. It knows every write of the paths that this generator owns.
// For other paths it checks only that successive gets do not go back in time.
type checker struct {
	workload   *workload
	allocation uint32

	mutex sync.Mutex
	clock tick
	// activeReads holds the start of each read in flight, in ascending order.
	activeReads []tick
	// registers has the owned paths that were written.
	registers map[uint32]*register
	// floors has the highest descriptor floor that was read, for the paths of other generators.
	floors map[uint32]uint32
}

func newChecker(workload *workload, allocation uint32) *checker {
	return &checker{workload: workload, allocation: allocation, registers: map[uint32]*register{}, floors: map[uint32]uint32{}}
}

func (c *checker) advanceClock() tick {
	c.clock++
	return c.clock
}

// beginWrite registers a write before it is sent.
func (c *checker) beginWrite(path uint32, isDelete bool, size int64) (*write, descriptor) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.registers[path]
	if state == nil {
		state = newRegister()
		c.registers[path] = state
	}
	added := &write{isDelete: isDelete, size: size, started: c.advanceClock(), applied: never}
	floor := state.addWrite(added)
	if len(c.activeReads) > 0 {
		state.pruneWrites(c.activeReads[0])
	} else {
		state.pruneWrites(never)
	}
	return added, descriptor{c.workload.runHash, location{c.allocation, path}, added.sequence, floor, size}
}

// setETag records the ETag that a put must get, before the put is sent.
func (c *checker) setETag(put *write, etag string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	put.etag = etag
}

// endWrite records the store's answer. It returns a violation, or else result.
func (c *checker) endWrite(path uint32, ended *write, etag string, result error) error {
	if errors.Is(result, client.ErrOutcomeUnknown) {
		return result
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state, now := c.registers[path], c.advanceClock()
	state.unacknowledgedCount--
	if result == nil {
		state.lastAcknowledged = now
		state.markApplied(ended, 0, now)
		if !ended.isDelete && (etag == "" || (ended.etag != "" && etag != ended.etag)) {
			return newViolation(wrongMetadata, "write %d was acknowledged with ETag %q, expected %q", ended.sequence, etag, ended.etag)
		}
		ended.etag = etag
		return nil
	}
	if ended.applied != never {
		return newViolation(refusedWriteRead, "write %d was read and then failed with: %v", ended.sequence, result)
	}
	state.current = slices.DeleteFunc(state.current, func(w *write) bool { return w == ended })
	if errors.Is(result, client.ErrConflict) && state.unacknowledgedCount == 0 && state.lastAcknowledged < ended.started {
		return newViolation(spuriousConflict, "write %d overlapped no other write: %v", ended.sequence, result)
	}
	return result
}

// read is a get, a stat or a listing in flight.
type read struct {
	path    uint32
	started tick
	floor   uint32
}

// beginRead registers a read before it is sent. endRead must follow, after any check.
func (c *checker) beginRead(path uint32) read {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.activeReads = append(c.activeReads, c.advanceClock())
	return read{path, c.clock, c.floors[path]}
}

func (c *checker) endRead(ended read) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, _ := slices.BinarySearch(c.activeReads, ended.started)
	c.activeReads = slices.Delete(c.activeReads, index, index+1)
}

// checkContent checks the answer of a get that found a file.
func (c *checker) checkContent(active read, file fileEntry, body *verifier) error {
	received, isIntact := body.getDescriptor()
	target := location{c.allocation, active.path}
	if !isIntact || received.runHash != c.workload.runHash || received.location != target || received.sequence == 0 {
		return newViolation(corruptContent, "received %d bytes with descriptor %+v", body.length, received)
	}
	if file.size != received.size {
		return newViolation(wrongMetadata, "size is %d, but the content has %d bytes", file.size, received.size)
	}
	if received.sequence < active.floor {
		return newViolation(staleRead, "read write %d after a write that replaced all below %d", received.sequence, active.floor)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.workload.isOwned(target) {
		c.floors[active.path] = max(c.floors[active.path], received.floor)
	}
	return c.checkPath(active.path, observation{true, file.size, file.etag, received.sequence}, active.started)
}

// checkMetadata checks the answer of a stat, or of a get that found no file.
func (c *checker) checkMetadata(active read, observed observation) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.checkPath(active.path, observed, active.started)
}

// checkListing checks the listing of the directory of active.path as one read of each of its paths.
func (c *checker) checkListing(active read, directory string, files []fileEntry) error {
	first, end := c.workload.getDirectoryRange(active.path)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var firstViolation error
	for path := first; path < end; path++ {
		var observed observation
		if len(files) > 0 {
			listed, isValid := parsePath(directory, files[0].path)
			if !isValid || listed < path || listed >= end {
				break
			}
			if listed == path {
				observed, files = observation{exists: true, size: files[0].size, etag: files[0].etag}, files[1:]
			}
		}
		if err := c.checkPath(path, observed, active.started); err != nil && firstViolation == nil {
			firstViolation = newViolation(wrongListing, "%s: %v", c.workload.formatPath(path), err)
		}
	}
	if len(files) > 0 {
		return newViolation(wrongListing, "entry %q is unknown, repeated or out of order", files[0].path)
	}
	return firstViolation
}

// checkPath requires the mutex.
func (c *checker) checkPath(path uint32, observed observation, started tick) error {
	if !c.workload.isOwned(location{c.allocation, path}) {
		return nil
	}
	state := c.registers[path]
	if state == nil {
		if observed.exists {
			return newViolation(resurrectedFile, "observed %+v at a path that was never written", observed)
		}
		return nil
	}
	if kind := state.checkRead(observed, started, c.advanceClock()); kind != "" {
		return newViolation(kind, "observed %+v; the latest write is %d", observed, state.lastSequence)
	}
	return nil
}

// listWrittenDirectories returns the first path of each directory that this generator wrote to.
func (c *checker) listWrittenDirectories() []uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	paths := make([]uint32, 0, len(c.registers))
	for path := range c.registers {
		first, _ := c.workload.getDirectoryRange(path)
		paths = append(paths, first)
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
