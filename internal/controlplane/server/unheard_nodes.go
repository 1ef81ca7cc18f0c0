package server

import (
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// A recovery ends without the nodes that are down, and those may have groups or memberships that the recovered state lacks.

const (
	findingUnheardNode      api.FindingKind = "unheard_node"
	findingConflictingGroup api.FindingKind = "conflicting_group"
)

// isUnheardSinceRecovery reports whether a known node has neither submitted its records nor registered since the last recovery began.
func (s *state) isUnheardSinceRecovery(id cluster.NodeID) bool {
	recoverySerial, disk := s.header.getRecoverySerial(), s.disks[id]
	hasRegistered := disk != nil && disk.Serial >= recoverySerial
	isKnown := s.nodes[id] != nil && s.removedNodes[id] == nil
	return recoverySerial != 0 && isKnown && !hasRegistered && !s.isHeard(id)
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

// hasConflict reports whether the node keeps data of a group by a record that a forced recovery did not know.
func (s *state) hasConflict(name string) bool {
	for _, group := range s.groups {
		if slices.Contains(group.ConflictingNodes, name) {
			return true
		}
	}
	return false
}

// recordConflict adds the slot holders that the stored record lacks, if it was forced without knowledge of the superseded one.
func (t *transaction) recordConflict(superseded *cluster.Group) {
	group := *t.groups.get(superseded.ID)
	isUnheard := superseded.Epoch > group.Forced.Epoch && superseded.Serial < group.Forced.Serial
	if !isUnheard {
		return
	}
	for _, holder := range listSlotHolders(superseded) {
		name := t.nodes.get(holder.Node).Name
		if !slices.Contains(listSlotHolders(&group), holder) && !slices.Contains(group.ConflictingNodes, name) {
			group.ConflictingNodes = append(slices.Clip(group.ConflictingNodes), name)
			// A new serial would confirm the record.
			t.groups.putUnchanged(group.ID, group)
		}
	}
}

func (s *state) listUnheardNodeFindings() (findings []api.Finding) {
	for id, node := range s.nodes {
		if !s.header.isRecovering() && !node.Up && s.isUnheardSinceRecovery(id) {
			findings = append(findings, api.Finding{
				Kind: findingUnheardNode, Severity: api.HealthDegraded, Subject: "node " + node.Name,
				Description: "has not been heard since the controllers' recovery, so allocations may be missing until it returns",
				NextStep:    "start it, or run `ostraka nodes remove --force " + node.Name + "` if it is lost for good",
			})
		}
	}
	return findings
}

func (s *state) listConflictingGroupFindings() (findings []api.Finding) {
	for id, group := range s.groups {
		if len(group.ConflictingNodes) > 0 {
			findings = append(findings, api.Finding{
				Kind: findingConflictingGroup, Severity: api.HealthDegraded, Subject: fmt.Sprint("group ", id),
				Description: "a forced recovery confirmed outdated members, so later writes may be missing; the group's data is kept on " +
					formatNames(group.ConflictingNodes),
				NextStep: fmt.Sprintf("keep those nodes; only if the group's files are complete or dispensable, "+
					"erase that data with `ostraka cluster discard-group %d --force`", id),
			})
		}
	}
	return findings
}
