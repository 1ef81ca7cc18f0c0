package recovery

import (
	"slices"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// A recovery begins whenever the state may lack changes: after a restore from a backup or a sole survivor, or when a node
// shows a position that the state does not include. Every node then submits its records, which are merged. Each group
// serves again once it is confirmed, and the recovery ends when it has its quorum and all groups are confirmed.
// journal/controller-recovery.md and journal/recovery-without-force.md have the reasons.

// The gaps exceed what a lost history can have issued beyond the last values that a node has seen.
const (
	RestoredSerialGap = 1 << 32
	RestoredIDGap     = 100_000
	RestoredEpochGap  = 1000
)

// Begin takes the highest ChangeSerial that the lost history is known to have reached.
// The time separates two recoveries from one image, and only orders them.
func Begin(t *state.Transaction, lostSerial uint64) {
	h := &t.Header
	nextSerial := max(max(h.ChangeSerial, lostSerial)+RestoredSerialGap, uint64(max(t.Now.UnixMicro(), 0)))
	h.Restorations = append(slices.Clip(h.Restorations), state.Restoration{SurvivingSerial: h.ChangeSerial, NextSerial: nextSerial})
	h.ChangeSerial, h.VerifiedTerm, h.IsNew = nextSerial, 0, false
	assignProofsToRecovery(h)
	skipIDs(h, getCounters(h))
	if !h.Recovery.IsActive {
		h.Recovery = state.RecoveryProgress{StartedAt: t.Now, IsActive: true}
	}
	h.Recovery.HasQuorum, t.Planner = false, nil
	t.PutHeader()
}

func getCounters(h *state.Header) api.Counters {
	return api.Counters{Node: h.LastNodeID, Gateway: h.LastGatewayID, Group: h.LastGroupID, Scrub: h.Maintenance.ScrubSerial}
}

// skipIDs keeps the controllers from issuing an ID that a lost history had issued up to lost, or shortly after it.
func skipIDs(h *state.Header, lost api.Counters) {
	h.LastNodeID = max(h.LastNodeID, lost.Node+RestoredIDGap)
	h.LastGatewayID = max(h.LastGatewayID, lost.Gateway+RestoredIDGap)
	h.LastGroupID = max(h.LastGroupID, lost.Group+RestoredIDGap)
	h.Maintenance.ScrubSerial = max(h.Maintenance.ScrubSerial, lost.Scrub)
}

// Advance confirms the groups that it may, and reports whether that has ended a recovery.
func Advance(t *state.Transaction) (hasEnded bool) {
	progress := &t.Header.Recovery
	// The receipts in the base say nothing about a recovery that has begun in this batch.
	if !progress.IsActive || UseGroups.CheckTransaction(t) != nil {
		return false
	}
	// The receipts of an incomplete state may be as old as that state.
	if !progress.HasQuorum && !t.Header.IsIncomplete && hasRecoveryQuorum(t.Base) {
		progress.HasQuorum = true
		t.PutHeader()
	}
	rule := newConfirmationRule(t.Base, &t.Header)
	hasEnded = rule.hasQuorum
	for _, group := range slices.Collect(t.Groups.Scan(t.Base.Groups)) {
		if t.Header.IsConfirmed(group) {
			continue
		}
		// Thousands of groups exceed one transaction, so the next step confirms the rest.
		if group == t.Base.Groups[group.ID] && rule.mayConfirm(group) && t.ByteCount < state.MaxBatchBytes {
			confirmGroup(t, group)
		} else {
			hasEnded = false
		}
	}
	// The tombstone of a whole group may have removed a claimant.
	for _, record := range t.Base.ProvisionalAllocations {
		settleName(t, record.OriginalName)
	}
	if hasEnded {
		progress.IsActive = false
		endWait(&t.Header)
		removeSupersededNodes(t)
		t.PutHeader()
	}
	return hasEnded
}
