package server

import (
	"cmp"
	"maps"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// A forced recovery or an incomplete state lets a node register before the peers that could show its disk to be old have been heard.
// In the recovery, the node gets a group only after its confirmation, and each peer's evidence of lost changes judges the proof again.

// refutedIncarnation matches no process and no disk, because nodes draw odd incarnations.
const refutedIncarnation = 2

// provisionalProof is that of a node's first registration on such a state.
type provisionalProof struct {
	Proof api.StartupProof `json:"proof"`
	// The evidence that counts has a serial from RecordedSerial, which the proof was judged by, up to RecoverySerial.
	// The latter is 0 until a recovery begins.
	RecordedSerial uint64 `json:"recorded_serial"`
	RecoverySerial uint64 `json:"recovery_serial"`
}

// keepProvisionalProof precedes the update of the disk's record. A proof of lost state is kept too,
// because it has ended the node's vote only in the groups that the state knows.
func (t *transaction) keepProvisionalProof(id cluster.NodeID, proof api.StartupProof) {
	_, isKept := t.header.ProvisionalProofs[id]
	kept := provisionalProof{Proof: proof}
	switch {
	case isKept:
		return
	case t.header.Recovery.IsActive && !t.hasHeardPeers(id):
		kept.RecoverySerial = t.header.getRecoverySerial()
	case t.header.Recovery.IsActive || !t.header.IsIncomplete:
		return
	}
	if recorded := t.disks.get(id); recorded != nil {
		kept.RecordedSerial = recorded.Serial
	}
	proofs := map[cluster.NodeID]provisionalProof{id: kept}
	maps.Copy(proofs, t.header.ProvisionalProofs)
	t.header.ProvisionalProofs = proofs
}

// assignProofsToRecovery follows the start of a recovery.
func (h *header) assignProofsToRecovery() {
	h.ProvisionalProofs = maps.Clone(h.ProvisionalProofs)
	for id, kept := range h.ProvisionalProofs {
		kept.RecoverySerial = cmp.Or(kept.RecoverySerial, h.getRecoverySerial())
		h.ProvisionalProofs[id] = kept
	}
}

// judgeProvisionalProof ends the node's process if seen shows that it started on an old disk. Its next start has lost state.
func (t *transaction) judgeProvisionalProof(id cluster.NodeID, seen api.DiskPosition) {
	kept, isKept := t.header.ProvisionalProofs[id]
	isEvidence := isKept && seen.Serial >= kept.RecordedSerial && seen.Serial < kept.RecoverySerial
	if !isEvidence || !hasLostState(&seen, kept.Proof) {
		return
	}
	t.disks.put(id, api.DiskPosition{Incarnation: refutedIncarnation, Serial: t.getChangeSerial()})
	t.header.ChangeSerial = t.getChangeSerial()
	t.header.ProvisionalProofs = maps.Clone(t.header.ProvisionalProofs)
	delete(t.header.ProvisionalProofs, id)
}

// hasStartedEmpty reports whether the node has all its records from the state that the recovery replaces.
func (t *transaction) hasStartedEmpty(id cluster.NodeID, progress api.Progress) bool {
	if kept, isKept := t.header.ProvisionalProofs[id]; isKept {
		return kept.Proof.Previous == 0 && !progress.Disks[id].IsFirstDisk
	}
	// A refutation has dropped the proof.
	recorded := t.disks.get(id)
	return recorded != nil && recorded.Incarnation == refutedIncarnation && !progress.Disks[id].IsFirstDisk
}

// awaitsVerdict reports whether the group's unheard members could still show the node's disk to be old.
func (h *header) awaitsVerdict(id cluster.NodeID, group *cluster.Group) bool {
	return group.Serial < h.ProvisionalProofs[id].RecoverySerial
}
