package recovery

import (
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// A recovery ends without the nodes that are down, and those may have groups or memberships that the recovered state lacks.

// The findings about data that the state lacks.
const (
	// FindingUnreportedNode names a node that has been down since a recovery began.
	FindingUnreportedNode   api.FindingKind = "unheard_node"
	FindingConflictingGroup api.FindingKind = "conflicting_group"
)

// IsUnreportedSinceRecovery reports whether a known node has neither submitted its records nor registered since the last recovery began.
func IsUnreportedSinceRecovery(s *state.State, id cluster.NodeID) bool {
	recoverySerial, disk := s.Header.GetRecoverySerial(), s.Disks[id]
	hasRegistered := disk != nil && disk.Serial >= recoverySerial
	isKnown := s.Nodes[id] != nil && s.RemovedNodes[id] == nil
	return recoverySerial != 0 && isKnown && !hasRegistered && !IsHeard(s, id)
}

// listSlotHolders returns the members, the former members and the incoming node.
func listSlotHolders(group *cluster.Group) []cluster.SlotHolder {
	holders := slices.Clone(group.Former)
	for slot, member := range group.Members {
		holders = append(holders, cluster.SlotHolder{Node: member.Node, Slot: cluster.Slot(slot)})
	}
	if group.Incoming.Node != 0 {
		holders = append(holders, group.Incoming)
	}
	return holders
}

// HasConflict reports whether the node keeps data of a group by a record that a forced recovery did not know.
func HasConflict(s *state.State, name string) bool {
	for _, group := range s.Groups {
		if slices.Contains(group.ConflictingNodes, name) {
			return true
		}
	}
	return false
}

// recordConflict adds the slot holders that the stored record lacks, if it was forced without knowledge of the superseded one.
func recordConflict(t *state.Transaction, superseded *cluster.Group) {
	group := *t.Groups.Get(superseded.ID)
	isUnreported := superseded.Epoch > group.Forced.Epoch && superseded.Serial < group.Forced.Serial
	if !isUnreported {
		return
	}
	for _, holder := range listSlotHolders(superseded) {
		name := t.Nodes.Get(holder.Node).Name
		if !slices.Contains(listSlotHolders(&group), holder) && !slices.Contains(group.ConflictingNodes, name) {
			group.ConflictingNodes = append(slices.Clip(group.ConflictingNodes), name)
			// A new serial would confirm the record.
			t.Groups.PutUnchanged(group.ID, group)
		}
	}
}

func listUnreportedNodeFindings(s *state.State) (findings []api.Finding) {
	for id, node := range s.Nodes {
		if !s.Header.IsRecovering() && !node.Up && IsUnreportedSinceRecovery(s, id) {
			findings = append(findings, api.Finding{
				Kind: FindingUnreportedNode, Severity: api.HealthDegraded, Subject: "node " + node.Name,
				Description: "has not been heard since the controllers' recovery, so allocations may be missing until it returns",
				NextStep:    "start it, or run `ostraka nodes remove --force " + node.Name + "` if it is lost for good",
			})
		}
	}
	return findings
}

func listConflictingGroupFindings(s *state.State) (findings []api.Finding) {
	for id, group := range s.Groups {
		if len(group.ConflictingNodes) > 0 {
			findings = append(findings, api.Finding{
				Kind: FindingConflictingGroup, Severity: api.HealthDegraded, Subject: fmt.Sprint("group ", id),
				Description: "a forced recovery confirmed outdated members, so later writes may be missing; the group's data is kept on " +
					api.FormatNames(group.ConflictingNodes),
				NextStep: fmt.Sprintf("keep those nodes; only if the group's files are complete or dispensable, "+
					"erase that data with `ostraka cluster discard-group %d --force`", id),
			})
		}
	}
	return findings
}
