// Package recovery runs the protocol's recoveries without a client: it resolves the tails that
// their coordinators have abandoned, and gets a joining member admitted.
package recovery

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/catchup"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/node/scheduler"
)

const (
	rollbackConcurrency  = 128
	admissionConcurrency = 256
	listingConcurrency   = 2
	// maxRollbackBackoff leaves time to resolve a tail within 10 s of a quorum's return.
	maxRollbackBackoff = 4 * time.Second
)

const needsQuorum = "it needs 7 members that answer, of which 6 vote"

// Recoverer runs the recoveries that one node coordinates. It is safe for concurrent use.
type Recoverer struct {
	*host.Host
	replicator *catchup.Replicator
	windows    recoveryWindows
	rollbacks  *scheduler.Queue[cluster.AllocationID]
	// Other packages only observe these queues.
	Listings   *scheduler.Queue[cluster.GroupID]
	Admissions *scheduler.Queue[cluster.AllocationID]

	// mutex guards recoveryWaiters. No other lock is taken while it is held.
	mutex           sync.Mutex
	recoveryWaiters map[cluster.AllocationID][]func(error)
}

// New returns an idle Recoverer.
func New(node *host.Host, replicator *catchup.Replicator) *Recoverer {
	env := node.Environment
	r := &Recoverer{
		Host: node, replicator: replicator, recoveryWaiters: map[cluster.AllocationID][]func(error){},
		windows: recoveryWindows{clock: env.Clock, byGroup: map[cluster.GroupID]recoveryWindow{}},
	}
	r.rollbacks = scheduler.NewQueue(env, rollbackConcurrency, maxRollbackBackoff, r.runRollback)
	r.Listings = scheduler.NewQueue(env, listingConcurrency, scheduler.MaxBackoff, r.runListing)
	r.Admissions = scheduler.NewQueue(env, admissionConcurrency, scheduler.MaxBackoff, r.runAdmission)
	// No pause stops admissions: a group with four joining members is lost with one more disk.
	r.Admissions.Gate = &scheduler.Gate{Throttle: r.Throttle, IsPaused: func() bool { return false }, MustYield: replicator.MustAdmissionYield}
	return r
}

// ScheduleListing finds the allocations of a group to which the node needs admission.
func (r *Recoverer) ScheduleListing(id cluster.GroupID) { r.Listings.Add(id, 0) }

// WatchStoredTail resolves the tail that a replica had at the node's start, if it stalls.
func (r *Recoverer) WatchStoredTail(allocation cluster.AllocationID) {
	r.rollbacks.Add(allocation, tailTimeout)
}

// WatchNewTail is WatchStoredTail for a tail that has appeared at now.
func (r *Recoverer) WatchNewTail(allocation cluster.AllocationID, now time.Duration) {
	// Nearly every write gets here, so the first checks share a timer expiry. An early check only computes the deadline.
	r.rollbacks.Add(allocation, tailTimeout-now%(tailTimeout/2))
}

// AppendRollbackStall measures the age of the tails. The tasks do not keep failing, because each yields to the other members' attempts.
func (r *Recoverer) AppendRollbackStall(stalls []scheduler.Stall) []scheduler.Stall {
	stall, now := scheduler.Stall{Operation: "rollback", Cause: needsQuorum}, r.Environment.Clock.GetElapsed()
	r.VisitAllEntries(func(entry *inventory.Entry) {
		if entry.HasTail {
			stall.AddWait(entry.Allocation, now-entry.ProgressTime, nil)
		}
	})
	return stall.AppendTo(stalls)
}

// AppendAdmissionStalls covers the listings too.
func (r *Recoverer) AppendAdmissionStalls(stalls []scheduler.Stall) []scheduler.Stall {
	stalls = r.Listings.AppendStall(stalls, "listing of allocations", "the controllers do not answer")
	// In a backlog, an admission also fails while it waits for its turn.
	if r.Progress.GetRate(r.Environment.Clock.GetElapsed()) == 0 {
		stalls = r.Admissions.AppendStall(stalls, "admission", needsQuorum)
	}
	return stalls
}
