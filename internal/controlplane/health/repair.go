package health

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// GetMaintenance returns the repair pause and the scrub serial.
func (m *Monitor) GetMaintenance() cluster.Maintenance {
	return etcdmember.ReadState(m.mirror, func(s *state.State) cluster.Maintenance { return s.Header.Maintenance })
}

// GetRepairStatus asks the running nodes for their backlogs.
func (m *Monitor) GetRepairStatus(ctx context.Context) (*api.RepairStatus, error) {
	// A new leader's mirror may lack the last request for a scrub.
	if err := m.mirror.Synchronize(ctx); err != nil {
		return nil, err
	}
	if err := m.WaitForFailover(ctx); err != nil {
		return nil, err
	}
	maintenance := m.GetMaintenance()
	nodes := etcdmember.ReadState(m.mirror, func(s *state.State) map[cluster.NodeID]*cluster.Node { return maps.Clone(s.Nodes) })
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for id, node := range nodes {
		if node.Up {
			requests[id] = &api.ReportRequest{IsRepairOnly: true}
		}
	}
	answers := m.Reports.CollectReports(ctx, requests)
	m.attributeLostBlobs(ctx, answers)
	return m.summarizeRepair(nodes, maintenance, answers), checkRoundsCompleted(ctx)
}

func (m *Monitor) summarizeRepair(
	nodes map[cluster.NodeID]*cluster.Node, maintenance cluster.Maintenance, answers *Round,
) *api.RepairStatus {
	status := &api.RepairStatus{
		IsPaused: maintenance.IsRepairPaused, EstimatedSeconds: new(0.0), Nodes: []api.NodeRepair{},
		UnrebuildableFiles: m.listUnrebuildableFiles(answers),
	}
	for id, node := range nodes {
		report := answers.Reports[id].NodeReport
		if node.Up && (report == nil || report.Scrub.IsRunning || report.Scrub.Serial < maintenance.ScrubSerial) {
			status.Scrub.PendingNodes++
		}
		if report != nil {
			addNodeRepair(status, api.NodeRepair{Node: node.Name, RepairReport: report.Repair})
			status.Scrub.CheckedFragments += report.Scrub.CheckedFragments
			status.Scrub.DamagedFragments += report.Scrub.DamagedFragments
			status.Scrub.UnreplacedFragments += report.Scrub.UnreplacedFragments
			if slices.ContainsFunc(report.Findings, func(finding api.Finding) bool { return finding.Kind == api.FindingStoreFilesMissing }) {
				status.NodesWithMissingFiles = append(status.NodesWithMissingFiles, node.Name)
			}
		} else if node.State != cluster.NodeRemoved {
			status.DownNodes = append(status.DownNodes, node.Name)
		}
	}
	slices.Sort(status.DownNodes)
	slices.Sort(status.NodesWithMissingFiles)
	slices.SortFunc(status.Nodes, func(a, b api.NodeRepair) int {
		return cmp.Or(cmp.Compare(b.CountItems(), a.CountItems()), cmp.Compare(a.Node, b.Node))
	})
	return status
}

func addNodeRepair(status *api.RepairStatus, node api.NodeRepair) {
	if node.CountItems() == 0 {
		return
	}
	status.Nodes = append(status.Nodes, node)
	status.LaggingAllocations += node.LaggingAllocations
	status.JoiningAllocations += node.JoiningAllocations
	status.UnverifiedGroups += node.UnverifiedGroups
	status.MissingFragments += node.MissingFragments
	if status.IsPaused || node.ItemsPerSecond == 0 {
		status.EstimatedSeconds = nil
	} else if status.EstimatedSeconds != nil {
		*status.EstimatedSeconds = max(*status.EstimatedSeconds, float64(node.CountItems())/node.ItemsPerSecond)
	}
}

// listUnrebuildableFiles merges the reports, and adds the names of the allocations.
func (m *Monitor) listUnrebuildableFiles(answers *Round) []api.UnrebuildableFile {
	files := etcdmember.ReadState(m.mirror, func(s *state.State) (files []api.UnrebuildableFile) {
		for _, report := range answers.Reports {
			for _, file := range report.UnrebuildableFiles {
				if record := s.GetAllocationByID(file.AllocationID); record != nil {
					if file.Allocation = s.GetOwner(record).Name; api.IsDataName(record.Name) {
						file.Path = "(blob " + file.Path + ")"
					}
					files = append(files, file)
				}
			}
		}
		return files
	})
	slices.SortFunc(files, func(a, b api.UnrebuildableFile) int {
		return cmp.Or(cmp.Compare(a.Allocation, b.Allocation), cmp.Compare(a.Path, b.Path), cmp.Compare(a.Kind, b.Kind))
	})
	return slices.Compact(files)
}

// countLosses takes the highest counts that a member of each allocation reports, because several may report one file.
func countLosses(s *state.State, answers *Round) (total api.LossCounts) {
	byAllocation := map[cluster.AllocationID]api.LossCounts{}
	for _, report := range answers.Reports {
		for _, losses := range report.Losses {
			highest := byAllocation[losses.Allocation]
			byAllocation[losses.Allocation] = api.LossCounts{
				LostFiles: max(highest.LostFiles, losses.LostFiles), LostEarlierVersions: max(highest.LostEarlierVersions, losses.LostEarlierVersions),
			}
		}
	}
	for id, counts := range byAllocation {
		if s.GetAllocationByID(id) != nil {
			total.LostFiles += counts.LostFiles
			total.LostEarlierVersions += counts.LostEarlierVersions
		}
	}
	return total
}
