// Package handover moves a slot from its member, the predecessor, to the group's incoming node, the successor.
// The successor continues the predecessor's state, so the slot is never joining. docs/protocol.md states the rules.
//
// Package repair first copies the committed data in the background. The successor then makes passes over the
// predecessor's replicas, each of which copies what it still lacks. Once a pass is short, the controller begins the
// handover, and a final pass stops the predecessor and also copies its voting state.
//
// Like package protocol, this package starts no goroutine and reads no clock of its own.
package handover

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	passConcurrency = 64
	// maxBackoff is short, because the predecessor may be stopped meanwhile.
	maxBackoff = time.Second
)

// Host is the node that an Agent works for.
type Host interface {
	host.Replicas
	// Stop makes the node refuse the group's requests until it starts a later epoch than stopEpoch.
	// It calls done once that is durable. The node's replicas of the group do not change from then on.
	Stop(group cluster.GroupID, stopEpoch cluster.Epoch, done func())
	// WithIncomingReplica is RetryOnReplica, but only while the node's map has the Incoming and the StopEpoch of group.
	WithIncomingReplica(group *cluster.Group, allocation cluster.AllocationID, use func(*replica.Replica)) bool
	// IsSalvaging reports whether a store that is set aside may have fragments that the node's replicas lack.
	IsSalvaging() bool
	// ObserveStage starts the expiry of a staged blob.
	ObserveStage(allocation cluster.AllocationID, blob cluster.UniqueID)
}

// Agent is one node's part in handovers, as predecessor and as successor. It is safe for concurrent use.
type Agent struct {
	repair.Config
	host     Host
	repairer *repair.Repairer
	passes   *scheduler.Queue[cluster.GroupID]

	// mutex guards copies and their fields. No other lock is taken while it is held.
	mutex sync.Mutex
	// copies has an entry for each group in which the node is incoming.
	copies map[cluster.GroupID]*slotCopy
}

// New returns an agent that has no work until HandleMapChange.
func New(config repair.Config, host Host, repairer *repair.Repairer) *Agent {
	a := &Agent{Config: config, host: host, repairer: repairer, copies: map[cluster.GroupID]*slotCopy{}}
	a.passes = scheduler.NewRetryQueue(config.Environment, passConcurrency, maxBackoff, a.runPass)
	return a
}

// Serve answers a request of wire.ServiceHandover. It calls reply once, possibly later.
func (a *Agent) Serve(request wire.Request, reply func(codec.Value)) {
	switch request := request.(type) {
	case *wire.ListReplicas:
		a.serveListReplicas(request, reply)
	case *wire.ListStaged:
		reply(a.listStaged(request))
	}
}
