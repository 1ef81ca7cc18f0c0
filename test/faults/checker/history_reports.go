package checker

import (
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/picoleta/ostraka/test/faults/record"
)

// historyChecker compares the watches and the snapshots of each allocation with each other, and with its writes.
type historyChecker struct {
	report      *Report
	allocations map[string]*watchedAllocation
}

type watchedAllocation struct {
	// prefix is that of all watches.
	prefix string
	// changes has each version that a watch has passed, also those without an event.
	changes   map[uint64][]record.WatchedChange
	snapshots map[string]*record.HistoryReport
	// acknowledgements is in the order of time.
	acknowledgements []acknowledgement
	// writeCounts has the changes of each path that may have been applied.
	writeCounts map[string]int
}

// acknowledgement is one change of a write that returned a version.
type acknowledgement struct {
	path                    string
	returned                int64
	version, highestVersion uint64
}

func (c *historyChecker) getAllocation(name string) *watchedAllocation {
	if c.allocations[name] == nil {
		c.allocations[name] = &watchedAllocation{
			changes: map[uint64][]record.WatchedChange{}, snapshots: map[string]*record.HistoryReport{}, writeCounts: map[string]int{},
		}
	}
	return c.allocations[name]
}

func (c *historyChecker) noteOperation(operation *record.Operation) {
	request, response := &operation.Request, &operation.Response
	if record.IsTemporary(request.Allocation) || !mayBeApplied(operation) {
		return
	}
	a := c.getAllocation(request.Allocation)
	for _, change := range request.Changes {
		path := request.FormatPath(change.Path)
		a.writeCounts[path]++
		if response.Outcome == record.OutcomeOK && response.Version != 0 && !change.IgnoreMissing {
			highestVersion := max(response.Version, a.findHighestVersion(record.Never))
			a.acknowledgements = append(a.acknowledgements, acknowledgement{path, operation.Returned, response.Version, highestVersion})
		}
	}
}

// findHighestVersion returns that of the writes which were acknowledged before time.
func (a *watchedAllocation) findHighestVersion(time int64) uint64 {
	if count := sort.Search(len(a.acknowledgements), func(index int) bool { return a.acknowledgements[index].returned >= time }); count > 0 {
		return a.acknowledgements[count-1].highestVersion
	}
	return 0
}

func (c *historyChecker) noteReport(seen *record.HistoryReport) {
	a := c.getAllocation(seen.Allocation)
	switch earlier := a.snapshots[seen.Snapshot]; {
	case seen.Snapshot == "":
		c.checkWatch(a, seen)
	case seen.Failure != "":
		c.report.addViolation(RuleWrongSnapshot, nil, "%+v", *seen)
	case earlier == nil:
		a.snapshots[seen.Snapshot] = seen
	case !maps.Equal(earlier.FileVersions, seen.FileVersions):
		c.report.addViolation(RuleWrongSnapshot, nil, "%+v earlier had %v", *seen, earlier.FileVersions)
	}
}

func (c *historyChecker) checkWatch(a *watchedAllocation, seen *record.HistoryReport) {
	if seen.Failure != "" || seen.Version <= seen.After {
		c.report.addViolation(RuleWrongEvents, nil, "%+v", *seen)
		return
	}
	a.prefix = seen.Prefix
	for version := seen.After + 1; version <= seen.Version; version++ {
		var changes []record.WatchedChange
		if version == seen.Version {
			changes = seen.Changes
		}
		if other, isKnown := a.changes[version]; isKnown && !slices.Equal(other, changes) {
			c.report.addViolation(RuleWrongEvents, nil, "version %d of %s has both %v and %v", version, seen.Allocation, other, changes)
		}
		a.changes[version] = changes
	}
}

// pathEvent is a change as it concerns one path. The source of a rename has record.KindDelete.
type pathEvent struct {
	version uint64
	kind    record.Kind
}

func (c *historyChecker) checkAllocations() {
	for name, a := range c.allocations {
		events := map[string][]pathEvent{}
		for _, version := range slices.Sorted(maps.Keys(a.changes)) {
			for _, change := range a.changes[version] {
				events[change.Path] = append(events[change.Path], pathEvent{version, change.Kind})
				if change.Kind == record.KindRename {
					events[change.Source] = append(events[change.Source], pathEvent{version, record.KindDelete})
				}
				if a.writeCounts[change.Path]--; a.writeCounts[change.Path] < 0 {
					c.report.addViolation(RuleWrongEvents, nil, "%s/%s has more events than writes: %v", name, change.Path, events[change.Path])
				}
			}
		}
		for _, write := range a.acknowledgements {
			c.checkWriteHasEvent(a, write, events[write.path])
		}
		for _, snapshot := range a.snapshots {
			c.checkSnapshot(a, snapshot, events)
		}
	}
}

func (a *watchedAllocation) isWatched(firstVersion, lastVersion uint64) bool {
	for version := lastVersion; version >= firstVersion; version-- {
		if _, isKnown := a.changes[version]; !isKnown {
			return false
		}
	}
	return true
}

// checkWriteHasEvent accepts the next version too, because a write that its own batch overwrote reports the preceding one.
func (c *historyChecker) checkWriteHasEvent(a *watchedAllocation, write acknowledgement, events []pathEvent) {
	if !strings.HasPrefix(write.path, a.prefix) || !a.isWatched(write.version, write.version+1) {
		return
	}
	c.report.countAppliedRule(AppliedWatchedWrite)
	if !slices.ContainsFunc(events, func(event pathEvent) bool { return event.version == write.version || event.version == write.version+1 }) {
		c.report.addViolation(RuleWrongEvents, nil, "the write of %s at version %d has no event among %v", write.path, write.version, events)
	}
}

func (c *historyChecker) checkSnapshot(a *watchedAllocation, snapshot *record.HistoryReport, events map[string][]pathEvent) {
	if version := a.findHighestVersion(snapshot.RequestedAt); snapshot.Version < version {
		c.report.addViolation(RuleWrongSnapshot, nil, "%+v lacks the acknowledged version %d", *snapshot, version)
	}
	for path, fileVersion := range snapshot.FileVersions {
		count := sort.Search(len(events[path]), func(index int) bool { return events[path][index].version > snapshot.Version })
		if count == 0 || !a.isWatched(events[path][count-1].version, snapshot.Version) {
			continue
		}
		c.report.countAppliedRule(AppliedSnapshotFile)
		last := events[path][count-1]
		mayBeAbsent := last.kind == record.KindDelete || last.kind == record.KindRestore
		if isValid := (fileVersion == 0 && mayBeAbsent) || (fileVersion == last.version && last.kind != record.KindDelete); !isValid {
			c.report.addViolation(RuleWrongSnapshot, nil, "%+v contradicts the last event of %s, %v", *snapshot, path, last)
		}
	}
}
