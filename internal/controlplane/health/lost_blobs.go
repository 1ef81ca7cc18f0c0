package health

import (
	"cmp"
	"context"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// attributeLostBlobs replaces, in the reports of a finished round, the lost blobs of data allocations by the files of their owners.
// It asks one member of each owner. If that does not answer, or finds no file, the blobs stay.
// It returns the lost data allocations that no file refers to.
func (m *Monitor) attributeLostBlobs(ctx context.Context, answers *Round) (unusedLocations []cluster.AllocationID) {
	dismissals := map[cluster.NodeID]*api.ReportRequest{}
	owners := map[cluster.AllocationID]cluster.AllocationID{}
	requests := etcdmember.ReadState(m.mirror, func(s *state.State) map[cluster.NodeID]*api.ReportRequest {
		return makeLostBlobRequests(s, answers, owners)
	})
	for id, resolved := range m.Reports.CollectReports(ctx, requests).Reports {
		isReplaced := func(data cluster.AllocationID) bool {
			return slices.ContainsFunc(resolved.Losses, func(losses api.AllocationLosses) bool { return losses.Allocation == owners[data] })
		}
		unusedLocations = append(unusedLocations, resolved.UnusedLocations...)
		for node, report := range answers.Reports {
			if dismissed := removeUncoveredBlobs(report.NodeReport, resolved.UncoveredPaths); dismissed != nil {
				dismissals[node] = cmp.Or(dismissals[node], new(api.ReportRequest))
				dismissals[node].DismissedStripes = append(dismissals[node].DismissedStripes, dismissed...)
			}
			report.Losses = slices.DeleteFunc(report.Losses, func(losses api.AllocationLosses) bool { return isReplaced(losses.Allocation) })
			report.UnrebuildableFiles = slices.DeleteFunc(report.UnrebuildableFiles, func(file api.UnrebuildableFile) bool {
				return isReplaced(file.AllocationID)
			})
		}
		report := answers.Reports[id]
		report.Losses = append(report.Losses, resolved.Losses...)
		report.UnrebuildableFiles = append(report.UnrebuildableFiles, resolved.UnrebuildableFiles...)
	}
	m.Reports.CollectReports(ctx, dismissals)
	return unusedLocations
}

// removeUncoveredBlobs takes the blobs with these paths out of a data member's report, and returns their lost stripes.
func removeUncoveredBlobs(report *api.NodeReport, paths []string) (removed []api.LostStripes) {
	for _, lost := range report.LostStripes {
		if slices.Contains(paths, lost.Path) {
			removed = append(removed, lost)
			report.Scrub.UnreplacedFragments -= min(uint64(lost.End-lost.First), report.Scrub.UnreplacedFragments)
		}
	}
	report.UnrebuildableFiles = slices.DeleteFunc(report.UnrebuildableFiles, func(file api.UnrebuildableFile) bool {
		isRemoved := slices.ContainsFunc(removed, func(lost api.LostStripes) bool { return isSameBlob(lost, file) })
		for index := range report.Losses {
			if losses := &report.Losses[index]; isRemoved && losses.Allocation == file.AllocationID {
				losses.LostFiles = max(losses.LostFiles-1, 0)
			}
		}
		return isRemoved
	})
	return removed
}

func isSameBlob(lost api.LostStripes, file api.UnrebuildableFile) bool {
	return lost.Allocation == file.AllocationID && lost.Path == file.Path
}

// listLostStripes returns the ranges that any member reports of the data allocation. It omits a blob that one names without ranges.
func listLostStripes(answers *Round, id cluster.AllocationID) (stripes []api.LostStripes) {
	isWhole := map[string]bool{}
	for _, report := range answers.Reports {
		for _, lost := range report.LostStripes {
			if lost.Allocation == id && !slices.Contains(stripes, lost) {
				stripes = append(stripes, lost)
			}
		}
		for _, file := range report.UnrebuildableFiles {
			hasRanges := slices.ContainsFunc(report.LostStripes, func(lost api.LostStripes) bool { return isSameBlob(lost, file) })
			if file.AllocationID == id && !hasRanges {
				isWhole[file.Path] = true
			}
		}
	}
	return slices.DeleteFunc(stripes, func(lost api.LostStripes) bool { return isWhole[lost.Path] })
}

// listDispensableGroups returns the groups that have no allocation but unusedLocations.
func listDispensableGroups(view *state.Topology, unusedLocations []cluster.AllocationID) map[cluster.GroupID]bool {
	counts, isDispensable := map[cluster.GroupID]int{}, map[cluster.GroupID]bool{}
	for _, location := range unusedLocations {
		counts[location.Group]++
		isDispensable[location.Group] = counts[location.Group] == view.AllocationCounts[location.Group]
	}
	return isDispensable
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
			request.Paths, request.Stripes = append(request.Paths, named...), append(request.Stripes, listLostStripes(answers, id)...)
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
