package quorum

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// toleratedOldDisks is the number of members that may have lost a reply without causing a false conflict.
const toleratedOldDisks = 1

// BaseReport is what one member had acknowledged when a write began. wire.Acknowledgements defines the first three versions.
type BaseReport struct {
	Accepted, Certified, Voted uint64
	// Held, Committed and Dated are positive evidence: Voted, Committed and Dated from a log that reaches back to that instant.
	Held, Committed, Dated uint64
}

// BaseBounds limits the last version that was decided when a write began.
type BaseBounds struct {
	// No version above Possible was decided. Those between Supported and Possible are ambiguous: only votes of format 5 may have
	// decided them, and the reports have no positive evidence. A batch that waits for its seventh member gives the same reports.
	Supported, Possible uint64
	// No version above Unrefuted had W votes, unless a reporter has lost one.
	Unrefuted uint64
}

// IntersectsWriteQuorum reports whether any memberCount members include one of any W.
func IntersectsWriteQuorum(memberCount int) bool { return memberCount > ToleratedCount }

// FindBaseBounds takes the reports of K or more members.
func FindBaseBounds(reports []BaseReport) BaseBounds {
	sortVersions := func(getVersion func(BaseReport) uint64) []uint64 {
		versions := make([]uint64, len(reports))
		for index, report := range reports {
			versions[index] = getVersion(report)
		}
		slices.Sort(versions)
		return versions
	}
	// A silent member may have sent any reply.
	findBound := func(getAccepted, getCertified func(BaseReport) uint64) uint64 {
		return max(sortVersions(getAccepted)[MaxOldDiskCount], sortVersions(getCertified)[ToleratedCount+toleratedOldDisks])
	}
	possible := findBound(
		func(r BaseReport) uint64 { return max(r.Accepted, r.Voted) }, func(r BaseReport) uint64 { return max(r.Certified, r.Voted) })
	supported := findBound(func(r BaseReport) uint64 { return r.Accepted }, func(r BaseReport) uint64 { return r.Certified })
	if len(reports) >= cluster.WriteQuorum {
		supported = max(supported, sortVersions(func(r BaseReport) uint64 { return r.Held })[len(reports)-cluster.WriteQuorum])
	}
	unrefuted := sortVersions(func(r BaseReport) uint64 { return r.Voted })[ToleratedCount]
	for _, report := range reports {
		// A date is too early by the travel time of a reply, so it only replaces the reports of silent members.
		supported = max(supported, report.Committed, min(report.Dated, unrefuted))
	}
	return BaseBounds{Supported: min(supported, possible), Possible: possible, Unrefuted: unrefuted}
}
