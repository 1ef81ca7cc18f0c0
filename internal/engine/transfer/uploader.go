// Package transfer streams large blobs to and from the members of a group, in bounded memory.
package transfer

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// maxWindow is the number of stripes that one transfer keeps in flight.
	maxWindow = 8
	// sharedWindow is divided among concurrent uploads, each of which gets at least one stripe. Downloads share another.
	sharedWindow = 64
	// minBacklogLimit is the number of fragments by which a node may lag behind the quorum before it is skipped.
	minBacklogLimit   = 48
	drainPollInterval = 2 * time.Millisecond
)

// Uploader holds the flow control that the uploads of one process share. It is safe for concurrent use.
type Uploader struct {
	env         *wire.Environment
	renewer     *renewer
	uploadCount atomic.Int64
	// stripeCount is the number of stripes that wait for their quorum.
	stripeCount atomic.Int64
	nodes       sync.Map // cluster.NodeID to *nodeLoad
}

// nodeLoad describes the Stage calls to one node.
type nodeLoad struct {
	callCount atomic.Int64
	// acknowledgedAt is the elapsed time of the last success.
	acknowledgedAt atomic.Int64
}

// NewUploader returns an uploader, which needs no cleanup.
func NewUploader(env *wire.Environment) *Uploader {
	return &Uploader{env: env, renewer: newRenewer(env)}
}

func (u *Uploader) getNodeLoad(node cluster.NodeID) *nodeLoad {
	stored, isFound := u.nodes.Load(node)
	if !isFound {
		stored, _ = u.nodes.LoadOrStore(node, new(nodeLoad))
	}
	return stored.(*nodeLoad)
}

func (u *Uploader) getWindow() int {
	return min(max(sharedWindow/int(u.uploadCount.Load()), 1), maxWindow)
}

// isBacklogged bounds the memory that the transport's queue holds for a slow node.
// A member that is one group commit behind the quorum owes twice the stripes in flight.
func (u *Uploader) isBacklogged(node cluster.NodeID) bool {
	return u.getNodeLoad(node).callCount.Load() >= minBacklogLimit+2*u.stripeCount.Load()
}

// Drain waits, for at most timeout, until the healthy nodes have answered the fragments that followed each quorum.
func (u *Uploader) Drain(timeout time.Duration) {
	deadline := u.env.Clock.GetElapsed() + timeout
	for node, load := range u.nodes.Range {
		for load.(*nodeLoad).callCount.Load() > 0 && u.env.Clock.GetElapsed() < deadline &&
			u.env.Transport.GetHealth(node.(cluster.NodeID)) == wire.HealthUp {
			time.Sleep(drainPollInterval)
		}
	}
}
