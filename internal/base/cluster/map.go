package cluster

import (
	"cmp"
	"slices"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// GatewayID identifies a gateway. IDs start at 1 and are never reused.
type GatewayID uint32

// Node is the registry entry of a storage node. A published Node is immutable.
type Node struct {
	ID            NodeID `json:"id"`
	Name          string `json:"name"`
	Address       string `json:"address"`
	FailureDomain string `json:"failure_domain"`
	CapacityBytes int64  `json:"capacity_bytes"`
	// Up is the controllers' estimate, which lags by seconds. It steers placement, never a quorum.
	Up    bool      `json:"up"`
	State NodeState `json:"state,omitempty"`
	// StateSerial is the controllers' change serial at the last change of State, so that their recovery can order two records.
	StateSerial uint64 `json:"state_serial,omitempty"`
	// Incarnation identifies the process of the last registration. It is 0 if that was with an earlier build.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// RunID is that of the last registration.
	RunID RunID `json:"run_id,omitempty"`
	// Build is that of the last registration. It is zero if that was with release 0.1.0.
	Build Build `json:"build,omitzero"`
}

// NodeState is an operator's decision about a node.
type NodeState string

const (
	// NodeActive takes its share of the slots.
	NodeActive NodeState = ""
	// NodeDraining gives its slots to other nodes, and gets no new one.
	NodeDraining NodeState = "draining"
	// NodeRemoved is final. Every process refuses the certificates with the node's ID.
	NodeRemoved NodeState = "removed"
)

// IsRemoved reports whether the map shows that the node was removed. Every map has all removed nodes.
func (m *Map) IsRemoved(id NodeID) bool {
	node := m.Nodes[id]
	return node != nil && node.State == NodeRemoved
}

// Gateway is the registry entry of a gateway.
type Gateway struct {
	ID   GatewayID `json:"id"`
	Name string    `json:"name"`
	// Address accepts forwarded writes.
	Address string `json:"address"`
	Up      bool   `json:"up"`
	// IsRemoved is final. Every process refuses the certificates with the gateway's ID.
	IsRemoved bool `json:"removed,omitempty"`
	// Build is as in Node.
	Build Build `json:"build,omitzero"`
}

// Map is one revision of the cluster map. A published Map is immutable. The
// map of a node has only its own groups, their nodes, and the removed nodes.
type Map struct {
	// ClusterVersion never falls. Every node, gateway and controller supports it, so its formats may be written.
	ClusterVersion codec.Version
	Nodes          map[NodeID]*Node
	Groups         map[GroupID]*Group
	// Gateways is sorted by ID, and includes those that are down or removed.
	Gateways []Gateway
	// ReplacedKeys has the public key of each node's or gateway's certificate that a later one has replaced.
	ReplacedKeys map[string][]byte
	Maintenance  Maintenance
}

// Maintenance holds an operator's orders for the background work of all nodes.
type Maintenance struct {
	IsRepairPaused bool `json:"is_repair_paused,omitempty"`
	// ScrubSerial rises with each request for a scrub.
	ScrubSerial uint64 `json:"scrub_serial,omitempty"`
}

// FindGateway returns the entry of a gateway, or nil.
func (m *Map) FindGateway(id GatewayID) *Gateway {
	index, isFound := slices.BinarySearchFunc(m.Gateways, id, func(gateway Gateway, id GatewayID) int { return cmp.Compare(gateway.ID, id) })
	if !isFound {
		return nil
	}
	return &m.Gateways[index]
}

// IsGatewayRemoved reports whether the map shows that the gateway was removed.
func (m *Map) IsGatewayRemoved(id GatewayID) bool {
	gateway := m.FindGateway(id)
	return gateway != nil && gateway.IsRemoved
}

// FindGatewayAddress returns the address at which a gateway accepts forwarded writes, unless it was removed.
func (m *Map) FindGatewayAddress(id GatewayID) (string, bool) {
	if gateway := m.FindGateway(id); gateway != nil && !gateway.IsRemoved {
		return gateway.Address, true
	}
	return "", false
}

// GetRunID returns 0 if the map lacks the node.
func (m *Map) GetRunID(id NodeID) RunID {
	if node := m.Nodes[id]; node != nil {
		return node.RunID
	}
	return 0
}
