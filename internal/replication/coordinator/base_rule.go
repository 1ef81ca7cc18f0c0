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
}

// findBase returns the base version in known of a write that began at startedAt.
func (r baseReports) findBase(startedAt time.Duration, known knownHistory) Base {
	var reporters cluster.SlotSet
	var lowest [cluster.MemberCount]wire.Acknowledgements
	var provenVersion, possibleVersion, decidedVersion uint64
	for _, report := range r {
		sent, isExact := report.findEntry(startedAt)
		// The member may have held a batch that was undone, and whose version a later write has taken.
		heldVersion, commonVersion := max(sent.Accepted, sent.Certified, sent.Committed), known.findCommonVersion(report.log)
		possibleVersion = max(possibleVersion, min(heldVersion, max(commonVersion, known.decidedVersion)))
		if isExact {
			provenVersion = max(provenVersion, min(heldVersion, commonVersion))
		}
		if earlier, isKnown := report.log.FindEntry(report.receivedAt - startedAt); isKnown {
			decidedVersion = max(decidedVersion, earlier.Committed)
		}
		if reporters.Has(report.slot) {
			sent.LimitVersions(lowest[report.slot].Accepted, lowest[report.slot].Certified)
		}
		reporters.Add(report.slot)
		lowest[report.slot] = sent
	}
	bound := min(computeBound(reporters, &lowest), r.findWitnessedBound(startedAt, known))
	bound = min(max(bound, decidedVersion), possibleVersion, known.lastVersion)
	return Base{Version: min(bound, provenVersion), IsUncertain: provenVersion < bound, isSettled: bound <= decidedVersion}
}

// computeBound returns the highest version that the replies in sent may have decided.
func computeBound(reporters cluster.SlotSet, sent *[cluster.MemberCount]wire.Acknowledgements) uint64 {
	if reporters.Count() < cluster.DataCount {
		return history.NoBaseVersion
	}
	accepted, certified := make([]uint64, 0, cluster.MemberCount), make([]uint64, 0, cluster.MemberCount)
	for slot := range reporters.All() {
		accepted, certified = append(accepted, sent[slot].Accepted), append(certified, sent[slot].Certified)
	}
	return quorum.FindBaseBound(accepted, certified)
}

// findWitnessedBound returns the version below the first tentative batch that too many of its witnesses lacked at startedAt.
// They need no slack for old disks, without which a batch that waits for its seventh member would count as acknowledged.
func (r baseReports) findWitnessedBound(startedAt time.Duration, known knownHistory) uint64 {
	for index := range known.witnesses {
		version := known.decidedVersion + uint64(index) + 1
		var lacking cluster.SlotSet
		for _, report := range r {
			sent, _ := report.findEntry(startedAt)
			if known.witnesses[index].Has(report.slot, report.runID) && max(sent.Accepted, sent.Certified) < version {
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
func getReportWait(age time.Duration) time.Duration {
	return min(max(age/2, briefVoteWait), maxReportWait)
}

// mayGainReport reports whether to wait for a pending member. Only all four that lacked a batch show that it waited
// for its seventh member. A slow member is awaited too, because it may have just resumed.
func mayGainReport(transport wire.Transport, group *cluster.Group, pending cluster.SlotSet) bool {
	return pending&^getGroupHealth(transport, group).getUnresponsive() != 0
}
