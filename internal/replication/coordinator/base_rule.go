package coordinator

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/quorum"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A write's base version is the highest one that may have been acknowledged when the write began. The members' logs of their
// replies give it at any later time, with no common clock. test/model/conflicts checks this rule.

const (
	// A report dates a write too late by the travel time of its request. After maxReportDelay, new reports may be much better.
	maxReportDelay = 25 * time.Millisecond
	// maxReportWait bounds the wait for those.
	maxReportWait = 250 * time.Millisecond
	// ambiguousReportWait is the minimum wait for the reports that an ambiguous base version needs to avoid a false conflict.
	ambiguousReportWait = 100 * time.Millisecond
)

// baseReport is one member's log. The request arrived between the elapsed times sentAt and receivedAt.
type baseReport struct {
	slot               cluster.Slot
	runID              cluster.RunID
	log                *wire.ReplyLog
	sentAt, receivedAt time.Duration
}

// findEntry returns what the member had acknowledged at the elapsed time startedAt, or slightly later.
func (report *baseReport) findEntry(startedAt time.Duration) (_ wire.Acknowledgements, isExact bool) {
	return report.log.FindEntry(wire.GetAge(report.sentAt, startedAt))
}

// baseReports are those of the voting members of one epoch. A member may have several.
type baseReports []baseReport

func (r *baseReports) addReport(report baseReport) {
	if report.log != nil && len(report.log.Entries) > 0 {
		*r = append(*r, report)
	}
}

// knownHistory is the history to which a base version refers.
type knownHistory struct {
	decidedVersion, lastVersion uint64
	// hashes has at least those of the batches above decidedVersion.
	hashes []history.Hash
	// witnesses has those of each batch above decidedVersion.
	witnesses []cluster.RunIDs
}

// findCommonVersion returns the version up to which the history of log is certainly this one.
func (h knownHistory) findCommonVersion(log *wire.ReplyLog) uint64 {
	for index, hash := range slices.Backward(log.Tail) {
		if slices.Contains(h.hashes, hash) {
			return log.Committed + uint64(index) + 1
		}
	}
	return log.Committed
}

// Base is the base version of a write.
type Base struct {
	// Version names a batch that a member held when the write began.
	Version uint64
	// IsUncertain means that a higher version may have been acknowledged by then, because no member that held it has said so.
	IsUncertain bool
	// isSettled means that Version was decided by then, so that no further report can lower it.
	isSettled bool
	// isAmbiguous means that Version omits a batch of width 3 for lack of positive evidence, which a further report may give.
	isAmbiguous bool
}

// findBase returns the base version in known of a write that began at startedAt.
func (r baseReports) findBase(startedAt time.Duration, known knownHistory) Base {
	// assumed also takes a log that begins after startedAt as evidence.
	var lowest, assumed lowestReports
	var provenVersion, possibleVersion, decidedVersion uint64
	for _, report := range r {
		sent, isExact := report.findEntry(startedAt)
		// The member may have held a batch that was undone, and whose version a later write has taken.
		heldVersion, commonVersion := max(sent.Accepted, sent.Certified, sent.Triple, sent.Committed), known.findCommonVersion(report.log)
		possibleVersion = max(possibleVersion, min(heldVersion, max(commonVersion, known.decidedVersion)))
		tripleVersion := min(sent.Triple, max(commonVersion, known.decidedVersion))
		assumed.addEvidence(report.slot, tripleVersion, sent.Committed)
		if isExact {
			provenVersion = max(provenVersion, min(heldVersion, commonVersion))
			lowest.addEvidence(report.slot, tripleVersion, sent.Committed)
		}
		if earlier, isKnown := report.log.FindEntry(report.receivedAt - startedAt); isKnown {
			decidedVersion = max(decidedVersion, earlier.Committed)
		}
		lowest.addEntry(report.slot, sent)
		assumed.addEntry(report.slot, sent)
	}
	supported, possible := lowest.computeBounds()
	limit := min(max(min(possible, r.findWitnessedBound(startedAt, known)), decidedVersion), possibleVersion, known.lastVersion)
	assumedVersion, _ := assumed.computeBounds()
	bound := min(max(supported, assumedVersion, decidedVersion), limit)
	provenVersion = min(provenVersion, max(supported, decidedVersion))
	return Base{
		Version: min(bound, provenVersion), IsUncertain: provenVersion < bound, isSettled: bound <= decidedVersion, isAmbiguous: bound < limit,
	}
}

// lowestReports has the lowest versions among each member's reports, because a delayed one dates a write too late.
type lowestReports struct {
	reporters, exactReporters cluster.SlotSet
	reports                   [cluster.MemberCount]quorum.BaseReport
}

func (l *lowestReports) addEntry(slot cluster.Slot, sent wire.Acknowledgements) {
	report := &l.reports[slot]
	if l.reporters.Has(slot) {
		sent.LimitToEntry(wire.Acknowledgements{Accepted: report.Accepted, Certified: report.Certified, Triple: report.Triple})
	}
	l.reporters.Add(slot)
	report.Accepted, report.Certified, report.Triple = sent.Accepted, sent.Certified, sent.Triple
}

func (l *lowestReports) addEvidence(slot cluster.Slot, held, committed uint64) {
	report := &l.reports[slot]
	if l.exactReporters.Has(slot) {
		held, committed = min(held, report.Held), min(committed, report.Committed)
	}
	l.exactReporters.Add(slot)
	report.Held, report.Committed = held, committed
}

// computeBounds returns the results of quorum.FindBaseBounds, or no bound for fewer than K reporters.
func (l *lowestReports) computeBounds() (supported, possible uint64) {
	if l.reporters.Count() < cluster.DataCount {
		return history.NoBaseVersion, history.NoBaseVersion
	}
	reports := make([]quorum.BaseReport, 0, cluster.MemberCount)
	for slot := range l.reporters.All() {
		reports = append(reports, l.reports[slot])
	}
	return quorum.FindBaseBounds(reports)
}

// findWitnessedBound returns the version below the first tentative batch that too many of its witnesses lacked at startedAt.
// They need no slack for old disks, without which a batch that waits for its seventh member would count as acknowledged.
func (r baseReports) findWitnessedBound(startedAt time.Duration, known knownHistory) uint64 {
	for index := range known.witnesses {
		version := known.decidedVersion + uint64(index) + 1
		var lacking cluster.SlotSet
		for _, report := range r {
			sent, _ := report.findEntry(startedAt)
			if known.witnesses[index].Has(report.slot, report.runID) && max(sent.Accepted, sent.Certified, sent.Triple) < version {
				lacking.Add(report.slot)
			}
		}
		if (quorum.Absence{WitnessCount: lacking.Count()}).ExcludesWriteQuorum() {
			return version - 1
		}
	}
	return history.NoBaseVersion
}

// getReportWait returns how long a write of age waits for further reports.
func getReportWait(age time.Duration, isAmbiguous bool) time.Duration {
	if isAmbiguous {
		return min(max(age/2, ambiguousReportWait), maxReportWait)
	}
	return min(max(age/2, briefVoteWait), maxReportWait)
}

// mayGainReport reports whether to wait for a pending member. Only all four that lacked a batch show that it waited
// for its seventh member. A slow member is awaited too, because it may have just resumed.
func mayGainReport(transport wire.Transport, group *cluster.Group, pending cluster.SlotSet) bool {
	return pending&^getGroupHealth(transport, group).getUnresponsive() != 0
}
