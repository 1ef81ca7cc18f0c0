package server

import (
	"context"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// survey is evidence about some groups that nodes gathered after it began.
type survey struct {
	// first has each node's first report.
	first  *round
	groups map[cluster.GroupID]*groupEvidence
}

// groupEvidence has nil for a node without a report on the group.
type groupEvidence struct {
	group    *cluster.Group
	members  [cluster.MemberCount]*api.GroupReport
	incoming *api.GroupReport
	// up has the members that answered, with or without a report on the group.
	up cluster.SlotSet
	// lowOnSpace has those among them that refuse new data.
	lowOnSpace cluster.SlotSet
}

// surveyGroups asks the nodes in requests, which it completes, about groups. journal/status.md explains the two rounds.
func (c *controller) surveyGroups(
	ctx context.Context, view *topology, groups []*cluster.Group, requests map[cluster.NodeID]*api.ReportRequest,
) (*survey, error) {
	leaderChanged := c.member.etcd.Server.LeaderChangedNotify()
	maps.DeleteFunc(requests, func(id cluster.NodeID, _ *api.ReportRequest) bool { return !view.nodes[id].Up })
	result := &survey{first: c.reports.collectReports(ctx, requests), groups: map[cluster.GroupID]*groupEvidence{}}
	verifications := map[cluster.NodeID]*api.ReportRequest{}
	for _, group := range groups {
		evidence := result.first.getEvidence(group)
		result.groups[group.ID] = evidence
		evidence.requestVerification(verifications, result.first.number)
	}
	second := c.reports.collectReports(ctx, verifications)
	for id, request := range verifications {
		for groupID := range request.Targets {
			evidence := result.groups[groupID]
			slot, _ := evidence.group.FindSlot(id)
			evidence.members[slot] = second.findReport(id, groupID)
		}
	}
	select {
	case <-leaderChanged:
		return nil, api.NewError(api.ErrUnavailable, "leader changed while nodes reported")
	default:
	}
	if err := checkRoundsCompleted(ctx); err != nil {
		return nil, err
	}
	return result, nil
}

func (r *round) getEvidence(group *cluster.Group) *groupEvidence {
	evidence := &groupEvidence{group: group, incoming: r.findReport(group.Incoming.Node, group.ID)}
	for slot := range cluster.AllSlots.All() {
		node := group.Members[slot].Node
		evidence.members[slot] = r.findReport(node, group.ID)
		if r.reports[node].NodeReport != nil {
			evidence.up.Add(slot)
		}
		if r.reports[node].isLowOnSpace() {
			evidence.lowOnSpace.Add(slot)
		}
	}
	return evidence
}

// checkRoundsCompleted follows collectReports, which returns without the remaining reports when ctx ends, as at a shutdown.
func checkRoundsCompleted(ctx context.Context) error {
	if ctx.Err() != nil {
		return api.NewError(api.ErrUnavailable, "the request ended while nodes reported: %v", ctx.Err())
	}
	return nil
}

// surveySubset asks only the nodes of groups, and only about those.
func (c *controller) surveySubset(ctx context.Context, view *topology, groups []*cluster.Group) (*survey, error) {
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for _, group := range groups {
		for _, id := range group.GetNodes() {
			if _, hasReplicas := group.FindReplicaSlot(id); hasReplicas {
				requestGroupReport(requests, id, group.ID)
			}
		}
	}
	return c.surveyGroups(ctx, view, groups, requests)
}

func requestGroupReport(requests map[cluster.NodeID]*api.ReportRequest, node cluster.NodeID, group cluster.GroupID) {
	if requests[node] == nil {
		requests[node] = &api.ReportRequest{}
	}
	requests[node].Groups = append(requests[node].Groups, group)
}

// requestVerification adds the group to the second round, unless its members were idle or equal.
func (e *groupEvidence) requestVerification(requests map[cluster.NodeID]*api.ReportRequest, baselineRound uint64) {
	targets := e.mergeActiveVersions()
	if len(targets) == 0 || e.isUniform() {
		for _, report := range e.members {
			if report != nil {
				report.Active = nil
			}
		}
		return
	}
	for slot, member := range e.group.Members {
		if e.members[slot] == nil {
			continue
		}
		if requests[member.Node] == nil {
			requests[member.Node] = &api.ReportRequest{BaselineRound: baselineRound, Targets: map[cluster.GroupID]api.Versions{}}
		}
		requests[member.Node].Targets[e.group.ID] = targets
	}
}

func (e *groupEvidence) mergeActiveVersions() api.Versions {
	highest := api.Versions{}
	for _, report := range e.members {
		if report != nil {
			for serial, version := range report.Active {
				highest[serial] = max(highest[serial], version)
			}
		}
	}
	return highest
}

// isUniform reports whether the members that reported have no pending work, and one digest or the same active versions.
// Writes in flight then explain no difference between their digests.
func (e *groupEvidence) isUniform() bool {
	hasOneDigest, hasEqualVersions := true, true
	var first *api.GroupReport
	for _, report := range e.members {
		if first == nil {
			first = report
		}
		if report == nil {
			continue
		}
		if hasPendingWork(report) {
			return false
		}
		hasOneDigest = hasOneDigest && haveEqualHistories(report, first)
		hasEqualVersions = hasEqualVersions && maps.Equal(report.Active, first.Active)
	}
	return hasOneDigest || hasEqualVersions
}

func hasPendingWork(report *api.GroupReport) bool {
	return report.Lagging+report.Tentative+report.MissingFragments > 0
}

func haveEqualHistories(a, b *api.GroupReport) bool {
	return a.Digest == b.Digest && a.Allocations == b.Allocations
}

// groupSummary never overstates: a member without evidence is in none of the sets.
type groupSummary struct {
	// voting has the members that answered and vote on every allocation.
	voting cluster.SlotSet
	// complete has those that also hold every acknowledged write, with every fragment.
	complete                                           cluster.SlotSet
	laggingCount, tentativeCount, missingFragmentCount int
	isUnverified                                       bool
}

func (e *groupEvidence) summarize() (summary groupSummary) {
	required := e.mergeActiveVersions()
	var settled cluster.SlotSet
	var first *api.GroupReport
	for slot := range e.up.All() {
		report := e.members[slot]
		isVerified := report != nil && !report.Unverified && report.Epoch == e.group.Epoch
		summary.isUnverified = summary.isUnverified || !isVerified
		hasJoined := !e.group.Joining.Has(slot) || (isVerified && report.Joining == 0)
		mayHaveStopped := e.group.IsHandingOver() && slot == e.group.Incoming.Slot
		if hasJoined && !mayHaveStopped {
			summary.voting.Add(slot)
		}
		if report == nil {
			continue
		}
		if first == nil {
			first = report
		}
		if !haveEqualHistories(report, first) {
			summary.laggingCount = max(summary.laggingCount, 1, report.Allocations-first.Allocations, first.Allocations-report.Allocations)
		}
		unreachedCount := countUnreached(report, required)
		summary.laggingCount = max(summary.laggingCount, report.Lagging, unreachedCount-report.Tentative)
		summary.tentativeCount = max(summary.tentativeCount, report.Tentative)
		summary.missingFragmentCount += report.MissingFragments
		if isVerified && !report.IsVolatile && !hasPendingWork(report) && unreachedCount == 0 {
			settled.Add(slot)
		}
	}
	summary.complete = e.findCurrentMembers(settled)
	return summary
}

func countUnreached(report *api.GroupReport, required api.Versions) (count int) {
	for serial, version := range required {
		if report.Reached[serial] < version {
			count++
		}
	}
	return count
}

// findCurrentMembers returns the subset of settled that shares a history, if it has at least
// DataCount members. One of them has stored each acknowledged write, so all of them have.
func (e *groupEvidence) findCurrentMembers(settled cluster.SlotSet) cluster.SlotSet {
	for reference := range settled.All() {
		var equal cluster.SlotSet
		for slot := range settled.All() {
			if haveEqualHistories(e.members[slot], e.members[reference]) {
				equal.Add(slot)
			}
		}
		if equal.Count() >= cluster.DataCount {
			return equal
		}
	}
	return 0
}

func (c *controller) surveyCluster(ctx context.Context, view *topology) (*survey, error) {
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for id := range view.nodes {
		requests[id] = &api.ReportRequest{}
	}
	assignProbes(view, requests)
	result, err := c.surveyGroups(ctx, view, slices.Collect(maps.Values(view.groups)), requests)
	if err == nil {
		c.repairing.observeRound(result.first)
	}
	return result, err
}
