package recovery

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// A node is heard once it has submitted the records of its latest disk, and lost once an admin has said so by name.
// Every other node is unreported, however long it has been down, and also if it runs on another disk.

const (
	// MaxUnreportedNodes cannot serve a read by themselves. So a heard node knows of everything that is still readable, however many
	// of the other disks are lost or old.
	MaxUnreportedNodes = cluster.DataCount - 1
	// maxIDLeap leaves 32 bits room for over 1,000 leaps.
	maxIDLeap = 2_000_000
)

func isExpected(s *state.State, id cluster.NodeID) bool {
	return s.Nodes[id] != nil && s.RemovedNodes[id] == nil
}

func countExpectedNodes(s *state.State) int {
	return len(s.Nodes) - len(s.RemovedNodes) + countUnlistedNodes(s)
}

// countUnlistedNodes counts the nodes of which a recovery knows only the number, because they share no group with a heard one.
func countUnlistedNodes(s *state.State) int {
	progress := s.Header.Recovery
	if !progress.IsActive || progress.NodeCount == 0 {
		return 0
	}
	// The nodes that have shown the lost changes may have old disks, and know of few others.
	minNodeCount := cluster.DataCount + len(s.RemovedNodes) - s.Header.LostNodes.RemovedCount
	return max(max(progress.NodeCount, minNodeCount)-len(s.Nodes)-countLostUnlistedNodes(s), 0)
}

// countLostUnlistedNodes omits a name that the state has learned since, because that node counts by its own record.
func countLostUnlistedNodes(s *state.State) (count int) {
	for _, name := range s.Header.LostNodes.UnlistedNames {
		if s.Names[state.FormatNameKey(security.RoleNode, name)] == nil {
			count++
		}
	}
	return count
}

func countLostNodes(s *state.State) int {
	return s.Header.LostNodes.RemovedCount + countLostUnlistedNodes(s)
}

// isLatestDisk reports whether the state knows of no disk that the node has registered after that of diskID.
func isLatestDisk(s *state.State, id cluster.NodeID, diskID uint64) bool {
	return s.Disks[id] == nil || s.Disks[id].DiskID == diskID
}

// isHeard reports whether the node has given the last recovery records that could name a lost change.
func isHeard(s *state.State, id cluster.NodeID) bool {
	receipt := s.GetReceipt(id)
	return receipt != nil && !receipt.IsEmptyDisk && isLatestDisk(s, id, receipt.DiskID)
}

func countHeardNodes(s *state.State) (heardCount int) {
	for id := range s.Receipts {
		if isHeard(s, id) && s.RemovedNodes[id] == nil {
			heardCount++
		}
	}
	return heardCount
}

// hasRecoveryQuorum reports whether a heard node knows of each write that can still be read.
func hasRecoveryQuorum(s *state.State) bool {
	limit := MaxUnreportedNodes
	// Only the members store the record of a group. A write quorum of them did, and some of those may have forgotten it.
	if countGroups(s) < s.Header.Recovery.GroupCount {
		limit = cluster.WriteQuorum - maxForgetfulRecorders - 1
	}
	return countExpectedNodes(s)-countHeardNodes(s) <= limit
}

// countGroups includes the deleted groups, so that it never falls within one history.
func countGroups(s *state.State) int { return len(s.Groups) + len(s.DeletedGroups) }

// IsUnreportedSinceRecovery reports whether a known node has neither been heard nor registered since the last recovery began.
func IsUnreportedSinceRecovery(s *state.State, id cluster.NodeID) bool {
	recoverySerial, disk := s.Header.GetRecoverySerial(), s.Disks[id]
	hasRegistered := disk != nil && disk.Serial >= recoverySerial
	return recoverySerial != 0 && isExpected(s, id) && !hasRegistered && !isHeard(s, id)
}

// listUnreportedNodes returns the names of the nodes for which IsUnreportedSinceRecovery is true.
func listUnreportedNodes(s *state.State) (names []string) {
	for id, node := range s.Nodes {
		if IsUnreportedSinceRecovery(s, id) {
			names = append(names, node.Name)
		}
	}
	return names
}

// RecordLostNode precedes the removal of a listed node. It does nothing if the state waits for no node.
func RecordLostNode(t *state.Transaction) {
	if AssumeAbsence.CheckTransaction(t) != nil {
		skipIDsOfLostNodes(t)
		t.Header.LostNodes.RemovedCount++
	}
}

// RecordLostUnlistedNode makes a recovery wait for one node fewer among those whose names it does not know.
func RecordLostUnlistedNode(t *state.Transaction, name string) error {
	lost := &t.Header.LostNodes
	switch {
	case t.Names.Get(state.FormatNameKey(security.RoleNode, name)) != nil:
		return api.NewError(api.ErrInvalidArgument, "the controllers know node %q; remove it without --unlisted", name)
	case slices.Contains(lost.UnlistedNames, name):
		return nil
	case countUnlistedNodes(t.Base) == 0:
		return api.NewError(api.ErrInvalidArgument, "the controllers wait for no unlisted node")
	}
	if err := state.ValidateLabel("name", name); err != nil {
		return err
	}
	skipIDsOfLostNodes(t)
	lost.UnlistedNames = append(slices.Clip(lost.UnlistedNames), name)
	t.PutHeader()
	return nil
}

// skipIDsOfLostNodes leaps once for all nodes that are lost together. They may have been the only ones to know of some IDs,
// also of those from another recovery of the same state.
func skipIDsOfLostNodes(t *state.Transaction) {
	h := &t.Header
	if h.LostNodes.RemovedCount+len(h.LostNodes.UnlistedNames) > 0 || precedesFirstGroup(t.Base) {
		return
	}
	gap := RestoredIDGap + t.Random.Uint32N(maxIDLeap)
	h.LastNodeID += cluster.NodeID(gap)
	h.LastGatewayID += cluster.GatewayID(gap)
	h.LastGroupID += cluster.GroupID(gap)
}

// endWait drops what only counts while the state is not current.
func endWait(h *state.Header) {
	if !h.Recovery.IsActive && !h.IsIncomplete {
		h.ProvisionalProofs, h.LostNodes = nil, state.LostNodes{}
	}
}
