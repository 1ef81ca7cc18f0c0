package recovery

import (
	"bytes"
	"encoding/hex"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// Controllers that have lost everything look like a new cluster until the first node with data calls. A node or gateway
// with an empty data directory may call before it, and gets an ID that belongs to another.

// mergeOrigin makes a state that began empty continue the node's history, and withdraws what that state has issued.
func mergeOrigin(t *state.Transaction, from security.Peer, submission *api.RecordSubmission, controllerCount int) error {
	progress := submission.Progress
	if progress.Origin == t.Header.Origin || t.Base.IncludesPosition(progress.Position) {
		return nil
	}
	// The node's other controllers may be running, and two sets of controllers would issue the same epochs.
	if controllerCount == 1 && submission.ControllerCount > 1 {
		return api.NewError(api.ErrUnavailable,
			"%s has %d addresses in --controllers, and this controller began empty with only itself in --peers; correct either flag",
			from, submission.ControllerCount)
	}
	// The node joined empty controllers, which have since been replaced by a backup or an image. It has no data.
	if t.Header.LastGroupID != 0 && progress.PrecedesFirstGroup() {
		t.ReplacedKeys.Put(hex.EncodeToString(from.PublicKey[:]), from.PublicKey[:])
		return state.NewReplacedError(from.Role, from.Name)
	}
	if hasHadGroup(t) {
		return api.NewError(api.ErrUnavailable,
			"%s and the controllers belong to two clusters that were started from the same secrets; empty the data directories of the wrong one",
			from)
	}
	for _, key := range slices.Concat(slices.Collect(maps.Keys(t.Base.Names)), slices.Collect(maps.Keys(t.Names.Pending))) {
		if record := t.Names.Get(key); record != nil {
			t.ReplacedKeys.Put(hex.EncodeToString(record.PublicKey), record.PublicKey)
			t.Names.Remove(key)
		}
	}
	for _, node := range slices.Collect(t.Nodes.Scan(t.Base.Nodes)) {
		t.Nodes.Remove(node.ID)
		t.Disks.Remove(node.ID)
	}
	for _, gateway := range slices.Collect(t.Gateways.Scan(t.Base.Gateways)) {
		t.Gateways.Remove(gateway.ID)
	}
	t.Header.Origin = progress.Origin
	return nil
}

func precedesFirstNode(t *state.Transaction) bool { return len(t.Base.Nodes)+len(t.Nodes.Pending) == 0 }

// hasHadGroup does not rely on LastGroupID alone, which leaps in each recovery.
func hasHadGroup(t *state.Transaction) bool {
	return t.Header.LastGroupID != 0 && countGroups(t.Base)+len(t.Groups.Pending)+t.Header.Recovery.GroupCount > 0
}

// precedesFirstMerge is also true after the restore of a backup of empty controllers, which has made LastGroupID leap.
func precedesFirstMerge(t *state.Transaction) bool {
	return t.Header.LastGroupID == 0 || precedesFirstNode(t)
}

// PrecedesSubmission reports whether the state has no group, and has yet to merge the sender's origin. The sender's catalog and shards
// then belong to a submission that began on another state, and would count as what this one has issued.
func PrecedesSubmission(t *state.Transaction, sender security.Peer) bool {
	record := t.Names.Get(state.FormatNameKey(sender.Role, sender.Name))
	return precedesFirstMerge(t) && (record == nil || !bytes.Equal(record.PublicKey, sender.PublicKey[:]))
}
