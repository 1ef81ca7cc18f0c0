package controllers

import (
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
)

// Data is readable while DataCount nodes that nobody has declared lost have it on their latest disks, mounted or not.
// Only a fault or a declaration may end that. The controllers must not deny, invalidate or erase readable data.

func (s *simulation) isReadable(hasData func(*disk) bool) bool {
	holderCount := 0
	for _, n := range s.nodes {
		if !n.isDeclaredLost && !n.hasOldDisk && n.latest != nil && hasData(n.latest) {
			holderCount++
		}
	}
	return holderCount >= cluster.DataCount
}

func (s *simulation) isNameReadable(allocation api.Allocation) bool {
	return s.isReadable(func(d *disk) bool {
		return d.catalog[allocation.ID].Name == allocation.Name &&
			d.replicas[allocation.ID.Group].version == s.histories[allocation.ID.Group].version
	})
}

// isHistoryReadable is false for a group without allocations.
func (s *simulation) isHistoryReadable(id cluster.GroupID) bool {
	isInUse := slices.ContainsFunc(s.allocations[:], func(allocation api.Allocation) bool { return allocation.ID.Group == id })
	return isInUse && s.isReadable(func(d *disk) bool { return d.replicas[id].version == s.histories[id].version })
}

func (s *simulation) listReadableHistories() []cluster.GroupID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.histories)), func(id cluster.GroupID) bool { return !s.hasVoters(id) })
}

// hasVoters reports whether the latest disks of DataCount nodes vote in a group that is readable.
func (s *simulation) hasVoters(id cluster.GroupID) bool {
	return s.isHistoryReadable(id) && s.countVotingDisks(id) >= cluster.DataCount
}

func (s *simulation) countVotingDisks(id cluster.GroupID) (count int) {
	group := s.histories[id].group
	if stored := s.leader.state.Groups[id]; stored != nil && stored.IsNewerThan(group) {
		group = stored
	}
	for _, member := range group.Members {
		n := s.getNode(member.Node)
		if n.isDeclaredLost || n.hasOldDisk || n.latest == nil {
			continue
		}
		if stored, isStored := n.latest.replicas[id]; (isStored || n.groups[id] != nil) && max(stored.admissionEpoch, 1) >= member.JoinEpoch {
			count++
		}
	}
	return count
}

func (s *simulation) checkHistoriesStayReadable(ids []cluster.GroupID, cause string) {
	for _, id := range ids {
		if count := s.countVotingDisks(id); count < cluster.DataCount {
			s.reportViolation("%s has left group %d with %d voting disks", cause, id, count)
		}
	}
}

// checkNames follows every request.
func (s *simulation) checkNames() {
	for _, allocation := range s.allocations {
		if allocation.Name == "" {
			continue
		}
		record, err := recovery.LookUpName(s.leader.state, allocation.Name)
		switch {
		case err != nil || (record != nil && record.ID == allocation.ID) || !s.isNameReadable(allocation):
		case record == nil:
			s.reportViolation("name %s of the readable allocation %v is denied", allocation.Name, allocation.ID)
		case s.countCallingVoters(record.ID.Group) >= cluster.DataCount:
			s.reportViolation("name %s resolves to %v, expected %v", allocation.Name, record.ID, allocation.ID)
		}
	}
}

// countCallingVoters counts the voters that have their map from the present leader.
func (s *simulation) countCallingVoters(id cluster.GroupID) int {
	current := s.leader.state
	return len(slices.DeleteFunc(s.listVoters(current.Groups[id]), func(n *node) bool { return n.position.Branch != current.Header.Branch }))
}

func (s *simulation) checkRead(group *cluster.Group, voters []*node) {
	if len(voters) < cluster.DataCount || !s.isHistoryReadable(group.ID) {
		return
	}
	expected, version := s.histories[group.ID], findHighestVersion(group.ID, voters)
	if version != expected.version || group.Lineage != expected.group.Lineage {
		s.reportViolation("nodes %v answer version %d in %+v, expected %d of %+v", listIDs(voters), version, group, expected.version,
			expected.group)
	}
}

func (s *simulation) checkErasure(n *node, id cluster.GroupID, verdict *api.GroupVerdict) {
	expected := s.histories[id]
	if !s.isHistoryReadable(id) || n.mounted.replicas[id].version != expected.version {
		return
	}
	if verdict.Group == nil || verdict.Group.Lineage != expected.group.Lineage {
		s.reportViolation("node %d may erase the readable group %d as deleted", n.id, id)
	}
	// A later holder of the node's slot has started after the write.
	if slot, isMember := expected.group.FindSlot(n.id); isMember && verdict.Group.Members[slot].GetStartEpoch() <= expected.group.Epoch {
		s.reportViolation("node %d may erase by the outdated record %+v, expected %+v", n.id, verdict.Group, expected.group)
	}
}

// checkConvergence ends the faults. The admin declares only those nodes lost whose disks are destroyed or old, and only after a wait.
func (s *simulation) checkConvergence() {
	s.recordEvent("end of the faults")
	for _, n := range s.nodes {
		n.mountLatestDisk()
	}
	for range 3 {
		s.runAllNodes()
		for _, n := range s.nodes {
			if !n.isRegistered && (n.latest == nil || n.hasOldDisk || n.isDeclaredLost) {
				n.declareLost()
			}
		}
	}
	s.runAllNodes()
	// With fewer nodes nothing is readable, and a recovery rightly suspects that there are others.
	hasEnoughNodes := s.isReadable(func(*disk) bool { return true })
	if hasEnoughNodes && !recovery.AssumeAbsence.IsPermitted(s.leader.state) {
		s.reportViolation("the wait does not end: %v", recovery.ListFindings(s.leader.state, s.now))
	}
	for _, allocation := range s.allocations {
		if allocation.Name != "" && s.isNameReadable(allocation) {
			record, err := recovery.LookUpName(s.leader.state, allocation.Name)
			if err != nil || record == nil || record.ID != allocation.ID {
				s.reportViolation("name %s resolves to %v with error %v, expected %v", allocation.Name, record, err, allocation.ID)
			}
			group := s.leader.state.Groups[allocation.ID.Group]
			s.checkRead(group, s.listVoters(group))
		}
	}
}
