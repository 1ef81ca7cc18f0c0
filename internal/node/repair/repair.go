// Package repair brings one node's replicas up to date without a client. It connects the packages catchup, recovery, rebuild and
// scrub: it passes the node's events and its peers' requests to them, and combines their backlogs into a status.
//
// All work derives from durable state, so a restart loses none.
package repair

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/catchup"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/node/rebuild"
	"github.com/picoleta/ostraka/internal/node/recovery"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/node/scrub"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Config holds the dependencies of a Repairer.
type Config struct {
	Node        cluster.NodeID
	Environment *wire.Environment
	Store       kv.Store
	Catalog     host.Catalog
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
	// ScrubInterval separates the starts of two background passes. 0 selects scrub.DefaultInterval.
	ScrubInterval time.Duration
}

// Repairer repairs one node. It is safe for concurrent use.
type Repairer struct {
	*host.Host
	*catchup.Replicator
	*recovery.Recoverer
	*rebuild.Rebuilder
	*scrub.Scrubber
	initialMaintenance cluster.Maintenance

	// mutex guards memberships. No other lock is taken while it is held.
	mutex       sync.Mutex
	memberships map[cluster.GroupID]replica.Membership
}

// New reads the header of each stored replica. Nothing may write to the store meanwhile.
func New(config Config, replicas host.Replicas) *Repairer {
	clock := config.Environment.Clock
	node := &host.Host{
		Node: config.Node, Environment: config.Environment, Store: config.Store, Catalog: config.Catalog, Logger: config.Logger,
		Replicas: replicas, Inventory: inventory.New(),
		Throttle: scheduler.NewThrottle(clock, config.Options.FixedShare), Progress: scheduler.NewProgress(clock.GetElapsed()),
	}
	if node.HardDisk = host.FindHardDisk(config.Store); node.HardDisk != nil {
		node.Throttle.FollowDisk(func() kv.DiskTimes { return node.HardDisk.GetDiskTimes()[1] })
	}
	for allocation, header := range replica.ScanReplicas(config.Store, 0) {
		summary := inventory.Summarize(header)
		node.Inventory.UpdateEntry(allocation, &summary, clock.GetElapsed())
	}
	r := &Repairer{Host: node, initialMaintenance: config.Maintenance, memberships: map[cluster.GroupID]replica.Membership{}}
	r.Replicator = catchup.New(node, func(allocation cluster.AllocationID, done func(error)) { r.RunRecovery(allocation, done) })
	r.Recoverer = recovery.New(node, r.Replicator)
	r.Rebuilder = rebuild.New(node, r.Replicator)
	r.Scrubber = scrub.New(node, r.Replicator, r.Rebuilder, config.Options.ScrubInterval)
	return r
}

// SetMaintenance applies an operator's orders. A pause stops the start of background work; steps that have begun still finish.
func (r *Repairer) SetMaintenance(maintenance cluster.Maintenance) {
	if r.Throttle.SetPaused(maintenance.IsRepairPaused) {
		r.CatchUps.Wake()
		r.ResumeRebuilds()
	}
	r.RequestScrub(maintenance.ScrubSerial)
}

// Start resumes the work that the stored replicas call for, and compares all groups with peers.
func (r *Repairer) Start() {
	r.LoadScrubState()
	for _, allocation := range replica.ListReplicasWithEarlierSlots(r.Store) {
		r.ObserveSlotChange(allocation)
	}
	r.SetMaintenance(r.initialMaintenance)
	r.HandleMapChange()
	r.CompareAll()
	r.scheduleTick()
}

// StoreInitialState writes what a new store must remember across a restart: that it needs no check, and when its first scrub is due.
func (r *Repairer) StoreInitialState() {
	r.StoreInitialScrubState()
	r.StoreInitialCompleteness()
}

// HandleMapChange starts the repair of each group in which the node has a new membership.
func (r *Repairer) HandleMapChange() {
	groups := r.Catalog.GetGroups()
	r.forgetOtherGroups(groups)
	for _, group := range groups {
		if r.isStarted(group) {
			continue
		}
		membership, _ := host.GetMembership(group, r.Node)
		r.Inventory.GetGroup(group.ID).VisitEntries(r.resumeWork)
		// A member of the first epoch votes on every allocation from the start, and has missed nothing.
		if membership.JoinEpoch != 1 || membership.HandoverEpoch != 0 {
			r.ScheduleComparison(group.ID)
			r.ScheduleListing(group.ID)
		}
		r.mutex.Lock()
		r.memberships[group.ID] = membership
		r.mutex.Unlock()
	}
}

// isStarted reports whether HandleMapChange has scheduled the work for the node's membership in group.
func (r *Repairer) isStarted(group *cluster.Group) bool {
	membership, _ := host.GetMembership(group, r.Node)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	started, isKnown := r.memberships[group.ID]
	return isKnown && started == membership
}

func (r *Repairer) resumeWork(entry *inventory.Entry) {
	r.ResumeReplica(entry)
	if entry.HasTail {
		r.WatchStoredTail(entry.Allocation)
	}
	if entry.MissingFragments > 0 {
		r.ScheduleRebuild(entry.Allocation, false)
	}
}

// ObserveReplica must be called, with the replica locked, whenever its Summary may have changed.
func (r *Repairer) ObserveReplica(allocation cluster.AllocationID, summary *inventory.Summary) {
	now := r.Environment.Clock.GetElapsed()
	previous := r.Inventory.UpdateEntry(allocation, summary, now)
	if summary.Committed.Version == 0 && previous.Version > 0 {
		// The replica is erased, or installs a state transfer, whose end checks it.
		r.RecordCompleteness(allocation, true)
	}
	if summary.HasTail && !previous.HasTail {
		r.WatchNewTail(allocation, now)
	}
	// A commit may release one missing blob and name another.
	if summary.MissingFragments > previous.MissingFragments ||
		(summary.MissingFragments > 0 && summary.Committed.Version != previous.Version) {
		r.ScheduleRebuild(allocation, summary.MissingFragments > previous.MissingFragments)
	}
}

// forgetOtherGroups makes a later membership in a group that is not in groups start afresh.
func (r *Repairer) forgetOtherGroups(groups []*cluster.Group) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.memberships, func(id cluster.GroupID, _ replica.Membership) bool {
		return !slices.ContainsFunc(groups, func(group *cluster.Group) bool { return group.ID == id })
	})
}
