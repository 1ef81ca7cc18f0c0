package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Probe is the result of a new connection to a node's advertised address.
type Probe struct {
	Node cluster.NodeID `json:"node"`
	// Error is empty if the node admitted the connection.
	Error string `json:"error,omitempty"`
	// IsInconclusive means that only the probe's short timeout has passed, and that no earlier connection had failed.
	IsInconclusive bool `json:"is_inconclusive,omitempty"`
}

// NodePool is a process's connections to the nodes.
type NodePool interface {
	GetHealth(cluster.NodeID) wire.Health
	Connect(cluster.NodeID)
	Probe(context.Context, cluster.NodeID) error
}

// ProbeNodes probes targets, and each node that is up although the last connection of pool to it has failed.
func (c *Client) ProbeNodes(pool NodePool, targets []cluster.NodeID, timeout time.Duration) (probes []Probe) {
	for id, node := range c.GetMap().Nodes {
		if slices.Contains(targets, id) || (node.Up && pool.GetHealth(id) == wire.HealthDown) {
			probes = append(probes, Probe{Node: id})
		}
	}
	ctx, cancel := context.WithTimeout(c.lifetime, timeout)
	defer cancel()
	var dials sync.WaitGroup
	for index := range probes {
		dials.Go(func() { probes[index].run(ctx, pool) })
	}
	dials.Wait()
	return probes
}

func (p *Probe) run(ctx context.Context, pool NodePool) {
	err := pool.Probe(ctx, p.Node)
	if err == nil {
		return
	}
	p.Error = err.Error()
	// The deadline of a dial can pass just before ctx reports it.
	if deadline, _ := ctx.Deadline(); !time.Now().Before(deadline) {
		p.Error, p.IsInconclusive = "no answer", pool.GetHealth(p.Node) != wire.HealthDown
	}
	// The pool remembers its own failure, so later calls probe the node without being told to.
	pool.Connect(p.Node)
}
