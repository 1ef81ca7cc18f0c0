package api

import (
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
)

// foreignRefreshInterval paces the lookups of one group.
const foreignRefreshInterval = time.Second

// ForeignDirectory is a wire.Directory that adds to a node's map the groups of data allocations and of their owners.
// It looks such a group up in the background while it is in use, so the result may be absent or outdated at first.
// Only a node's role as a client may use it: its own map decides where it is a member.
type ForeignDirectory struct {
	*Client
	lookUpGroup func(context.Context, cluster.GroupID) (*GroupVerdict, error)
	groups      sync.Map // cluster.GroupID to *foreignGroup
	nodes       sync.Map // cluster.NodeID to *cluster.Node
}

type foreignGroup struct {
	group     atomic.Pointer[cluster.Group]
	isLoading atomic.Bool
}

// NewForeignDirectory returns a directory without foreign groups.
func (n *NodeClient) NewForeignDirectory() *ForeignDirectory {
	return &ForeignDirectory{Client: n.Client, lookUpGroup: func(ctx context.Context, id cluster.GroupID) (*GroupVerdict, error) {
		return call(ctx, n.transport, LookUpGroupEndpoint, &GroupQuery{Group: id, Position: n.getPosition()})
	}}
}

// GetGroup implements wire.Directory.
func (d *ForeignDirectory) GetGroup(id cluster.GroupID) *cluster.Group {
	if own := d.Client.GetGroup(id); own != nil {
		// The entry would be older than this group once the node has left it.
		d.groups.Delete(id)
		return own
	}
	stored, _ := d.groups.LoadOrStore(id, new(foreignGroup))
	entry := stored.(*foreignGroup)
	if !entry.isLoading.Swap(true) {
		go d.loadGroup(id, entry)
	}
	return entry.group.Load()
}

func (d *ForeignDirectory) loadGroup(id cluster.GroupID, entry *foreignGroup) {
	defer entry.isLoading.Store(false)
	if verdict, err := d.lookUpGroup(d.lifetime, id); err != nil {
		d.logger.Debug("cannot look up a group", "group", id, "error", err)
	} else {
		for _, node := range verdict.Nodes {
			d.nodes.Store(node.ID, node)
		}
		entry.group.Store(verdict.Group)
	}
	wait.Sleep(d.lifetime, foreignRefreshInterval)
}

// findForeignNode returns nil for a node that the map has, or that no lookup has returned.
func (d *ForeignDirectory) findForeignNode(id cluster.NodeID) *cluster.Node {
	if d.GetMap().Nodes[id] != nil {
		return nil
	}
	stored, _ := d.nodes.Load(id)
	node, _ := stored.(*cluster.Node)
	return node
}

// GetRunID implements wire.Directory.
func (d *ForeignDirectory) GetRunID(id cluster.NodeID) cluster.RunID {
	if node := d.findForeignNode(id); node != nil {
		return node.RunID
	}
	return d.Client.GetRunID(id)
}

// GetNodeIncarnation extends Client.GetNodeIncarnation.
func (d *ForeignDirectory) GetNodeIncarnation(id cluster.NodeID) uint64 {
	if node := d.findForeignNode(id); node != nil {
		return node.Incarnation
	}
	return d.Client.GetNodeIncarnation(id)
}

// ResolveNode extends Client.ResolveNode. A node's map has every removed node.
func (d *ForeignDirectory) ResolveNode(id cluster.NodeID) (string, *tls.Config, error) {
	if node := d.findForeignNode(id); node != nil {
		return node.Address, d.credentials.NewNodeClientConfig(id), nil
	}
	return d.Client.ResolveNode(id)
}
