package server

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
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

// applyDeferredFences runs on the leader.
func (c *controller) applyDeferredFences(ctx context.Context) error {
	if !etcdmember.ReadState(c.mirror, func(s *state.State) bool {
		return slices.ContainsFunc(s.Header.DeferredFences, func(fence state.DeferredFence) bool { return membership.IsFenceDue(s, fence) })
	}) {
		return nil
	}
	return c.writer.Write(ctx, func(t *state.Transaction) error {
		fences := t.Header.DeferredFences
		t.Header.DeferredFences = nil
		for _, fence := range fences {
			switch group := t.Groups.Get(fence.Group); {
			case group == nil:
			case !membership.IsFenceDue(t.Base, fence) || t.ByteCount >= state.MaxBatchBytes:
				t.Header.DeferredFences = append(t.Header.DeferredFences, fence)
			case t.IsRemoved(fence.Node):
				membership.RaiseEpoch(t, group, fence.Node, membership.ReadmitNode)
			default:
				membership.RaiseEpoch(t, group, fence.Node, (*cluster.Group).FenceProcess)
			}
		}
		t.PutHeader()
		return nil
	})
}

// recoveryTimer is the time of the last submission, or of the last moment at which this controller did not lead a recovery.
type recoveryTimer struct{ last atomic.Pointer[time.Time] }

func (r *recoveryTimer) restart() { r.last.Store(new(time.Now())) }

func (r *recoveryTimer) hasExpired() bool { return time.Since(*r.last.Load()) >= recoveryQuietPeriod }

// runRecoveries advances each recovery, and applies the deferred fences, while this controller leads.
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
		if err := c.applyDeferredFences(ctx); err != nil && ctx.Err() == nil {
			c.logger.Warn("cannot apply the deferred fences", "error", err)
		}
	}
}

func (c *controller) isRecoveryActive() bool {
	return etcdmember.ReadState(c.mirror, func(s *state.State) bool { return s.Header.Recovery.IsActive })
}

func (c *controller) advanceRecovery(ctx context.Context) error {
	var finished *state.RecoveryProgress
	err := c.writer.Write(ctx, func(t *state.Transaction) error {
		wasActive := t.Header.Recovery.IsActive
		recovery.Advance(t)
		finished = nil
		if wasActive && !t.Header.Recovery.IsActive {
			finished = new(t.Header.Recovery)
		}
		return nil
	})
	if err == nil && finished != nil {
		c.logger.Warn("recovered the controllers' state from the nodes; " + finished.DescribeKeys())
	}
	return err
}

// forceRecovery treats an unverified or incomplete state as an old one, so that its groups too wait for their members.
func (c *controller) forceRecovery(ctx context.Context, from caller, _ *api.Empty) (*api.Empty, error) {
	waitingNodes := c.health.Refusals.ListCauses()
	err := c.writer.Write(ctx, func(t *state.Transaction) error {
		if t.CheckCurrent() == nil {
			return nil
		}
		// The state cannot tell a revoked key from a valid one yet. Only the controllers' operator can change the secrets file.
		if !recovery.HasHeardRevocations(t.Base) && from.Name != c.secrets.AdminKey.ID {
			return api.NewError(api.ErrPermission,
				"too few nodes have been heard to know whether access key %s is revoked. Use the key of [admin] in %s, "+
					"or put this key there on every controller, and restart them", from.Name, security.ControllerSecretsFileName)
		}
		if !t.Header.IsRecovering() {
			recovery.Begin(t, 0)
		}
		h := &t.Header
		h.Recovery.IsForced = h.Recovery.IsForced || h.Recovery.IsActive
		h.VerifiedTerm, h.IsIncomplete, t.Planner = c.member.GetTerm(), false, nil
		recovery.SkipRandomIDs(h)
		t.PutHeader()
		return nil
	})
	if err != nil {
		return nil, err
	}
	recoverySerial := etcdmember.ReadState(c.mirror, func(s *state.State) uint64 { return s.Header.GetRecoverySerial() })
	for id := range waitingNodes {
		c.abandonedDisks.addNode(id, recoverySerial)
	}
	return &api.Empty{}, c.advanceRecovery(ctx)
}

// mergeRecords adds what a node has seen to the state. Each part only moves forward, so the order of the nodes does not matter.
func (c *controller) mergeRecords(ctx context.Context, from caller, submission *api.RecordSubmission) (*api.MapDelta, error) {
	if err := recovery.ValidateTopology(&submission.Topology); err != nil {
		return nil, err
	}
	if err := state.CheckStoredVersion(max(submission.Progress.ClusterVersion, wire.MinVersion)); err != nil {
		return nil, err
	}
	// A node that only verifies the state has nothing to add but its catalog.
	isIncluded := etcdmember.ReadState(c.mirror, func(s *state.State) bool {
		return !s.Header.Recovery.IsActive && s.IncludesPosition(submission.Progress.Position)
	})
	if !isIncluded {
		if err := c.storeRecords(ctx, from, submission); err != nil {
			return nil, err
		}
	}
	if !submission.IsComplete {
		digests := etcdmember.ReadState(c.mirror,
			func(s *state.State) map[cluster.GroupID]uint64 { return s.ListCatalogDigests(cluster.NodeID(from.ID)) })
		return &api.MapDelta{ForNode: &api.NodeDelta{CatalogDigests: digests}}, nil
	}
	delta, err := c.buildRecoveredMap(from, submission)
	if err != nil {
		return nil, err
	}
	added := recovery.EvidencePosition | recovery.EvidenceRecords
	if submission.IsEmptyDisk {
		added = recovery.EvidenceEmptyDisk
	}
	_, err = c.addVerifier(ctx, cluster.NodeID(from.ID), added)
	return delta, err
}

// storeRecords takes as many transactions as the revocations need.
func (c *controller) storeRecords(ctx context.Context, from caller, submission *api.RecordSubmission) error {
	id, isMerged, isWaiting := cluster.NodeID(from.ID), false, false
	for !isMerged {
		hasBegun := false
		err := c.writer.Write(ctx, func(t *state.Transaction) error {
			if err := mergeOrigin(t, from, submission, len(c.peers.Config.Peers)); err != nil {
				return err
			}
			hasBegun = recovery.MergePosition(t, submission.Progress)
			recovery.MergeNodes(t, id, submission)
			recovery.MergeGroups(t, &submission.Topology)
			isMerged = recovery.MergeRevocations(t, &submission.Revocations, c.secrets.AdminKey.ID)
			if !isMerged || !submission.IsComplete {
				return nil
			}
			recovery.MergeGateways(t, submission.Topology.Gateways)
			recovery.ReplaceOutdatedCertificate(t, from.Peer, submission.Progress)
			isWaiting = !recovery.DemoteWhereForgotten(t, id, submission.Topology.Groups)
			if !isWaiting && recovery.AdoptCertificate(t, from.Peer) == nil {
				t.Receipts.Put(id, recovery.NewReceipt(t, id, submission))
				recovery.RemoveSupersededNodes(t)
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
	if isWaiting {
		return state.ErrRecovering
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
	request := api.MapRequest{NeedsFullMap: true}
	request.SetPosition(submission.Progress.Position)
	delta := buildDelta(s, from, &request)
	addNodeDelta(s, delta, from)
	return delta, nil
}

// addVerifier runs on the leader. Each leader records its term, for the controllers that start during it.
func (c *controller) addVerifier(ctx context.Context, id cluster.NodeID, added recovery.EvidenceSet) (recovery.EvidenceSet, error) {
	term := c.member.GetTerm()
	shown := c.verifiers.AddEvidence(term, id, added)
	if !etcdmember.ReadState(c.mirror, func(s *state.State) bool { return c.verifiers.UpdateHeader(s, new(s.Header), term) }) {
		return shown, nil
	}
	return shown, c.writer.Write(ctx, func(t *state.Transaction) error {
		if c.verifiers.UpdateHeader(t.Base, &t.Header, term) {
			t.PutHeader()
		}
		return nil
	})
}

// admitPosition runs on the leader, before a node's registration or heartbeat.
func (c *controller) admitPosition(ctx context.Context, from caller, position api.HistoryPosition) error {
	err := c.mirror.Verify(ctx, func(s *state.State) error { return checkPosition(s, from, position) })
	if err != nil || from.kind != nodes {
		return err
	}
	added := recovery.EvidencePosition
	if position == (api.HistoryPosition{}) {
		added = recovery.EvidenceEmptyDisk
	}
	// The need is read first, so that the node which verifies the state submits its names too.
	needsRecords := etcdmember.ReadState(c.mirror, func(s *state.State) bool { return !s.IsComplete() && !s.Header.IsRecovering() })
	shown, err := c.addVerifier(ctx, cluster.NodeID(from.ID), added)
	if err == nil && needsRecords && shown&(recovery.EvidenceRecords|recovery.EvidenceEmptyDisk) == 0 {
		return api.NewError(api.ErrRecordsRequired, "the controllers have started, and compare their state with the records of %s", from.Peer)
	}
	return err
}
