package server

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// Controllers with an old state notice a lost change only if a node that they hear has it on its disk. So a change whose loss
// would make an answer wrong is followed by a round, in which the running nodes sync what they have seen.

// maxRecorderWait leaves time for a round within the timeout of the caller's attempt.
const maxRecorderWait = 1200 * time.Millisecond

// minAwaitedRecorders makes the creation of a key wait for every running node in a small cluster, where that costs little.
const minAwaitedRecorders = 100

// spareRecorderDivisor gives the share of further nodes that a round asks, so that it does not wait for slow ones.
const spareRecorderDivisor = 4

type syncRounds struct {
	// all and growth wait for every running node, join for more than a verification leaves unreported, and catalog for CountCatalogRecorders.
	all, growth, join, catalog sharedRound
	// creation waits for CountRequiredRecorders, or minAwaitedRecorders.
	creation sharedRound
	// entryMutexes bound the concurrent rounds of sendCatalogEntry.
	entryMutexes [16]sync.Mutex
	// syncedGroupID is a LastGroupID that a catalog round has synced.
	syncedGroupID atomic.Uint32
}

// recorderSet is immutable.
type recorderSet map[cluster.NodeID]health.TimedReport

func (r recorderSet) hasNode(id cluster.NodeID) bool {
	_, isFound := r[id]
	return isFound
}

// runSyncRound returns the nodes that have synced every change from before the call.
func (c *controller) runSyncRound(ctx context.Context, shared *sharedRound, requiredCount int) recorderSet {
	return shared.joinRound(func() recorderSet {
		// Other callers may use the result, so this one's cancellation must not end the round.
		ctx := context.WithoutCancel(ctx)
		if subset := selectRecorders(etcdmember.ReadState(c.mirror, c.listSyncRequests), requiredCount); subset != nil {
			if recorders := c.health.Reports.CollectFirstReports(ctx, subset, requiredCount).Reports; len(recorders) >= requiredCount {
				return recorders
			}
		}
		return c.health.Reports.CollectFirstReports(ctx, etcdmember.ReadState(c.mirror, c.listSyncRequests), requiredCount).Reports
	})
}

// selectRecorders returns the requests for requiredCount nodes and some spare ones, or nil if those would be all.
// It selects the same nodes each time, so the others fetch the changes of many rounds at once.
func selectRecorders(requests map[cluster.NodeID]*api.ReportRequest, requiredCount int) map[cluster.NodeID]*api.ReportRequest {
	count := max(min(requiredCount, len(requests)), minAwaitedRecorders)
	if count += count / spareRecorderDivisor; count >= len(requests) {
		return nil
	}
	// Consecutive IDs are often in one rack. The factor is that of Fibonacci hashing.
	ids := slices.SortedFunc(maps.Keys(requests), func(a, b cluster.NodeID) int { return cmp.Compare(a*0x9e3779b9, b*0x9e3779b9) })
	subset := make(map[cluster.NodeID]*api.ReportRequest, count)
	for _, id := range ids[:count] {
		subset[id] = requests[id]
	}
	return subset
}

// mayRecord is false for a node without a heartbeat, whose registration may wait for the round.
func (c *controller) mayRecord(s *state.State, id cluster.NodeID) bool {
	// A missing lease counts as up, because a new leader resets the leases after its first heartbeats.
	node, leaseEnd := state.Process{Role: security.RoleNode, ID: uint32(id)}, time.Now().Add(health.DisconnectTimeout)
	return c.health.Overview.HasHeartbeat(node) && c.health.Liveness.IsUp(node, true, leaseEnd) && s.RemovedNodes[id] == nil
}

func (c *controller) listSyncRequests(s *state.State) map[cluster.NodeID]*api.ReportRequest {
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for id := range s.Nodes {
		if c.mayRecord(s, id) {
			requests[id] = &api.ReportRequest{IsRepairOnly: true, SyncsRecords: true}
		}
	}
	return requests
}

// waitForRecorders returns once nodeCount nodes have called a new leader, or have had the time for it.
// Its error makes the caller repeat an applied change.
func (c *controller) waitForRecorders(nodeCount int) error {
	startTime := time.Now()
	failoverEnd := c.health.Liveness.GetLeadershipStart(startTime).Add(health.FailoverPeriod)
	isWaiting := func(s *state.State) bool {
		return len(c.listSyncRequests(s)) < nodeCount && c.health.HasUnreportedProcesses(s)
	}
	for time.Now().Before(failoverEnd) && etcdmember.ReadState(c.mirror, isWaiting) {
		if time.Since(startTime) >= maxRecorderWait {
			return c.newUnsyncedError("the nodes have yet to call the new leader")
		}
		time.Sleep(health.FailoverPollInterval)
	}
	return nil
}

// newUnsyncedError keeps the caller from failing over, because the next controller may be one that hangs.
func (c *controller) newUnsyncedError(cause string) error {
	refusal := api.NewError(api.ErrOutcomeUnknown, "the controllers have applied the change, but %s", cause)
	refusal.Leader = c.peers.Config.AdvertiseAddress
	return refusal
}

// recorderRule says how many nodes must have synced a change before it is acknowledged. The change applies in either case.
type recorderRule struct {
	countRecorders func(*state.State) int
	// checkMembers may be nil.
	checkMembers func(s *state.State, isRecorder func(cluster.NodeID) bool) error
	// endsEarly lets the round end with the required nodes. The others get the change with their next heartbeat.
	endsEarly bool
}

var (
	// anyRecorders is for the drain and the removal of a node, which must succeed while most nodes are down.
	anyRecorders        = recorderRule{countRecorders: func(*state.State) int { return 0 }}
	pauseRecorders      = recorderRule{countRecorders: recovery.CountPauseRecorders}
	keyRecorders        = recorderRule{countRecorders: recovery.CountRequiredRecorders}
	creationRecorders   = recorderRule{countRecorders: recovery.CountRequiredRecorders, endsEarly: true}
	revocationRecorders = recorderRule{countRecorders: recovery.CountRevocationRecorders, checkMembers: recovery.CheckRevocationMembers}
)

const recorderAdvice = "; start or remove the nodes that are down, and repeat the command"

// syncChange returns once the running nodes, or as many as the rule awaits, have synced the state.
func (c *controller) syncChange(ctx context.Context, rule recorderRule) error {
	requiredCount := etcdmember.ReadState(c.mirror, rule.countRecorders)
	if err := c.waitForRecorders(max(requiredCount, etcdmember.ReadState(c.mirror, recovery.CountToleratedUnreportedNodes)+1)); err != nil {
		return err
	}
	round, awaitedCount := &c.syncRounds.all, math.MaxInt
	if rule.endsEarly {
		round, awaitedCount = &c.syncRounds.creation, max(requiredCount, minAwaitedRecorders)
	}
	recorders := c.runSyncRound(ctx, round, awaitedCount)
	if err := c.checkRecorderCount(len(recorders), requiredCount); err != nil || rule.checkMembers == nil {
		return err
	}
	if err := etcdmember.ReadState(c.mirror, func(s *state.State) error { return rule.checkMembers(s, recorders.hasNode) }); err != nil {
		return c.newUnsyncedError(err.Error() + recorderAdvice)
	}
	return nil
}

// raiseAbsenceLimit has the nodes record the growth of the cluster. It starts no round that too few nodes could answer.
func (c *controller) raiseAbsenceLimit(ctx context.Context) error {
	limit := etcdmember.ReadState(c.mirror, func(s *state.State) int {
		target := recovery.GetTargetAbsenceLimit(s)
		if target == recovery.GetAbsenceLimit(s) || len(c.listSyncRequests(s)) < recovery.CountRevocationRecorders(s) {
			return 0
		}
		return target
	})
	if limit == 0 {
		return nil
	}
	recorders := c.runSyncRound(ctx, &c.syncRounds.growth, math.MaxInt)
	return c.writeIfChanged(ctx, func(t *state.Transaction) { recovery.RaiseAbsenceLimit(t, limit, len(recorders)) })
}

func (c *controller) checkRecorderCount(syncedCount, requiredCount int) error {
	if syncedCount >= requiredCount {
		return nil
	}
	return c.newUnsyncedError(fmt.Sprintf("%d nodes have recorded it, expected %d%s", syncedCount, requiredCount, recorderAdvice))
}

// addSyncRound follows a successful change with syncChange.
func addSyncRound[Request, Reply any](
	c *controller, rule recorderRule, handle func(context.Context, caller, *Request) (*Reply, error),
) func(context.Context, caller, *Request) (*Reply, error) {
	return func(ctx context.Context, from caller, request *Request) (*Reply, error) {
		reply, err := handle(ctx, from, request)
		if err != nil {
			return nil, err
		}
		return reply, c.syncChange(ctx, rule)
	}
}

// checkJoinHasRecorders refuses a new node while the absent nodes could by themselves verify and complete a copy of this state.
// Such controllers would know nothing of the new nodes, and deny their allocations.
func (c *controller) checkJoinHasRecorders(ctx context.Context, name string) error {
	if err := etcdmember.ReadState(c.mirror, recovery.ReplaceCertificate.CheckState); err != nil {
		return err
	}
	toleratedCount := etcdmember.ReadState(c.mirror, recovery.CountToleratedUnreportedNodes)
	syncedCount := len(c.runSyncRound(ctx, &c.syncRounds.join, toleratedCount+1))
	return etcdmember.ReadState(c.mirror, func(s *state.State) error {
		absentCount := -syncedCount
		for id := range s.Nodes {
			if s.RemovedNodes[id] == nil {
				absentCount++
			}
		}
		if absentCount < max(1, recovery.CountMinVerifiers(s)) || syncedCount > toleratedCount {
			return nil
		}
		return api.NewError(api.ErrUnavailable,
			"node %q is new, and too few nodes run to record that: %d answer, and %d do not. Start those, or run `ostraka nodes remove` for them",
			name, syncedCount, absentCount)
	})
}

// syncCatalog returns once every state that denies a name has heard a node which has seen the present allocations and groups.
func (c *controller) syncCatalog(ctx context.Context) error {
	requiredCount := etcdmember.ReadState(c.mirror, recovery.CountCatalogRecorders)
	if requiredCount == 0 {
		return nil
	}
	if err := c.waitForRecorders(requiredCount); err != nil {
		return err
	}
	lastID := etcdmember.ReadState(c.mirror, func(s *state.State) cluster.GroupID { return s.Header.LastGroupID })
	if err := c.checkRecorderCount(len(c.runSyncRound(ctx, &c.syncRounds.catalog, requiredCount)), requiredCount); err != nil {
		return err
	}
	c.syncRounds.syncedGroupID.Store(uint32(lastID))
	return nil
}

// syncGroup is syncCatalog, unless an earlier round has covered the group.
func (c *controller) syncGroup(ctx context.Context, id cluster.GroupID) error {
	if uint32(id) <= c.syncRounds.syncedGroupID.Load() {
		return nil
	}
	return c.syncCatalog(ctx)
}
