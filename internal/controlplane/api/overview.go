package api

import (
	"context"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/metrics/latency"
)

// OverviewEndpoint serves the dashboard.
var OverviewEndpoint = Endpoint[Empty, Overview]{Path: "/v1/overview", Wait: StatusEndpoint.Wait}

// NodeWriteLatency names the one histogram in a node's heartbeat.
const NodeWriteLatency = "write"

// Overview is a Status with its details, from one health check.
type Overview struct {
	Status *Status       `json:"status"`
	Repair *RepairStatus `json:"repair"`
	// Nodes is in order of ID, and omits the removed ones.
	Nodes []NodeOverview `json:"nodes"`
	// Redundancy counts allocations by their number of complete members. As in Status.TolerableLosses,
	// a member that lags in one allocation is incomplete for its whole group.
	Redundancy [cluster.MemberCount + 1]int `json:"redundancy"`
	// S3Latency covers all gateways, by operation. It and NodeLatency cover the last few seconds.
	S3Latency   map[string]latency.Summary `json:"s3_latency"`
	NodeLatency latency.Summary            `json:"node_latency"`
}

// NodeOverview is one node of an Overview. Status has its liveness, and Repair its backlog.
type NodeOverview struct {
	NodeInfo
	WriteLatency latency.Summary `json:"write_latency"`
	// HasFinding is set if the node is the subject of a finding that is no notice, even one that Status does not list.
	HasFinding bool `json:"has_finding,omitempty"`
}

// GetOverview may share a health check that began up to a few seconds earlier. It needs an admin key.
func (c *Client) GetOverview(ctx context.Context) (*Overview, error) {
	return call(ctx, c.transport, OverviewEndpoint, &Empty{})
}
