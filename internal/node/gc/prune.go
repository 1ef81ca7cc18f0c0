package gc

import (
	"errors"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// pruneWorkLimit keeps one prune to about 100 versions, because the allocation's requests wait for it.
	pruneWorkLimit = 64 << 10
	// permissionTimeout is for how long the steps of a prune share one check of the members.
	permissionTimeout = time.Second
	// maxCheckedVersions bounds the records that a member with missing fragments reads for one CheckPrune.
	maxCheckedVersions = 4096
)

// The status quotes these as the reasons for which a prune waits.
var (
	errMemberUnavailable = errors.New("a member is down, slow or unreachable")
	errNotReplicated     = errors.New("a member lacks the current version, or fragments of a current file")
)

// runPrune takes one step: it checks the members, or commits one ChangePrune.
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
	if !c.updateTarget(allocation, t) {
		c.schedulePrune(allocation, t)
		return func() { done(nil) }
	}
	head, horizon := t.state.Head.Version, min(t.target, t.permitted.version)
	if !t.state.IsPrunedTo(horizon) && c.getUptime()-t.permitted.uptime < permissionTimeout {
		return func() { c.submitPrune(allocation, t, head, horizon, done) }
	}
	if t.requiredVersion < t.target {
		t.requiredVersion = head
	}
	request := &wire.CheckPrune{
		Allocation: allocation, Epoch: group.Epoch, After: min(max(t.state.Horizon, t.waivedVersion), t.target), Version: t.target,
	}
	return func() {
		c.limitToIncoming(group, t, request, func(err error) {
			if err != nil {
				done(err)
			} else {
				c.checkMembers(group, t, request, done)
			}
		})
	}
}

func (c *Collector) submitPrune(allocation cluster.AllocationID, t *tracker, head, horizon uint64, done func(error)) {
	change := history.Change{Kind: history.ChangePrune, Version: horizon, WorkLimit: pruneWorkLimit}
	c.submitChanges(allocation, head, []history.Change{change}, func(version uint64, err error) {
		if err != nil {
			// The members refuse a prune together with an undecided change of the retention, and each attempt postpones their own recovery.
			c.repairer.ResolveTail(allocation, func(error) { done(err) })
			return
		}
		c.mutex.Lock()
		t.progressUptime, t.lastError = c.getUptime(), nil
		if t.state.Head.Version < version {
			t.awaitedVersion = version
		} else {
			c.prunes.Add(allocation, 0)
		}
		c.mutex.Unlock()
		done(nil)
	})
}

func (c *Collector) checkMembers(group *cluster.Group, t *tracker, request *wire.CheckPrune, done func(error)) {
	if slices.ContainsFunc(group.Members[:], func(member cluster.Member) bool {
		return member.Node != c.node && c.env.Transport.GetHealth(member.Node) != wire.HealthUp
	}) {
		done(errMemberUnavailable)
		return
	}
	callPeers(c, group, request, func(replies []*wire.CheckPruneReply) {
		if len(replies)+1 < cluster.MemberCount {
			// A member that is unreachable may miss many versions before it returns.
			c.mutex.Lock()
			t.requiredVersion = 0
			c.mutex.Unlock()
			done(errMemberUnavailable)
			return
		}
		own, _ := c.checkReplica(request)
		replies = append(replies, own)
		c.answerForFullMembers(request, replies)
		c.finishCheck(request.Allocation, group, t, replies, done)
	})
}

func (c *Collector) finishCheck(
	allocation cluster.AllocationID, group *cluster.Group, t *tracker, replies []*wire.CheckPruneReply, done func(error),
) {
	finish := func(err error) {
		if err == nil {
			c.prunes.Add(allocation, 0)
		}
		done(err)
	}
	if lostVersion, err := c.evaluateReplies(t, replies); lostVersion != 0 {
		c.checkLostFiles(allocation, group, t, lostVersion, finish)
	} else {
		finish(err)
	}
}

// evaluateReplies sets t.permitted, and returns an error unless the prune can advance.
// lostVersion is the next version if only lost files block it, and otherwise 0.
func (c *Collector) evaluateReplies(t *tracker, replies []*wire.CheckPruneReply) (lostVersion uint64, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	permitted := observation{t.target, c.getUptime()}
	for _, reply := range replies {
		if reply.Committed < t.requiredVersion {
			return 0, errNotReplicated
		}
		permitted.version = min(permitted.version, reply.MaxHorizon)
	}
	t.permitted, t.requiredVersion = permitted, 0
	if !t.state.IsPrunedTo(permitted.version) {
		return 0, nil
	}
	if slices.ContainsFunc(replies, func(reply *wire.CheckPruneReply) bool {
		return reply.MaxHorizon == permitted.version && !reply.IsBlocked
	}) {
		return 0, errNotReplicated
	}
	if permitted.version >= t.target {
		return 0, nil
	}
	return permitted.version + 1, errNotReplicated
}

// isUsable reports whether the replica has files, and all of their keys.
func isUsable(locked *replica.Replica) bool {
	return !locked.GetHeader().Installing && !locked.GetHeader().State.Deleted && !locked.IsTruncated()
}

func (c *Collector) serveCheckPrune(request *wire.CheckPrune, done func(*wire.CheckPruneReply)) {
	reply, position := c.checkReplica(request)
	if reply.Committed < request.Version {
		reply.IsBlocked = reply.Committed > 0 && c.repairer.LacksSpaceAfter(request.Allocation, reply.Committed)
	}
	c.store.AfterSync(position, func() { done(reply) })
}

// checkReplica returns this member's reply, and the position that makes it durable. It scans without the replica's lock.
func (c *Collector) checkReplica(request *wire.CheckPrune) (reply *wire.CheckPruneReply, position kv.Position) {
	reply = new(wire.CheckPruneReply)
	if group, _ := c.findMembership(request.Allocation.Group); group == nil || group.Epoch != request.Epoch {
		return reply, position
	}
	isUnchecked := c.repairer.ExpediteFirstCheck(request.Allocation)
	if isUnchecked {
		// With an absent reference count, the prune would release a blob that another file shares.
		return reply, position
	}
	c.repairer.CatchUpForPrune(request.Allocation)
	var snapshot kv.Snapshot
	var horizon uint64
	c.replicas.WithReplica(request.Allocation, func(replica *replica.Replica) {
		header := replica.GetHeader()
		if !isUsable(replica) {
			return
		}
		reply.Committed, horizon = header.State.Head.Version, header.State.Horizon
		reply.MaxHorizon = min(request.Version, reply.Committed)
		if header.MissingFragments > 0 {
			snapshot = c.store.NewSnapshot()
		}
		// A replica that was evicted and loaded again has lost its own position.
		position = c.store.Write(nil)
	})
	if snapshot == nil {
		return reply, position
	}
	defer snapshot.Close()
	after := max(request.After, horizon)
	reply.MaxHorizon = min(reply.MaxHorizon, after+maxCheckedVersions)
	lastVersion := reply.MaxHorizon
	for version, blob := range history.ScanSuccessorBlobs(snapshot, request.Allocation, after, lastVersion) {
		if reply.IsBlocked && version > reply.MaxHorizon+1 {
			break
		}
		if replica.IsBlobMissing(snapshot, request.Allocation, blob.ID) {
			reply.MaxHorizon, reply.IsBlocked = version-1, c.repairer.IsBlobLost(request.Allocation, blob.ID)
			if !reply.IsBlocked {
				c.repairer.RebuildForPrune(request.Allocation, history.ScanSuccessorBlobs(snapshot, request.Allocation, version-1, lastVersion))
				break
			}
		}
	}
	return reply, position
}
