package server

import (
	"maps"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// A forced recovery lets a node register before the peers that could show its disk to be old have been heard.
// The node gets no group that was unconfirmed then until its confirmation, and each peer's evidence judges the proof again.

// refutedIncarnation matches no process and no disk, because nodes draw odd incarnations.
const refutedIncarnation = 2

// provisionalProof is that of a node's first registration in a forced recovery.
type provisionalProof struct {
	Proof api.StartupProof `json:"proof"`
	// The evidence that counts has a serial from RecordedSerial, which the proof was judged by, up to RecoverySerial.
	RecordedSerial uint64 `json:"recorded_serial"`
	RecoverySerial uint64 `json:"recovery_serial"`
}

// keepProvisionalProof precedes the update of the disk's record by an accepted proof.
func (t *transaction) keepProvisionalProof(id cluster.NodeID, proof api.StartupProof) {
	_, isKept := t.header.ProvisionalProofs[id]
	if isKept || !t.header.Recovery.IsActive || t.hasHeardPeers(id) {
		return
	}
	kept := provisionalProof{Proof: proof, RecoverySerial: t.header.getRecoverySerial()}
	if recorded := t.disks.get(id); recorded != nil {
		kept.RecordedSerial = recorded.Serial
	}
	proofs := map[cluster.NodeID]provisionalProof{id: kept}
	maps.Copy(proofs, t.header.ProvisionalProofs)
	t.header.ProvisionalProofs = proofs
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

// awaitsVerdict reports whether the group's unheard members could still show the node's disk to be old.
func (h *header) awaitsVerdict(id cluster.NodeID, group *cluster.Group) bool {
	return group.Serial < h.ProvisionalProofs[id].RecoverySerial
}
