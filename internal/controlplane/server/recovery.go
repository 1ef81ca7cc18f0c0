package server

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// A recovery begins whenever the state may lack changes: after a restore from a backup or a sole survivor, or when a node
// shows a position that the state does not include. Every node then submits its records, which are merged. A group is
// confirmed once DataCount of its members have been heard: any later epoch that decided a write had as many voters, so one
// of them would have named it. The recovery ends when all groups are confirmed. journal/controller-recovery.md has the reasons.

// The gaps exceed what a lost history can have issued beyond the last values that a node has seen.
const (
	restoredSerialGap = 1 << 32
	restoredIDGap     = 100_000
	restoredEpochGap  = 1000
)

const (
	// recoveryQuietPeriod without a submission precedes each step, so that all nodes that run are heard first.
	// It exceeds their longest backoff.
	recoveryQuietPeriod = 2 * time.Second
	recoveryInterval    = 200 * time.Millisecond
	// recoveryNoticePeriod is how long the status says that keys may be outdated.
	recoveryNoticePeriod = 7 * 24 * time.Hour

	findingRecovering       api.FindingKind = "controllers_recovering"
	findingRecovered        api.FindingKind = "controllers_recovered"
	findingUnconfirmedGroup api.FindingKind = "unconfirmed_group"
	findingRevivedKey       api.FindingKind = "revived_admin_key"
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
	IsActive   bool      `json:"is_active,omitempty"`
}

func (h *header) isRecovering() bool { return h.Recovery.IsActive }

// getRecoverySerial returns the ChangeSerial at which the last recovery began, or 0.
func (h *header) getRecoverySerial() uint64 {
	if len(h.Restorations) == 0 {
		return 0
	}
	return h.Restorations[len(h.Restorations)-1].NextSerial
}

// isConfirmed reports whether the record is known to be the group's latest. Only then may it change, or be evidence for an erasure.
func (h *header) isConfirmed(group *cluster.Group) bool {
	return !h.isRecovering() || group.Serial >= h.getRecoverySerial()
}

// beginRecovery takes the highest ChangeSerial that the lost history is known to have reached.
// The time separates two recoveries from one image, and only orders them.
func (t *transaction) beginRecovery(lostSerial uint64) {
	h := &t.header
	nextSerial := max(max(h.ChangeSerial, lostSerial)+restoredSerialGap, uint64(max(time.Now().UnixMicro(), 0)))
	h.Restorations = append(slices.Clip(h.Restorations), restoration{SurvivingSerial: h.ChangeSerial, NextSerial: nextSerial})
	h.ChangeSerial, h.VerifiedTerm = nextSerial, 0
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

// skipIDs keeps the controllers from issuing an ID that a lost history had issued up to lost, or shortly after it.
func (h *header) skipIDs(lost api.Counters) {
	h.LastNodeID = max(h.LastNodeID, lost.Node+restoredIDGap)
	h.LastGatewayID = max(h.LastGatewayID, lost.Gateway+restoredIDGap)
	h.LastGroupID = max(h.LastGroupID, lost.Group+restoredIDGap)
	h.Maintenance.ScrubSerial = max(h.Maintenance.ScrubSerial, lost.Scrub)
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
	return slices.Contains(witness.Groups, group.ID) || group.Serial >= witness.UnseenSerial
}

// hasHeardRevocations is false while a key or a gateway that the state accepts may be revoked.
func (s *state) hasHeardRevocations() bool {
	if !s.header.isRecovering() {
		return s.isVerified()
	}
	heardCount := 0
	for id := range s.witnesses {
		if s.isHeard(id) {
			heardCount++
		}
	}
	return heardCount >= s.countRequiredWitnesses()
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

// checkDiskCanBeJudged delays the verdict on a member's disk until its peers have been heard. An old disk
// would match an equally old record, and lost state raises epochs, which only a confirmed group may do.
func (t *transaction) checkDiskCanBeJudged(id cluster.NodeID) error {
	for group := range t.groups.scan(t.base.groupsByNode[id]) {
		if !slices.Contains(group.GetNodes(), id) {
			continue
		}
		if !t.header.isConfirmed(group) {
			return errRecovering
		}
		if err := t.base.checkVerified(); err != nil {
			return err
		}
	}
	return nil
}

// checkGroupsAreConfirmed must precede a change of the epochs of the node's groups.
func (t *transaction) checkGroupsAreConfirmed(id cluster.NodeID) error {
	for group := range t.groups.scan(t.base.groupsByNode[id]) {
		if slices.Contains(group.GetNodes(), id) && !t.header.isConfirmed(group) {
			return errRecovering
		}
	}
	return nil
}

// advanceRecovery confirms the groups that it may, or all if isForced, and ends the recovery if none is left.
func (t *transaction) advanceRecovery(isForced bool) {
	// The witnesses in the base say nothing about a merge that is pending in this batch.
	if !t.header.isRecovering() || t.header.getRecoverySerial() != t.base.header.getRecoverySerial() {
		return
	}
	isFinished := isForced || t.base.hasHeardRevocations()
	for _, group := range slices.Collect(t.groups.scan(t.base.groups)) {
		if t.header.isConfirmed(group) {
			continue
		}
		hasQuorum := group == t.base.groups[group.ID] && len(t.base.listUnheardMembers(group)) <= cluster.MemberCount-cluster.DataCount
		if !hasQuorum && !isForced {
			isFinished = false
			continue
		}
		// Members that were not heard may have promised a lost epoch that decided nothing.
		// Without any heard member the epoch stays, so that a later record prevails when its node returns.
		confirmed := *group
		if !hasQuorum {
			// An earlier forced confirmation keeps its epoch, because its unheard nodes may still be down.
			confirmed.Forced = cluster.ForcedConfirmation{Epoch: cmp.Or(group.Forced.Epoch, group.Epoch), Serial: t.getChangeSerial()}
		}
		if group != t.base.groups[group.ID] || len(t.base.listUnheardMembers(group)) < cluster.MemberCount {
			confirmed.CancelHandover()
			confirmed.Epoch += restoredEpochGap
		}
		t.putGroup(confirmed)
	}
	t.restoreOriginalNames()
	if isFinished {
		t.header.Recovery.IsActive = false
		t.removeSupersededNodes()
		t.putHeader()
	}
}

// recoveryTimer is the time of the last submission, or of the last moment at which this controller did not lead a recovery.
type recoveryTimer struct{ last atomic.Pointer[time.Time] }

func (r *recoveryTimer) restart() { r.last.Store(new(time.Now())) }

func (r *recoveryTimer) hasExpired() bool { return time.Since(*r.last.Load()) >= recoveryQuietPeriod }

// runRecoveries advances each recovery while this controller leads.
func (c *controller) runRecoveries(ctx context.Context) error {
	ticker := time.NewTicker(recoveryInterval)
	defer ticker.Stop()
	for c.recoveryTimer.restart(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		if c.checkReadiness(leaderOnly) != nil || !c.isRecovering() {
			c.recoveryTimer.restart()
		} else if c.recoveryTimer.hasExpired() {
			if err := c.advanceRecovery(ctx, false); err != nil && ctx.Err() == nil {
				c.logger.Warn("cannot advance the recovery", "error", err)
			}
		}
	}
}

func (c *controller) isRecovering() bool {
	return readState(c.mirror, func(s *state) bool { return s.header.isRecovering() })
}

func (c *controller) advanceRecovery(ctx context.Context, isForced bool) error {
	var finished *recoveryProgress
	err := c.writer.write(ctx, func(t *transaction) error {
		wasRecovering := t.header.isRecovering()
		t.advanceRecovery(isForced)
		if isForced && !t.base.isVerified() {
			t.header.VerifiedTerm, t.planner = c.member.etcd.Server.Term(), nil
			t.header.skipIDs(t.header.getCounters())
			t.putHeader()
		}
		finished = nil
		if wasRecovering && !t.header.isRecovering() {
			finished = new(t.header.Recovery)
		}
		return nil
	})
	if err == nil && finished != nil {
		c.logger.Warn("recovered the controllers' state from the nodes; " + finished.describeKeys())
	}
	return err
}

func (c *controller) forceRecovery(ctx context.Context, _ caller, _ *api.Empty) (*api.Empty, error) {
	return &api.Empty{}, c.advanceRecovery(ctx, true)
}

func (p *recoveryProgress) describeKeys() string {
	source := "the controllers' older state"
	if !p.BackupTime.IsZero() {
		source = "the backup of " + p.BackupTime.Format(time.RFC3339)
	}
	return fmt.Sprintf("keys and grants are as in %s, except that revoked keys and removed grants stay invalid", source)
}

func (s *state) listRecoveryFindings() []api.Finding {
	findings := slices.Concat(
		s.listProvisionalNameFindings(), s.listWithdrawnGrantFindings(), s.listUnheardNodeFindings(), s.listConflictingGroupFindings(),
	)
	if id := s.header.RevivedAdminKey; s.getKey(id) != nil {
		findings = append(findings, api.Finding{
			Kind: findingRevivedKey, Severity: api.HealthDegraded, Subject: "access key " + id,
			Description: "it was revoked, and is valid again because the recovery left no other admin key",
			NextStep:    "run `ostraka key create --admin`, and revoke this key with the new one",
		})
	}
	progress := s.header.Recovery
	if !progress.IsActive && !s.isVerified() {
		findings = append(findings, api.Finding{
			Kind: findingRecovering, Severity: api.HealthUnavailable, Subject: "controllers",
			Description: fmt.Sprintf("they have started, and wait for %d nodes to verify that their state is current", s.countRequiredWitnesses()),
			NextStep:    "start the nodes; if they are lost for good, run `ostraka cluster finish-recovery --force`",
		})
	}
	if progress.IsActive {
		return append(findings, s.describeWaitingRecovery()...)
	}
	if time.Since(progress.StartedAt) < recoveryNoticePeriod {
		findings = append(findings, api.Finding{
			Kind: findingRecovered, Severity: api.HealthHealthy, Subject: "controllers",
			Description: fmt.Sprintf("recovered from the nodes at %s; %s", progress.StartedAt.Format(time.RFC3339), progress.describeKeys()),
			NextStep:    "review `ostraka key list`: create later keys again, and repeat later grants",
		})
	}
	return findings
}

func (s *state) describeWaitingRecovery() []api.Finding {
	findings := []api.Finding{{
		Kind: findingRecovering, Severity: api.HealthUnavailable, Subject: "controllers",
		Description: "recovering their state from the nodes; no allocation can be created, and no node can join",
		NextStep:    "start every node; the recovery ends a few seconds after 6 members of each group have been heard",
	}}
	for _, group := range s.listUnconfirmedGroups() {
		if unheard := s.listUnheardMembers(group); len(unheard) > cluster.MemberCount-cluster.DataCount {
			findings = append(findings, api.Finding{
				Kind: findingUnconfirmedGroup, Severity: api.HealthUnavailable, Subject: fmt.Sprint("group ", group.ID),
				Description: fmt.Sprintf("the recovery needs 6 members with their disks, and has not heard %v", unheard),
				NextStep: "start every node, also those that joined later; if 5 members are lost for good, " +
					"run `ostraka cluster finish-recovery --force`",
			})
		}
	}
	return findings
}
