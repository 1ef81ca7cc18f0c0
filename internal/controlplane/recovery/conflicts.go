package recovery

import (
	"fmt"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// A node is in conflict with a group if it holds a slot by a record from which the stored one does not descend: that of another
// lineage, or one that a forced recovery of an earlier release overrode. It keeps its data until an admin discards that.

// FindingConflictingGroup names such nodes.
const FindingConflictingGroup api.FindingKind = "conflicting_group"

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

// HasConflict reports whether the node keeps data of a group by a record that conflicts with the stored one.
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

func listConflictingGroupFindings(s *state.State) (findings []api.Finding) {
	for id, group := range s.Groups {
		if len(group.ConflictingNodes) > 0 {
			findings = append(findings, api.Finding{
				Kind: FindingConflictingGroup, Severity: api.HealthDegraded, Subject: fmt.Sprint("group ", id),
				Description: "another history of the controllers gave it other members, so writes may be missing; that data is kept on " +
					api.FormatNames(group.ConflictingNodes),
				NextStep: fmt.Sprintf("keep those nodes; only if the group's files are complete or dispensable, "+
					"erase that data with `ostraka cluster discard-group %d %s --force`", id, strings.Join(group.ConflictingNodes, " ")),
			})
		}
	}
	return findings
}

// recordOtherLineage adds the sender to the conflicting nodes of stored, if it holds a slot in another group with that ID.
func recordOtherLineage(t *state.Transaction, stored, other *cluster.Group, sender cluster.NodeID) {
	if !slices.Contains(other.GetNodes(), sender) {
		return
	}
	if name := t.Nodes.Get(sender).Name; !slices.Contains(stored.ConflictingNodes, name) {
		group := *stored
		group.ConflictingNodes = append(slices.Clip(group.ConflictingNodes), name)
		t.Groups.PutUnchanged(group.ID, group)
		t.Planner = nil
	}
}
