package control

import (
	"context"
	"time"
)

// The calls about background work.
var (
	RepairStatusEndpoint = Endpoint[Empty, RepairStatus]{Path: "/v1/repair/status", Wait: 3 * time.Second}
	PauseRepairEndpoint  = Endpoint[bool, Empty]{Path: "/v1/repair/pause", IsWrite: true}
)

// RepairBacklog is pending repair work. An allocation counts once for each member that has to work on it.
type RepairBacklog struct {
	LaggingAllocations int `json:"lagging_allocations"`
	JoiningAllocations int `json:"joining_allocations"`
	// MissingFragments rises while lagging allocations catch up, because their history names the fragments.
	MissingFragments int `json:"missing_fragments"`
}

// CountItems returns the sum of the fields.
func (b *RepairBacklog) CountItems() int {
	return b.LaggingAllocations + b.JoiningAllocations + b.MissingFragments
}

// RepairReport is the background work of one node.
type RepairReport struct {
	RepairBacklog
	// ItemsPerSecond covers the last 2 to 4 seconds.
	ItemsPerSecond float64 `json:"items_per_second"`
	// ThrottleShare is the part of one core that repair may use, or 0 if it runs at full speed.
	ThrottleShare float64 `json:"throttle_share"`
}

// NodeRepair is the RepairReport of a named node.
type NodeRepair struct {
	Node string `json:"node"`
	RepairReport
}

// RepairStatus is the background work of the nodes that reported.
type RepairStatus struct {
	IsPaused bool `json:"paused"`
	RepairBacklog
	// EstimatedSeconds is the time that the slowest node needs at its present rate. It is nil if a node with a backlog makes no progress.
	EstimatedSeconds *float64 `json:"estimated_seconds"`
	// Nodes has those with pending work, the largest backlog first.
	Nodes []NodeRepair `json:"nodes"`
	// DownNodes did not report, so their backlog is unknown.
	DownNodes []string `json:"down_nodes,omitempty"`
}

// GetRepairStatus asks every node for a new report. It needs an admin key.
func (c *Client) GetRepairStatus(ctx context.Context) (*RepairStatus, error) {
	return call(ctx, c.transport, RepairStatusEndpoint, &Empty{})
}

// SetRepairPaused returns once the setting is stored. It outlasts restarts, and needs an admin key.
func (c *Client) SetRepairPaused(ctx context.Context, isPaused bool) error {
	_, err := call(ctx, c.transport, PauseRepairEndpoint, &isPaused)
	return err
}
