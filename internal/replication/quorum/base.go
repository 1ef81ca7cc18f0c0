package quorum

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// toleratedOldDisks is the number of members that may have lost a reply without causing a false conflict.
const toleratedOldDisks = 1

// BaseReport is what one member had acknowledged when a write began. wire.Acknowledgements defines the first three versions.
type BaseReport struct {
	Accepted, Certified, Triple uint64
	// Held and Committed are positive evidence: Triple and the committed version, from a log that reaches back to that instant.
	Held, Committed uint64
}

// FindBaseBounds returns two versions from the reports of K or more members. No version above possible was decided.
// Those between supported and possible are ambiguous: only Accepts of width 3 may have decided them, no member has reported
// their commit, and fewer than W have reported them. A batch that waits for its seventh member gives the same reports.
func FindBaseBounds(reports []BaseReport) (supported, possible uint64) {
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
	possible = findBound(
		func(r BaseReport) uint64 { return max(r.Accepted, r.Triple) }, func(r BaseReport) uint64 { return max(r.Certified, r.Triple) })
	supported = findBound(func(r BaseReport) uint64 { return r.Accepted }, func(r BaseReport) uint64 { return r.Certified })
	if len(reports) >= cluster.WriteQuorum {
		supported = max(supported, sortVersions(func(r BaseReport) uint64 { return r.Held })[len(reports)-cluster.WriteQuorum])
	}
	for _, report := range reports {
		supported = max(supported, report.Committed)
	}
	return min(supported, possible), possible
}
