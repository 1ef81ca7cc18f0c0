package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// Controllers with an old state notice a lost change only if a node that they hear has it on its disk. So a change whose loss
// would make an answer wrong is followed by a round, in which the running nodes sync what they have seen.

// witnessRounds lets concurrent changes share a round.
type witnessRounds struct {
	// mutex is held during a round, and guards the next two fields, which describe the last one.
	mutex        sync.Mutex
	startTime    time.Time
	witnessCount int
	// witnessedGroupID is a LastGroupID that more nodes have synced than a verification leaves unheard.
	witnessedGroupID atomic.Uint32
}

// runWitnessRound returns the number of nodes that have synced every change from before the call.
func (c *controller) runWitnessRound(ctx context.Context) (witnessCount int) {
	rounds, callTime := &c.witnessRounds, time.Now()
	rounds.mutex.Lock()
	defer rounds.mutex.Unlock()
	if rounds.startTime.After(callTime) {
		return rounds.witnessCount
	}
	rounds.startTime = time.Now()
	// Other callers may use the result, so this one's cancellation must not end the round.
	rounds.witnessCount = len(c.reports.collectReports(context.WithoutCancel(ctx), readState(c.mirror, c.listWitnessRequests)).reports)
	return rounds.witnessCount
}

// listWitnessRequests omits the nodes without a heartbeat, whose registrations may wait for this round.
func (c *controller) listWitnessRequests(s *state) map[cluster.NodeID]*api.ReportRequest {
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for id := range s.nodes {
		isRunning := c.liveness.isConnected(id) && c.overview.hasHeartbeat(process{security.RoleNode, uint32(id)})
		if isRunning && s.removedNodes[id] == nil {
			requests[id] = &api.ReportRequest{IsRepairOnly: true, StoresWitness: true}
		}
	}
	return requests
}

// addWitnessRound delays the reply to a change until the running nodes have synced it. It requires none of them,
// because a revocation or a removal must work while they are down.
func addWitnessRound[Request, Reply any](
	c *controller, handle func(context.Context, caller, *Request) (*Reply, error),
) func(context.Context, caller, *Request) (*Reply, error) {
	return func(ctx context.Context, from caller, request *Request) (*Reply, error) {
		reply, err := handle(ctx, from, request)
		if err == nil {
			c.runWitnessRound(ctx)
		}
		return reply, err
	}
}

// updateWitnessedGrants needs no round for a key that has never lost access, of which the nodes store nothing.
func (c *controller) updateWitnessedGrants(ctx context.Context, from caller, request *api.GrantUpdate) (*api.Key, error) {
	key, err := c.updateGrants(ctx, from, request)
	if err == nil && readState(c.mirror, func(s *state) bool { return s.getKeyRecord(key.ID).ReductionCount > 0 }) {
		c.runWitnessRound(ctx)
	}
	return key, err
}

// checkJoinHasWitnesses refuses a new node while the absent nodes could by themselves verify and complete a copy of this state.
// Such controllers would know nothing of the new nodes, and deny their allocations.
func (c *controller) checkJoinHasWitnesses(ctx context.Context, name string) error {
	if err := readState(c.mirror, (*state).checkRecovered); err != nil {
		return err
	}
	witnessCount := c.runWitnessRound(ctx)
	return readState(c.mirror, func(s *state) error {
		absentCount := -witnessCount
		for id := range s.nodes {
			// An admin has decided to go on without the nodes that a forced recovery has not heard.
			if s.removedNodes[id] == nil && !s.isUnheardSinceRecovery(id) {
				absentCount++
			}
		}
		if absentCount < max(1, s.countRequiredWitnesses()) || witnessCount > s.countToleratedUnheardNodes() {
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
	lastID := readState(c.mirror, func(s *state) cluster.GroupID { return s.header.LastGroupID })
	witnessCount, toleratedCount := c.runWitnessRound(ctx), readState(c.mirror, (*state).countToleratedUnheardNodes)
	if witnessCount <= toleratedCount {
		return api.NewError(api.ErrOutcomeUnknown, "%d nodes have recorded group %d, expected more than %d", witnessCount, id, toleratedCount)
	}
	c.witnessRounds.witnessedGroupID.Store(uint32(lastID))
	return nil
}
