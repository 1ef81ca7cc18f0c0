package controller

import (
	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/monitoring"
)

// IsReady implements monitoring.Source.
func (c *controller) IsReady() bool { return c.checkReadiness(linearizable) == nil }

// WriteMetrics implements monitoring.Source. Only the leader describes the cluster, so that sums count it once. It asks no node.
func (c *controller) WriteMetrics(w monitoring.Writer) {
	isLeader := c.checkReadiness(leaderOnly) == nil
	w.WriteFlag("controller_leader", "1 if this controller leads.", isLeader)
	c.member.writeDatabaseMetrics(w)
	if !isLeader {
		return
	}
	view := readState(c.mirror, (*state).copyTopology)
	nodeCounts, gatewayCounts := map[bool]float64{}, map[bool]float64{}
	for _, node := range view.nodes {
		if node.State != cluster.NodeRemoved {
			nodeCounts[node.Up]++
		}
	}
	for _, gateway := range readState(c.mirror, (*state).listGateways) {
		gatewayCounts[gateway.Up]++
	}
	for isUp, label := range map[bool]string{true: "up", false: "down"} {
		w.WithLabel("state", label).WriteGauge("cluster_nodes", "Nodes, by the state of their heartbeats.", nodeCounts[isUp])
		w.WithLabel("state", label).WriteGauge("cluster_gateways", "Gateways, by the state of their heartbeats.", gatewayCounts[isUp])
	}
	allocationCount, minUpCount := 0, cluster.MemberCount
	for id, group := range view.groups {
		if view.allocationCounts[id] > 0 {
			allocationCount += view.allocationCounts[id]
			minUpCount = min(minUpCount, view.selectSlots(group, func(node *cluster.Node) bool { return node.Up }).Count())
		}
	}
	w.WriteGauge("cluster_allocations", "Allocations in the catalog.", float64(allocationCount))
	w.WriteGauge("cluster_min_members_up", "Fewest members up in any allocation. Writes need 7.", float64(minUpCount))
	w.WriteFlag("cluster_repair_paused", "1 after 'ostraka repair pause'.", c.getMaintenance().IsRepairPaused)
}
