package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/control"
)

// A node is slow if the latency of its report, which includes a sync, or the delay
// of its timers exceeds both the minimum and slowFactor times the median of all nodes.
const (
	minSlowLatency    = 250 * time.Millisecond
	minSlowTimerDelay = 50 * time.Millisecond
	slowFactor        = 3
)

// findings are the causes of a Status that have no field in it.
type findings struct {
	unverifiedGroupCount, vacantGroupCount int
	// massOutageCount is the number of members that are down, if that suspends replacement.
	massOutageCount int
}

func (c *controller) getStatus(ctx context.Context, _ caller, _ *control.Empty) (*control.Status, error) {
	view := readState(c.mirror, (*state).copyTopology)
	evidence, err := c.surveyCluster(ctx, view)
	if err != nil {
		return nil, err
	}
	return c.summarizeStatus(view, evidence), nil
}

func (c *controller) summarizeStatus(view *topology, evidence *survey) *control.Status {
	status := &control.Status{Groups: len(view.groups)}
	for _, gateway := range readState(c.mirror, (*state).listGateways) {
		status.GatewaysTotal++
		if gateway.Up {
			status.GatewaysUp++
		}
	}
	view.summarizeNodes(status, evidence.first, c.liveness.isConnected)
	status.UnrebuildableFiles, status.IsRepairPaused = c.listUnrebuildableFiles(evidence.first), c.getMaintenance().IsRepairPaused
	status.Findings = append(status.Findings, c.member.listDatabaseFindings()...)
	classifyHealth(status, view.summarizeGroups(status, evidence))
	return status
}

func (t *topology) summarizeNodes(status *control.Status, first *round, isConnected func(cluster.NodeID) bool) {
	slowLatency := max(minSlowLatency, slowFactor*first.getMedian(func(report timedReport) time.Duration { return report.latency }))
	slowTimerDelay := max(minSlowTimerDelay, slowFactor*first.getMedian(func(report timedReport) time.Duration { return report.TimerDelay }))
	for id, node := range t.nodes {
		if node.State == cluster.NodeRemoved {
			continue
		}
		status.NodesTotal++
		status.CapacityBytes += node.CapacityBytes
		report := first.reports[id]
		if report.NodeReport == nil {
			status.DownNodes = append(status.DownNodes, node.Name)
			if isConnected(id) {
				status.SlowNodes = append(status.SlowNodes, node.Name)
			}
			continue
		}
		if report.latency > slowLatency || report.TimerDelay > slowTimerDelay {
			status.SlowNodes = append(status.SlowNodes, node.Name)
		}
		status.Findings = append(status.Findings, report.Findings...)
		status.NodesUp++
		status.UsedBytes += report.UsedBytes
	}
	slices.Sort(status.DownNodes)
	slices.Sort(status.SlowNodes)
}

func (t *topology) summarizeGroups(status *control.Status, evidence *survey) (found findings) {
	status.TolerableLosses, status.TolerableWriteLosses = cluster.MemberCount-cluster.DataCount, cluster.MemberCount-cluster.WriteQuorum
	costs := map[string]control.DomainCost{}
	for id, group := range t.groups {
		if group.Incoming.Node != 0 || len(group.Former) > 0 {
			status.MovingGroups++
		}
		allocationCount := t.allocationCounts[id]
		if allocationCount == 0 {
			continue
		}
		summary := evidence.groups[id].summarize()
		status.Allocations += allocationCount
		status.LaggingAllocations += min(summary.laggingCount, allocationCount)
		status.TentativeAllocations += summary.tentativeCount
		status.MissingFragments += summary.missingFragmentCount
		status.TolerableLosses = min(status.TolerableLosses, max(summary.complete.Count()-cluster.DataCount, 0))
		status.TolerableWriteLosses = min(status.TolerableWriteLosses, max(summary.voting.Count()-cluster.WriteQuorum, 0))
		if evidence.groups[id].up.Count() < cluster.WriteQuorum || summary.voting.Count() < cluster.DataCount {
			status.UnavailableAllocations += allocationCount
		}
		if summary.isUnverified {
			found.unverifiedGroupCount++
		}
		if t.selectSlots(group, func(node *cluster.Node) bool { return node.State == cluster.NodeRemoved }) != 0 {
			found.vacantGroupCount++
		}
		for domain, slots := range t.partitionByDomain(group) {
			status.MaxMembersPerDomain = max(status.MaxMembersPerDomain, slots.Count())
			costs[domain] = summary.addDomainCost(costs[domain], slots, allocationCount)
		}
	}
	status.WorstDomain = findWorstDomain(costs)
	if downCount := t.countDownMembers(); t.isMassOutage(downCount) {
		found.massOutageCount = downCount
	}
	return found
}

// addDomainCost adds the allocations of a group that would lack a quorum without the members in lost.
func (s *groupSummary) addDomainCost(cost control.DomainCost, lost cluster.SlotSet, allocationCount int) control.DomainCost {
	if (s.voting &^ lost).Count() < cluster.WriteQuorum {
		cost.UnwritableAllocations += allocationCount
	}
	if (s.complete &^ lost).Count() < cluster.DataCount {
		cost.UnreadableAllocations += allocationCount
	}
	return cost
}

func findWorstDomain(costs map[string]control.DomainCost) (worst control.DomainCost) {
	for _, name := range slices.Sorted(maps.Keys(costs)) {
		cost := costs[name]
		if cmp.Or(cmp.Compare(cost.UnreadableAllocations, worst.UnreadableAllocations), cmp.Compare(cost.UnwritableAllocations, worst.UnwritableAllocations)) > 0 {
			worst, worst.Name = cost, name
		}
	}
	return worst
}

func classifyHealth(status *control.Status, found findings) {
	for _, cause := range []struct {
		description string
		count       int
	}{
		{"nodes that must still register to form a group", cluster.MemberCount - status.NodesTotal},
		{"nodes that are down or did not report", len(status.DownNodes)},
		{"nodes in a mass outage, which are not replaced until you start them or run `ostraka nodes remove`", found.massOutageCount},
		{"groups with a removed member, which wait for a spare node and 6 voting members", found.vacantGroupCount},
		{"allocations that cannot be written until more of their nodes return", status.UnavailableAllocations},
		{"allocations with a member that is catching up", status.LaggingAllocations},
		{"allocations with an undecided write", status.TentativeAllocations},
		{"files that cannot be rebuilt; write them again, restore an earlier version, or delete them", len(status.UnrebuildableFiles)},
		{"fragments that await repair", status.MissingFragments},
		{"groups with a member that has not verified its replicas yet", found.unverifiedGroupCount},
	} {
		if cause.count > 0 {
			status.Causes = append(status.Causes, fmt.Sprintf("%s: %d", cause.description, cause.count))
		}
	}
	for _, finding := range status.Findings {
		if finding.Severity != control.HealthHealthy {
			status.Causes = append(status.Causes, finding.String())
		}
	}
	switch {
	case status.NodesUp < cluster.WriteQuorum || status.UnavailableAllocations > 0 || status.Groups == 0 && status.NodesTotal < cluster.MemberCount:
		status.Health = control.HealthUnavailable
	case len(status.Causes) > 0:
		status.Health = control.HealthDegraded
	default:
		status.Health = control.HealthHealthy
	}
}
