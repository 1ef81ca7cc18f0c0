package gc

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// SuccessorQuorum is the number of fragments that each stripe of a file needs before an earlier version of its path is released.
// The file then survives two further losses.
const SuccessorQuorum = cluster.WriteQuorum + 1

const (
	// pruneWorkLimit keeps one prune to about 100 versions, because the allocation's requests wait for it.
	pruneWorkLimit = history.ReleaseWorkLimit
	// permissionTimeout is for how long the steps of a prune share one check of the members.
	permissionTimeout = time.Second
)

// The status quotes these as the reasons for which a prune waits.
var (
	errTooFewMembers = errors.New("more than 3 members are down, unreachable or without a replica")
	errMayLackKeys   = errors.New("a member may lack metadata, and has yet to check or replace it")
	errBehind        = errors.New("this member has yet to catch up")
)

// permission is the prune that one check of the members allowed, at that uptime.
type permission struct {
	change history.Change
	uptime time.Duration
}

// runPrune takes one step: it checks the members, commits one ChangePrune, or checks one page of kept files.
func (c *Collector) runPrune(allocation cluster.AllocationID, done func(error)) {
	c.mutex.Lock()
	step := c.choosePruneStep(allocation, func(err error) {
		if err != nil {
			c.recordPruneError(allocation, err)
		}
		done(err)
	})
	c.mutex.Unlock()
	step()
}

// choosePruneStep requires the mutex, and returns what to run without it.
func (c *Collector) choosePruneStep(allocation cluster.AllocationID, done func(error)) func() {
	t, group := c.findTracker(allocation)
	if t == nil || t.awaitedVersion != 0 {
		return func() { done(nil) }
	}
	t.rank = c.getRank(group)
	if t.state.KeptFileCount == 0 {
		t.pass = nil
	} else if c.getUptime() >= c.getReleaseDeadline(allocation, t) {
		return c.chooseReleaseStep(allocation, group, t, done)
	}
	if !c.updateTarget(allocation, t) {
		t.isActive, t.permitted = false, nil
		c.schedulePrune(allocation, t)
		return func() { done(nil) }
	}
	head := t.state.Head.Version
	if p := t.permitted; p != nil && !t.state.IsPrunedTo(min(t.target, p.change.Version)) && c.getUptime()-p.uptime < permissionTimeout {
		change := p.change
		change.Version = min(t.target, change.Version)
		if change.Prune.KeepsReplaced && t.state.Format < 4 {
			return func() { c.submitUnlessRenamed(allocation, t, head, change, done) }
		}
		return func() { c.submitPrune(allocation, t, head, change, done) }
	}
	request := &wire.CheckPrune{Allocation: allocation, Epoch: group.Epoch, Version: t.target}
	return func() {
		c.limitToIncoming(group, t, request, func(err error) {
			if err != nil {
				done(err)
				return
			}
			c.checkMembers(group, t, request, func(replies []*wire.CheckPruneReply, err error) {
				if err == nil {
					c.permitPrune(allocation, t, c.makePrune(t, request, replies))
				}
				done(err)
			})
		})
	}
}

func (c *Collector) submitPrune(
	allocation cluster.AllocationID, t *tracker, head uint64, change history.Change, done func(error), conditions ...history.Condition,
) {
	change.Kind, change.WorkLimit = history.ChangePrune, pruneWorkLimit
	c.submitChanges(allocation, head, []history.Change{change}, func(version uint64, err error) {
		if errors.Is(err, errConditionFailed) {
			done(fmt.Errorf("%w: a write preceded the prune", errRenameNeedsFormat))
			return
		}
		if err != nil {
			// The members refuse a prune together with an undecided change of the retention, and each attempt postpones their own recovery.
			c.repairer.ResolveTail(allocation, func(error) { done(err) })
			return
		}
		c.mutex.Lock()
		t.progressUptime, t.lastError, t.isActive = c.getUptime(), nil, true
		if t.state.Head.Version < version {
			t.awaitedVersion = version
		} else {
			c.prunes.Add(allocation, 0)
		}
		c.mutex.Unlock()
		done(nil)
	}, conditions...)
}

// checkMembers calls done with the replies of the members that have a usable replica, or with the reason for which no prune may run.
func (c *Collector) checkMembers(group *cluster.Group, t *tracker, request *wire.CheckPrune, done func([]*wire.CheckPruneReply, error)) {
	callPeers(c, group, request, func(replies []*wire.CheckPruneReply) {
		c.serveCheckPrune(request, func(own *wire.CheckPruneReply) {
			// The store calls this function, and must not wait for a replica's lock.
			c.env.Clock.AfterFunc(0, func() { done(c.selectUsableReplies(t, append(replies, own))) })
		})
	})
}

func (c *Collector) selectUsableReplies(t *tracker, replies []*wire.CheckPruneReply) (usable []*wire.CheckPruneReply, err error) {
	var highestVersion uint64
	for _, reply := range replies {
		if reply.MayLackKeys {
			return nil, errMayLackKeys
		}
		if reply.Committed > 0 {
			usable, highestVersion = append(usable, reply), max(highestVersion, reply.Committed)
		}
	}
	if len(usable) < cluster.WriteQuorum {
		return nil, errTooFewMembers
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A member that is behind has not seen the prunes of the others, and must not take over from them.
	if t.requiredVersion == 0 {
		t.requiredVersion = highestVersion
	}
	if t.rank > 0 && t.state.Head.Version < t.requiredVersion {
		t.isPruning = false
		return nil, errBehind
	}
	t.requiredVersion = 0
	return usable, nil
}

// makePrune returns the prune that the usable replies to request allow.
func (c *Collector) makePrune(t *tracker, request *wire.CheckPrune, replies []*wire.CheckPruneReply) history.Change {
	completeCount := 0
	for _, reply := range replies {
		if reply.IsComplete && reply.Committed >= request.Version {
			completeCount++
		}
	}
	change := history.Change{Version: request.Version}
	change.Prune = &history.PruneOptions{KeepsReplaced: completeCount < SuccessorQuorum, RecordLimit: c.findRecordLimit(replies)}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The replies say nothing about the content in data allocations.
	change.Prune.KeepsReplaced = change.Prune.KeepsReplaced || t.state.Spread.LocationCount > 0
	return change
}

// permitPrune sets t.permitted, and schedules the next step.
func (c *Collector) permitPrune(allocation cluster.AllocationID, t *tracker, change history.Change) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if t.state.IsPrunedTo(t.state.LastSupersedeVersion) && change.Prune.RecordLimit <= t.state.PrunedVersion {
		// The prune would only add its own record.
		t.isPruning = false
		c.prunes.Add(allocation, t.getRetryDelay())
		return
	}
	t.permitted = &permission{change, c.getUptime()}
	c.prunes.Add(allocation, 0)
}

// findRecordLimit returns the last version whose batch record no member needs. Without its next record, a
// member needs a state transfer, which costs as much as the whole allocation's metadata.
func (c *Collector) findRecordLimit(replies []*wire.CheckPruneReply) uint64 {
	limit := uint64(math.MaxUint64)
	if c.store.GetSpaceLevel() != kv.SpaceAvailable {
		return limit
	}
	if len(replies) < cluster.MemberCount {
		return 0
	}
	for _, reply := range replies {
		if !reply.LacksSpace {
			limit = min(limit, reply.Committed)
		}
	}
	return limit
}

// isUsable reports whether the replica has files, and all of their keys.
func isUsable(locked *replica.Replica) bool {
	return !locked.GetHeader().Installing && !locked.GetHeader().State.Deleted && !locked.IsTruncated()
}

func (c *Collector) serveCheckPrune(request *wire.CheckPrune, done func(*wire.CheckPruneReply)) {
	allocation, reply := request.Allocation, new(wire.CheckPruneReply)
	if group, _ := c.findMembership(allocation.Group); group == nil || group.Epoch != request.Epoch {
		done(reply)
		return
	}
	// With an absent reference count, the prune would release a blob that another file shares.
	if reply.MayLackKeys = c.repairer.ExpediteFirstCheck(allocation); reply.MayLackKeys {
		done(reply)
		return
	}
	c.repairer.CatchUpForPrune(allocation)
	var position kv.Position
	var snapshot kv.Snapshot
	var state history.State
	c.replicas.WithReplica(allocation, func(locked *replica.Replica) {
		header := locked.GetHeader()
		if reply.MayLackKeys = locked.IsTruncated(); !isUsable(locked) {
			return
		}
		reply.Committed, reply.IsComplete = header.State.Head.Version, header.MissingFragments == 0
		if !reply.IsComplete && header.State.KeptFileCount > 0 {
			snapshot, state = c.store.NewSnapshot(), header.State
		}
		// A replica that was evicted and loaded again has lost its own position.
		position = c.store.Write(nil)
	})
	if snapshot != nil {
		c.repairer.RebuildForPrune(allocation, history.ScanSuccessorBlobs(snapshot, allocation, &state))
		snapshot.Close()
	} else if len(request.Successors) > 0 {
		c.repairer.RebuildForPrune(allocation, slices.Values(request.Successors))
	}
	reply.LacksSpace = c.repairer.LacksSpaceAfter(allocation, reply.Committed)
	c.store.AfterSync(position, func() { done(reply) })
}
