// Package nodetest runs one placement group of production nodes, and clients, in virtual time and on memory stores.
package nodetest

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/node/node"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/virtualtime"
)

// cacheCapacity is the smallest possible, so that tests with many allocations evict replicas.
const cacheCapacity = 1

// Cluster starts with nodes 1 to 10 in slots 0 to 9.
type Cluster struct {
	t           testing.TB
	random      *rand.Rand
	lastRunID   cluster.RunID
	allocations []cluster.AllocationID

	Clock *virtualtime.Clock
	Group *cluster.Group
	Nodes map[cluster.NodeID]*Node
	// Collection applies to the nodes that start later.
	Collection gc.Options
	// DropRequest, if set, selects the requests that are silently lost.
	DropRequest func(from *Process, to cluster.NodeID, request wire.Request) bool
	// IsDisconnected, if set, selects the connections that fail.
	IsDisconnected func(from *Process, to cluster.NodeID) bool
	// ClusterVersions replaces wire.MaxVersion in the map of each node that it lists.
	ClusterVersions map[cluster.NodeID]wire.Version
	// RemovedNodes have left the cluster for good.
	RemovedNodes []cluster.NodeID
	// StalledNode, unless it is 0, is the node for which HasRepairStalled is true.
	StalledNode cluster.NodeID
	// ExtraLatency delays each request further. ServiceTime is how long a request occupies its node, while later ones queue.
	ExtraLatency, ServiceTime time.Duration
	RequestCounts             map[wire.Kind]int
	RefreshCount              int
	// RepairOptions applies to the nodes that start afterwards.
	RepairOptions repair.Options
}

// Node is the latest run of a storage node.
type Node struct {
	*Process
	Node  *node.Node
	Store *memstore.Store
}

// NewCluster returns a cluster whose nodes are ready.
func NewCluster(t testing.TB, seed uint64) *Cluster {
	c := &Cluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), Clock: virtualtime.NewClock(),
		Group: &cluster.Group{ID: 1, Epoch: 1}, Nodes: map[cluster.NodeID]*Node{}, RequestCounts: map[wire.Kind]int{},
	}
	for slot := range c.Group.Members {
		c.Group.Members[slot] = cluster.Member{Node: cluster.NodeID(slot + 1), JoinEpoch: 1}
	}
	for _, member := range c.Group.Members {
		c.StartNode(member.Node, memstore.New(memstore.SyncManual))
	}
	c.Clock.Advance(100 * time.Millisecond)
	return c
}

// StartNode starts a node on store, and kills its previous run.
func (c *Cluster) StartNode(id cluster.NodeID, store *memstore.Store) {
	if previous := c.Nodes[id]; previous != nil {
		previous.Kill()
	}
	process := c.newProcess(id)
	store.Crash()
	store.SetWriteHook(func() { process.AfterFunc(syncDelay, store.Sync) })
	config := repair.Config{
		Node: id, Environment: process.Environment, Store: store, Catalog: process, Logger: slog.Default(), Options: c.RepairOptions,
	}
	c.lastRunID++
	process.runID = c.lastRunID
	c.Nodes[id] = &Node{Process: process, Store: store, Node: node.Start(node.Config{
		Config: config, RunID: process.runID, CacheCapacity: cacheCapacity, Collection: c.Collection,
	})}
}

// KillNodes stops nodes, which lose their unsynced writes.
func (c *Cluster) KillNodes(ids ...cluster.NodeID) {
	for _, id := range ids {
		c.Nodes[id].Kill()
	}
}

// RestartNodes starts nodes on the stores that they had.
func (c *Cluster) RestartNodes(ids ...cluster.NodeID) {
	for _, id := range ids {
		c.StartNode(id, c.Nodes[id].Store)
	}
}

// ReplaceMember raises the epoch, and starts node id on store as the joining member of slot. id may be the present member.
func (c *Cluster) ReplaceMember(slot cluster.Slot, id cluster.NodeID, store *memstore.Store) {
	group := *c.Group
	group.Epoch++
	if previous := group.Members[slot].Node; previous != id {
		group.Former = append([]cluster.SlotHolder{{Node: previous, Slot: slot}}, group.Former...)
	}
	group.Members[slot] = cluster.Member{Node: id, JoinEpoch: group.Epoch}
	c.Group = &group
	c.StartNode(id, store)
}

// CreateAllocation adds an allocation to the catalog.
func (c *Cluster) CreateAllocation() cluster.AllocationID {
	allocation := cluster.AllocationID{Group: c.Group.ID, CreationEpoch: c.Group.Epoch, Serial: uint64(len(c.allocations) + 1)}
	c.allocations = append(c.allocations, allocation)
	return allocation
}

// Inspect summarizes one member's replica, without a request.
func (c *Cluster) Inspect(id cluster.NodeID, allocation cluster.AllocationID) (reply *wire.InspectReply) {
	isMember := c.Nodes[id].Node.WithReplica(allocation, func(replica *replica.Replica) { reply = replica.Inspect() })
	require.True(c.t, isMember, "node ID %d is not a member", id)
	return reply
}

// GetStatus returns what a member reports about the group.
func (c *Cluster) GetStatus(id cluster.NodeID) repair.GroupStatus {
	return c.Nodes[id].Node.GetRepairer().GetStatus()[0]
}

// RequireConverged lets timeout pass. It then requires that all running members
// vote, have the same history and every fragment, and report so.
func (c *Cluster) RequireConverged(timeout time.Duration) {
	c.t.Helper()
	c.Clock.Advance(timeout)
	var running []cluster.NodeID
	for _, member := range c.Group.Members {
		if process := c.Nodes[member.Node]; !process.isKilled && !process.isPaused {
			running = append(running, member.Node)
		}
	}
	first := c.GetStatus(running[0])
	expectedStatus := repair.GroupStatus{Group: c.Group.ID, Epoch: c.Group.Epoch, Digest: first.Digest, AllocationCount: first.AllocationCount}
	for _, id := range running {
		require.Equal(c.t, expectedStatus, c.GetStatus(id), "node ID %d", id)
	}
	for _, allocation := range c.allocations {
		reference := c.Inspect(running[0], allocation)
		expected := &wire.InspectReply{Voting: true, Committed: reference.Committed, StateDigest: reference.StateDigest}
		for _, id := range running {
			require.Equal(c.t, expected, c.Inspect(id, allocation), "node ID %d, allocation %v", id, allocation)
		}
	}
}
