package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/control"
)

func (c *controller) updateMaintenance(ctx context.Context, update func(*cluster.Maintenance)) (*control.Empty, error) {
	return &control.Empty{}, c.writer.write(ctx, func(t *transaction) error {
		update(&t.header.Maintenance)
		t.putHeader()
		return nil
	})
}

func (c *controller) getMaintenance() cluster.Maintenance {
	return readState(c.mirror, func(s *state) cluster.Maintenance { return s.header.Maintenance })
}

func (c *controller) setRepairPaused(ctx context.Context, _ caller, isPaused *bool) (*control.Empty, error) {
	return c.updateMaintenance(ctx, func(maintenance *cluster.Maintenance) { maintenance.IsRepairPaused = *isPaused })
}

func (c *controller) startScrub(ctx context.Context, _ caller, _ *control.Empty) (*control.Empty, error) {
	return c.updateMaintenance(ctx, func(maintenance *cluster.Maintenance) { maintenance.ScrubSerial++ })
}

func (c *controller) getRepairStatus(ctx context.Context, _ caller, _ *control.Empty) (*control.RepairStatus, error) {
	// A new leader's mirror may lack the last request for a scrub.
	if err := c.mirror.synchronize(ctx); err != nil {
		return nil, err
	}
	maintenance := c.getMaintenance()
	nodes := readState(c.mirror, func(s *state) map[cluster.NodeID]*cluster.Node { return maps.Clone(s.nodes) })
	requests := map[cluster.NodeID]*control.ReportRequest{}
	for id, node := range nodes {
		if node.Up {
			requests[id] = &control.ReportRequest{IsRepairOnly: true}
		}
	}
	return c.summarizeRepair(nodes, maintenance, c.reports.collectReports(ctx, requests)), nil
}

func (c *controller) summarizeRepair(nodes map[cluster.NodeID]*cluster.Node, maintenance cluster.Maintenance, answers *round) *control.RepairStatus {
	status := &control.RepairStatus{
		IsPaused: maintenance.IsRepairPaused, EstimatedSeconds: new(0.0), Nodes: []control.NodeRepair{}, UnrebuildableFiles: c.listUnrebuildableFiles(answers),
	}
	for id, node := range nodes {
		report := answers.reports[id].NodeReport
		if node.Up && (report == nil || report.Scrub.IsRunning || report.Scrub.Serial < maintenance.ScrubSerial) {
			status.Scrub.PendingNodes++
		}
		if report != nil {
			addNodeRepair(status, control.NodeRepair{Node: node.Name, RepairReport: report.Repair})
			status.Scrub.CheckedFragments += report.Scrub.CheckedFragments
			status.Scrub.DamagedFragments += report.Scrub.DamagedFragments
		} else if node.State != cluster.NodeRemoved {
			status.DownNodes = append(status.DownNodes, node.Name)
		}
	}
	slices.Sort(status.DownNodes)
	slices.SortFunc(status.Nodes, func(a, b control.NodeRepair) int {
		return cmp.Or(cmp.Compare(b.CountItems(), a.CountItems()), cmp.Compare(a.Node, b.Node))
	})
	return status
}

func addNodeRepair(status *control.RepairStatus, node control.NodeRepair) {
	if node.CountItems() == 0 {
		return
	}
	status.Nodes = append(status.Nodes, node)
	status.LaggingAllocations += node.LaggingAllocations
	status.JoiningAllocations += node.JoiningAllocations
	status.MissingFragments += node.MissingFragments
	if status.IsPaused || node.ItemsPerSecond == 0 {
		status.EstimatedSeconds = nil
	} else if status.EstimatedSeconds != nil {
		*status.EstimatedSeconds = max(*status.EstimatedSeconds, float64(node.CountItems())/node.ItemsPerSecond)
	}
}

// listUnrebuildableFiles merges the reports, and adds the names of the allocations.
func (c *controller) listUnrebuildableFiles(answers *round) []control.UnrebuildableFile {
	files := readState(c.mirror, func(s *state) (files []control.UnrebuildableFile) {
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
	slices.SortFunc(files, func(a, b control.UnrebuildableFile) int {
		return cmp.Or(cmp.Compare(a.Allocation, b.Allocation), cmp.Compare(a.Path, b.Path), cmp.Compare(a.Kind, b.Kind))
	})
	return slices.Compact(files)
}
