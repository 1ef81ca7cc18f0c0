package health

import (
	"context"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// WriteClusterMetrics runs on the leader.
func (m *Monitor) WriteClusterMetrics(w monitoring.Writer) {
	view := etcdmember.ReadState(m.mirror, (*state.State).CopyTopology)
	nodeCounts, gatewayCounts := map[bool]float64{}, map[bool]float64{}
	for _, node := range view.Nodes {
		if node.State != cluster.NodeRemoved {
			nodeCounts[node.Up]++
		}
	}
	for _, gateway := range etcdmember.ReadState(m.mirror, (*state.State).ListGateways) {
		gatewayCounts[gateway.Up]++
	}
	for isUp, label := range map[bool]string{true: "up", false: "down"} {
		w.WithLabel("state", label).WriteGauge("cluster_nodes", "Nodes, by the state of their heartbeats.", nodeCounts[isUp])
		w.WithLabel("state", label).WriteGauge("cluster_gateways", "Gateways, by the state of their heartbeats.", gatewayCounts[isUp])
	}
	allocationCount, minUpCount := 0, cluster.MemberCount
	for id, group := range view.Groups {
		if view.AllocationCounts[id] > 0 {
			allocationCount += view.CountNamedAllocations(id)
			minUpCount = min(minUpCount, view.SelectSlots(group, func(node *cluster.Node) bool { return node.Up }).Count())
		}
	}
	w.WriteGauge("cluster_allocations", "Allocations in the catalog.", float64(allocationCount))
	w.WriteGauge("cluster_min_members_up", "Fewest members up in any allocation. Writes need 7.", float64(minUpCount))
	w.WriteFlag("cluster_repair_paused", "1 after 'ostraka repair pause'.", m.GetMaintenance().IsRepairPaused)
	// Without a status, its metrics are absent, and an alert says so.
	if overview, err := m.loadOverview(context.Background(), maxMetricsAge); err == nil {
		writeStatusMetrics(w, overview.Status)
	}
}

func writeStatusMetrics(w monitoring.Writer, status *api.Status) {
	for _, health := range severities {
		w.WithLabel("health", string(health)).WriteFlag("cluster_health", "1 for the health in 'ostraka status'.", status.Health == health)
	}
	for _, class := range status.FindingCounts {
		severity := string(class.Severity)
		if class.Severity == api.HealthHealthy {
			severity = "notice"
		}
		labeled := w.WithLabel("kind", string(class.Kind)).WithLabel("severity", severity)
		labeled.WriteGauge("cluster_findings", "Findings in 'ostraka status'.", float64(class.Count))
	}
	w.WriteGauge("cluster_lost_files", "Current files and upload parts that cannot be rebuilt.", float64(status.LostFiles))
	w.WriteGauge("cluster_lost_earlier_versions", "Earlier versions that cannot be rebuilt.", float64(status.LostEarlierVersions))
	w.WriteGauge("cluster_tolerable_losses", "Further losses after which every allocation is readable.", float64(status.TolerableLosses))
	w.WriteGauge("cluster_tolerable_write_losses", "Further losses after which every allocation is writable.",
		float64(status.TolerableWriteLosses))
}
