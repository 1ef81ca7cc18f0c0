package control

import (
	"context"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
)

// GroupReport is one member's present state in one group.
type GroupReport struct {
	Group cluster.GroupID `json:"group"`
	Epoch cluster.Epoch   `json:"epoch"`
	// Digest combines the allocation ID and committed head of every replica with
	// a committed version above 0. Members with equal histories have equal digests.
	Digest uint64 `json:"digest,omitempty"`
	// Allocations counts the replicas in Digest.
	Allocations int `json:"allocations,omitempty"`
	// Lagging counts the allocations in which the member knows that it is behind, or still joining.
	Lagging int `json:"lagging,omitempty"`
	// Tentative counts the allocations with a tentative tail, or a commit that is not flushed.
	Tentative        int `json:"tentative,omitempty"`
	MissingFragments int `json:"missing_fragments,omitempty"`
	// Unverified is set while the counts may be too low, as during a scan after a start.
	Unverified bool `json:"unverified,omitempty"`
}

// NodeReport is a node's answer to a status request.
type NodeReport struct {
	// Groups has an entry for each group of which the node is a member. A group without one is not healthy.
	Groups    []GroupReport `json:"groups"`
	UsedBytes int64         `json:"used_bytes"`
}

// Health summarizes a cluster.
type Health string

const (
	// HealthHealthy means that every node is up, and that all 10 members of every group have equal histories and every fragment.
	HealthHealthy Health = "healthy"
	// HealthDegraded means that every allocation is writable, but not all have full redundancy.
	HealthDegraded Health = "degraded"
	// HealthUnavailable means that some group has fewer than 7 members up, or that fewer than 10 nodes have registered.
	HealthUnavailable Health = "unavailable"
)

// Status is the state of the cluster, from reports that nodes gathered after it was requested.
type Status struct {
	Health Health `json:"health"`
	// NodesUp counts the nodes that reported in time.
	NodesUp     int `json:"nodes_up"`
	NodesTotal  int `json:"nodes_total"`
	Allocations int `json:"allocations"`
	// LaggingAllocations is a lower bound, and is above 0 whenever reporting members differ.
	LaggingAllocations   int `json:"lagging_allocations"`
	MissingFragments     int `json:"missing_fragments"`
	TentativeAllocations int `json:"tentative_allocations"`
	// UnavailableAllocations counts the allocations with fewer than 7 members up.
	UnavailableAllocations int   `json:"unavailable_allocations"`
	Groups                 int   `json:"groups"`
	GatewaysUp             int   `json:"gateways_up"`
	GatewaysTotal          int   `json:"gateways_total"`
	UsedBytes              int64 `json:"used_bytes"`
	CapacityBytes          int64 `json:"capacity_bytes"`
	// MaxMembersPerDomain is the most members that a group loses with one failure domain.
	MaxMembersPerDomain int      `json:"max_members_per_domain"`
	DownNodes           []string `json:"down_nodes,omitempty"`
	// Causes says why Health is not HealthHealthy.
	Causes []string `json:"causes,omitempty"`
}

const healthPollInterval = 200 * time.Millisecond

// GetStatus asks every node for a new report. It needs an admin key.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return call(ctx, c.transport, StatusEndpoint, &Empty{})
}

// WaitUntilHealthy polls GetStatus. When ctx ends first, it returns the last
// status, or nil if there is none, and an error that wraps ctx.Err().
func (c *Client) WaitUntilHealthy(ctx context.Context) (*Status, error) {
	var last *Status
	for {
		status, err := c.GetStatus(ctx)
		switch {
		case err == nil && status.Health == HealthHealthy:
			return status, nil
		case err == nil:
			last = status
		case ctx.Err() == nil && !isRetryable(err):
			return last, err
		}
		if !sleep(ctx, healthPollInterval) {
			return last, fmt.Errorf("cluster did not become healthy: %w", ctx.Err())
		}
	}
}
