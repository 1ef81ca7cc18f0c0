// Package catchup copies committed history from a node's peers. It finds the replicas that lag by comparisons and announcements,
// and fetches their batches. A state transfer replaces a replica that is behind the pruned history, has diverged, or lacks keys.
package catchup

import (
	"sync"
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/node/scheduler"
)

// The limits of the queues. A gate lowers some of them under load.
const (
	comparisonConcurrency    = 64
	announcementConcurrency  = 256
	catchUpConcurrency       = 1024
	urgentCatchUpConcurrency = 256
	installationConcurrency  = 32
	auditConcurrency         = 16
)

// Replicator keeps the committed histories of one node equal to those of its peers. It is safe for concurrent use.
type Replicator struct {
	*host.Host
	runRecovery func(allocation cluster.AllocationID, done func(error))
	hints       hints
	transfers   stateTransferSource
	truncations truncationSet
	// admissionCatchUpCount is the number of admissions that wait for their catch-up.
	admissionCatchUpCount atomic.Int64

	// Other packages only observe these queues.
	Comparisons        *scheduler.Queue[cluster.GroupID]
	CatchUps           *scheduler.Queue[cluster.AllocationID]
	CompletenessChecks *scheduler.Queue[cluster.AllocationID]

	// hintedComparisons do not make a group unverified. An announcement may arrive a whole backoff after the
	// node has caught up, and if the node does lag, its digest shows that.
	hintedComparisons *scheduler.Queue[cluster.GroupID]
	announcements     *scheduler.Queue[cluster.NodeID]
	urgentCatchUps    *scheduler.Queue[cluster.AllocationID]
	installations     *scheduler.Queue[cluster.AllocationID]
	audits            *scheduler.Queue[cluster.AllocationID]
	truncationRepairs *scheduler.Queue[cluster.AllocationID]

	// mutex guards the fields below. No other lock is taken while it is held.
	mutex                 sync.Mutex
	catchUpRequests       map[catchUpKey]catchUpRequest
	stateTransferRequests map[cluster.AllocationID]stateTransferRequest
	// pendingPages is in order of arrival. The first page of each allocation is being stored.
	pendingPages map[cluster.AllocationID][]*pendingPage
	// lastFittingVersions has the committed version of each replica whose catch-up has exceeded the metadata budget.
	lastFittingVersions map[cluster.AllocationID]uint64

	periodicComparisonCount atomic.Uint64
}

// New may read the header of each stored replica. Nothing may write to the store meanwhile.
// runRecovery gets a further version of an allocation decided.
func New(node *host.Host, runRecovery func(allocation cluster.AllocationID, done func(error))) *Replicator {
	env := node.Environment
	r := &Replicator{
		Host:                  node,
		runRecovery:           runRecovery,
		hints:                 hints{byPeer: map[cluster.NodeID]*peerHints{}},
		transfers:             stateTransferSource{open: map[cluster.UniqueID]*openStateTransfer{}},
		catchUpRequests:       map[catchUpKey]catchUpRequest{},
		stateTransferRequests: map[cluster.AllocationID]stateTransferRequest{},
		pendingPages:          map[cluster.AllocationID][]*pendingPage{},
		lastFittingVersions:   map[cluster.AllocationID]uint64{},
	}
	r.Comparisons = scheduler.NewQueue(env, comparisonConcurrency, scheduler.MaxBackoff, r.runComparison)
	r.hintedComparisons = scheduler.NewQueue(env, comparisonConcurrency, scheduler.MaxBackoff, r.runComparison)
	r.announcements = scheduler.NewQueue(env, announcementConcurrency, scheduler.MaxBackoff, r.runAnnouncement)
	r.CatchUps = scheduler.NewQueue(env, catchUpConcurrency, scheduler.MaxBackoff, r.runBackgroundCatchUp)
	r.urgentCatchUps = scheduler.NewQueue(env, urgentCatchUpConcurrency, scheduler.MaxBackoff, r.runUrgentCatchUp)
	r.installations = scheduler.NewQueue(env, installationConcurrency, scheduler.MaxBackoff, r.runInstallation)
	r.audits = scheduler.NewQueue(env, auditConcurrency, scheduler.MaxBackoff, r.runAudit)
	r.CompletenessChecks = scheduler.NewQueue(env, 1, scheduler.MaxBackoff, r.runCompletenessCheck)
	r.truncationRepairs = scheduler.NewQueue(env, 1, scheduler.MaxBackoff, r.runTruncationRepair)
	// An installation paces itself, and no pause stops it, because the replica answers nothing meanwhile.
	// No pause stops the catch-ups of admissions: a group with four joining members is lost with one more disk.
	isPaused := func() bool { return r.Throttle.IsPaused() && r.admissionCatchUpCount.Load() == 0 }
	r.CatchUps.Gate = &scheduler.Gate{Throttle: r.Throttle, IsPaused: isPaused}
	r.CatchUps.GetPriority = r.getCatchUpPriority
	r.loadUncheckedReplicas()
	return r
}

// getCatchUpPriority orders the copies for a handover last.
func (r *Replicator) getCatchUpPriority(allocation cluster.AllocationID) int {
	if r.IsIncoming(allocation.Group) {
		return 1
	}
	return 0
}

// ResumeReplica schedules the check or the state transfer that a stored replica awaits.
func (r *Replicator) ResumeReplica(entry *inventory.Entry) {
	if isTruncated, isListed := r.truncations.findEntry(entry.Allocation); isTruncated {
		r.truncationRepairs.Add(entry.Allocation, 0)
	} else if isListed {
		r.CompletenessChecks.Add(entry.Allocation, 0)
	}
	if entry.IsInstalling {
		r.installations.Add(entry.Allocation, 0)
	}
}

// Close releases the open state transfers. No timer or callback of the environment may run any more.
func (r *Replicator) Close() { r.transfers.closeAll() }
