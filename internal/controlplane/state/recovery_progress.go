package state

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// DeferredFence is a removal or a new address of Node that has yet to raise the epoch of Group.
type DeferredFence struct {
	Node  cluster.NodeID  `json:"node"`
	Group cluster.GroupID `json:"group"`
}

// ProvisionalProof is that of a node's first registration on such a state.
type ProvisionalProof struct {
	Proof api.StartupProof `json:"proof"`
	// LaterIncarnations has those of the node's further registrations. It is immutable.
	LaterIncarnations []uint64 `json:"later_incarnations,omitempty"`
	// The evidence that counts has a serial from RecordedSerial, which the proof was judged by, up to RecoverySerial.
	// The latter is 0 until a recovery begins.
	RecordedSerial uint64 `json:"recorded_serial"`
	RecoverySerial uint64 `json:"recovery_serial"`
}

// Restoration is the start of one recovery. The changes between its two serials are lost.
type Restoration struct {
	SurvivingSerial uint64 `json:"surviving_serial"`
	NextSerial      uint64 `json:"next_serial"`
}

// RecoveryProgress describes the last recovery.
type RecoveryProgress struct {
	StartedAt time.Time `json:"started_at"`
	// BackupTime is zero unless the state came from a backup.
	BackupTime time.Time `json:"backup_time,omitzero"`
	// IsActive is true until every group is confirmed.
	IsActive bool `json:"is_active,omitempty"`
	// HasQuorum means that the unreported nodes are too few to be the only holders of a write, so only the unconfirmed groups wait.
	HasQuorum bool `json:"has_quorum,omitempty"`
	// NodeCount is the highest api.Counters.NodeCount of a lost history. It is 0 until a node has shown one.
	NodeCount int `json:"node_count,omitempty"`
	// GroupCount is the highest api.Counters.GroupCount of a lost history.
	GroupCount int `json:"group_count,omitempty"`
}

// KeyMark identifies the keys that a revoked admin key may have created.
type KeyMark struct {
	// Serial is that of those keys.
	Serial uint64 `json:"serial"`
	// AdminKeyIDs has the admin keys that were valid then, if the state shared its origin with the nodes. It is immutable.
	AdminKeyIDs []string `json:"admin_key_ids,omitempty"`
}

// Discard is an admin's permission for one process to erase its data of a group.
type Discard struct {
	Group cluster.GroupID `json:"group"`
	// Epoch is 0 if the state has no record of the group.
	Epoch       cluster.Epoch  `json:"epoch,omitempty"`
	Node        cluster.NodeID `json:"node"`
	Incarnation uint64         `json:"incarnation"`
}

// LostNodes has the nodes that an admin has declared lost since the state was last current.
type LostNodes struct {
	// RemovedCount counts those that the state lists.
	RemovedCount int `json:"removed_count,omitempty"`
	// UnlistedNames has the others. It is immutable.
	UnlistedNames []string `json:"unlisted_names,omitempty"`
}

// GetRecoverySerial returns the ChangeSerial at which the last recovery began, or 0.
func (h *Header) GetRecoverySerial() uint64 {
	if len(h.Restorations) == 0 {
		return 0
	}
	return h.Restorations[len(h.Restorations)-1].NextSerial
}

// IsConfirmed reports whether the record is known to be the group's latest. Only then may it change, or be evidence for an erasure.
func (h *Header) IsConfirmed(group *cluster.Group) bool {
	return !h.Recovery.IsActive || group.Serial >= h.GetRecoverySerial()
}
