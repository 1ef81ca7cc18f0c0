package gc

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Members hold the pins of open files in memory. The member that prunes collects them with its check, and names them in the prune.
// journal/open-file-pins.md has the alternatives.

const (
	// pinOverheadBytes approximates the memory of a pin without its path.
	pinOverheadBytes      = 64
	maxAllocationPinBytes = 8 << 20
	maxNodePinBytes       = 128 << 20
	// pinReportQuorum is the number of members that include one of each write quorum.
	pinReportQuorum = cluster.MemberCount - cluster.WriteQuorum + 1
)

var errMayLackPins = errors.New("members have restarted, and mounts have yet to report their open files")

// pinSet exists while readers of an allocation may pin files. Its times are uptimes.
type pinSet struct {
	expiryTimes map[history.FilePin]time.Duration
	byteCount   int
	expiresAt   time.Duration
	// incompleteUntil is set if the previous run had pins.
	incompleteUntil time.Duration
	// isMarked means that the store has the key with tagPinned.
	isMarked bool
}

// renewPinSet requires the mutex.
func (c *Collector) renewPinSet(allocation cluster.AllocationID) *pinSet {
	set := c.pinSets[allocation]
	if set == nil {
		set = &pinSet{expiryTimes: map[history.FilePin]time.Duration{}}
		c.pinSets[allocation] = set
		c.pinExpiries.Add(allocation, wire.PinRenewalInterval)
	}
	set.expiresAt = c.getUptime() + wire.PinLifetime
	return set
}

// ExpectPins follows a read with history.Query.MayPin.
func (c *Collector) ExpectPins(allocation cluster.AllocationID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.renewPinSet(allocation)
}

// PinFiles adds or renews each pin that fits the memory limits, and returns wire.StatusNoSpace unless all do.
func (c *Collector) PinFiles(request *wire.PinFiles) wire.Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	set, status := c.renewPinSet(request.Allocation), wire.StatusOK
	for _, pin := range request.Pins {
		if _, isKnown := set.expiryTimes[pin]; !isKnown {
			size := pinOverheadBytes + len(pin.Path)
			if len(pin.Path) > history.MaxPathLength || set.byteCount+size > maxAllocationPinBytes || c.pinBytes+size > maxNodePinBytes {
				status = wire.StatusNoSpace
				continue
			}
			set.byteCount, c.pinBytes = set.byteCount+size, c.pinBytes+size
		}
		set.expiryTimes[pin] = set.expiresAt
	}
	if !set.isMarked {
		c.pinExpiries.Add(request.Allocation, 0)
	}
	return status
}

// runPinExpiry removes the expired pins, and stores whether any remain.
func (c *Collector) runPinExpiry(allocation cluster.AllocationID, done func(error)) {
	defer done(nil)
	if mark, hasChanged := c.expirePins(allocation); hasChanged {
		c.store.Write([]kv.Mutation{mark})
	}
}

func (c *Collector) expirePins(allocation cluster.AllocationID) (mark kv.Mutation, hasChanged bool) {
	now := c.getUptime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	set := c.pinSets[allocation]
	if set == nil {
		return mark, false
	}
	for pin, expiresAt := range set.expiryTimes {
		if size := pinOverheadBytes + len(pin.Path); expiresAt <= now {
			delete(set.expiryTimes, pin)
			set.byteCount, c.pinBytes = set.byteCount-size, c.pinBytes-size
		}
	}
	if set.expiresAt <= now {
		delete(c.pinSets, allocation)
	} else {
		c.pinExpiries.Add(allocation, wire.PinRenewalInterval)
	}
	wasMarked := set.isMarked
	if mark.Key, set.isMarked = makeKey(allocation, tagPinned), len(set.expiryTimes) > 0 || now < set.incompleteUntil; set.isMarked {
		mark.Value = []byte{0}
	}
	return mark, set.isMarked != wasMarked
}

// recordLostPins follows the start of a node whose previous run had pins in allocation. It requires the mutex.
func (c *Collector) recordLostPins(allocation cluster.AllocationID) {
	set := c.renewPinSet(allocation)
	set.isMarked, set.incompleteUntil = true, c.getUptime()+2*wire.PinRenewalInterval
}

func (c *Collector) makePinReport(allocation cluster.AllocationID) (report wire.PinReport) {
	var pins []history.FilePin
	c.mutex.Lock()
	if set := c.pinSets[allocation]; set != nil {
		report.ExpectsPins, report.MayLackPins = true, c.getUptime() < set.incompleteUntil
		pins = slices.Collect(maps.Keys(set.expiryTimes))
	}
	c.mutex.Unlock()
	if len(pins) == 0 {
		return report
	}
	snapshot := c.store.NewSnapshot()
	defer snapshot.Close()
	for _, pin := range sortPins(pins) {
		if resolved, isKept := history.ResolveFilePin(snapshot, allocation, pin); isKept {
			report.Kept = append(report.Kept, resolved)
		} else if resolved.Path != "" {
			report.Retained = append(report.Retained, resolved)
		}
	}
	return report
}

func sortPins(pins []history.FilePin) history.FilePins {
	slices.SortFunc(pins, history.CompareFilePins)
	return slices.Compact(pins)
}

// mergePinReports fails if a pin of a file that was superseded up to version may be in none of replies.
func mergePinReports(replies []*wire.CheckPruneReply, version uint64) (merged wire.PinReport, err error) {
	completeCount, cause := 0, errBehind
	for _, reply := range replies {
		merged.ExpectsPins = merged.ExpectsPins || reply.Pins.ExpectsPins
		merged.Retained, merged.Kept = append(merged.Retained, reply.Pins.Retained...), append(merged.Kept, reply.Pins.Kept...)
		// A member that is behind takes the file for a current one.
		if reply.Pins.MayLackPins {
			cause = errMayLackPins
		} else if version <= reply.Committed {
			completeCount++
		}
	}
	if merged.ExpectsPins && completeCount < pinReportQuorum {
		return merged, cause
	}
	merged.Retained, merged.Kept = sortPins(merged.Retained), sortPins(merged.Kept)
	return merged, nil
}

// addPins gives a prune the pins of the files that it may expire, and lowers its version until they fit.
func addPins(change *history.Change, pins history.FilePins, state *history.State) error {
	if len(pins) > history.MaxFilePins && pins[history.MaxFilePins].Version < change.Version {
		if change.Version = pins[history.MaxFilePins].Version; state.IsPrunedTo(change.Version) {
			return fmt.Errorf("version %d has replaced over %d files that are open on mounts", change.Version+1, history.MaxFilePins)
		}
	}
	change.Prune.Pins = slices.DeleteFunc(pins, func(pin history.FilePin) bool { return pin.Version >= change.Version })
	return nil
}

// selectPins returns the first paths whose pins fit one prune, and those pins.
func selectPins(paths []string, pins history.FilePins) (selectedPaths []string, selected history.FilePins) {
	pinsByPath := map[string][]history.FilePin{}
	for _, pin := range pins {
		pinsByPath[pin.Path] = append(pinsByPath[pin.Path], pin)
	}
	for _, path := range paths {
		if len(selected)+len(pinsByPath[path]) <= history.MaxFilePins {
			selectedPaths, selected = append(selectedPaths, path), append(selected, pinsByPath[path]...)
		}
	}
	return selectedPaths, sortPins(selected)
}
