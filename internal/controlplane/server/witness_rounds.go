package server

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// Controllers with an old state notice a lost change only if a node that they hear has it on its disk. So a change whose loss
// would make an answer wrong is followed by a round, in which the running nodes sync what they have seen.

// maxWitnessWait leaves time for a round within the timeout of the caller's attempt.
const maxWitnessWait = 1200 * time.Millisecond

type witnessRounds struct {
	// all waits for every running node, and quorum only for more than a verification leaves unheard.
	all, quorum sharedRound
	// witnessedGroupID is a LastGroupID that such a quorum has synced.
	witnessedGroupID atomic.Uint32
}

// sharedRound lets concurrent changes share a round.
type sharedRound struct {
	// mutex is held during a round, and guards the next two fields, which describe the last one.
	mutex        sync.Mutex
	startTime    time.Time
	witnessCount int
}

// runWitnessRound returns the number of nodes that have synced every change from before the call.
func (c *controller) runWitnessRound(ctx context.Context, shared *sharedRound, requiredCount int) (witnessCount int) {
	callTime := time.Now()
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if shared.startTime.After(callTime) {
		return shared.witnessCount
	}
	shared.startTime = time.Now()
	requests := readState(c.mirror, c.listWitnessRequests)
	// Other callers may use the result, so this one's cancellation must not end the round.
	shared.witnessCount = len(c.reports.collectFirstReports(context.WithoutCancel(ctx), requests, requiredCount).reports)
	return shared.witnessCount
}

// listWitnessRequests omits the nodes without a heartbeat, whose registrations may wait for this round.
func (c *controller) listWitnessRequests(s *state) map[cluster.NodeID]*api.ReportRequest {
	requests, leaseEnd := map[cluster.NodeID]*api.ReportRequest{}, time.Now().Add(disconnectTimeout)
	for id := range s.nodes {
		// A missing lease counts as up, because a new leader resets the leases after its first heartbeats.
		node := process{security.RoleNode, uint32(id)}
		if c.overview.hasHeartbeat(node) && c.liveness.isUp(node, true, leaseEnd) && s.removedNodes[id] == nil {
			requests[id] = &api.ReportRequest{IsRepairOnly: true, StoresWitness: true}
		}
	}
	return requests
}

// waitForWitnesses returns once nodeCount nodes have called a new leader, or have had the time for it.
// Its error makes the caller repeat an applied change.
func (c *controller) waitForWitnesses(nodeCount int) error {
	startTime := time.Now()
	failoverEnd := c.liveness.getLeadershipStart(startTime).Add(failoverPeriod)
	isWaiting := func(s *state) bool { return len(c.listWitnessRequests(s)) < nodeCount && c.hasUnheardProcesses(s) }
	for time.Now().Before(failoverEnd) && readState(c.mirror, isWaiting) {
		if time.Since(startTime) >= maxWitnessWait {
			return c.newUnwitnessedError("the nodes have yet to call the new leader")
		}
		time.Sleep(failoverPollInterval)
	}
	return nil
}

// newUnwitnessedError keeps the caller from failing over, because the next controller may be one that hangs.
func (c *controller) newUnwitnessedError(cause string) error {
	refusal := api.NewError(api.ErrOutcomeUnknown, "the controllers have applied the change, but %s", cause)
	refusal.Leader = c.peers.config.AdvertiseAddress
	return refusal
}

// witnessChange returns once the running nodes have synced the state. It requires none of them,
// because a revocation or a removal must work while they are down.
func (c *controller) witnessChange(ctx context.Context) error {
	if err := c.waitForWitnesses(readState(c.mirror, (*state).countToleratedUnheardNodes) + 1); err != nil {
		return err
	}
	c.runWitnessRound(ctx, &c.witnessRounds.all, math.MaxInt)
	return nil
}

// addWitnessRound follows a successful change with witnessChange.
func addWitnessRound[Request, Reply any](
	c *controller, handle func(context.Context, caller, *Request) (*Reply, error),
) func(context.Context, caller, *Request) (*Reply, error) {
	return func(ctx context.Context, from caller, request *Request) (*Reply, error) {
		reply, err := handle(ctx, from, request)
		if err != nil {
			return nil, err
		}
		return reply, c.witnessChange(ctx)
	}
}

// updateWitnessedGrants needs no round for a key that has never lost access, of which the nodes store nothing.
func (c *controller) updateWitnessedGrants(ctx context.Context, from caller, request *api.GrantUpdate) (*api.Key, error) {
	key, err := c.updateGrants(ctx, from, request)
	if err == nil && readState(c.mirror, func(s *state) bool { return s.getKeyRecord(key.ID).ReductionCount > 0 }) {
		err = c.witnessChange(ctx)
	}
	return key, err
}

// checkJoinHasWitnesses refuses a new node while the absent nodes could by themselves verify and complete a copy of this state.
// Such controllers would know nothing of the new nodes, and deny their allocations.
func (c *controller) checkJoinHasWitnesses(ctx context.Context, name string) error {
	if err := readState(c.mirror, (*state).checkRecovered); err != nil {
		return err
	}
	toleratedCount := readState(c.mirror, (*state).countToleratedUnheardNodes)
	witnessCount := c.runWitnessRound(ctx, &c.witnessRounds.quorum, toleratedCount+1)
	return readState(c.mirror, func(s *state) error {
		absentCount := -witnessCount
		for id := range s.nodes {
			// An admin has decided to go on without the nodes that a forced recovery has not heard.
			if s.removedNodes[id] == nil && !s.isUnheardSinceRecovery(id) {
				absentCount++
			}
		}
		if absentCount < max(1, s.countRequiredWitnesses()) || witnessCount > toleratedCount {
			return nil
		}
		return api.NewError(api.ErrUnavailable,
			"node %q is new, and too few nodes run to record that: %d answer, and %d do not. Start those, or run `ostraka nodes remove` for them",
			name, witnessCount, absentCount)
	})
}

// needsGroupWitnesses reports whether a verification can leave all the holders of a write unheard.
func (s *state) needsGroupWitnesses() bool { return s.countToleratedUnheardNodes() > maxUnheardNodes }

// checkGroupWitnesses precedes a creation, which witnessGroup could not undo.
func (s *state) checkGroupWitnesses() error {
	if !s.needsGroupWitnesses() {
		return nil
	}
	upCount := 0
	for _, node := range s.nodes {
		if node.Up {
			upCount++
		}
	}
	if upCount > s.countToleratedUnheardNodes() {
		return nil
	}
	return api.NewError(api.ErrUnavailable, "%d nodes are up, and a creation needs more than %d", upCount, s.countToleratedUnheardNodes())
}

// witnessGroup returns once every verification would hear a node that has seen a state with the group.
func (c *controller) witnessGroup(ctx context.Context, id cluster.GroupID) error {
	if uint32(id) <= c.witnessRounds.witnessedGroupID.Load() || !readState(c.mirror, (*state).needsGroupWitnesses) {
		return nil
	}
	requiredCount := readState(c.mirror, (*state).countToleratedUnheardNodes) + 1
	if err := c.waitForWitnesses(requiredCount); err != nil {
		return err
	}
	lastID := readState(c.mirror, func(s *state) cluster.GroupID { return s.header.LastGroupID })
	if witnessCount := c.runWitnessRound(ctx, &c.witnessRounds.quorum, requiredCount); witnessCount < requiredCount {
		return c.newUnwitnessedError(fmt.Sprintf("%d nodes have recorded group %d, expected %d", witnessCount, id, requiredCount))
	}
	c.witnessRounds.witnessedGroupID.Store(uint32(lastID))
	return nil
}
