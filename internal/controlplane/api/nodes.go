package api

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// These findings say what a node that is to leave a group waits for. Their subject is that node.
const (
	FindingMoveRunning FindingKind = "move_running"
	FindingMoveBlocked FindingKind = "move_blocked"
)

// NodeInfo is a node with its share of the data.
type NodeInfo struct {
	cluster.Node
	// Groups counts the groups of which the node is a member, and Allocations their allocations.
	Groups      int `json:"groups"`
	Allocations int `json:"allocations"`
	// IncomingGroups counts the groups that it is copying.
	IncomingGroups int `json:"incoming_groups"`
	// FormerGroups counts the groups that it has left, and whose fragments it must still keep.
	FormerGroups int `json:"former_groups"`
	// UsedBytes and AvailableBytes are from the node's last heartbeat to the leader, and are 0 without one.
	UsedBytes      int64 `json:"used_bytes"`
	AvailableBytes int64 `json:"available_bytes"`
	// MaintenanceUntil is zero unless the node is in maintenance.
	MaintenanceUntil time.Time `json:"maintenance_until,omitzero"`
}

// IsEmpty reports whether no group needs the node.
func (n *NodeInfo) IsEmpty() bool { return n.Groups+n.IncomingGroups+n.FormerGroups == 0 }

// CopyReport is an incoming node's progress in taking over its slot.
type CopyReport struct {
	// IsReady means that a handover may begin, because little is left to copy.
	IsReady bool `json:"is_ready,omitempty"`
	// SyncedStopEpoch is the StopEpoch of the last handover whose stopped state is durable on the node.
	SyncedStopEpoch cluster.Epoch `json:"synced_stop_epoch,omitempty"`
	// Error is the failure of the last attempt to copy from the slot's member.
	Error string `json:"error,omitempty"`
}

// DrainRequest starts or cancels the drain of a node.
type DrainRequest struct {
	Name   string `json:"name"`
	Cancel bool   `json:"cancel,omitempty"`
}

// RemovalRequest permanently revokes a node.
type RemovalRequest struct {
	Name string `json:"name"`
	// Force accepts that data may be lost.
	Force bool `json:"force,omitempty"`
	// IsUnlisted declares a node lost of which a recovery knows only that it exists. It needs Force.
	IsUnlisted bool `json:"unlisted,omitempty"`
}

// ListNodes returns the nodes in order of ID, and a removed one only until it is replaced in every group.
// One that has a certificate and never registered has no address. This and the next two methods need an admin key.
func (c *Client) ListNodes(ctx context.Context) ([]NodeInfo, error) {
	return dereference(call(ctx, c.transport, ListNodesEndpoint, &Empty{}))
}

// DrainNode returns once the request is stored. The copies follow in the background.
func (c *Client) DrainNode(ctx context.Context, request DrainRequest) error {
	return send(ctx, c.transport, DrainNodeEndpoint, &request)
}

// RemoveNode returns once the node is revoked. Other nodes rebuild any slots that it still had.
func (c *Client) RemoveNode(ctx context.Context, request RemovalRequest) error {
	return send(ctx, c.transport, RemoveNodeEndpoint, &request)
}
