package recovery

import (
	"cmp"
	"maps"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// A recovery or an incomplete state lets a node register before the peers that could show its disk to be old have been heard.
// In the recovery, the node gets a group only after its confirmation, and each peer's evidence of lost changes judges the proof again.

// refutedIncarnation matches no process and no disk, because nodes draw odd incarnations.
const refutedIncarnation = 2

// KeepProvisionalProof precedes the update of the disk's record. A proof of lost state is kept too,
// because it has ended the node's vote only in the groups that the state knows.
func KeepProvisionalProof(t *state.Transaction, id cluster.NodeID, proof api.StartupProof) {
	_, isKept := t.Header.ProvisionalProofs[id]
	kept := state.ProvisionalProof{Proof: proof}
	switch {
	case isKept:
		return
	case isCollecting(&t.Header) || (t.Header.Recovery.IsActive && CheckGroupsAreConfirmed(t, id) != nil):
		kept.RecoverySerial = t.Header.GetRecoverySerial()
	case !t.Header.IsIncomplete:
		return
	}
	if recorded := t.Disks.Get(id); recorded != nil {
		kept.RecordedSerial = recorded.Serial
	}
	proofs := map[cluster.NodeID]state.ProvisionalProof{id: kept}
	maps.Copy(proofs, t.Header.ProvisionalProofs)
	t.Header.ProvisionalProofs = proofs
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
	if !isEvidence || !HasLostState(&seen, kept.Proof) {
		return
	}
	t.Disks.Put(id, api.DiskPosition{DiskID: seen.DiskID, Incarnation: refutedIncarnation, Serial: t.GetChangeSerial()})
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
	return recorded != nil && recorded.Incarnation == refutedIncarnation && !progress.Disks[id].IsFirstDisk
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
