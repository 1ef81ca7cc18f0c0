package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/hex"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// mergeWitness adds what a node has seen to the state. Each part only moves forward, so the order of the nodes does not matter.
func (c *controller) mergeWitness(ctx context.Context, from caller, submission *api.WitnessSubmission) (*api.MapDelta, error) {
	if err := validateTopology(&submission.Topology); err != nil {
		return nil, err
	}
	if err := checkStoredVersion(max(submission.Progress.ClusterVersion, wire.MinVersion)); err != nil {
		return nil, err
	}
	// A node that only verifies the state has nothing to add but its catalog.
	isIncluded := readState(c.mirror, func(s *state) bool {
		return !s.header.Recovery.IsActive && s.includesPosition(submission.Progress.Position)
	})
	if !isIncluded {
		if err := c.storeWitness(ctx, from, submission); err != nil {
			return nil, err
		}
	}
	if !submission.IsComplete {
		digests := readState(c.mirror, func(s *state) map[cluster.GroupID]uint64 { return s.listCatalogDigests(cluster.NodeID(from.ID)) })
		return &api.MapDelta{ForNode: &api.NodeDelta{CatalogDigests: digests}}, nil
	}
	delta, err := c.buildRecoveredMap(from, submission)
	if err != nil {
		return nil, err
	}
	added := evidencePosition | evidenceRecords
	if submission.IsEmptyDisk {
		added = evidenceEmptyDisk
	}
	_, err = c.addVerifier(ctx, cluster.NodeID(from.ID), added)
	return delta, err
}

// storeWitness takes as many transactions as the revocations need.
func (c *controller) storeWitness(ctx context.Context, from caller, submission *api.WitnessSubmission) error {
	id, isMerged, isWaiting := cluster.NodeID(from.ID), false, false
	for !isMerged {
		hasBegun := false
		err := c.writer.write(ctx, func(t *transaction) error {
			if err := t.mergeOrigin(from, submission, len(c.peers.config.Peers)); err != nil {
				return err
			}
			hasBegun = t.mergePosition(submission.Progress)
			t.mergeNodes(id, submission)
			t.mergeGroups(&submission.Topology)
			isMerged = t.mergeRevocations(&submission.Revocations, c.secrets.AdminKey.ID)
			if !isMerged || !submission.IsComplete {
				return nil
			}
			t.mergeGateways(submission.Topology.Gateways)
			t.replaceOutdatedCertificate(from.Peer, submission.Progress)
			isWaiting = !t.demoteWhereForgotten(id, submission.Topology.Groups)
			if !isWaiting && t.adoptCertificate(from.Peer) == nil {
				t.witnesses.put(id, t.newWitnessRecord(id, submission))
				t.removeSupersededNodes()
			}
			return nil
		})
		if err != nil {
			return err
		}
		if hasBegun {
			c.logger.Warn("the controllers lack changes that a node has seen, and recover their state from the nodes", "node", from.Name)
		}
	}
	if isWaiting {
		return errRecovering
	}
	c.recoveryTimer.restart()
	return nil
}

// buildRecoveredMap refuses a process that the merged records show to be superseded.
func (c *controller) buildRecoveredMap(from caller, submission *api.WitnessSubmission) (*api.MapDelta, error) {
	c.mirror.mutex.RLock()
	defer c.mirror.mutex.RUnlock()
	s := c.mirror.state
	if s.removedNodes[cluster.NodeID(from.ID)] != nil {
		return nil, newRemovedError(from.Role, from.Name)
	}
	if err := newTransaction(s, nil).adoptCertificate(from.Peer); err != nil {
		return nil, err
	}
	if running := submission.Running; running != nil {
		if err := checkIncarnation(from, s.disks[cluster.NodeID(from.ID)], running.Incarnation); err != nil {
			return nil, err
		}
	}
	request := api.MapRequest{NeedsFullMap: true}
	request.SetPosition(submission.Progress.Position)
	delta := s.buildDelta(from, &request)
	s.addNodeDelta(delta, from)
	return delta, nil
}

// validateTopology checks what the rest of the controller assumes about its records.
func validateTopology(topology *api.Topology) error {
	for id, node := range topology.Nodes {
		hasCapacity := node.CapacityBytes > 0 || node.State == cluster.NodeRemoved
		if node.ID != id || !hasCapacity || validateLabel("name", node.Name) != nil {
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

// mergePosition begins a recovery for the first node that shows a lost position on each branch.
func (t *transaction) mergePosition(progress api.Progress) (hasBegun bool) {
	t.raiseClusterVersion(progress.ClusterVersion)
	position := progress.Position
	if t.base.includesPosition(position) {
		return false
	}
	// The writer has started its own branch by now, so this one is closed or unknown.
	branch := *cmp.Or(t.branches.get(position.Branch), &branchRecord{})
	// The serial may have leapt within the lost branch. Its later records would then count as confirmed.
	hasBegun = !branch.IsTruncated || position.ChangeSerial >= t.header.getRecoverySerial()
	if hasBegun {
		branch.IsTruncated = true
		t.branches.put(position.Branch, branch)
		t.beginRecovery(position.ChangeSerial)
	}
	t.header.skipIDs(progress.Counters)
	t.header.Recovery.NodeCount = max(t.header.Recovery.NodeCount, progress.Counters.NodeCount, 1)
	t.planner = nil
	t.putHeader()
	return hasBegun
}

// mergeRevocations leaves one admin key valid, preferably firstAdminKey, which the operator has in the controllers' secrets.
// It reports false if the transaction is full, and must then be repeated.
func (t *transaction) mergeRevocations(revocations *api.Revocations, firstAdminKey string) (isMerged bool) {
	for id := range revocations.Keys {
		if t.byteCount >= maxBatchBytes {
			return false
		}
		if id != firstAdminKey {
			t.mergeRevokedKey(id)
		}
	}
	if revocations.Keys[firstAdminKey] {
		t.mergeRevokedKey(firstAdminKey)
	}
	for id, count := range revocations.ReductionCounts {
		if t.byteCount >= maxBatchBytes {
			return false
		}
		t.mergeReductionCount(id, count)
	}
	for id, name := range revocations.Gateways {
		if !isGatewayRemoved(t.gateways.get(id)) {
			t.gateways.put(id, cluster.Gateway{ID: id, Name: name, IsRemoved: true})
		}
	}
	for encoded := range revocations.Certificates {
		key, err := base64.StdEncoding.DecodeString(encoded)
		if err == nil && !t.isReplaced(key) {
			t.replacedKeys.put(hex.EncodeToString(key), key)
		}
	}
	return true
}

func (t *transaction) mergeRevokedKey(id string) {
	stored := cmp.Or(t.keys.get(id), &keyRecord{Key: api.Key{ID: id}})
	switch {
	case stored.IsRevoked || !security.IsAccessKeyID(id):
	case stored.Admin && !t.hasOtherAdmin(id):
		t.header.RevivedAdminKey = id
		t.putHeader()
	default:
		t.revokeKey(stored)
	}
}

func (t *transaction) isReplaced(publicKey []byte) bool {
	return t.base.replacedKeys[string(publicKey)] || t.replacedKeys.get(hex.EncodeToString(publicKey)) != nil
}

// mergeNodes takes a node's entry from the node itself, or else from the first peer that knows it. A removal is final,
// and any other state is that of the latest decision.
func (t *transaction) mergeNodes(sender cluster.NodeID, submission *api.WitnessSubmission) {
	isSenderAhead := !t.base.includesPosition(submission.Progress.Position)
	for id, node := range submission.Topology.Nodes {
		stored := t.nodes.get(id)
		isOwnEntry := id == sender && isSenderAhead && t.header.Recovery.IsActive
		node.Up = id == sender && submission.Running != nil
		switch {
		case stored == nil || (node.State == cluster.NodeRemoved && !t.isRemoved(id)):
			t.putNode(node)
		case t.isRemoved(id):
		case isOwnEntry:
			if stored.StateSerial > node.StateSerial {
				node.State, node.StateSerial = stored.State, stored.StateSerial
			}
			t.putNode(node)
		case node.StateSerial > stored.StateSerial:
			decided := *stored
			decided.State, decided.StateSerial = node.State, node.StateSerial
			t.putNode(decided)
		}
		// A name gets a higher ID when it joins after its removal.
		key := formatNameKey(security.RoleNode, node.Name)
		if name := cmp.Or(t.names.get(key), &nameRecord{}); name.ID < uint32(id) {
			t.names.put(key, nameRecord{ID: uint32(id), ReplacedKeys: name.ReplacedKeys})
		}
	}
	for id, disk := range submission.Progress.Disks {
		if isSenderAhead {
			t.judgeProvisionalProof(id, disk)
		}
		t.mergeDisk(id, disk)
	}
	if submission.Running != nil {
		t.mergeDisk(sender, *submission.Running)
	}
}

// mergeGateways adds unknown gateways as down, so that the status names them and an admin can remove them. It follows mergeRevocations.
func (t *transaction) mergeGateways(gateways map[cluster.GatewayID]cluster.Gateway) {
	for id, gateway := range gateways {
		key := formatNameKey(security.RoleGateway, gateway.Name)
		name := *cmp.Or(t.names.get(key), &nameRecord{ID: uint32(id)})
		if name.ID < uint32(id) && t.isRevoked(security.RoleGateway, name.ID) {
			name.ID, name.PublicKey = uint32(id), nil
		}
		if t.gateways.get(id) != nil || name.ID != uint32(id) || validateLabel("name", gateway.Name) != nil {
			continue
		}
		gateway.ID, gateway.Up = id, false
		t.gateways.put(id, gateway)
		t.names.put(key, name)
	}
}

// removeSupersededNodes removes each node whose name has a later ID, as when a lost history never heard of it. No command can
// name such a node. Only a finished recovery shows that it is in no group.
func (t *transaction) removeSupersededNodes() {
	if t.header.Recovery.IsActive {
		return
	}
	for _, node := range t.base.nodes {
		name := t.names.get(formatNameKey(security.RoleNode, node.Name))
		isSuperseded := name != nil && name.ID > uint32(node.ID)
		if isSuperseded && !t.isRemoved(node.ID) && len(t.base.groupsByNode[node.ID]) == 0 {
			removed := *node
			removed.State, removed.Up = cluster.NodeRemoved, false
			t.putNode(removed)
		}
	}
}

// mergeDisk keeps the latest state that anyone has seen the node's disk in. Every earlier image of that disk then fails its proof.
func (t *transaction) mergeDisk(id cluster.NodeID, seen api.DiskPosition) {
	recorded := t.disks.get(id)
	switch {
	case t.nodes.get(id) == nil:
	case recorded == nil || seen.Serial > recorded.Serial:
		t.disks.put(id, seen)
	case seen.Incarnation == recorded.Incarnation && seen.Position > recorded.Position:
		seen.Serial, seen.LostStateSerial = recorded.Serial, recorded.LostStateSerial
		t.disks.put(id, seen)
	}
}

// mergeGroups adopts each record that is newer than the state's. It keeps its serial, and so is unconfirmed.
func (t *transaction) mergeGroups(topology *api.Topology) {
	for id := range topology.DeletedGroups {
		t.deleteGroup(id)
	}
	for id, group := range topology.Groups {
		stored := t.groups.get(id)
		isNewer := stored == nil || group.IsNewerThan(stored)
		if isNewer && t.deletedGroups.get(id) == nil {
			adopted := *group
			if stored != nil {
				// The newer record may predate the conflict, whose nodes do not submit their records again.
				names := slices.Concat(group.ConflictingNodes, stored.ConflictingNodes)
				adopted.ConflictingNodes = slices.Compact(slices.Sorted(slices.Values(names)))
			}
			t.groups.putUnchanged(id, adopted)
			t.header.LastGroupID = max(t.header.LastGroupID, id)
			t.header.Recovery.IsActive, t.planner = true, nil
		}
		if stored != nil && isNewer {
			t.recordConflict(stored)
		} else if stored != nil {
			t.recordConflict(group)
		}
	}
}

// demoteWhereForgotten makes the node a joining member where its own record says that it lost its slot or its state. That
// happens if a group was confirmed without the few members that saw a later epoch. It reports false if it must wait for a confirmation.
func (t *transaction) demoteWhereForgotten(id cluster.NodeID, seenGroups map[cluster.GroupID]*cluster.Group) bool {
	for _, groupID := range slices.Sorted(maps.Keys(seenGroups)) {
		seen, stored := seenGroups[groupID], t.groups.get(groupID)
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
		if !t.header.isConfirmed(stored) {
			return false
		}
		demoted := *stored
		demoted.AdmitMember(cluster.SlotHolder{Node: id, Slot: slot})
		t.putGroup(demoted)
	}
	return true
}

// replaceOutdatedCertificate lets the holder of a node's latest disk keep the name. A lost history that had itself
// recovered the name without a public key could not list the state's certificate as replaced.
func (t *transaction) replaceOutdatedCertificate(peer security.Peer, progress api.Progress) {
	id := cluster.NodeID(peer.ID)
	name, disk := t.names.get(formatNameKey(peer.Role, peer.Name)), t.disks.get(id)
	hasOtherCertificate := name != nil && name.ID == peer.ID && name.PublicKey != nil && !bytes.Equal(name.PublicKey, peer.PublicKey[:])
	hasLatestDisk := disk != nil && disk.Incarnation == progress.Disks[id].Incarnation
	if hasOtherCertificate && hasLatestDisk && !t.isReplaced(peer.PublicKey[:]) && !t.base.includesPosition(progress.Position) {
		t.replacedKeys.put(hex.EncodeToString(name.PublicKey), name.PublicKey)
	}
}

// adoptCertificate binds a name to a certificate that the authority issued in a lost history. It writes nothing after an error.
func (t *transaction) adoptCertificate(peer security.Peer) error {
	key := formatNameKey(peer.Role, peer.Name)
	record := *cmp.Or(t.names.get(key), &nameRecord{})
	isSameID := record.ID == peer.ID
	if isSameID && bytes.Equal(record.PublicKey, peer.PublicKey[:]) {
		return nil
	}
	hasOtherCertificate := isSameID && record.PublicKey != nil && !t.isReplaced(record.PublicKey)
	if record.ID > peer.ID || hasOtherCertificate || t.isReplaced(peer.PublicKey[:]) {
		return newReplacedError(peer.Role, peer.Name)
	}
	for other := range t.base.scanJoined(peer.Role) {
		if holder := t.names.get(formatNameKey(peer.Role, other)); holder != nil && holder.ID == peer.ID && other != peer.Name {
			return api.NewError(api.ErrPermission, "ID %d of %s belongs to %q; start it with an empty data directory", peer.ID, peer, other)
		}
	}
	if peer.Role == security.RoleGateway && !isSameID && record.ID != 0 {
		// A command finds only the latest gateway of a name, so nothing else could remove the earlier one.
		earlier := cluster.Gateway{ID: cluster.GatewayID(record.ID), Name: peer.Name, IsRemoved: true}
		t.gateways.put(earlier.ID, earlier)
	}
	record.ID, record.PublicKey = peer.ID, peer.PublicKey[:]
	t.names.put(key, record)
	if peer.Role == security.RoleNode {
		t.header.LastNodeID = max(t.header.LastNodeID, cluster.NodeID(peer.ID))
	} else {
		t.header.LastGatewayID = max(t.header.LastGatewayID, cluster.GatewayID(peer.ID))
	}
	return nil
}
