//go:build linux

package edits

import (
	"time"

	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// QuotaEstimate lets a write fail that its save would, because many programs ignore the error of close.
// The mount's mutex guards it.
type QuotaEstimate struct {
	// quotaBytes is 0 unless the allocation had a quota at ReadAt. usedBytes includes this mount's saves since.
	quotaBytes, usedBytes int64
	// These are the same for the total quota, which counts all written bytes.
	totalQuotaBytes, totalBytes int64
	readAt                      time.Time
	// hasRefusal means that a quota has refused a save since.
	hasRefusal bool
}

// MakeQuotaEstimate takes a state whose read began at readAt.
func MakeQuotaEstimate(state *history.State, readAt time.Time) QuotaEstimate {
	estimate := QuotaEstimate{quotaBytes: state.Settings.QuotaBytes, usedBytes: state.GetUsedBytes(), readAt: readAt}
	estimate.totalQuotaBytes, estimate.totalBytes = GetTotalQuota(state)
	return estimate
}

// RecordSave follows one that has changed the size of its file by addedBytes.
func (q *QuotaEstimate) RecordSave(addedBytes, writtenBytes int64) {
	q.usedBytes += addedBytes
	q.totalBytes += writtenBytes
}

// RecordRefusal follows a commit that a quota has refused.
func (q *QuotaEstimate) RecordRefusal() { q.hasRefusal = true }

// NeedsRefresh is false for an allocation that is not known to have a quota.
func (q *QuotaEstimate) NeedsRefresh() bool {
	return q.hasRefusal || (q.quotaBytes != 0 || q.totalQuotaBytes != 0) && time.Since(q.readAt) > tree.CacheTimeout
}

// IsExceededBy takes the values of RecordSave.
func (q *QuotaEstimate) IsExceededBy(addedBytes, writtenBytes int64) bool {
	return q.quotaBytes != 0 && addedBytes > 0 && q.usedBytes+addedBytes > q.quotaBytes ||
		q.totalQuotaBytes != 0 && q.totalBytes+writtenBytes > q.totalQuotaBytes
}

// GetTotalQuota returns zeros unless the members enforce one.
func GetTotalQuota(state *history.State) (quotaBytes, usedBytes int64) {
	if !state.Usage.IsCounted {
		return 0, 0
	}
	return state.Settings.TotalQuotaBytes, state.Usage.GetTotalBytes()
}
