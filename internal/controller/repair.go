package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/control"
)

func (t *transaction) putMaintenance(maintenance cluster.Maintenance) {
	t.header.Maintenance = maintenance
	t.addWrite(headerKey, encodeRecord(t.header))
}

func (c *controller) getMaintenance() cluster.Maintenance {
	return readState(c.mirror, func(s *state) cluster.Maintenance { return s.header.Maintenance })
}

func (c *controller) setRepairPaused(ctx context.Context, _ caller, isPaused *bool) (*control.Empty, error) {
	return &control.Empty{}, c.writer.write(ctx, func(t *transaction) error {
		maintenance := t.header.Maintenance
		maintenance.IsRepairPaused = *isPaused
		t.putMaintenance(maintenance)
		return nil
	})
}

func (c *controller) getRepairStatus(ctx context.Context, _ caller, _ *control.Empty) (*control.RepairStatus, error) {
	nodes := readState(c.mirror, func(s *state) map[cluster.NodeID]*cluster.Node { return maps.Clone(s.nodes) })
	requests := map[cluster.NodeID]*control.ReportRequest{}
	for id, node := range nodes {
		if node.Up {
			requests[id] = &control.ReportRequest{IsRepairOnly: true}
		}
	}
	reports := c.reports.collectReports(ctx, requests).reports
	status := &control.RepairStatus{IsPaused: c.getMaintenance().IsRepairPaused, EstimatedSeconds: new(0.0), Nodes: []control.NodeRepair{}}
	for id, node := range nodes {
		if report := reports[id].NodeReport; report != nil {
			addNodeRepair(status, control.NodeRepair{Node: node.Name, RepairReport: report.Repair})
		} else if node.State != cluster.NodeRemoved {
			status.DownNodes = append(status.DownNodes, node.Name)
		}
	}
	slices.Sort(status.DownNodes)
	slices.SortFunc(status.Nodes, func(a, b control.NodeRepair) int {
		return cmp.Or(cmp.Compare(b.CountItems(), a.CountItems()), cmp.Compare(a.Node, b.Node))
	})
	return status, nil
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
