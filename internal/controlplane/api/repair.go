package api

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// The calls about background work.
var (
	WaitForRepairEndpoint = Endpoint[Empty, Empty]{Path: "/v1/repair/wait", Wait: 5 * time.Second}
	RepairStatusEndpoint  = Endpoint[Empty, RepairStatus]{Path: "/v1/repair/status", Wait: 3 * time.Second}
	PauseRepairEndpoint   = Endpoint[bool, Empty]{Path: "/v1/repair/pause", IsWrite: true}
	StartScrubEndpoint    = Endpoint[Empty, Empty]{Path: "/v1/scrub/start", IsWrite: true}
)

// RepairBacklog is pending repair work. An allocation counts once for each member that has to work on it.
type RepairBacklog struct {
	LaggingAllocations int `json:"lagging_allocations"`
	JoiningAllocations int `json:"joining_allocations"`
	// MissingFragments rises while lagging allocations catch up, because their history names the fragments.
	MissingFragments int `json:"missing_fragments"`
	// UnverifiedGroups counts the groups that a node has yet to compare with their other members.
	UnverifiedGroups int `json:"unverified_groups,omitempty"`
}

// CountItems returns the sum of the fields.
func (b *RepairBacklog) CountItems() int {
	return b.LaggingAllocations + b.JoiningAllocations + b.MissingFragments + b.UnverifiedGroups
}

// RepairReport is the background work of one node.
type RepairReport struct {
	RepairBacklog
	// ItemsPerSecond covers the last 2 to 4 seconds.
	ItemsPerSecond float64 `json:"items_per_second"`
	// ThrottleShare is the part of one core that repair may use, or 0 if it runs at full speed.
	ThrottleShare float64 `json:"throttle_share"`
}

// ScrubReport describes a node's running pass, or else its last one.
type ScrubReport struct {
	IsRunning bool `json:"is_running,omitempty"`
	// Serial is the last request that was made before the pass began.
	Serial uint64 `json:"serial,omitempty"`
	ScrubCounts
}

// ScrubCounts counts the fragments that a scrub has read, and those among them that were damaged or absent.
type ScrubCounts struct {
	CheckedFragments uint64 `json:"checked_fragments"`
	DamagedFragments uint64 `json:"damaged_fragments"`
	// UnreplacedFragments are damaged or absent, and their rebuild keeps failing.
	UnreplacedFragments uint64 `json:"unreplaced_fragments,omitempty"`
}

// ScrubStatus sums the running pass, or else the last one, of each node.
type ScrubStatus struct {
	// PendingNodes counts the nodes that are up, and are scrubbing or have yet to begin the last requested pass.
	PendingNodes int `json:"pending_nodes"`
	ScrubCounts
}

// UnrebuildableFile has fewer than 6 intact fragments of some stripe.
type UnrebuildableFile struct {
	// Allocation is the name. A node reports only AllocationID.
	Allocation   string               `json:"allocation"`
	AllocationID cluster.AllocationID `json:"allocation_id"`
	Path         string               `json:"path"`
	// Kind is "current file", "snapshot file", "earlier version" or "upload part".
	Kind string `json:"kind"`
	// Snapshot names one of those that keep a snapshot file.
	Snapshot string `json:"snapshot,omitempty"`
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
	// NodesWithMissingFiles have the finding FindingStoreFilesMissing, so their scrub proves nothing.
	NodesWithMissingFiles []string            `json:"nodes_with_missing_files,omitempty"`
	Scrub                 ScrubStatus         `json:"scrub"`
	UnrebuildableFiles    []UnrebuildableFile `json:"unrebuildable_files,omitempty"`
}

// GetRepairStatus asks every node for a new report. It needs an admin key.
func (c *Client) GetRepairStatus(ctx context.Context) (*RepairStatus, error) {
	return call(ctx, c.transport, RepairStatusEndpoint, &Empty{})
}

// SetRepairPaused returns once the setting is stored. It outlasts restarts, and needs an admin key.
func (c *Client) SetRepairPaused(ctx context.Context, isPaused bool) error {
	return send(ctx, c.transport, PauseRepairEndpoint, &isPaused)
}

// StartScrub makes every node begin a pass. A node that is down begins when it returns. It needs an admin key.
func (c *Client) StartScrub(ctx context.Context) error {
	return send(ctx, c.transport, StartScrubEndpoint, &Empty{})
}
