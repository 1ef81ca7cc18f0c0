package api

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// UsageEndpoint lists the sizes of allocations.
var UsageEndpoint = Endpoint[UsageQuery, []AllocationUsage]{Path: "/v1/allocations/usage", Wait: StatusEndpoint.Wait}

// SpaceReport is the part of a node's heartbeat that placement needs.
type SpaceReport struct {
	UsedBytes      int64 `json:"used_bytes"`
	AvailableBytes int64 `json:"available_bytes"`
	// UsableBytes is the UsedBytes at which the node starts to refuse saves.
	UsableBytes int64 `json:"usable_bytes"`
	// Slots omits the groups without a write.
	Slots map[cluster.GroupID]SlotReport `json:"slots,omitempty"`
}

// SlotReport sums a node's replicas of one group.
type SlotReport struct {
	// ByteCount estimates their size on a member that has every fragment.
	ByteCount int64 `json:"bytes"`
	// VersionSum is highest on the members that are up to date.
	VersionSum uint64 `json:"versions"`
}

// ReplicaUsage is the committed size of one allocation on one member.
type ReplicaUsage struct {
	FileCount int64 `json:"files"`
	ByteCount int64 `json:"bytes"`
	// RetainedBytes sums the earlier versions. StoredBytes counts all content once, before erasure coding.
	// Both are -1 until an allocation of an earlier format has been counted.
	RetainedBytes int64 `json:"retained_bytes"`
	StoredBytes   int64 `json:"stored_bytes"`
}

// GroupUsage maps the serials of a group's allocations to their sizes. It omits those without a write.
type GroupUsage = map[uint64]ReplicaUsage

// UsageQuery selects the Limit largest allocations, or all if that is 0.
type UsageQuery struct {
	Limit int `json:"limit,omitempty"`
}

// AllocationUsage is an entry of the catalog with its size.
type AllocationUsage struct {
	Name      string    `json:"name"`
	CreatedAt time.Time `json:"created_at"`
	// ReplicaUsage has -1 in each field if no member has answered.
	ReplicaUsage
	// GroupCount is the number of placement groups that store the allocation.
	GroupCount int `json:"groups"`
}

// SetSpaceReport sets MapRequest.Space of the following heartbeats. report is immutable.
func (c *Client) SetSpaceReport(report *SpaceReport) { c.spaceReport.Store(report) }

// ListUsage returns the allocations that the key may read, the largest first. Each size is that of one member, and may lag.
func (c *Client) ListUsage(ctx context.Context, query UsageQuery) ([]AllocationUsage, error) {
	return dereference(call(ctx, c.transport, UsageEndpoint, &query))
}
