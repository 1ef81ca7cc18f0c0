package router

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// A home sends 1.67 times the inline content of its allocations, so one busy allocation can fill its network link.
// The origins then stage their larger inline files, and forward only the metadata: journal/contention.md.
const (
	// A home reports congestion if an allocation has congestedBytes of pending writes, and as many are in transit to its members.
	// Writes that wait for a core or a disk would only get slower by staging.
	congestedBytes = 1 << 20
	// maxUncongestedBytes of pending writes need no further evidence. Under maxSubmittedBytes, only larger files reach it.
	maxUncongestedBytes = 6 << 20
	// minFullLinkCount keeps one large batch from counting as congestion.
	minFullLinkCount = 3
	// congestionPeriod is how long an origin stages after a report. The link may fill again at each end, so a short period raises the p99.
	congestionPeriod = 10 * time.Second
	// MinCongestedStagingBytes is the size from which staging is worth its further round trips and its ten unbatched messages.
	MinCongestedStagingBytes = 24 << 10
)

// IsHomeCongested reports whether content from MinCongestedStagingBytes should be staged instead of forwarded.
func (r *Router) IsHomeCongested(allocation cluster.AllocationID) bool {
	return int64(r.getElapsed()) < r.coordinators.getEntry(allocation).congestedUntil.Load()
}

// checkCongestion asks the kernel at most once in each checkInterval.
func (r *Router) checkCongestion(allocation cluster.AllocationID, target *entry) bool {
	pendingBytes := target.GetPendingBytes()
	if pendingBytes >= maxUncongestedBytes {
		return true
	}
	if pendingBytes < congestedBytes || r.config.CountBytesInTransit == nil {
		return false
	}
	now, checkedAt, group := r.getElapsed(), target.linkCheckedAt.Load(), r.env.Directory.GetGroup(allocation.Group)
	if group != nil && now-time.Duration(checkedAt) >= checkInterval && target.linkCheckedAt.CompareAndSwap(checkedAt, int64(now)) {
		byteCount := 0
		for _, member := range group.Members {
			byteCount += r.config.CountBytesInTransit(member.Node)
		}
		if byteCount < congestedBytes || now-time.Duration(checkedAt) > idlePeriod {
			target.fullLinkCount.Store(0)
		}
		target.fullLinkCount.Add(int64(byteCount / congestedBytes))
	}
	return target.fullLinkCount.Load() >= minFullLinkCount
}
