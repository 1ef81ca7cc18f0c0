package recovery

import (
	"bytes"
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

// ValidateTopology checks what the rest of the controller assumes about its records.
func ValidateTopology(topology *api.Topology) error {
	for id, node := range topology.Nodes {
		hasCapacity := node.CapacityBytes > 0 || node.State == cluster.NodeRemoved
		if node.ID != id || !hasCapacity || state.ValidateLabel("name", node.Name) != nil {
			return api.NewError(api.ErrInvalidArgument, "record of node %d has ID %d, name %.80q and capacity %d",
				id, node.ID, node.Name, node.CapacityBytes)
		}
	}
	for id, group := range topology.Groups {
		if group == nil || group.ID != id {
			return api.NewError(api.ErrInvalidArgument, "record of group %d is absent, or has another ID", id)
		}
		for _, node := range group.GetNodes() {
			if _, isKnown := topology.Nodes[node]; !isKnown {
				return api.NewError(api.ErrInvalidArgument, "group %d names node %d, which has no record", id, node)
			}
		}
	}
	return nil
}

// MergePosition begins a recovery for the first node that shows a lost position on each branch.
func MergePosition(t *state.Transaction, progress api.Progress) (hasBegun bool) {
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
	t.Planner = nil
	t.PutHeader()
	return hasBegun
}

// MergeRevocations leaves one admin key valid, preferably firstAdminKey, which the operator has in the controllers' secrets.
// It reports false if the transaction is full, and must then be repeated.
func MergeRevocations(t *state.Transaction, revocations *api.Revocations, firstAdminKey string) (isMerged bool) {
	for id := range revocations.Keys {
		if t.ByteCount >= state.MaxBatchBytes {
			return false
		}
		if id != firstAdminKey {
			mergeRevokedKey(t, id)
		}
	}
	if revocations.Keys[firstAdminKey] {
		mergeRevokedKey(t, firstAdminKey)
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

func mergeRevokedKey(t *state.Transaction, id string) {
	stored := cmp.Or(t.Keys.Get(id), &state.KeyRecord{Key: api.Key{ID: id}})
	switch {
	case stored.IsRevoked || !security.IsAccessKeyID(id):
	case stored.Admin && !t.HasOtherAdmin(id):
		t.Header.RevivedAdminKey = id
		t.PutHeader()
	default:
		t.RevokeKey(stored)
	}
}

// MergeNodes takes a node's entry from the node itself, or else from the first peer that knows it. A removal is final,
// and any other state is that of the latest decision.
func MergeNodes(t *state.Transaction, sender cluster.NodeID, submission *api.RecordSubmission) {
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

// MergeGateways adds unknown gateways as down, so that the status names them and an admin can remove them. It follows MergeRevocations.
func MergeGateways(t *state.Transaction, gateways map[cluster.GatewayID]cluster.Gateway) {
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

// RemoveSupersededNodes removes each node whose name has a later ID, as when a lost history never heard of it. No command can
// name such a node. Only a finished recovery shows that it is in no group.
func RemoveSupersededNodes(t *state.Transaction) {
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
	case recorded == nil || seen.Serial > recorded.Serial:
		t.Disks.Put(id, seen)
	case seen.Incarnation == recorded.Incarnation && seen.Position > recorded.Position:
		seen.Serial, seen.LostStateSerial = recorded.Serial, recorded.LostStateSerial
		t.Disks.Put(id, seen)
	}
}

// MergeGroups adopts each record that is newer than the state's. It keeps its serial, and so is unconfirmed.
func MergeGroups(t *state.Transaction, topology *api.Topology) {
	for id := range topology.DeletedGroups {
		t.DeleteGroup(id)
	}
	for id, group := range topology.Groups {
		stored := t.Groups.Get(id)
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

// DemoteWhereForgotten makes the node a joining member where its own record says that it lost its slot or its state. That
// happens if a group was confirmed without the few members that saw a later epoch. It reports false if it must wait for a confirmation.
func DemoteWhereForgotten(t *state.Transaction, id cluster.NodeID, seenGroups map[cluster.GroupID]*cluster.Group) bool {
	for _, groupID := range slices.Sorted(maps.Keys(seenGroups)) {
		seen, stored := seenGroups[groupID], t.Groups.Get(groupID)
		if stored == nil {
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
			return false
		}
		demoted := *stored
		demoted.AdmitMember(cluster.SlotHolder{Node: id, Slot: slot})
		t.PutGroup(demoted)
	}
	return true
}

// ReplaceOutdatedCertificate lets the holder of a node's latest disk keep the name. A lost history that had itself
// recovered the name without a public key could not list the state's certificate as replaced.
func ReplaceOutdatedCertificate(t *state.Transaction, peer security.Peer, progress api.Progress) {
	id := cluster.NodeID(peer.ID)
	name, disk := t.Names.Get(state.FormatNameKey(peer.Role, peer.Name)), t.Disks.Get(id)
	hasOtherCertificate := name != nil && name.ID == peer.ID && name.PublicKey != nil && !bytes.Equal(name.PublicKey, peer.PublicKey[:])
	hasLatestDisk := disk != nil && disk.Incarnation == progress.Disks[id].Incarnation
	if hasOtherCertificate && hasLatestDisk && !t.IsReplaced(peer.PublicKey[:]) && !t.Base.IncludesPosition(progress.Position) {
		t.ReplacedKeys.Put(hex.EncodeToString(name.PublicKey), name.PublicKey)
	}
}

// AdoptCertificate binds a name to a certificate that the authority issued in a lost history. It writes nothing after an error.
func AdoptCertificate(t *state.Transaction, peer security.Peer) error {
	key := state.FormatNameKey(peer.Role, peer.Name)
	record := *cmp.Or(t.Names.Get(key), &state.NameRecord{})
	isSameID := record.ID == peer.ID
	if isSameID && bytes.Equal(record.PublicKey, peer.PublicKey[:]) {
		return nil
	}
	hasOtherCertificate := isSameID && record.PublicKey != nil && !t.IsReplaced(record.PublicKey)
	if record.ID > peer.ID || hasOtherCertificate || t.IsReplaced(peer.PublicKey[:]) {
		return state.NewReplacedError(peer.Role, peer.Name)
	}
	for other := range t.Base.ScanJoined(peer.Role) {
		if holder := t.Names.Get(state.FormatNameKey(peer.Role, other)); holder != nil && holder.ID == peer.ID && other != peer.Name {
			return api.NewError(api.ErrPermission, "ID %d of %s belongs to %q; start it with an empty data directory", peer.ID, peer, other)
		}
	}
	if peer.Role == security.RoleGateway && !isSameID && record.ID != 0 {
		// A command finds only the latest gateway of a name, so nothing else could remove the earlier one.
		earlier := cluster.Gateway{ID: cluster.GatewayID(record.ID), Name: peer.Name, IsRemoved: true}
		t.Gateways.Put(earlier.ID, earlier)
	}
	record.ID, record.PublicKey = peer.ID, peer.PublicKey[:]
	t.Names.Put(key, record)
	if peer.Role == security.RoleNode {
		t.Header.LastNodeID = max(t.Header.LastNodeID, cluster.NodeID(peer.ID))
	} else {
		t.Header.LastGatewayID = max(t.Header.LastGatewayID, cluster.GatewayID(peer.ID))
	}
	return nil
}

// NewReceipt records a complete submission.
func NewReceipt(t *state.Transaction, node cluster.NodeID, submission *api.RecordSubmission) state.Receipt {
	progress := submission.Progress
	record := state.Receipt{
		Node: node, RecoverySerial: t.Header.GetRecoverySerial(), IsEmptyDisk: submission.IsEmptyDisk || hasStartedEmpty(t, node, progress),
		Groups: slices.Sorted(maps.Keys(submission.Topology.Groups)), UnseenSerial: progress.Position.ChangeSerial + 1,
	}
	unrecorded := slices.DeleteFunc(slices.Clone(submission.CatalogGroups), func(id cluster.GroupID) bool {
		return submission.Topology.Groups[id] != nil
	})
	// Release 0.1.0 stored a serial, but neither a branch nor records. So its disks cannot name the changes that the state lacks.
	if progress.Position.Branch == 0 {
		progress.UpgradeSerial = progress.Position.ChangeSerial
	}
	if !t.Base.IncludesPosition(api.HistoryPosition{ChangeSerial: progress.UpgradeSerial}) {
		record.UnrecordedGroups = unrecorded
		return record
	}
	record.Groups = append(record.Groups, unrecorded...)
	// A disk that dates from that release has forgotten no later record, and a node's first disk none at all.
	// If the latter has its serial from this state, that serial says nothing about the records of a lost branch.
	hasMissedLostBranch := progress.Disks[node].IsFirstDisk && t.Base.IncludesPosition(progress.Position)
	if progress.UpgradeSerial != 0 || progress.Position.Branch == 0 || hasMissedLostBranch {
		record.UnseenSerial = 0
	}
	return record
}
