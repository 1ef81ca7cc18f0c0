package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// A recovery or an incomplete state lets a node register before the peers that could show its disk to be old have been heard.
// In the recovery, the node gets a group only after its confirmation, and each peer's evidence of lost changes judges the proof again.

// invalidIncarnation matches no process and no disk, because nodes draw odd incarnations.
const invalidIncarnation = 2

// KeepProvisionalProof precedes the update of the disk's record. A proof of lost state is kept too,
// because it has ended the node's vote only in the groups that the state knows.
func KeepProvisionalProof(t *state.Transaction, id cluster.NodeID, proof api.StartupProof) {
	kept, isKept := t.Header.ProvisionalProofs[id]
	first := state.ProvisionalProof{Proof: proof, RecordedSerial: cmp.Or(t.Disks.Get(id), &api.DiskPosition{}).Serial}
	switch {
	case isKept:
		kept.LaterIncarnations = append(slices.Clip(kept.LaterIncarnations), proof.Incarnation)
	case isCollecting(&t.Header) || (t.Header.Recovery.IsActive && CheckGroupsAreConfirmed(t, id) != nil):
		kept = first
		kept.RecoverySerial = t.Header.GetRecoverySerial()
	case t.Header.IsIncomplete:
		kept = first
	default:
		return
	}
	proofs := map[cluster.NodeID]state.ProvisionalProof{}
	maps.Copy(proofs, t.Header.ProvisionalProofs)
	proofs[id], t.Header.ProvisionalProofs = kept, proofs
}

// assignProofsToRecovery follows the start of a recovery.
func assignProofsToRecovery(h *state.Header) {
	h.ProvisionalProofs = maps.Clone(h.ProvisionalProofs)
	for id, kept := range h.ProvisionalProofs {
		kept.RecoverySerial = cmp.Or(kept.RecoverySerial, h.GetRecoverySerial())
		h.ProvisionalProofs[id] = kept
	}
}

// judgeProvisionalProof ends the node's process if seen shows that it started on an old disk. Its next start has lost state.
func judgeProvisionalProof(t *state.Transaction, id cluster.NodeID, seen api.DiskPosition) {
	kept, isKept := t.Header.ProvisionalProofs[id]
	isEvidence := isKept && seen.Serial >= kept.RecordedSerial && seen.Serial < kept.RecoverySerial
	isOwnIncarnation := seen.Incarnation == kept.Proof.Incarnation || slices.Contains(kept.LaterIncarnations, seen.Incarnation)
	if !isEvidence || isOwnIncarnation || !HasLostState(&seen, kept.Proof) {
		return
	}
	// The state may be an image from between the registration and seen, so the disk that was seen must stay valid.
	switch recorded := t.Disks.Get(id); {
	case recorded == nil:
	case recorded.LostStateSerial <= kept.RecordedSerial:
		seen.RefutedIncarnation = recorded.Incarnation
		t.Disks.Put(id, seen)
	case recorded.LostStateSerial != seen.LostStateSerial:
		// Each disk has lost its vote in the groups that only the other knows.
		t.Disks.Put(id, api.DiskPosition{DiskID: seen.DiskID, Incarnation: invalidIncarnation, Serial: t.GetChangeSerial()})
	}
	t.Header.ChangeSerial = t.GetChangeSerial()
	t.Header.ProvisionalProofs = maps.Clone(t.Header.ProvisionalProofs)
	delete(t.Header.ProvisionalProofs, id)
}

// hasStartedEmpty reports whether the node has all its records from the state that the recovery replaces.
func hasStartedEmpty(t *state.Transaction, id cluster.NodeID, progress api.Progress) bool {
	if kept, isKept := t.Header.ProvisionalProofs[id]; isKept {
		return kept.Proof.Previous == 0 && !progress.Disks[id].IsFirstDisk
	}
	// A refutation has dropped the proof.
	recorded := t.Disks.Get(id)
	return recorded != nil && recorded.Incarnation == invalidIncarnation && !progress.Disks[id].IsFirstDisk
}

// awaitsVerdict reports whether the group's unreported members could still show the node's disk to be old.
func awaitsVerdict(h *state.Header, id cluster.NodeID, group *cluster.Group) bool {
	return group.Serial < h.ProvisionalProofs[id].RecoverySerial
}

// HasLostState takes the disk's record. After a recovery, that is the latest that the node or any of its peers has recorded.
func HasLostState(recorded *api.DiskPosition, proof api.StartupProof) bool {
	if recorded == nil {
		return false
	}
	isSameDisk := recorded.Incarnation == proof.Previous || recorded.Incarnation == proof.Incarnation
	return !isSameDisk || proof.Position < recorded.Position
}

// GetLostStateSerial returns the serial of the node's last registration with lost state, or 0.
func GetLostStateSerial(t *state.Transaction, id cluster.NodeID) uint64 {
	return cmp.Or(t.Disks.Get(id), &api.DiskPosition{}).LostStateSerial
}
