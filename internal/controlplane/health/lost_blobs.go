package health

import (
	"context"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// attributeLostBlobs replaces, in the reports of a finished round, the lost blobs of data allocations by the files of their owners.
// It asks one member of each owner. If that does not answer, or finds no file, the blobs stay.
func (m *Monitor) attributeLostBlobs(ctx context.Context, answers *Round) {
	owners := map[cluster.AllocationID]cluster.AllocationID{}
	requests := etcdmember.ReadState(m.mirror, func(s *state.State) map[cluster.NodeID]*api.ReportRequest {
		return makeLostBlobRequests(s, answers, owners)
	})
	for id, resolved := range m.Reports.CollectReports(ctx, requests).Reports {
		isReplaced := func(data cluster.AllocationID) bool {
			return slices.ContainsFunc(resolved.Losses, func(losses api.AllocationLosses) bool { return losses.Allocation == owners[data] })
		}
		for _, report := range answers.Reports {
			report.Losses = slices.DeleteFunc(report.Losses, func(losses api.AllocationLosses) bool { return isReplaced(losses.Allocation) })
			report.UnrebuildableFiles = slices.DeleteFunc(report.UnrebuildableFiles, func(file api.UnrebuildableFile) bool {
				return isReplaced(file.AllocationID)
			})
		}
		report := answers.Reports[id]
		report.Losses = append(report.Losses, resolved.Losses...)
		report.UnrebuildableFiles = append(report.UnrebuildableFiles, resolved.UnrebuildableFiles...)
	}
}

// makeLostBlobRequests adds to owners the data allocations that it asks about.
// It omits one with more lost blobs than a report names, unless its whole group is lost.
func makeLostBlobRequests(
	s *state.State, answers *Round, owners map[cluster.AllocationID]cluster.AllocationID,
) map[cluster.NodeID]*api.ReportRequest {
	paths, lostCounts := map[cluster.AllocationID][]string{}, map[cluster.AllocationID]int{}
	for _, report := range answers.Reports {
		for _, file := range report.UnrebuildableFiles {
			paths[file.AllocationID] = append(paths[file.AllocationID], file.Path)
		}
		for _, losses := range report.Losses {
			lostCounts[losses.Allocation] = max(lostCounts[losses.Allocation], losses.LostFiles)
		}
	}
	byOwner := map[cluster.AllocationID]*api.LostBlobs{}
	loadRequest := func(record *state.AllocationRecord) *api.LostBlobs {
		owner := s.GetOwner(record).ID
		if owners[record.ID] = owner; byOwner[owner] == nil {
			byOwner[owner] = &api.LostBlobs{Owner: owner}
		}
		return byOwner[owner]
	}
	for id, named := range paths {
		slices.Sort(named)
		named = slices.Compact(named)
		if record := s.GetAllocationByID(id); record != nil && s.GetOwner(record) != record && len(named) >= lostCounts[id] {
			request := loadRequest(record)
			request.Paths = append(request.Paths, named...)
		}
	}
	for record := range s.ScanDataAllocations {
		if s.GetOwner(record) != record && hasLostEveryStripe(s, s.Groups[record.ID.Group]) {
			request := loadRequest(record)
			request.Locations = append(request.Locations, record.ID)
		}
	}
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for owner, lost := range byOwner {
		if node, isFound := findCurrentMember(s.Groups[owner.Group], answers); isFound {
			if requests[node] == nil {
				requests[node] = new(api.ReportRequest)
			}
			requests[node].LostBlobs = append(requests[node].LostBlobs, *lost)
		}
	}
	return requests
}

// hasLostEveryStripe reports whether fewer than 6 slots have a holder that is not removed. Such a group admits no node,
// so no rebuild reports its losses. group may be nil.
func hasLostEveryStripe(s *state.State, group *cluster.Group) bool {
	if group == nil {
		return false
	}
	holders := append(slices.Clone(group.Former), group.Incoming)
	for slot, member := range group.Members {
		holders = append(holders, cluster.SlotHolder{Node: member.Node, Slot: cluster.Slot(slot)})
	}
	var held cluster.SlotSet
	for _, holder := range holders {
		if node := s.Nodes[holder.Node]; node != nil && node.State != cluster.NodeRemoved {
			held.Add(holder.Slot)
		}
	}
	return held.Count() < cluster.DataCount
}

// findCurrentMember returns a member whose report has no history to catch up on. group may be nil.
func findCurrentMember(group *cluster.Group, answers *Round) (cluster.NodeID, bool) {
	for slot := 0; group != nil && slot < cluster.MemberCount; slot++ {
		node := group.Members[slot].Node
		if report := answers.Reports[node].NodeReport; report != nil && report.Repair.LaggingAllocations+report.Repair.JoiningAllocations == 0 {
			return node, true
		}
	}
	return 0, false
}
