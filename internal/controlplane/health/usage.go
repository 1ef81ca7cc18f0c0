package health

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/placement"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func makeNodeProcess(id cluster.NodeID) state.Process {
	return state.Process{Role: security.RoleNode, ID: uint32(id)}
}

// GetSpaceReport returns the node's last report to this controller, however old, or an empty one.
func (o *overviewState) GetSpaceReport(id cluster.NodeID) *api.SpaceReport {
	stored, _ := o.spaceReports.Load(makeNodeProcess(id))
	report, _ := stored.(*api.SpaceReport)
	return cmp.Or(report, &api.SpaceReport{})
}

// getRecentSpaceReport returns nil unless the node has sent one in a recent heartbeat.
func (o *overviewState) getRecentSpaceReport(id cluster.NodeID) *api.SpaceReport {
	return o.getHeartbeat(makeNodeProcess(id)).Space
}

// UpdateUsage sums up the recent heartbeats. A slot has the largest size that a member reports, because a lagging one will catch up.
func (o *overviewState) UpdateUsage(view *state.Topology) *placement.Usage {
	usage := &placement.Usage{SlotBytes: map[cluster.GroupID]int64{}, UsableBytes: map[cluster.NodeID]int64{}}
	for id := range view.Nodes {
		report := o.getRecentSpaceReport(id)
		if report == nil {
			continue
		}
		usage.UsableBytes[id] = report.UsableBytes
		for groupID, slot := range report.Slots {
			if group := view.Groups[groupID]; group != nil {
				if _, isMember := group.FindSlot(id); isMember {
					usage.SlotBytes[groupID] = max(usage.SlotBytes[groupID], slot.ByteCount)
				}
			}
		}
	}
	o.usage.Store(usage)
	return usage
}

// GetUsage returns the last result of UpdateUsage, or nil.
func (o *overviewState) GetUsage() *placement.Usage { return o.usage.Load() }

// CollectGroupUsage asks one member of each group, and the next if that does not answer. It omits a group without an answer.
func (m *Monitor) CollectGroupUsage(ctx context.Context, groups map[cluster.GroupID]*cluster.Group) map[cluster.GroupID]api.GroupUsage {
	ctx, cancel := context.WithTimeout(ctx, api.UsageEndpoint.Wait)
	defer cancel()
	usage, isSilent := map[cluster.GroupID]api.GroupUsage{}, map[cluster.NodeID]bool{}
	for ctx.Err() == nil {
		requests := map[cluster.NodeID]*api.ReportRequest{}
		for id, group := range groups {
			if node, isFound := m.selectUsageReporter(group, isSilent); isFound && usage[id] == nil {
				requests[node] = cmp.Or(requests[node], &api.ReportRequest{})
				requests[node].UsageGroups = append(requests[node].UsageGroups, id)
			}
		}
		if len(requests) == 0 {
			break
		}
		reports := m.Reports.CollectReports(ctx, requests).Reports
		for node := range requests {
			if report := reports[node].NodeReport; report != nil && len(report.Usage) > 0 {
				maps.Copy(usage, report.Usage)
			} else {
				isSilent[node] = true
			}
		}
	}
	return usage
}

// selectUsageReporter returns the voting member that was most up to date at its last heartbeat.
func (m *Monitor) selectUsageReporter(group *cluster.Group, isSilent map[cluster.NodeID]bool) (selected cluster.NodeID, isFound bool) {
	// The rotation spreads the groups of one set of nodes over all of them.
	offset, maxVersionSum := group.ID%cluster.MemberCount, uint64(0)
	for _, member := range slices.Concat(group.Members[offset:], group.Members[:offset]) {
		slot, _ := group.FindSlot(member.Node)
		report, isRunning := m.Overview.GetSpaceReport(member.Node), m.Overview.HasHeartbeat(makeNodeProcess(member.Node))
		if !isRunning || isSilent[member.Node] || group.Joining.Has(slot) {
			continue
		}
		if versionSum := report.Slots[group.ID].VersionSum; !isFound || versionSum > maxVersionSum {
			selected, maxVersionSum, isFound = member.Node, versionSum, true
		}
	}
	return selected, isFound
}
