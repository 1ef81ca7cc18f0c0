package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/membership"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// recoveryQuietPeriod without a submission precedes each step, so that all nodes that run are heard first.
// It exceeds their longest backoff.
const recoveryQuietPeriod = 2 * time.Second

const recoveryInterval = 200 * time.Millisecond

// writeIfChanged commits change only if it writes to the present state, so that a periodic step costs no round of Raft.
func (c *controller) writeIfChanged(ctx context.Context, change func(*state.Transaction)) error {
	isChanged := etcdmember.ReadState(c.mirror, func(s *state.State) bool {
		trial := state.NewTransaction(s, nil)
		change(trial)
		return len(trial.Writes) > 0
	})
	if !isChanged {
		return nil
	}
	return c.writer.Write(ctx, func(t *state.Transaction) error {
		change(t)
		return nil
	})
}

// recoveryTimer is the time of the last submission, or of the last moment at which this controller did not lead a recovery.
type recoveryTimer struct{ last atomic.Pointer[time.Time] }

func (r *recoveryTimer) restart() { r.last.Store(new(time.Now())) }

func (r *recoveryTimer) hasExpired() bool { return time.Since(*r.last.Load()) >= recoveryQuietPeriod }

// runRecoveries advances each recovery, applies the deferred fences and raises the absence limit, while this controller leads.
func (c *controller) runRecoveries(ctx context.Context) error {
	ticker := time.NewTicker(recoveryInterval)
	defer ticker.Stop()
	for c.recoveryTimer.restart(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		if c.peers.CheckLeading() != nil {
			c.recoveryTimer.restart()
			continue
		}
		if !c.isRecoveryActive() {
			c.recoveryTimer.restart()
		} else if c.recoveryTimer.hasExpired() {
			if err := c.advanceRecovery(ctx); err != nil && ctx.Err() == nil {
				c.logger.Warn("cannot advance the recovery", "error", err)
			}
		}
		// The removal of a node can complete a verification without a further call.
		if etcdmember.ReadState(c.mirror, recovery.NeedsVerifiers) {
			if err := c.storeVerification(ctx); err != nil && ctx.Err() == nil {
				c.logger.Warn("cannot store the verification", "error", err)
			}
		}
		if err := c.writeIfChanged(ctx, membership.ApplyDeferredFences); err != nil && ctx.Err() == nil {
			c.logger.Warn("cannot apply the deferred fences", "error", err)
		}
		if err := c.raiseAbsenceLimit(ctx); err != nil && ctx.Err() == nil {
			c.logger.Warn("cannot record the growth of the cluster", "error", err)
		}
	}
}

func (c *controller) isRecoveryActive() bool {
	return etcdmember.ReadState(c.mirror, func(s *state.State) bool { return s.Header.Recovery.IsActive })
}

func (c *controller) advanceRecovery(ctx context.Context) error {
	isFinished := false
	err := c.writer.Write(ctx, func(t *state.Transaction) error {
		isFinished = recovery.Advance(t)
		return nil
	})
	if err == nil && isFinished {
		c.logger.Warn("recovered the controllers' state from the nodes")
	}
	return err
}

// mergeRecords adds what a node has seen to the state.
func (c *controller) mergeRecords(ctx context.Context, from caller, submission *api.RecordSubmission) (*api.MapDelta, error) {
	if err := recovery.ValidateTopology(&submission.Topology); err != nil {
		return nil, err
	}
	if err := state.CheckStoredVersion(max(submission.Progress.ClusterVersion, wire.MinVersion)); err != nil {
		return nil, err
	}
	if etcdmember.ReadState(c.mirror, func(s *state.State) bool { return recovery.NeedsMerge(s, cluster.NodeID(from.ID), submission) }) {
		if err := c.storeRecords(ctx, from, submission); err != nil {
			return nil, err
		}
	}
	if !submission.IsComplete {
		digests := etcdmember.ReadState(c.mirror,
			func(s *state.State) map[cluster.GroupID]uint64 { return s.ListCatalogDigests(cluster.NodeID(from.ID)) })
		return &api.MapDelta{ForNode: &api.NodeDelta{CatalogDigests: digests, ShardDigests: c.copyShardDigests()}}, nil
	}
	delta, err := c.buildRecoveredMap(from, submission)
	if err != nil {
		return nil, err
	}
	_, err = c.addVerifier(ctx, recovery.DescribeSubmission(cluster.NodeID(from.ID), submission))
	return delta, err
}

// storeRecords takes as many transactions as the revocations need.
func (c *controller) storeRecords(ctx context.Context, from caller, submission *api.RecordSubmission) error {
	for isMerged := false; !isMerged; {
		hasBegun := false
		err := c.writer.Write(ctx, func(t *state.Transaction) (err error) {
			if hasBegun, err = recovery.MergeTopology(t, from.Peer, submission, len(c.peers.Config.Peers)); err != nil {
				return err
			}
			isMerged = recovery.MergeRevocations(t, &submission.Revocations)
			if isMerged && submission.IsComplete {
				recovery.CompleteSubmission(t, from.Peer, submission)
			}
			return nil
		})
		if err != nil {
			return err
		}
		if hasBegun {
			c.logger.Warn("the controllers lack changes that a node has seen, and recover their state from the nodes", "node", from.Name)
		}
	}
	c.recoveryTimer.restart()
	return nil
}

// buildRecoveredMap refuses a process that the merged records show to be superseded.
func (c *controller) buildRecoveredMap(from caller, submission *api.RecordSubmission) (*api.MapDelta, error) {
	c.mirror.Mutex.RLock()
	defer c.mirror.Mutex.RUnlock()
	s := c.mirror.State
	if s.RemovedNodes[cluster.NodeID(from.ID)] != nil {
		return nil, state.NewRemovedError(from.Role, from.Name)
	}
	if err := recovery.AdoptCertificate(state.NewTransaction(s, nil), from.Peer); err != nil {
		return nil, err
	}
	if running := submission.Running; running != nil {
		if err := checkIncarnation(from, s.Disks[cluster.NodeID(from.ID)], running.Incarnation); err != nil {
			return nil, err
		}
	}
	// A running node keeps the keys that it has cached, if the state has the history of its position.
	request := api.MapRequest{NeedsFullMap: true, HasCaches: submission.Running != nil}
	request.SetPosition(submission.Progress.Position)
	delta := buildDelta(s, from, &request)
	addNodeDelta(s, delta, from)
	return delta, nil
}

// addVerifier runs on the leader. It reports whether the state needed the node's records before this call, so that
// the node which verifies the state submits its names too.
func (c *controller) addVerifier(ctx context.Context, call recovery.Call) (needsRecords bool, err error) {
	needsRecords = etcdmember.ReadState(c.mirror, func(s *state.State) bool { return c.verifiers.RecordCall(s, c.member.GetTerm(), call) })
	return needsRecords, c.storeVerification(ctx)
}

func (c *controller) storeVerification(ctx context.Context) error {
	if !etcdmember.ReadState(c.mirror, func(s *state.State) bool { return c.verifiers.UpdateHeader(s, new(s.Header), c.member.GetTerm()) }) {
		return nil
	}
	return c.writer.Write(ctx, func(t *state.Transaction) error {
		if c.verifiers.UpdateHeader(t.Base, &t.Header, c.member.GetTerm()) {
			t.PutHeader()
		}
		return nil
	})
}

// admitNodeCall runs on the leader, before a node's registration or heartbeat.
func (c *controller) admitNodeCall(ctx context.Context, call recovery.Call, position api.HistoryPosition) error {
	if err := c.mirror.Verify(ctx, func(s *state.State) error { return recovery.CheckPosition(s, call, position) }); err != nil {
		return err
	}
	needsRecords, err := c.addVerifier(ctx, call)
	if err == nil && needsRecords {
		return api.NewError(api.ErrRecordsRequired, "the controllers have started, and compare their state with the records of node %d",
			call.Node)
	}
	return err
}

// admitHeartbeat runs on the leader.
func (c *controller) admitHeartbeat(ctx context.Context, from caller, position api.HistoryPosition) error {
	if from.kind == nodes {
		return c.admitNodeCall(ctx, recovery.Call{Node: cluster.NodeID(from.ID), HasPosition: true}, position)
	}
	return c.mirror.Verify(ctx, func(s *state.State) error { return checkClientPosition(s, position) })
}
