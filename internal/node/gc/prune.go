package gc

import (
	"errors"
	"fmt"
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
	return func() { c.checkMembers(group, t, request, done) }
}

func (c *Collector) submitPrune(allocation cluster.AllocationID, t *tracker, head, horizon uint64, done func(error)) {
	change := history.Change{Kind: history.ChangePrune, Version: horizon, WorkLimit: pruneWorkLimit}
	c.submitChanges(allocation, head, []history.Change{change}, func(version uint64, err error) {
		c.mutex.Lock()
		if err == nil {
			t.progressUptime, t.lastError = c.getUptime(), nil
		}
		switch {
		case err != nil:
		case t.state.Head.Version < version:
			t.awaitedVersion = version
		default:
			c.prunes.Add(allocation, 0)
		}
		c.mutex.Unlock()
		done(err)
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
		own, _ := c.checkReplica(request)
		c.mutex.Lock()
		err := c.evaluateReplies(request.Allocation, t, append(replies, own))
		c.mutex.Unlock()
		if err == nil {
			c.prunes.Add(request.Allocation, 0)
		}
		done(err)
	})
}

// evaluateReplies sets t.permitted, and returns an error unless the prune can advance. It requires the mutex.
func (c *Collector) evaluateReplies(allocation cluster.AllocationID, t *tracker, replies []*wire.CheckPruneReply) error {
	if len(replies) < cluster.MemberCount {
		// A member that is unreachable may miss many versions before it returns.
		t.requiredVersion = 0
		return errMemberUnavailable
	}
	permitted := observation{t.target, c.getUptime()}
	for _, reply := range replies {
		if reply.Committed < t.requiredVersion {
			return errNotReplicated
		}
		permitted.version = min(permitted.version, reply.MaxHorizon)
	}
	t.permitted, t.requiredVersion = permitted, 0
	if !t.state.IsPrunedTo(permitted.version) {
		return nil
	}
	blockedReplies := slices.DeleteFunc(replies, func(reply *wire.CheckPruneReply) bool {
		return !reply.IsBlocked || reply.MaxHorizon != permitted.version
	})
	if cluster.MemberCount-len(blockedReplies) >= cluster.DataCount {
		return errNotReplicated
	}
	return c.waiveLostFile(allocation, t, observation{permitted.version + 1, permitted.uptime})
}

// waiveLostFile lets the prune pass a version whose successor has too few fragments
// to be rebuilt, once users have had Timeouts.LostFile to restore. It requires the mutex.
func (c *Collector) waiveLostFile(allocation cluster.AllocationID, t *tracker, blocked observation) error {
	if t.lostFile.version == 0 {
		t.lostFile = blocked
		c.scheduleFlush(allocation)
		c.logger.Warn("pruning waits because a current file cannot be rebuilt; restore or delete it",
			"allocation", allocation, "restorable_version", blocked.version-1)
	}
	if c.Timeouts.LostFile == 0 || blocked.uptime-t.lostFile.uptime < c.Timeouts.LostFile {
		return fmt.Errorf("too many members lack a current file, whose earlier content is in version %d", blocked.version-1)
	}
	c.logger.Warn("pruning earlier versions of a file that cannot be rebuilt", "allocation", allocation, "version", blocked.version)
	t.waivedVersion = blocked.version
	return nil
}

func (c *Collector) serveCheckPrune(request *wire.CheckPrune, done func(*wire.CheckPruneReply)) {
	reply, position := c.checkReplica(request)
	c.store.AfterSync(position, func() { done(reply) })
}

// checkReplica returns this member's reply, and the position that makes it durable. It scans without the replica's lock.
func (c *Collector) checkReplica(request *wire.CheckPrune) (reply *wire.CheckPruneReply, position kv.Position) {
	reply = new(wire.CheckPruneReply)
	if group, _ := c.findMembership(request.Allocation.Group); group == nil || group.Epoch != request.Epoch {
		return reply, position
	}
	var snapshot kv.Snapshot
	var horizon uint64
	c.replicas.WithReplica(request.Allocation, func(replica *replica.Replica) {
		header := replica.GetHeader()
		if header.Installing || header.State.Deleted || replica.IsTruncated() {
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
	for version, blob := range history.ScanSuccessorBlobs(snapshot, request.Allocation, after, reply.MaxHorizon) {
		if replica.IsBlobMissing(snapshot, request.Allocation, blob) {
			reply.MaxHorizon, reply.IsBlocked = version-1, true
			break
		}
	}
	return reply, position
}
