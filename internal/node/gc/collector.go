// Package gc frees the space of data that one node's replicas no longer
// need: expired versions, abandoned uploads and deleted allocations.
//
// Only a committed batch releases data, so the collector submits operations and
// deletes nothing itself, except within a deleted allocation and on a full member.
// Ages come from the node's monotonic clock, never from a wall clock. Like package replica, this
// package starts no goroutine and reads no clock of its own.
package gc

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The defaults of Timeouts.
const (
	DefaultStagingTimeout = time.Hour
	DefaultUploadTimeout  = 7 * 24 * time.Hour
)

// Author is the history.Operation.Author of the collector's operations.
const Author = history.CollectorAuthor

const (
	// pruneConcurrency bounds the prunes, of about 1 ms each, behind which a request can wait on a member.
	pruneConcurrency   = 8
	cleanupConcurrency = 4
	maxBackoff         = 10 * time.Second
)

// Timeouts are the collector's settings. A zero field selects its default.
type Timeouts struct {
	// MinRetention, unless it is 0, lets low disk space shorten a retention down to it. Writes then resume after deletes
	// without an operator. It is off by default, because one full disk would destroy the earlier versions of every
	// allocation on it. Set it where those are dispensable: journal/review.md.
	MinRetention time.Duration
	// Staging is how long a staged blob outlives the last sign of its uploader.
	Staging time.Duration
	// Upload is how long a multipart upload outlives its last part.
	Upload time.Duration
	// LostFile, unless it is 0, limits how long a file that cannot be rebuilt keeps its allocation from being pruned.
	// It is off by default, because the prune destroys the file's last readable version. Set it where nobody
	// acts on the status, and space matters more: journal/review.md.
	LostFile time.Duration
}

// Options holds what a Collector needs beyond the dependencies of repair. The zero value is valid.
type Options struct {
	Timeouts Timeouts
	// Submit does not block, and later calls done with the decided result of operation, whose
	// KnownVersion is set. The default coordinates it on this node, which preempts any writer.
	Submit func(allocation cluster.AllocationID, operation history.Operation, done func(history.Result, error))
	// RemoveCatalogEntry does not block, and later calls done. If it is nil, the catalog is left unchanged.
	RemoveCatalogEntry func(allocation cluster.AllocationID, done func(error))
	// PlanLocations does not block, and later calls done with the controllers' plan. If it is nil, no data allocation is added.
	PlanLocations func(request history.PlanRequest, done func(history.Plan, error))
	// Relocate does not block, and later calls done with the version that has moved some of the blobs. If it is nil, no blob moves.
	Relocate func(request RelocationRequest, done func(version uint64, err error))
	// ForeignEnvironment also reaches the groups in which the node has no slot. The default is the environment of repair.
	ForeignEnvironment *wire.Environment
	// CapacityBytes is that of the node.
	CapacityBytes int64
}

// Collector collects on one node. It is safe for concurrent use.
type Collector struct {
	Options
	node     cluster.NodeID
	env      *wire.Environment
	store    kv.Store
	catalog  host.Catalog
	replicas host.Replicas
	repairer *repair.Repairer
	logger   *slog.Logger
	// uptimeOffset converts the clock's elapsed time to the uptime of all runs on this store.
	uptimeOffset time.Duration
	isReporting  atomic.Bool

	prunes, uploads, stagings, deletions, discards      *scheduler.Queue[cluster.AllocationID]
	releases, ownerChecks, usageCounts, plans           *scheduler.Queue[cluster.AllocationID]
	maintenances, finalDeletions, relocations, summings *scheduler.Queue[cluster.AllocationID]
	flushes                                             *scheduler.Queue[struct{}]
	// discardPasses maps an allocation to its unfinished discardPass.
	discardPasses sync.Map

	// mutex guards the fields below. It is taken after a replica's lock.
	mutex       sync.Mutex
	trackers    map[cluster.AllocationID]*tracker
	unflushed   map[cluster.AllocationID]bool
	stagedBlobs map[cluster.AllocationID]map[cluster.UniqueID]stagedBlob
	pressures   map[cluster.GroupID]*pressure
	spreaders   map[cluster.AllocationID]*spreader
}

// New returns a collector that has no work until Start.
func New(config repair.Config, options Options, replicas host.Replicas, repairer *repair.Repairer) *Collector {
	env, timeouts := config.Environment, &options.Timeouts
	timeouts.Staging = cmp.Or(timeouts.Staging, DefaultStagingTimeout)
	timeouts.Upload = cmp.Or(timeouts.Upload, DefaultUploadTimeout)
	c := &Collector{
		Options: options, node: config.Node, env: env, store: config.Store, catalog: config.Catalog, replicas: replicas, logger: config.Logger,
		uptimeOffset: loadUptime(config.Store) - env.Clock.GetElapsed(),
		trackers:     map[cluster.AllocationID]*tracker{},
		unflushed:    map[cluster.AllocationID]bool{},
		stagedBlobs:  map[cluster.AllocationID]map[cluster.UniqueID]stagedBlob{},
		pressures:    map[cluster.GroupID]*pressure{},
		spreaders:    map[cluster.AllocationID]*spreader{},
		repairer:     repairer,
	}
	c.ForeignEnvironment = cmp.Or(c.ForeignEnvironment, env)
	if c.Submit == nil {
		c.Submit = c.coordinateOperation
	}
	c.prunes = scheduler.NewRetryQueue(env, pruneConcurrency, maxBackoff, c.runPrune)
	c.uploads = scheduler.NewRetryQueue(env, cleanupConcurrency, maxBackoff, c.runUploadExpiry)
	c.stagings = scheduler.NewRetryQueue(env, cleanupConcurrency, maxBackoff, c.runStagingExpiry)
	c.deletions = scheduler.NewRetryQueue(env, cleanupConcurrency, maxBackoff, c.runDeletion)
	c.finalDeletions = scheduler.NewRetryQueue(env, cleanupConcurrency, maxBackoff, c.runFinalDeletion)
	c.releases = scheduler.NewRetryQueue(env, cleanupConcurrency, maxBackoff, c.runReleases)
	c.ownerChecks = scheduler.NewRetryQueue(env, cleanupConcurrency, maxBackoff, c.runOwnerCheck)
	c.plans = scheduler.NewRetryQueue(env, cleanupConcurrency, maxBackoff, c.runPlan)
	c.relocations = scheduler.NewRetryQueue(env, 1, maxBackoff, c.runRelocation)
	c.summings = scheduler.NewRetryQueue(env, 1, maxBackoff, c.runSumming)
	c.usageCounts = scheduler.NewRetryQueue(env, 1, maxBackoff, c.runUsageCount)
	c.maintenances = scheduler.NewRetryQueue(env, cleanupConcurrency, maxBackoff, c.runMaintenance)
	c.discards = scheduler.NewRetryQueue(env, cleanupConcurrency, maxBackoff, c.runDiscard)
	c.flushes = scheduler.NewRetryQueue(env, 1, maxBackoff, c.runFlush)
	return c
}

// Start resumes the work that the store calls for. It must precede the node's first request.
func (c *Collector) Start() {
	snapshot := c.store.NewSnapshot()
	defer snapshot.Close()
	// A restart loses the start of each staging. So the blobs count as begun at uptime 0, before any period of Timeouts.Upload has ended.
	for allocation, blob := range replica.ScanStagedBlobs(snapshot) {
		c.trackStagedBlob(allocation, blob, 0)
	}
	tracked := c.loadAgeRecords(snapshot)
	for allocation, header := range replica.ScanReplicas(snapshot, 0) {
		if !header.State.Deleted || snapshot.Get(makeKey(allocation, tagCollected)) == nil {
			c.ObserveReplica(allocation, header)
		}
	}
	// The task removes a tracker without a state, whose replica is gone. So it must not run before the scan has ended.
	for _, allocation := range tracked {
		c.prunes.Add(allocation, 0)
	}
	c.ObserveSpaceLevel()
}

// ObserveReplica must be called, with the replica locked, when it is loaded and when its committed version changes.
func (c *Collector) ObserveReplica(allocation cluster.AllocationID, header *replica.Header) {
	if header.Installing {
		return
	}
	if header.State.Deleted {
		c.deletions.Add(allocation, deletionDelay)
	}
	state, turn := &header.State, getTurn(allocation.Group, header.Slot)
	if state.Head.Version > 0 && !state.Deleted && !state.Usage.IsCounted {
		c.usageCounts.Add(allocation, time.Duration(1+turn)*usageDelay)
	}
	c.observeSpreading(allocation, state, turn)
	c.observePlacement(allocation, state, turn)
	c.observeSums(allocation, state, turn)
	if state.Snapshots.MaintenanceTime != 0 {
		c.scheduleMaintenance(allocation, c.getMaintenanceDelay(state, 0))
	}
	c.trackState(allocation, state)
}

// findMembership returns the group and this node's slot in it, or nil if the node is not a member.
func (c *Collector) findMembership(id cluster.GroupID) (*cluster.Group, cluster.Slot) {
	if group := c.env.Directory.GetGroup(id); group != nil {
		if slot, isMember := group.FindSlot(c.node); isMember {
			return group, slot
		}
	}
	return nil, 0
}

// openSnapshot returns the replica's committed keys, which the caller closes, with their state. It returns nil without a usable replica.
func (c *Collector) openSnapshot(allocation cluster.AllocationID) (snapshot kv.Snapshot, state history.State) {
	c.replicas.WithReplica(allocation, func(locked *replica.Replica) {
		if isUsable(locked) {
			snapshot, state = c.store.NewSnapshot(), locked.GetHeader().State
		}
	})
	return snapshot, state
}

var errConditionFailed = errors.New("condition of the operation has failed")

// submitChanges commits changes as one operation, and calls done with its version.
func (c *Collector) submitChanges(
	allocation cluster.AllocationID, knownVersion uint64, changes []history.Change, done func(uint64, error), conditions ...history.Condition,
) {
	operation := history.Operation{KnownVersion: knownVersion, Author: Author, Conditions: conditions, Changes: changes}
	if changes[0].Kind == history.ChangePrune {
		operation.MarkExpiry(knownVersion)
	}
	c.Submit(allocation, operation, func(result history.Result, err error) {
		if err == nil && result.Status == history.StatusConditionFailed {
			err = errConditionFailed
		} else if err == nil && result.Status != history.StatusOK {
			err = fmt.Errorf("operation has the status %v", result.Status)
		}
		if err != nil {
			c.logger.Debug("collection failed", "allocation", allocation, "change", changes[0].Kind, "error", err)
		}
		done(result.Version, err)
	})
}

func (c *Collector) coordinateOperation(allocation cluster.AllocationID, operation history.Operation, done func(history.Result, error)) {
	operation.ID = c.env.IDs.NewID()
	coordinator.NewCoordinator(c.env, allocation, coordinator.Options{}).Submit(&coordinator.Submission{Operation: operation}, done)
}

// Serve answers a request of wire.ServiceCollection. It calls reply once, possibly later.
func (c *Collector) Serve(request wire.Request, reply func(codec.Value)) {
	switch request := request.(type) {
	case *wire.CheckPrune:
		c.serveCheckPrune(request, func(answer *wire.CheckPruneReply) { reply(answer) })
	case *wire.CheckReleased:
		reply(c.serveCheckReleased(request))
	case *wire.CheckRanges:
		reply(c.serveCheckRanges(request))
	case *wire.CheckStaging:
		reply(c.serveCheckStaging(request))
	case *wire.ReportLowSpace:
		c.recordPressure(request.Group)
		reply(&wire.StatusReply{})
	}
}

// callPeers sends request to the other members, and calls done with the replies of those that answered.
func callPeers[Reply any, Pointer host.ReplyPointer[Reply]](
	c *Collector, group *cluster.Group, request wire.Request, done func([]Pointer),
) {
	host.CallPeers(c.env.Transport, listMembers(group, c.node), request, func(replies []Pointer) {
		done(slices.DeleteFunc(replies, func(reply Pointer) bool { return reply == nil }))
	})
}

// listMembers returns the members in order of slot, without the node excluded.
func listMembers(group *cluster.Group, excluded cluster.NodeID) (members []cluster.SlotHolder) {
	for slot, member := range group.Members {
		if member.Node != excluded {
			members = append(members, cluster.SlotHolder{Node: member.Node, Slot: cluster.Slot(slot)})
		}
	}
	return members
}
