package recovery

import (
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// CheckPosition keeps a map from a node whose records the state needs. With an earlier
// map, it could erase groups that it has joined, vote in groups that it has left, and honour revoked keys.
func CheckPosition(s *state.State, call Call, position api.HistoryPosition) error {
	if awaitsReceipt(s, call) || !s.IncludesPosition(position) {
		return api.NewError(api.ErrRecordsRequired, "the controllers may lack changes that node %d has seen", call.Node)
	}
	return nil
}

// awaitsReceipt also covers a node that was paused or cut off until the recovery had ended, and one that returns to its own disk.
func awaitsReceipt(s *state.State, call Call) bool {
	receipt := s.GetReceipt(call.Node)
	isNewDisk := receipt == nil || (call.DiskID != nil && *call.DiskID != receipt.DiskID && !isHeard(s, call.Node))
	return isNewDisk && (s.Header.Recovery.IsActive || IsUnreportedSinceRecovery(s, call.Node))
}

// NeedsMerge is false for a node that only verifies the state, and so has nothing to add but its catalog.
func NeedsMerge(s *state.State, id cluster.NodeID, submission *api.RecordSubmission) bool {
	return s.Header.Recovery.IsActive || CheckPosition(s, DescribeSubmission(id, submission), submission.Progress.Position) != nil
}

// MergeTopology adds the nodes and groups of a submission, and reports whether that has begun a recovery.
// Each part only moves forward, so the order of the nodes does not matter.
func MergeTopology(t *state.Transaction, from security.Peer, submission *api.RecordSubmission, controllerCount int) (bool, error) {
	previousOrigin := t.Header.Origin
	if err := mergeOrigin(t, from, submission, controllerCount); err != nil {
		return false, err
	}
	hasBegun := mergePosition(t, submission.Progress)
	if isSameOrigin := t.Header.Origin == previousOrigin; !isSameOrigin || (hasBegun && precedesFirstNode(t)) {
		markProvisionalKeys(t, isSameOrigin)
	}
	mergeNodes(t, cluster.NodeID(from.ID), submission)
	MergeGroups(t, cluster.NodeID(from.ID), &submission.Topology)
	return hasBegun, nil
}

// CompleteSubmission counts the node as heard. Its topology, its revocations and its catalog must have been merged.
func CompleteSubmission(t *state.Transaction, from security.Peer, submission *api.RecordSubmission) {
	id := cluster.NodeID(from.ID)
	judgeProvisionalKeys(t, submission)
	mergeGateways(t, submission.Topology.Gateways)
	replaceOutdatedCertificate(t, from, submission.Progress)
	receipt := newReceipt(t, id, submission)
	receipt.DemotedGroups = demoteWhereForgotten(t, id, submission.Topology.Groups)
	// A later start on another disk does not withdraw what the latest one has submitted.
	isOtherDisk := isHeard(t.Base, id) && !hasBegunRecovery(t.Base, &t.Header) && !isLatestDisk(t.Base, id, submission.DiskID)
	if AdoptCertificate(t, from) == nil && !isOtherDisk {
		t.Receipts.Put(id, receipt)
		removeSupersededNodes(t)
	}
}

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

// newReceipt records a complete submission.
func newReceipt(t *state.Transaction, node cluster.NodeID, submission *api.RecordSubmission) state.Receipt {
	progress := submission.Progress
	record := state.Receipt{
		Node: node, RecoverySerial: t.Header.GetRecoverySerial(), IsEmptyDisk: submission.IsEmptyDisk || hasStartedEmpty(t, node, progress),
		Groups: slices.Sorted(maps.Keys(submission.Topology.Groups)), UnseenSerial: progress.Position.ChangeSerial + 1, DiskID: submission.DiskID,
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
