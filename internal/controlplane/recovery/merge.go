package recovery

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// mergePosition begins a recovery for the first node that shows a lost position on each branch.
func mergePosition(t *state.Transaction, progress api.Progress) (hasBegun bool) {
	t.RaiseClusterVersion(progress.ClusterVersion)
	position := progress.Position
	if t.Base.IncludesPosition(position) {
		return false
	}
	// The writer has started its own branch by now, so this one is closed or unknown.
	branch := *cmp.Or(t.Branches.Get(position.Branch), &state.BranchRecord{})
	// The serial may have leapt within the lost branch. Its later records would then count as confirmed.
	hasBegun = !branch.IsTruncated || position.ChangeSerial >= t.Header.GetRecoverySerial()
	if hasBegun {
		branch.IsTruncated = true
		t.Branches.Put(position.Branch, branch)
		Begin(t, position.ChangeSerial)
	}
	skipIDs(&t.Header, progress.Counters)
	t.Header.Recovery.NodeCount = max(t.Header.Recovery.NodeCount, progress.Counters.NodeCount, 1)
	t.Header.Recovery.GroupCount = max(t.Header.Recovery.GroupCount, progress.Counters.GroupCount)
	t.Planner = nil
	t.PutHeader()
	return hasBegun
}

// MergeRevocations reports false if the transaction is full, and must then be repeated.
func MergeRevocations(t *state.Transaction, revocations *api.Revocations) (isMerged bool) {
	for id := range revocations.Keys {
		if t.ByteCount >= state.MaxBatchBytes {
			return false
		}
		mergeRevokedKey(t, id)
	}
	for id, count := range revocations.ReductionCounts {
		if t.ByteCount >= state.MaxBatchBytes {
			return false
		}
		mergeReductionCount(t, id, count)
	}
	for id, name := range revocations.Gateways {
		if !state.IsGatewayRemoved(t.Gateways.Get(id)) {
			t.Gateways.Put(id, cluster.Gateway{ID: id, Name: name, IsRemoved: true})
		}
	}
	for encoded := range revocations.Certificates {
		key, err := base64.StdEncoding.DecodeString(encoded)
		if err == nil && !t.IsReplaced(key) {
			t.ReplacedKeys.Put(hex.EncodeToString(key), key)
		}
	}
	return true
}

// mergeNodes takes a node's entry from the node itself, or else from the first peer that knows it. A removal is final,
// and any other state is that of the latest decision.
func mergeNodes(t *state.Transaction, sender cluster.NodeID, submission *api.RecordSubmission) {
	isSenderAhead := !t.Base.IncludesPosition(submission.Progress.Position)
	for id, node := range submission.Topology.Nodes {
		stored := t.Nodes.Get(id)
		isOwnEntry := id == sender && isSenderAhead && t.Header.Recovery.IsActive
		node.Up = id == sender && submission.Running != nil
		switch {
		case stored == nil || (node.State == cluster.NodeRemoved && !t.IsRemoved(id)):
			t.PutNode(node)
		case t.IsRemoved(id):
		case isOwnEntry:
			if stored.StateSerial > node.StateSerial {
				node.State, node.StateSerial = stored.State, stored.StateSerial
			}
			t.PutNode(node)
		case node.StateSerial > stored.StateSerial:
			decided := *stored
			decided.State, decided.StateSerial = node.State, node.StateSerial
			t.PutNode(decided)
		}
		// A name gets a higher ID when it joins after its removal.
		key := state.FormatNameKey(security.RoleNode, node.Name)
		if name := cmp.Or(t.Names.Get(key), &state.NameRecord{}); name.ID < uint32(id) {
			t.Names.Put(key, state.NameRecord{ID: uint32(id), ReplacedKeys: name.ReplacedKeys})
		}
	}
	for id, disk := range submission.Progress.Disks {
		if isSenderAhead {
			judgeProvisionalProof(t, id, disk)
		}
		mergeDisk(t, id, disk)
	}
	if submission.Running != nil {
		mergeDisk(t, sender, *submission.Running)
	}
}

// mergeGateways adds unknown gateways as down, so that the status names them and an admin can remove them. It follows MergeRevocations.
func mergeGateways(t *state.Transaction, gateways map[cluster.GatewayID]cluster.Gateway) {
	for id, gateway := range gateways {
		key := state.FormatNameKey(security.RoleGateway, gateway.Name)
		name := *cmp.Or(t.Names.Get(key), &state.NameRecord{ID: uint32(id)})
		if name.ID < uint32(id) && t.IsRevoked(security.RoleGateway, name.ID) {
			name.ID, name.PublicKey = uint32(id), nil
		}
		if t.Gateways.Get(id) != nil || name.ID != uint32(id) || state.ValidateLabel("name", gateway.Name) != nil {
			continue
		}
		gateway.ID, gateway.Up = id, false
		t.Gateways.Put(id, gateway)
		t.Names.Put(key, name)
	}
}

// removeSupersededNodes removes each node whose name has a later ID, as when a lost history never heard of it. No command can
// name such a node. Only a finished recovery shows that it is in no group.
func removeSupersededNodes(t *state.Transaction) {
	if t.Header.Recovery.IsActive {
		return
	}
	for _, node := range t.Base.Nodes {
		name := t.Names.Get(state.FormatNameKey(security.RoleNode, node.Name))
		isSuperseded := name != nil && name.ID > uint32(node.ID)
		if isSuperseded && !t.IsRemoved(node.ID) && len(t.Base.GroupsByNode[node.ID]) == 0 {
			removed := *node
			removed.State, removed.Up = cluster.NodeRemoved, false
			t.PutNode(removed)
		}
	}
}

// mergeDisk keeps the latest state that anyone has seen the node's disk in. Every earlier image of that disk then fails its proof.
func mergeDisk(t *state.Transaction, id cluster.NodeID, seen api.DiskPosition) {
	recorded := t.Disks.Get(id)
	switch {
	case t.Nodes.Get(id) == nil:
	case recorded == nil:
		t.Disks.Put(id, seen)
	case seen.Incarnation == recorded.RefutedIncarnation:
	case seen.Serial > recorded.Serial || seen.RefutedIncarnation == recorded.Incarnation:
		seen.RefutedIncarnation = cmp.Or(seen.RefutedIncarnation, recorded.RefutedIncarnation)
		t.Disks.Put(id, seen)
	case seen.Incarnation == recorded.Incarnation && seen.Position > recorded.Position:
		advanced := *recorded
		advanced.Position = seen.Position
		t.Disks.Put(id, advanced)
	}
}

// MergeGroups adopts each record that is newer than the state's. It keeps its serial, and so is unconfirmed.
func MergeGroups(t *state.Transaction, sender cluster.NodeID, topology *api.Topology) {
	for id := range topology.DeletedGroups {
		if stored, lineage := t.Groups.Get(id), topology.DeletedLineages[id]; stored == nil || stored.Lineage == lineage {
			t.DeleteGroup(id, lineage)
		}
	}
	for id, group := range topology.Groups {
		stored := t.Groups.Get(id)
		if stored != nil && stored.Lineage != group.Lineage {
			recordOtherLineage(t, stored, group, sender)
			continue
		}
		isNewer := stored == nil || group.IsNewerThan(stored)
		if isNewer && t.DeletedGroups.Get(id) == nil {
			adopted := *group
			if stored != nil {
				// The newer record may predate the conflict, whose nodes do not submit their records again.
				names := slices.Concat(group.ConflictingNodes, stored.ConflictingNodes)
				adopted.ConflictingNodes = slices.Compact(slices.Sorted(slices.Values(names)))
			}
			t.Groups.PutUnchanged(id, adopted)
			t.Header.LastGroupID = max(t.Header.LastGroupID, id)
			t.Header.Recovery.IsActive, t.Planner = true, nil
		}
		if stored != nil && isNewer {
			recordConflict(t, stored)
		} else if stored != nil {
			recordConflict(t, group)
		}
	}
}

// demoteWhereForgotten makes the node a joining member where its own record says that it lost its slot or its state. That
// happens if a group was confirmed without the few members that saw a later epoch.
// It returns the groups in which their confirmation must do that.
func demoteWhereForgotten(t *state.Transaction, id cluster.NodeID,
	seenGroups map[cluster.GroupID]*cluster.Group) (deferred []cluster.GroupID) {
	for _, groupID := range slices.Sorted(maps.Keys(seenGroups)) {
		seen, stored := seenGroups[groupID], t.Groups.Get(groupID)
		if stored == nil || stored.Lineage != seen.Lineage {
			continue
		}
		slot, isMember := stored.FindSlot(id)
		member := stored.Members[slot]
		mayHaveStopped := seen.IsHandingOver() && seen.Incoming.Slot == slot && seen.StopEpoch != stored.StopEpoch
		isForgotten := seen.Members[slot] != member || mayHaveStopped
		if !isMember || !isForgotten || seen.Epoch < member.GetStartEpoch() {
			continue
		}
		if !t.Header.IsConfirmed(stored) {
			deferred = append(deferred, groupID)
			continue
		}
		demoted := *stored
		demoted.AdmitMember(cluster.SlotHolder{Node: id, Slot: slot})
		t.PutGroup(demoted)
	}
	return deferred
}
