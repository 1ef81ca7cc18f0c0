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

// baseReport is one member's log. The request arrived between the elapsed times sentAt and receivedAt.
type baseReport struct {
	slot               cluster.Slot
	runID              cluster.RunID
	log                *wire.ReplyLog
	sentAt, receivedAt time.Duration
	// isUnfenced means that the member has not promised the term's ballot, so the log is complete only until sentAt.
	isUnfenced bool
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

// selectValid returns the reports that hold for a write which began at startedAt.
func (r baseReports) selectValid(startedAt time.Duration) baseReports {
	isOutdated := func(report baseReport) bool { return report.isUnfenced && report.sentAt < startedAt }
	if !slices.ContainsFunc(r, isOutdated) {
		return r
	}
	return slices.DeleteFunc(slices.Clone(r), isOutdated)
}

func (r baseReports) getReporters() (reporters cluster.SlotSet) {
	for _, report := range r {
		reporters.Add(report.slot)
	}
	return reporters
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
	// isAmbiguous means that Version omits a batch of format 5 for lack of positive evidence, which a further report may give.
	isAmbiguous bool
	// maxVersion is the highest that may have been acknowledged.
	maxVersion uint64
	// uncommitted members held a version that is in doubt, and have yet to receive its Commit or its abandonment.
	uncommitted cluster.SlotSet
}

func (b Base) isInDoubt() bool { return b.IsUncertain || b.isAmbiguous }

// findBase returns the base version in known of a write that began at startedAt.
func (r baseReports) findBase(startedAt time.Duration, known knownHistory) Base {
	// assumed also takes a log that begins after startedAt as evidence.
	var lowest, assumed lowestReports
	var provenVersion, possibleVersion, decidedVersion uint64
	for _, report := range r {
		sent, isExact := report.findEntry(startedAt)
		// The member may have held a batch that was undone, and whose version a later write has taken.
		heldVersion, commonVersion := max(sent.Accepted, sent.Certified, sent.Voted, sent.Committed), known.findCommonVersion(report.log)
		possibleVersion = max(possibleVersion, min(heldVersion, max(commonVersion, known.decidedVersion)))
		votedVersion := min(sent.Voted, max(commonVersion, known.decidedVersion))
		assumed.addEvidence(report.slot, votedVersion, sent.Committed)
		if isExact {
			provenVersion = max(provenVersion, min(heldVersion, commonVersion))
			lowest.addEvidence(report.slot, votedVersion, sent.Committed)
			lowest.addDate(report.slot, max(sent.Dated, sent.Committed), report.log.Committed)
		}
		if earlier, isKnown := report.log.FindEntry(report.receivedAt - startedAt); isKnown {
			decidedVersion = max(decidedVersion, earlier.Committed)
		}
		lowest.addEntry(report.slot, sent)
		assumed.addEntry(report.slot, sent)
	}
	bounds := lowest.computeBounds()
	limit := min(max(min(bounds.Possible, r.findWitnessedBound(startedAt, known)), decidedVersion), possibleVersion, known.lastVersion)
	bound := max(bounds.Supported, decidedVersion)
	provenVersion = min(provenVersion, bound)
	if !quorum.IntersectsWriteQuorum(lowest.exactReporters.Count()) {
		// All members that decided a batch may have lost its date. Otherwise one with a short log counts as silent.
		bound = max(bound, assumed.computeBounds().Supported)
	}
	bound = min(bound, limit)
	base := Base{
		Version: min(bound, provenVersion), IsUncertain: provenVersion < bound, isSettled: bound <= decidedVersion, isAmbiguous: bound < limit,
		maxVersion: limit,
	}
	base.uncommitted = r.findUncommitted(startedAt, base.Version, max(bound, min(limit, bounds.Unrefuted)))
	return base
}

// findUncommitted returns the members whose last report has a tentative version above baseVersion and up to maxVersion at startedAt.
func (r baseReports) findUncommitted(startedAt time.Duration, baseVersion, maxVersion uint64) (uncommitted cluster.SlotSet) {
	if maxVersion <= baseVersion {
		return 0
	}
	for _, report := range r {
		sent, isExact := report.findEntry(startedAt)
		uncommitted.Remove(report.slot)
		if isExact && min(max(sent.Accepted, sent.Certified, sent.Voted), maxVersion) > max(baseVersion, report.log.Committed) {
			uncommitted.Add(report.slot)
		}
	}
	return uncommitted
}

// lowestReports has the lowest versions among each member's reports, because a delayed one dates a write too late.
type lowestReports struct {
	reporters, exactReporters cluster.SlotSet
	reports                   [cluster.MemberCount]quorum.BaseReport
	// finalDates members have reported a commit above Dated, so a further report could raise Dated only by its delay.
	finalDates cluster.SlotSet
}

func (l *lowestReports) addEntry(slot cluster.Slot, sent wire.Acknowledgements) {
	report := &l.reports[slot]
	if l.reporters.Has(slot) {
		sent.LimitToEntry(wire.Acknowledgements{Accepted: report.Accepted, Certified: report.Certified, Voted: report.Voted})
	}
	l.reporters.Add(slot)
	report.Accepted, report.Certified, report.Voted = sent.Accepted, sent.Certified, sent.Voted
}

func (l *lowestReports) addEvidence(slot cluster.Slot, held, committed uint64) {
	report := &l.reports[slot]
	if l.exactReporters.Has(slot) {
		held, committed = min(held, report.Held), min(committed, report.Committed)
	}
	l.exactReporters.Add(slot)
	report.Held, report.Committed = held, committed
}

// addDate takes the reports of a member in the order of their arrival. Only a later one may have the Commit that dates a decision.
func (l *lowestReports) addDate(slot cluster.Slot, datedVersion, committedVersion uint64) {
	if report := &l.reports[slot]; !l.finalDates.Has(slot) || datedVersion < report.Dated {
		report.Dated = datedVersion
	}
	if committedVersion > datedVersion {
		l.finalDates.Add(slot)
	}
}

// computeBounds returns the result of quorum.FindBaseBounds, or no bound for fewer than K reporters.
func (l *lowestReports) computeBounds() quorum.BaseBounds {
	if l.reporters.Count() < cluster.DataCount {
		return quorum.BaseBounds{Supported: history.NoBaseVersion, Possible: history.NoBaseVersion}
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
			if known.witnesses[index].Has(report.slot, report.runID) && max(sent.Accepted, sent.Certified, sent.Voted) < version {
				lacking.Add(report.slot)
			}
		}
		if (quorum.Absence{WitnessCount: lacking.Count()}).ExcludesWriteQuorum() {
			return version - 1
		}
	}
	return history.NoBaseVersion
}
