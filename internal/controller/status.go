package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/control"
)

// inventory is what a status is computed from, beside the reports.
type inventory struct {
	nodes    map[cluster.NodeID]*cluster.Node
	gateways []*cluster.Gateway
	// allocationCounts has every group.
	allocationCounts map[*cluster.Group]int
}

func (s *state) takeInventory() inventory {
	result := inventory{nodes: maps.Clone(s.nodes), gateways: slices.Collect(maps.Values(s.gateways)), allocationCounts: map[*cluster.Group]int{}}
	for id, group := range s.groups {
		result.allocationCounts[group] = s.countAllocations(id)
	}
	return result
}

func (c *controller) getStatus(ctx context.Context, _ caller, _ *control.Empty) (*control.Status, error) {
	leaderChanged := c.member.etcd.Server.LeaderChangedNotify()
	snapshot := readState(c.mirror, (*state).takeInventory)
	awaited := map[cluster.NodeID]bool{}
	for id, node := range snapshot.nodes {
		if node.Up {
			awaited[id] = true
		}
	}
	reports := c.reports.collectReports(ctx, awaited, control.StatusEndpoint.Wait)
	select {
	case <-leaderChanged:
		return nil, control.NewError(control.ErrUnavailable, "leader changed while nodes reported")
	default:
		return snapshot.summarize(reports), nil
	}
}

// summarize treats a missing report as a missing member, so that the result never overstates.
func (i inventory) summarize(reports map[cluster.NodeID]*control.NodeReport) *control.Status {
	status := &control.Status{NodesTotal: len(i.nodes), GatewaysTotal: len(i.gateways), Groups: len(i.allocationCounts)}
	for _, gateway := range i.gateways {
		if gateway.Up {
			status.GatewaysUp++
		}
	}
	for id, node := range i.nodes {
		status.CapacityBytes += node.CapacityBytes
		if report := reports[id]; report != nil {
			status.NodesUp++
			status.UsedBytes += report.UsedBytes
		} else {
			status.DownNodes = append(status.DownNodes, node.Name)
		}
	}
	slices.Sort(status.DownNodes)
	unverifiedGroupCount := 0
	for group, allocationCount := range i.allocationCounts {
		if allocationCount == 0 {
			continue
		}
		summary := summarizeGroup(group, reports)
		status.Allocations += allocationCount
		status.LaggingAllocations += min(summary.laggingCount, allocationCount)
		status.TentativeAllocations += summary.tentativeCount
		status.MissingFragments += summary.missingFragmentCount
		status.MaxMembersPerDomain = max(status.MaxMembersPerDomain, i.countMaxMembersPerDomain(group))
		if summary.upCount < cluster.WriteQuorum {
			status.UnavailableAllocations += allocationCount
		}
		if summary.isUnverified {
			unverifiedGroupCount++
		}
	}
	judgeHealth(status, unverifiedGroupCount)
	return status
}

type groupSummary struct {
	upCount, laggingCount, tentativeCount, missingFragmentCount int
	isUnverified                                                bool
}

func summarizeGroup(group *cluster.Group, reports map[cluster.NodeID]*control.NodeReport) (summary groupSummary) {
	var first *control.GroupReport
	for _, member := range group.Members {
		nodeReport := reports[member.Node]
		if nodeReport == nil {
			continue
		}
		summary.upCount++
		index := slices.IndexFunc(nodeReport.Groups, func(report control.GroupReport) bool { return report.Group == group.ID })
		if index < 0 {
			summary.isUnverified = true
			continue
		}
		report := &nodeReport.Groups[index]
		if first == nil {
			first = report
		}
		if report.Digest != first.Digest || report.Allocations != first.Allocations {
			summary.laggingCount = max(summary.laggingCount, 1, report.Allocations-first.Allocations, first.Allocations-report.Allocations)
		}
		summary.laggingCount = max(summary.laggingCount, report.Lagging)
		summary.tentativeCount = max(summary.tentativeCount, report.Tentative)
		summary.missingFragmentCount += report.MissingFragments
		summary.isUnverified = summary.isUnverified || report.Unverified || report.Epoch != group.Epoch
	}
	return summary
}

func (i inventory) countMaxMembersPerDomain(group *cluster.Group) (maximum int) {
	memberCounts := map[string]int{}
	for _, member := range group.Members {
		domain := i.nodes[member.Node].FailureDomain
		memberCounts[domain]++
		maximum = max(maximum, memberCounts[domain])
	}
	return maximum
}

func judgeHealth(status *control.Status, unverifiedGroupCount int) {
	for _, cause := range []struct {
		description string
		count       int
	}{
		{"nodes that must still register to form a group", cluster.MemberCount - status.NodesTotal},
		{"nodes that are down or did not report", len(status.DownNodes)},
		{"allocations that cannot be written until more of their nodes return", status.UnavailableAllocations},
		{"allocations with a member that is catching up", status.LaggingAllocations},
		{"allocations with an undecided write", status.TentativeAllocations},
		{"fragments that await repair", status.MissingFragments},
		{"groups with a member that has not verified its replicas yet", unverifiedGroupCount},
	} {
		if cause.count > 0 {
			status.Causes = append(status.Causes, fmt.Sprintf("%s: %d", cause.description, cause.count))
		}
	}
	switch {
	case status.NodesTotal < cluster.MemberCount || status.NodesUp < cluster.WriteQuorum || status.UnavailableAllocations > 0:
		status.Health = control.HealthUnavailable
	case len(status.Causes) > 0:
		status.Health = control.HealthDegraded
	default:
		status.Health = control.HealthHealthy
	}
}
