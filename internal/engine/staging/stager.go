// Package staging has the steps of a write whose content does not travel with its batch.
//
// An Upload sends the stripes of a blob to the members, and the Stager keeps them there until the commit. Their
// acknowledgements are only flow control, because a member may lose its disk afterwards. Commit therefore confirms,
// for each attempt, that a write quorum holds all content that the write makes current, staged or shared.
//
// The package performs no I/O, starts no goroutine and reads no clock. Package transfer connects it to a stream.
package staging

import (
	"sync"
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// MaxWindow is the number of stripes that one transfer keeps in flight.
	MaxWindow = 8
	// SharedWindow is divided among concurrent uploads, each of which gets at least one stripe.
	SharedWindow = 64
	// MinBacklogLimit is the number of fragments by which a node may lag behind the quorum before it is skipped.
	MinBacklogLimit = 48
)

// Stager holds the flow control and the staging repairer that the uploads of one process share. It is safe for concurrent use.
type Stager struct {
	// GetClusterVersion, if it is set before the first upload, lets new blobs have a rotation from version 5 on.
	GetClusterVersion func() wire.Version

	env *wire.Environment
	*coordinator.StagingRepairer
	// uploadCount is the number of unfinished uploads, and stripeCount that of the stripes which wait for their quorum.
	uploadCount, stripeCount atomic.Int64
	nodes                    sync.Map // cluster.NodeID to *nodeLoad
	receipts                 sync.Map // cluster.UniqueID to *blobReceipts
}

// nodeLoad describes the Stage calls to one node.
type nodeLoad struct {
	callCount atomic.Int64
	// acknowledgedAt is the elapsed time of the last success.
	acknowledgedAt atomic.Int64
}

// NewStager returns a stager. One whose blobs are all forgotten needs no cleanup.
func NewStager(env *wire.Environment) *Stager {
	return &Stager{env: env, StagingRepairer: coordinator.NewStagingRepairer(env)}
}

func (s *Stager) getNodeLoad(node cluster.NodeID) *nodeLoad {
	stored, isFound := s.nodes.Load(node)
	if !isFound {
		stored, _ = s.nodes.LoadOrStore(node, new(nodeLoad))
	}
	return stored.(*nodeLoad)
}

// CountPendingFragments counts the fragments that the members of group have yet to answer.
func (s *Stager) CountPendingFragments(group *cluster.Group) (count int64) {
	for _, member := range group.Members {
		count += s.getNodeLoad(member.Node).callCount.Load()
	}
	return count
}

// GetWindow returns the number of stripes that an upload may have in flight at present.
func (s *Stager) GetWindow() int {
	return min(max(SharedWindow/max(int(s.uploadCount.Load()), 1), 1), MaxWindow)
}

// isBacklogged bounds the memory that the transport's queue holds for a slow node.
// A member that is one group commit behind the quorum owes twice the stripes in flight.
func (s *Stager) isBacklogged(node cluster.NodeID) bool {
	return s.getNodeLoad(node).callCount.Load() >= MinBacklogLimit+2*s.stripeCount.Load()
}

// HasPendingFragments reports whether a healthy node has yet to answer a fragment, such as one that followed its stripe's quorum.
func (s *Stager) HasPendingFragments() bool {
	for node, load := range s.nodes.Range {
		if load.(*nodeLoad).callCount.Load() > 0 && s.env.Transport.GetHealth(node.(cluster.NodeID)) == wire.HealthUp {
			return true
		}
	}
	return false
}
