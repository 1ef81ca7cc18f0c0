package wire

import (
	"slices"
	"time"
)

const (
	// TimelineDuration is how long a Timeline must keep an entry after its replacement, if it has space.
	TimelineDuration = 5 * time.Minute
	// A timeline with maxTimelineEntries merges those within timelineResolution, and then keeps the latest minTimelineEntries.
	// So it covers at least 4 s at any rate of writes.
	maxTimelineEntries = 5000
	minTimelineEntries = 4000
	timelineResolution = time.Millisecond
)

// TimelineEntry holds from Time until the next entry.
type TimelineEntry struct {
	Time time.Duration
	Acknowledgements
}

// Timeline records by a monotonic clock what a process has acknowledged. It never dates an acknowledgement too late.
// The zero value is empty.
type Timeline struct{ entries []TimelineEntry }

// CountEntries returns the number of entries.
func (t *Timeline) CountEntries() int { return len(t.entries) }

// AddEntry makes acknowledged hold from now on.
func (t *Timeline) AddEntry(now time.Duration, acknowledged Acknowledgements) {
	if count := len(t.entries); count > 0 && t.entries[count-1].Acknowledgements == acknowledged {
		return
	}
	if len(t.entries) == cap(t.entries) {
		t.DropEntriesBefore(now - TimelineDuration)
	}
	if len(t.entries) >= maxTimelineEntries {
		t.mergeEntries()
	}
	t.entries = append(t.entries, TimelineEntry{Time: now, Acknowledgements: acknowledged})
}

func (t *Timeline) mergeEntries() {
	merged := t.entries[:1]
	for _, entry := range t.entries[1:] {
		if last := &merged[len(merged)-1]; entry.Time-last.Time < timelineResolution {
			last.Acknowledgements = entry.Acknowledgements
		} else {
			merged = append(merged, entry)
		}
	}
	t.entries = slices.Delete(merged, 0, max(len(merged)-minTimelineEntries, 0))
}

// DropEntriesBefore frees the entries that were replaced by instant.
func (t *Timeline) DropEntriesBefore(instant time.Duration) {
	if count := countEntriesUpTo(t.entries, instant); count > 1 {
		t.entries = slices.Clone(t.entries[count-1:])
	}
}

// LimitVersions removes the undecided versions above version from every entry.
func (t *Timeline) LimitVersions(version uint64) { limitVersions(t.entries, version) }

// LimitVersionsBefore is LimitVersions for the time before instant, which must not be in the future.
func (t *Timeline) LimitVersionsBefore(version uint64, instant time.Duration) {
	if count := countEntriesUpTo(t.entries, instant); count > 0 && len(t.entries) <= maxTimelineEntries {
		t.entries = slices.Insert(t.entries, count, TimelineEntry{Time: instant, Acknowledgements: t.entries[count-1].Acknowledgements})
		limitVersions(t.entries[:count], version)
	}
}

// DateDecision records that the committed version was decided lag after the first entry that has it as Voted, and by now.
func (t *Timeline) DateDecision(version uint64, lag, now time.Duration) {
	replyIndex := len(t.entries)
	for replyIndex > 0 && t.entries[replyIndex-1].Voted >= version {
		replyIndex--
	}
	if replyIndex == len(t.entries) {
		return
	}
	repliedAt := t.entries[replyIndex].Time
	decidedAt := repliedAt + max(min(lag, now-repliedAt), 0)
	index := countEntriesUpTo(t.entries, decidedAt) - 1
	current := t.entries[index]
	if max(current.Committed, current.Dated) >= version {
		return
	}
	if decidedAt-current.Time >= timelineResolution && len(t.entries) <= maxTimelineEntries {
		index++
		t.entries = slices.Insert(t.entries, index, TimelineEntry{Time: decidedAt, Acknowledgements: current.Acknowledgements})
	}
	for ; index < len(t.entries) && t.entries[index].Committed < version; index++ {
		t.entries[index].Dated = max(t.entries[index].Dated, version)
	}
}

func limitVersions(entries []TimelineEntry, version uint64) {
	for index := range entries {
		entries[index].LimitVersions(max(version, entries[index].Committed))
	}
}

// FindEntry returns what held at instant. The timeline must not be empty. If it begins later, FindEntry returns its first entry and false.
func (t *Timeline) FindEntry(instant time.Duration) (_ Acknowledgements, isExact bool) {
	return findEntry(t.entries, instant)
}

// CopyEntries returns those that have held since age before now, with times relative to now.
func (t *Timeline) CopyEntries(now, age time.Duration) []TimelineEntry {
	copied := slices.Clone(t.entries[max(countEntriesUpTo(t.entries, now-age), 1)-1:])
	for index := range copied {
		copied[index].Time -= now
	}
	return copied
}
