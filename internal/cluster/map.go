package cluster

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
	Up bool `json:"up"`
}

// Gateway is the registry entry of a gateway.
type Gateway struct {
	ID   GatewayID `json:"id"`
	Name string    `json:"name"`
	// Address accepts forwarded writes.
	Address string `json:"address"`
	Up      bool   `json:"up"`
}

// Map is one revision of the cluster map. A published Map is immutable. The
// map of a node has only its own groups, their nodes, and no gateway.
type Map struct {
	Revision int64
	Nodes    map[NodeID]*Node
	Groups   map[GroupID]*Group
	// Gateways is sorted by ID, and includes those that are down.
	Gateways []Gateway
}

// GetNodes returns the members of the group, followed by its former members.
func (g *Group) GetNodes() []NodeID {
	nodes := make([]NodeID, 0, MemberCount+len(g.Former))
	for _, member := range g.Members {
		nodes = append(nodes, member.Node)
	}
	for _, holder := range g.Former {
		nodes = append(nodes, holder.Node)
	}
	return nodes
}
