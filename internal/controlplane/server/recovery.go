package server

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// A recovery begins whenever the state may lack changes: after a restore from a backup or a sole survivor, or when a node
// shows a position that the state does not include. Every node then submits its records, which are merged. A group is
// confirmed once DataCount of its members have been heard: any later epoch that decided a write had as many voters, so one
// of them would have named it. The recovery ends when all groups are confirmed. journal/controller-recovery.md has the reasons.
// Nothing is confirmed while the unheard nodes could be a write quorum, because some of the heard disks may be old.
//
// An admin may force the cluster to go on meanwhile. That confirms no group with fewer members: it could serve nothing, and
// its record may be outdated. It stays as it is until its members return, or until the admin discards it.

// The gaps exceed what a lost history can have issued beyond the last values that a node has seen.
const (
	restoredSerialGap = 1 << 32
	restoredIDGap     = 100_000
	restoredEpochGap  = 1000
	// maxForcedIDLeap leaves 32 bits room for over 1,000 forces.
	maxForcedIDLeap = 2_000_000
)

const (
	// recoveryQuietPeriod without a submission precedes each step, so that all nodes that run are heard first.
	// It exceeds their longest backoff.
	recoveryQuietPeriod = 2 * time.Second
	recoveryInterval    = 200 * time.Millisecond
)

var errRecovering = api.NewError(api.ErrUnavailable,
	"the controllers are recovering their state from the nodes; `ostraka status` shows what they wait for")

// restoration is the start of one recovery. The changes between its two serials are lost.
type restoration struct {
	SurvivingSerial uint64 `json:"surviving_serial"`
	NextSerial      uint64 `json:"next_serial"`
}

// recoveryProgress describes the last recovery.
type recoveryProgress struct {
	StartedAt time.Time `json:"started_at"`
	// BackupTime is zero unless the state came from a backup.
	BackupTime time.Time `json:"backup_time,omitzero"`
	// IsActive is true until every group is confirmed.
	IsActive bool `json:"is_active,omitempty"`
	// IsForced means that only the unconfirmed groups wait.
	IsForced bool `json:"is_forced,omitempty"`
	// NodeCount is the highest api.Counters.NodeCount of a lost history. It is 0 until a node has shown one.
	NodeCount int `json:"node_count,omitempty"`
}

// isRecovering reports whether the whole cluster waits for a recovery.
func (h *header) isRecovering() bool { return h.Recovery.IsActive && !h.Recovery.IsForced }

// getRecoverySerial returns the ChangeSerial at which the last recovery began, or 0.
func (h *header) getRecoverySerial() uint64 {
	if len(h.Restorations) == 0 {
		return 0
	}
	return h.Restorations[len(h.Restorations)-1].NextSerial
}

// isConfirmed reports whether the record is known to be the group's latest. Only then may it change, or be evidence for an erasure.
func (h *header) isConfirmed(group *cluster.Group) bool {
	return !h.Recovery.IsActive || group.Serial >= h.getRecoverySerial()
}

// checkConfirmed refuses a request that depends on the group's members or allocations while a recovery may still change them.
func (h *header) checkConfirmed(group *cluster.Group) error {
	if h.isConfirmed(group) {
		return nil
	}
	if h.isRecovering() {
		return errRecovering
	}
	return api.NewError(api.ErrUnavailable,
		"the controllers' recovery has heard fewer than %d members of group %d; `ostraka status` has the next step", cluster.DataCount, group.ID)
}

// checkEpochMayRise refuses a change of a record that may be outdated. With a higher epoch, it would prevail in a recovery.
func (h *header) checkEpochMayRise(group *cluster.Group) error {
	if h.IsIncomplete && slices.Contains(h.UnheardGroups, group.ID) {
		return api.NewError(api.ErrUnavailable,
			"fewer than %d members of group %d have called since the controllers started; `ostraka status` has the next step",
			cluster.DataCount, group.ID)
	}
	return h.checkConfirmed(group)
}

// beginRecovery takes the highest ChangeSerial that the lost history is known to have reached.
// The time separates two recoveries from one image, and only orders them.
func (t *transaction) beginRecovery(lostSerial uint64) {
	h := &t.header
	nextSerial := max(max(h.ChangeSerial, lostSerial)+restoredSerialGap, uint64(max(time.Now().UnixMicro(), 0)))
	h.Restorations = append(slices.Clip(h.Restorations), restoration{SurvivingSerial: h.ChangeSerial, NextSerial: nextSerial})
	h.ChangeSerial, h.VerifiedTerm = nextSerial, 0
	h.assignProofsToRecovery()
	h.skipIDs(h.getCounters())
	if !h.isRecovering() {
		h.Recovery = recoveryProgress{StartedAt: getTimestamp(), IsActive: true}
	}
	t.planner = nil
	t.putHeader()
}

func (h *header) getCounters() api.Counters {
	return api.Counters{Node: h.LastNodeID, Gateway: h.LastGatewayID, Group: h.LastGroupID, Scrub: h.Maintenance.ScrubSerial}
}

// getCounters lets no map of an unfinished recovery lower the NodeCount that a node has witnessed.
func (s *state) getCounters() api.Counters {
	counters := s.header.getCounters()
	counters.NodeCount = s.countExpectedNodes() + len(s.removedNodes)
	return counters
}

// skipIDs keeps the controllers from issuing an ID that a lost history had issued up to lost, or shortly after it.
func (h *header) skipIDs(lost api.Counters) {
	h.LastNodeID = max(h.LastNodeID, lost.Node+restoredIDGap)
	h.LastGatewayID = max(h.LastGatewayID, lost.Gateway+restoredIDGap)
	h.LastGroupID = max(h.LastGroupID, lost.Group+restoredIDGap)
	h.Maintenance.ScrubSerial = max(h.Maintenance.ScrubSerial, lost.Scrub)
}

// skipRandomIDs separates the IDs of two forced recoveries from one state, which may have heard no common node.
func (h *header) skipRandomIDs() {
	gap := restoredIDGap + rand.Uint32N(maxForcedIDLeap)
	h.LastNodeID += cluster.NodeID(gap)
	h.LastGatewayID += cluster.GatewayID(gap)
	h.LastGroupID += cluster.GroupID(gap)
}

// isHeard reports whether the node has submitted records that could name a lost change.
func (s *state) isHeard(id cluster.NodeID) bool {
	witness := s.getWitness(id)
	return witness != nil && !witness.IsEmptyDisk
}

// isHeardOn reports whether the node would have named a later record of the group. One that has seen later maps and
// has no record at all had left the group, and has forgotten that with its previous disk.
func (s *state) isHeardOn(id cluster.NodeID, group *cluster.Group) bool {
	if !s.isHeard(id) {
		return false
	}
	witness := s.getWitness(id)
	// No later record of such a group exists on any node, so waiting would not find one.
	isAccepted := s.header.Recovery.IsForced && slices.Contains(witness.UnrecordedGroups, group.ID)
	return slices.Contains(witness.Groups, group.ID) || group.Serial >= witness.UnseenSerial || isAccepted
}

// hasHeardRevocations is false while a key or a gateway that the state accepts may be revoked.
func (s *state) hasHeardRevocations() bool {
	if !s.header.isRecovering() {
		return s.isVerified()
	}
	return s.countHeardNodes() >= s.countRequiredWitnesses()
}

func (s *state) countHeardNodes() (heardCount int) {
	for id := range s.witnesses {
		if s.isHeard(id) && s.removedNodes[id] == nil {
			heardCount++
		}
	}
	return heardCount
}

// countRecoveryQuorum returns how many nodes a recovery must hear before it confirms anything.
func (s *state) countRecoveryQuorum() int {
	return max(s.countRequiredWitnesses(), s.countExpectedNodes()-maxUnheardNodes)
}

// hasHeardQuorum reports whether enough members have been heard to confirm the group.
func (s *state) hasHeardQuorum(group *cluster.Group) bool {
	return len(s.listUnheardMembers(group)) <= cluster.MemberCount-cluster.DataCount
}

// listUnheardMembers includes the removed members: a drained one may have left a group that lives on with others.
func (s *state) listUnheardMembers(group *cluster.Group) (names []string) {
	for _, member := range group.Members {
		if !s.isHeardOn(member.Node, group) {
			names = append(names, s.nodes[member.Node].Name)
		}
	}
	return names
}

func (s *state) listUnconfirmedGroups() []*cluster.Group {
	return slices.DeleteFunc(slices.Collect(maps.Values(s.groups)), s.header.isConfirmed)
}

// checkDiskCanBeJudged delays the verdict on a disk until the node's peers have been heard, because an old disk would
// match an equally old record.
func (t *transaction) checkDiskCanBeJudged(id cluster.NodeID) error {
	if t.header.isRecovering() && !t.hasHeardPeers(id) {
		return errRecovering
	}
	return t.base.checkVerified()
}

// hasHeardPeers is false for a node without a group, because it may have one that only unheard nodes know.
func (t *transaction) hasHeardPeers(id cluster.NodeID) bool {
	return len(t.base.groupsByNode[id]) > 0 && t.checkGroupsAreConfirmed(id) == nil
}

// checkGroupsAreConfirmed must precede a change of the epochs of the node's groups.
func (t *transaction) checkGroupsAreConfirmed(id cluster.NodeID) error {
	for group := range t.groups.scan(t.base.groupsByNode[id]) {
		if err := t.header.checkEpochMayRise(group); err != nil && slices.Contains(group.GetNodes(), id) {
			return err
		}
	}
	return nil
}

// advanceRecovery confirms the groups that it may, and ends the recovery if none is left.
func (t *transaction) advanceRecovery() {
	// The witnesses in the base say nothing about a merge that is pending in this batch.
	if !t.header.Recovery.IsActive || t.header.getRecoverySerial() != t.base.header.getRecoverySerial() {
		return
	}
	if t.header.isRecovering() && t.base.countHeardNodes() < t.base.countRecoveryQuorum() {
		return
	}
	isFinished := true
	for _, group := range slices.Collect(t.groups.scan(t.base.groups)) {
		if t.header.isConfirmed(group) {
			continue
		}
		// Thousands of groups exceed one transaction, so the next step confirms the rest.
		if group == t.base.groups[group.ID] && t.base.hasHeardQuorum(group) && t.byteCount < maxBatchBytes {
			t.confirmGroup(group)
		} else {
			isFinished = false
		}
	}
	t.restoreOriginalNames()
	if isFinished {
		t.header.Recovery.IsActive, t.header.IsIncomplete, t.header.ProvisionalProofs = false, false, nil
		t.removeSupersededNodes()
		t.putHeader()
	}
}

func (t *transaction) confirmGroup(group *cluster.Group) {
	// Members that were not heard may have promised a lost epoch that decided nothing.
	confirmed := *group
	confirmed.CancelHandover()
	confirmed.Epoch += restoredEpochGap
	for slot, member := range group.Members {
		if t.mustRejoin(group, cluster.Slot(slot)) {
			confirmed.AdmitMember(cluster.SlotHolder{Node: member.Node, Slot: cluster.Slot(slot)})
		}
	}
	t.putGroup(confirmed)
}

// mustRejoin reports whether an unconfirmed record gives the member of slot a vote that it has lost.
func (t *transaction) mustRejoin(group *cluster.Group, slot cluster.Slot) bool {
	id := group.Members[slot].Node
	// Under release 0.1.0, a node left a group without keeping a record. It must not vote as if it had only missed writes.
	hasLeft := group.Serial == 0 && t.base.isHeard(id) && !t.base.isHeardOn(id, group)
	// Lost state and a removal change each record that the state has at that time, so it lacked this one.
	return hasLeft || group.Serial < t.getLostStateSerial(id) || (t.isRemoved(id) && !group.Joining.Has(slot))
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
		if c.checkReadiness(leaderOnly) != nil {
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
	return readState(c.mirror, func(s *state) bool { return s.header.Recovery.IsActive })
}

func (c *controller) advanceRecovery(ctx context.Context) error {
	var finished *recoveryProgress
	err := c.writer.write(ctx, func(t *transaction) error {
		wasActive := t.header.Recovery.IsActive
		t.advanceRecovery()
		finished = nil
		if wasActive && !t.header.Recovery.IsActive {
			finished = new(t.header.Recovery)
		}
		return nil
	})
	if err == nil && finished != nil {
		c.logger.Warn("recovered the controllers' state from the nodes; " + finished.describeKeys())
	}
	return err
}

// forceRecovery treats an unverified or incomplete state as an old one, so that its groups too wait for their members.
func (c *controller) forceRecovery(ctx context.Context, from caller, _ *api.Empty) (*api.Empty, error) {
	waitingNodes := c.refusals.listCauses()
	err := c.writer.write(ctx, func(t *transaction) error {
		if t.checkCurrent() == nil {
			return nil
		}
		// The state cannot tell a revoked key from a valid one yet. Only the controllers' operator can change the secrets file.
		if !t.base.hasHeardRevocations() && from.Name != c.secrets.AdminKey.ID {
			return api.NewError(api.ErrPermission,
				"too few nodes have been heard to know whether access key %s is revoked. Use the key of [admin] in %s, "+
					"or put this key there on every controller, and restart them", from.Name, security.ControllerSecretsFileName)
		}
		if !t.header.isRecovering() {
			t.beginRecovery(0)
		}
		h := &t.header
		h.Recovery.IsForced = h.Recovery.IsForced || h.Recovery.IsActive
		h.VerifiedTerm, h.IsIncomplete, t.planner = c.member.etcd.Server.Term(), false, nil
		h.skipRandomIDs()
		t.putHeader()
		return nil
	})
	if err != nil {
		return nil, err
	}
	recoverySerial := readState(c.mirror, func(s *state) uint64 { return s.header.getRecoverySerial() })
	for id := range waitingNodes {
		c.abandonedDisks.addNode(id, recoverySerial)
	}
	return &api.Empty{}, c.advanceRecovery(ctx)
}
