package client

import (
	"context"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

type (
	// Key is an access key, with the fields ID, Secret, Name, Admin, History, Grants, PrefixGrants, PatternGrants, Roles,
	// CreatedAt and ExpiresAt.
	Key = api.Key
	// KeyOptions describes a new key or role by its Name, Admin, History, Roles, ExpiresAt and Grants, which maps targets to an Access.
	// A target is "NAME" or "NAME/PREFIX/", where NAME is an allocation, or a pattern with "*".
	KeyOptions = api.KeyOptions
	// Grant is the Access of a key to the allocation Name, from OldestVersion unless the key has History.
	Grant = api.Grant
	// PatternGrant is the Access of a key to each present or later allocation whose name matches Pattern.
	PatternGrant = api.PatternGrant
	// Access is a level of permission on an allocation.
	Access = api.Access
	// Status is the state of the cluster, with the fields that `ostraka status --json` prints.
	Status = api.Status
	// Finding is one condition in a Status, with the fields Kind, Severity, Subject, Description and NextStep.
	Finding = api.Finding
	// FindingKind names a class of findings.
	FindingKind = api.FindingKind
	// Health summarizes a Status.
	Health = api.Health
	// Node is a storage node, with the fields that `ostraka nodes list --json` prints.
	Node = api.NodeInfo
	// Gateway is an S3 gateway, with the fields ID, Name, Address and Up.
	Gateway = cluster.Gateway
	// NodeState is an operator's decision about a Node.
	NodeState = cluster.NodeState
	// DomainCost is the effect of losing the failure domain Name: UnwritableAllocations and UnreadableAllocations.
	DomainCost = api.DomainCost
	// NodeID identifies a Node.
	NodeID = cluster.NodeID
	// RunID identifies one run of a node's process.
	RunID = cluster.RunID
	// GatewayID identifies a Gateway.
	GatewayID = cluster.GatewayID
	// AllocationID identifies an allocation. One that is created again under the same name gets another.
	AllocationID = cluster.AllocationID
	// GroupID identifies the placement group in an AllocationID.
	GroupID = cluster.GroupID
	// Epoch numbers the memberships of a placement group.
	Epoch = cluster.Epoch
)

// The values of NodeState.
const (
	NodeActive   = cluster.NodeActive
	NodeDraining = cluster.NodeDraining
	NodeRemoved  = cluster.NodeRemoved
)

// The access levels. AccessWrite includes AccessRead, and AccessNone removes a grant.
const (
	AccessNone  = api.AccessNone
	AccessRead  = api.AccessRead
	AccessWrite = api.AccessWrite
)

// The values of Health.
const (
	HealthHealthy     = api.HealthHealthy
	HealthDegraded    = api.HealthDegraded
	HealthUnavailable = api.HealthUnavailable
)

// GetStatus returns a status from reports that the nodes make after the call begins. It needs an admin key.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	status, err := c.getControl().GetStatus(ctx)
	return status, engine.TranslateError(err)
}

// WaitUntilHealthy polls GetStatus. If ctx ends first, it returns the last status, if any, and an error.
func (c *Client) WaitUntilHealthy(ctx context.Context) (*Status, error) {
	status, err := c.getControl().WaitUntilHealthy(ctx)
	return status, engine.TranslateError(err)
}

// ListNodes returns the nodes in order of ID. It needs an admin key.
func (c *Client) ListNodes(ctx context.Context) ([]Node, error) {
	nodes, err := c.getControl().ListNodes(ctx)
	return nodes, engine.TranslateError(err)
}

// DrainNode starts to copy the node's data to other nodes, which is finished when
// ListNodes shows it in no group. It needs an admin key.
func (c *Client) DrainNode(ctx context.Context, name string) error {
	return engine.TranslateError(c.getControl().DrainNode(ctx, api.DrainRequest{Name: name}))
}

// CancelDrain lets a draining node take its share again. It needs an admin key.
func (c *Client) CancelDrain(ctx context.Context, name string) error {
	return engine.TranslateError(c.getControl().DrainNode(ctx, api.DrainRequest{Name: name, Cancel: true}))
}

// RemoveNode permanently revokes a node that is drained or down. Unless force is set, it
// refuses a node without which some data might be unreadable. It needs an admin key.
func (c *Client) RemoveNode(ctx context.Context, name string, force bool) error {
	return engine.TranslateError(c.getControl().RemoveNode(ctx, api.RemovalRequest{Name: name, Force: force}))
}

// ListGateways returns the gateways that have a valid certificate, in order of ID. It needs an admin key.
func (c *Client) ListGateways(ctx context.Context) ([]Gateway, error) {
	gateways, err := c.getControl().ListGateways(ctx)
	return gateways, engine.TranslateError(err)
}

// RemoveGateway permanently revokes a gateway's certificates. It needs an admin key.
func (c *Client) RemoveGateway(ctx context.Context, name string) error {
	return engine.TranslateError(c.getControl().RemoveGateway(ctx, name))
}
