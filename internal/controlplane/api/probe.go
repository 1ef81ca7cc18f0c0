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
	// IsInconclusive means that only the probe's short timeout has passed, and that neither an earlier connection
	// nor a long probe has failed.
	IsInconclusive bool `json:"is_inconclusive,omitempty"`
}

// NodePool is a process's connections to the nodes.
type NodePool interface {
	GetHealth(cluster.NodeID) wire.Health
	Connect(cluster.NodeID)
	Probe(context.Context, cluster.NodeID) error
}

// ProbeNodes probes targets, and each node that is up although the last connection or long probe has failed.
func (c *Client) ProbeNodes(pool NodePool, targets []cluster.NodeID, timeout time.Duration) (probes []Probe) {
	for id, node := range c.GetMap().Nodes {
		if slices.Contains(targets, id) || (node.Up && c.hasConclusiveFailure(pool, id)) {
			probes = append(probes, Probe{Node: id})
		}
	}
	ctx, cancel := context.WithTimeout(c.lifetime, timeout)
	defer cancel()
	var dials sync.WaitGroup
	for index := range probes {
		dials.Go(func() { c.runProbe(ctx, pool, &probes[index]) })
	}
	dials.Wait()
	return probes
}

func (c *Client) hasConclusiveFailure(pool NodePool, id cluster.NodeID) bool {
	return pool.GetHealth(id) == wire.HealthDown || c.longProbes.hasFailed(id)
}

func (c *Client) runProbe(ctx context.Context, pool NodePool, p *Probe) {
	err := pool.Probe(ctx, p.Node)
	if err == nil {
		c.longProbes.recordSuccess(p.Node)
		return
	}
	p.Error = err.Error()
	// The deadline of a dial can pass just before ctx reports it.
	if deadline, _ := ctx.Deadline(); !time.Now().Before(deadline) {
		p.Error, p.IsInconclusive = "no answer", !c.hasConclusiveFailure(pool, p.Node)
		c.longProbes.startProbe(c.lifetime, pool, p.Node)
	}
	// The pool remembers its own failure, so later calls probe the node without being told to.
	pool.Connect(p.Node)
}
