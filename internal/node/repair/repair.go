// Package repair brings one node's replicas up to date without a client. It
// finds what the node lacks, copies committed history, rebuilds fragments,
// resolves abandoned tails, gets a joining member admitted, and scrubs what is stored.
//
// All work derives from durable state, so a restart loses none. Each kind of
// work has its own queue, with its own concurrency and backoff. Like package
// protocol, this package starts no goroutine and reads no clock of its own.
package repair

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The limits of the queues. gate.go lowers some of them under load.
const (
	comparisonConcurrency    = 64
	announcementConcurrency  = 256
	catchUpConcurrency       = 1024
	urgentCatchUpConcurrency = 256
	installationConcurrency  = 32
	rebuildConcurrency       = 1024
	rollbackConcurrency      = 128
	admissionConcurrency     = 256
	auditConcurrency         = 16
	listingConcurrency       = 2

	// maxRollbackBackoff leaves time to resolve a tail within 10 s of a quorum's return.
	maxRollbackBackoff = 4 * time.Second
	maxBackoff         = 8 * time.Second
)

// Catalog is what repair needs from the controllers beyond wire.Directory.
type Catalog interface {
	// GetGroups returns the groups of which the node is a member or the incoming node, in order of ID.
	GetGroups() []*cluster.Group
	// IsRemoved reports whether the node was removed from the cluster, which is final.
	IsRemoved(cluster.NodeID) bool
	// ListAllocations does not block, and later calls done with all of the group's allocations.
	ListAllocations(group cluster.GroupID, done func([]cluster.AllocationID, error))
}

// Config holds the dependencies of a Repairer.
type Config struct {
	Node        cluster.NodeID
	Environment *wire.Environment
	Store       kv.Store
	Catalog     Catalog
	Logger      *slog.Logger
	Options     Options
	// Maintenance applies until SetMaintenance is called.
	Maintenance cluster.Maintenance
}

// Options are an operator's settings. The zero value is the default.
type Options struct {
	// FixedShare, unless it is 0, replaces the adaptive throttle with this share of one core, also while
	// the node is idle. Above 4, nothing is throttled. A fixed share makes the repair time predictable, and
	// a high one shortens it at the cost of foreground p99: use that when redundancy matters more than
	// latency. journal/repair-throttle.md compares the settings.
	FixedShare float64
	// ScrubInterval separates the starts of two background passes. 0 selects DefaultScrubInterval.
	ScrubInterval time.Duration
}

// Repairer repairs one node. It is safe for concurrent use.
type Repairer struct {
	Config
	replicas  Replicas
	inventory inventory
	hints     hints
	transfers stateTransferSource
	budget    budget
	batcher   batcher
	throttle  *throttle
	progress  progress
	scrubber  scrubber
	windows   recoveryWindows
	isPaused  atomic.Bool
	isRanking atomic.Bool
	// admissionCatchUpCount is the number of admissions that wait for their catch-up.
	admissionCatchUpCount atomic.Int64
	salvageCount          atomic.Int32
	readFailures          readFailures
	truncations           truncationSet

	comparisons    *queue[cluster.GroupID]
	announcements  *queue[cluster.NodeID]
	catchUps       *queue[cluster.AllocationID]
	urgentCatchUps *queue[cluster.AllocationID]
	installations  *queue[cluster.AllocationID]
	rebuilds       *queue[cluster.AllocationID]
	rollbacks      *queue[cluster.AllocationID]
	listings       *queue[cluster.GroupID]
	admissions     *queue[cluster.AllocationID]
	audits         *queue[cluster.AllocationID]
	damageSearches *queue[cluster.AllocationID]
	releases       *queue[cluster.AllocationID]
	// hintedComparisons do not make a group unverified. An announcement may arrive maxBackoff after the
	// node has caught up, and if the node does lag, its digest shows that.
	hintedComparisons  *queue[cluster.GroupID]
	completenessChecks *queue[cluster.AllocationID]
	truncationRepairs  *queue[cluster.AllocationID]
	contentComparisons *queue[cluster.AllocationID]

	// mutex guards the fields below. No other lock is taken while it is held.
	mutex                 sync.Mutex
	memberships           map[cluster.GroupID]replica.Membership
	catchUpRequests       map[catchUpKey]catchUpRequest
	stateTransferRequests map[cluster.AllocationID]stateTransferRequest
	ranking               ranking
	rebuildStates         map[cluster.AllocationID]*rebuildState
	stalledRebuilds       map[cluster.AllocationID]*stalledRebuild
	damageReports         map[cluster.AllocationID][]wire.FragmentAddress
	recoveryWaiters       map[cluster.AllocationID][]func(error)
	// lastFittingVersions has the committed version of each replica whose catch-up has exceeded the metadata budget.
	lastFittingVersions map[cluster.AllocationID]uint64
}

// New reads the header of each stored replica. Nothing may write to the store meanwhile.
func New(config Config, replicas Replicas) *Repairer {
	env := config.Environment
	r := &Repairer{
		Config:                config,
		replicas:              replicas,
		inventory:             inventory{groups: map[cluster.GroupID]*groupInventory{}},
		hints:                 hints{byPeer: map[cluster.NodeID]*peerHints{}},
		transfers:             stateTransferSource{open: map[cluster.UniqueID]*openStateTransfer{}},
		throttle:              newThrottle(env.Clock, config.Options.FixedShare),
		windows:               recoveryWindows{clock: env.Clock, byGroup: map[cluster.GroupID]recoveryWindow{}},
		memberships:           map[cluster.GroupID]replica.Membership{},
		catchUpRequests:       map[catchUpKey]catchUpRequest{},
		stateTransferRequests: map[cluster.AllocationID]stateTransferRequest{},
		rebuildStates:         map[cluster.AllocationID]*rebuildState{},
		stalledRebuilds:       map[cluster.AllocationID]*stalledRebuild{},
		damageReports:         map[cluster.AllocationID][]wire.FragmentAddress{},
		recoveryWaiters:       map[cluster.AllocationID][]func(error){},

		lastFittingVersions: map[cluster.AllocationID]uint64{},
	}
	r.comparisons = newQueue(env, comparisonConcurrency, maxBackoff, r.runComparison)
	r.hintedComparisons = newQueue(env, comparisonConcurrency, maxBackoff, r.runComparison)
	r.announcements = newQueue(env, announcementConcurrency, maxBackoff, r.runAnnouncement)
	r.catchUps = newQueue(env, catchUpConcurrency, maxBackoff, r.runBackgroundCatchUp)
	r.urgentCatchUps = newQueue(env, urgentCatchUpConcurrency, maxBackoff, r.runUrgentCatchUp)
	r.installations = newQueue(env, installationConcurrency, maxBackoff, r.runInstallation)
	r.rebuilds = newQueue(env, rebuildConcurrency, maxBackoff, r.runRebuild)
	r.rollbacks = newQueue(env, rollbackConcurrency, maxRollbackBackoff, r.runRollback)
	r.listings = newQueue(env, listingConcurrency, maxBackoff, r.runListing)
	r.admissions = newQueue(env, admissionConcurrency, maxBackoff, r.runAdmission)
	r.audits = newQueue(env, auditConcurrency, maxBackoff, r.runAudit)
	r.damageSearches = newQueue(env, 1, maxBackoff, r.runDamageSearch)
	r.completenessChecks = newQueue(env, 1, maxBackoff, r.runCompletenessCheck)
	r.truncationRepairs = newQueue(env, 1, maxBackoff, r.runTruncationRepair)
	r.contentComparisons = newQueue(env, contentComparisonConcurrency, maxBackoff, r.runContentComparison)
	r.releases = newQueue(env, auditConcurrency, maxBackoff, r.runRelease)
	r.scrubber.tasks = newQueue(env, 1, maxBackoff, r.runScrub)
	r.installGates()
	r.progress.latest.time = env.Clock.GetElapsed()
	r.progress.previous = r.progress.latest
	for allocation, header := range replica.ScanReplicas(config.Store, 0) {
		summary := Summarize(header)
		r.inventory.updateEntry(allocation, &summary, env.Clock.GetElapsed())
	}
	r.loadUncheckedReplicas()
	return r
}

// Start resumes the work that the stored replicas call for, and compares all groups with peers.
func (r *Repairer) Start() {
	r.loadScrubState()
	for _, allocation := range replica.ListReplicasWithEarlierSlots(r.Store) {
		r.ObserveSlotChange(allocation)
	}
	r.SetMaintenance(r.Maintenance)
	r.HandleMapChange()
	r.CompareAll()
	r.scheduleTick()
}

// StoreInitialState writes what a new store must remember across a restart: that it needs no check, and when its first scrub is due.
func (r *Repairer) StoreInitialState() {
	r.storeInitialScrubState()
	r.truncations.mutex.Lock()
	defer r.truncations.mutex.Unlock()
	if r.Store.Get(completenessKey) == nil {
		r.storeCompletenessMarker()
	}
}

// Close releases the open state transfers. No timer or callback of the environment may run any more.
func (r *Repairer) Close() { r.transfers.closeAll() }

// HandleMapChange starts the repair of each group in which the node has a new membership.
func (r *Repairer) HandleMapChange() {
	groups := r.Catalog.GetGroups()
	r.forgetOtherGroups(groups)
	for _, group := range groups {
		if r.isStarted(group) {
			continue
		}
		membership, _ := GetMembership(group, r.Node)
		r.inventory.getGroup(group.ID).visitEntries(r.resumeWork)
		// A member of the first epoch votes on every allocation from the start, and has missed nothing.
		if membership.JoinEpoch != 1 || membership.HandoverEpoch != 0 {
			r.comparisons.add(group.ID, 0)
			r.listings.add(group.ID, 0)
		}
		r.mutex.Lock()
		r.memberships[group.ID] = membership
		r.mutex.Unlock()
	}
}

// isStarted reports whether HandleMapChange has scheduled the work for the node's membership in group.
func (r *Repairer) isStarted(group *cluster.Group) bool {
	membership, _ := GetMembership(group, r.Node)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	started, isKnown := r.memberships[group.ID]
	return isKnown && started == membership
}

func (r *Repairer) resumeWork(entry *inventoryEntry) {
	if isTruncated, isListed := r.truncations.findEntry(entry.allocation); isTruncated {
		r.truncationRepairs.add(entry.allocation, 0)
	} else if isListed {
		r.completenessChecks.add(entry.allocation, 0)
	}
	if entry.isInstalling {
		r.installations.add(entry.allocation, 0)
	}
	if entry.hasTail {
		r.rollbacks.add(entry.allocation, tailTimeout)
	}
	if entry.missingFragments > 0 {
		r.scheduleRebuild(entry.allocation, false)
	}
}

// ObserveReplica must be called, with the replica locked, whenever its Summary may have changed.
func (r *Repairer) ObserveReplica(allocation cluster.AllocationID, summary *Summary) {
	now := r.Environment.Clock.GetElapsed()
	previous := r.inventory.updateEntry(allocation, summary, now)
	if summary.Committed.Version == 0 && previous.version > 0 {
		// The replica is erased, or installs a state transfer, which FinishStateTransfer checks.
		r.recordCompleteness(allocation, true)
	}
	if summary.HasTail && !previous.hasTail {
		// Nearly every write gets here, so the first checks share a timer expiry. An early check only computes the deadline.
		r.rollbacks.add(allocation, tailTimeout-now%(tailTimeout/2))
	}
	// A commit may release one missing blob and name another.
	if summary.MissingFragments > previous.missingFragments ||
		(summary.MissingFragments > 0 && summary.Committed.Version != previous.version) {
		r.scheduleRebuild(allocation, summary.MissingFragments > previous.missingFragments)
	}
}

// IsCaughtUp reports whether no comparison or catch-up is pending, apart from those that wait for unreachable peers.
func (r *Repairer) IsCaughtUp() bool {
	// A comparison schedules its catch-ups before it ends, so the order of the tests matters.
	return r.comparisons.countProgressingTasks() == 0 && r.hintedComparisons.countProgressingTasks() == 0 &&
		r.catchUps.countProgressingTasks() == 0 && r.urgentCatchUps.countProgressingTasks() == 0 && r.installations.countProgressingTasks() == 0
}

// Serve answers a request of wire.ServiceRepair. It calls reply once, possibly later.
func (r *Repairer) Serve(request wire.Request, reply func(codec.Value)) {
	switch request := request.(type) {
	case *wire.Compare:
		reply(r.serveCompare(request))
	case *wire.Announce:
		reply(r.serveAnnounce(request))
	case *wire.FetchStateTransfer:
		r.serveFetchStateTransfer(request, reply)
	case *wire.FetchBatch:
		r.serveFetchBatch(request, reply)
	case *wire.ListIncomplete:
		reply(r.serveListIncomplete(request))
	case *wire.FetchDigest:
		reply(r.serveFetchDigest(request))
	case *wire.FetchPageDigest:
		reply(r.serveFetchPageDigest(request))
	case *wire.RebuildStripes:
		r.serveRebuildStripes(request, reply)
	}
}
