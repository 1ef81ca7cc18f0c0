package coordinator

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/quorum"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A batch of width 3 on six members may have a seventh holder that is silent or has lost it, or may wait for one. No member can tell.
// But a Commit follows an acknowledgement within milliseconds. So the lack of one makes the base version uncertain,
// instead of letting a write replace a save that is acknowledged much later: journal/bugs/stalled-save-is-replaced.md.

// maxCommitDelay exceeds the silence after which a running coordinator abandons its batch, which gives a definite conflict.
const maxCommitDelay = 500 * time.Millisecond

// findWriteQuorumVersion returns the highest version that W members had acknowledged.
func findWriteQuorumVersion(sent *[cluster.MemberCount]wire.Acknowledgements) uint64 {
	var versions [cluster.MemberCount]uint64
	for slot := range sent {
		versions[slot] = max(sent[slot].Accepted, sent[slot].Certified)
	}
	slices.Sort(versions[:])
	return versions[quorum.ToleratedCount]
}

// findStallLimit returns the highest certain base version of a write that began at startedAt, if the batch above it has lacked
// a Commit for maxCommitDelay before or after then. The batches up to confirmedVersion were decided or on W members by startedAt.
func (r baseReports) findStallLimit(startedAt time.Duration, confirmedVersion uint64) uint64 {
	var earlierVersion uint64
	var hasTripleBatches, isLate bool
	for _, report := range r {
		later, _ := report.findEntry(startedAt + maxCommitDelay)
		confirmedVersion = max(confirmedVersion, later.Committed)
		if earlier, isExact := report.findEntry(startedAt - maxCommitDelay); isExact {
			earlierVersion = max(earlierVersion, earlier.Certified)
		}
		hasTripleBatches = hasTripleBatches || report.log.HasTripleBatches
		isLate = isLate || report.sentAt-startedAt >= maxCommitDelay
	}
	if hasTripleBatches && (isLate || earlierVersion > confirmedVersion) {
		return confirmedVersion
	}
	return history.NoBaseVersion
}
