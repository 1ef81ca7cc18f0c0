package server

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func (c *controller) updateMaintenance(ctx context.Context, update func(*cluster.Maintenance)) (*api.Empty, error) {
	return &api.Empty{}, c.writer.write(ctx, func(t *transaction) error {
		update(&t.header.Maintenance)
		t.putHeader()
		return nil
	})
}

func (c *controller) getMaintenance() cluster.Maintenance {
	return readState(c.mirror, func(s *state) cluster.Maintenance { return s.header.Maintenance })
}

func (c *controller) setRepairPaused(ctx context.Context, _ caller, isPaused *bool) (*api.Empty, error) {
	return c.updateMaintenance(ctx, func(maintenance *cluster.Maintenance) { maintenance.IsRepairPaused = *isPaused })
}

func (c *controller) startScrub(ctx context.Context, _ caller, _ *api.Empty) (*api.Empty, error) {
	return c.updateMaintenance(ctx, func(maintenance *cluster.Maintenance) { maintenance.ScrubSerial++ })
}

func (c *controller) getRepairStatus(ctx context.Context, _ caller, _ *api.Empty) (*api.RepairStatus, error) {
	// A new leader's mirror may lack the last request for a scrub.
	if err := c.mirror.synchronize(ctx); err != nil {
		return nil, err
	}
	if err := c.waitForFailover(ctx); err != nil {
		return nil, err
	}
	maintenance := c.getMaintenance()
	nodes := readState(c.mirror, func(s *state) map[cluster.NodeID]*cluster.Node { return maps.Clone(s.nodes) })
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for id, node := range nodes {
		if node.Up {
			requests[id] = &api.ReportRequest{IsRepairOnly: true}
		}
	}
	answers := c.reports.collectReports(ctx, requests)
	return c.summarizeRepair(nodes, maintenance, answers), checkRoundsCompleted(ctx)
}

func (c *controller) summarizeRepair(
	nodes map[cluster.NodeID]*cluster.Node, maintenance cluster.Maintenance, answers *round,
) *api.RepairStatus {
	status := &api.RepairStatus{
		IsPaused: maintenance.IsRepairPaused, EstimatedSeconds: new(0.0), Nodes: []api.NodeRepair{},
		UnrebuildableFiles: c.listUnrebuildableFiles(answers),
	}
	for id, node := range nodes {
		report := answers.reports[id].NodeReport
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
func (c *controller) listUnrebuildableFiles(answers *round) []api.UnrebuildableFile {
	files := readState(c.mirror, func(s *state) (files []api.UnrebuildableFile) {
		for _, report := range answers.reports {
			for _, file := range report.UnrebuildableFiles {
				if record := s.getAllocationByID(file.AllocationID); record != nil {
					file.Allocation = record.Name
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
