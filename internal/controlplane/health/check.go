package health

import (
	"context"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// Check is evidence about some groups that nodes gathered after it began.
type Check struct {
	// First has each node's first report.
	First  *Round
	Groups map[cluster.GroupID]*GroupEvidence
}

// GroupEvidence has nil for a node without a report on the group.
type GroupEvidence struct {
	Group    *cluster.Group
	Members  [cluster.MemberCount]*api.GroupReport
	Incoming *api.GroupReport
	// Up has the members that answered, with or without a report on the group.
	Up cluster.SlotSet
	// LowOnSpace has those among them that refuse new data.
	LowOnSpace cluster.SlotSet
}

// CheckGroups asks the nodes in requests, which it completes, about groups. journal/status.md explains the two rounds.
func (m *Monitor) CheckGroups(
	ctx context.Context, view *state.Topology, groups []*cluster.Group, requests map[cluster.NodeID]*api.ReportRequest,
) (*Check, error) {
	leaderChanged := m.member.WatchLeader()
	maps.DeleteFunc(requests, func(id cluster.NodeID, _ *api.ReportRequest) bool { return !view.Nodes[id].Up })
	result := &Check{First: m.Reports.CollectReports(ctx, requests), Groups: map[cluster.GroupID]*GroupEvidence{}}
	verifications := map[cluster.NodeID]*api.ReportRequest{}
	for _, group := range groups {
		evidence := result.First.GetEvidence(group)
		result.Groups[group.ID] = evidence
		evidence.requestVerification(verifications, result.First.number)
	}
	second := m.Reports.CollectReports(ctx, verifications)
	for id, request := range verifications {
		for groupID := range request.Targets {
			evidence := result.Groups[groupID]
			slot, _ := evidence.Group.FindSlot(id)
			evidence.Members[slot] = second.findReport(id, groupID)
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

// GetEvidence returns the round's reports on group.
func (r *Round) GetEvidence(group *cluster.Group) *GroupEvidence {
	evidence := &GroupEvidence{Group: group, Incoming: r.findReport(group.Incoming.Node, group.ID)}
	for slot := range cluster.AllSlots.All() {
		node := group.Members[slot].Node
		evidence.Members[slot] = r.findReport(node, group.ID)
		if r.Reports[node].NodeReport != nil {
			evidence.Up.Add(slot)
		}
		if r.Reports[node].ShowsLowSpace() {
			evidence.LowOnSpace.Add(slot)
		}
	}
	return evidence
}

// checkRoundsCompleted follows CollectReports, which returns without the remaining reports when ctx ends, as at a shutdown.
func checkRoundsCompleted(ctx context.Context) error {
	if ctx.Err() != nil {
		return api.NewError(api.ErrUnavailable, "the request ended while nodes reported: %v", ctx.Err())
	}
	return nil
}

// CheckSubset asks only the nodes of groups, and only about those.
func (m *Monitor) CheckSubset(ctx context.Context, view *state.Topology, groups []*cluster.Group) (*Check, error) {
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for _, group := range groups {
		for _, id := range group.GetNodes() {
			if _, hasReplicas := group.FindReplicaSlot(id); hasReplicas {
				RequestGroupReport(requests, id, group.ID)
			}
		}
	}
	return m.CheckGroups(ctx, view, groups, requests)
}

// RequestGroupReport adds group to the request for node.
func RequestGroupReport(requests map[cluster.NodeID]*api.ReportRequest, node cluster.NodeID, group cluster.GroupID) {
	if requests[node] == nil {
		requests[node] = &api.ReportRequest{}
	}
	requests[node].Groups = append(requests[node].Groups, group)
}

// requestVerification adds the group to the second round, unless its members were idle or equal.
func (e *GroupEvidence) requestVerification(requests map[cluster.NodeID]*api.ReportRequest, baselineRound uint64) {
	targets := e.mergeActiveVersions()
	if len(targets) == 0 || e.isUniform() {
		for _, report := range e.Members {
			if report != nil {
				report.Active = nil
			}
		}
		return
	}
	for slot, member := range e.Group.Members {
		if e.Members[slot] == nil {
			continue
		}
		if requests[member.Node] == nil {
			requests[member.Node] = &api.ReportRequest{BaselineRound: baselineRound, Targets: map[cluster.GroupID]api.Versions{}}
		}
		requests[member.Node].Targets[e.Group.ID] = targets
	}
}

func (e *GroupEvidence) mergeActiveVersions() api.Versions {
	highest := api.Versions{}
	for _, report := range e.Members {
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
func (e *GroupEvidence) isUniform() bool {
	hasOneDigest, hasEqualVersions := true, true
	var first *api.GroupReport
	for _, report := range e.Members {
		if first == nil {
			first = report
		}
		if report == nil {
			continue
		}
		if HasPendingWork(report) {
			return false
		}
		hasOneDigest = hasOneDigest && haveEqualHistories(report, first)
		hasEqualVersions = hasEqualVersions && maps.Equal(report.Active, first.Active)
	}
	return hasOneDigest || hasEqualVersions
}

// HasPendingWork reports whether the member lags, lacks fragments or has an undecided batch.
func HasPendingWork(report *api.GroupReport) bool {
	return report.Lagging+report.Tentative+report.MissingFragments > 0
}

func haveEqualHistories(a, b *api.GroupReport) bool {
	return a.Digest == b.Digest && a.Allocations == b.Allocations
}

// GroupSummary never overstates: a member without evidence is in none of the sets.
type GroupSummary struct {
	// Voting has the members that answered and vote on every allocation.
	Voting cluster.SlotSet
	// Complete has those that also hold every acknowledged write, with every fragment.
	Complete                                           cluster.SlotSet
	LaggingCount, tentativeCount, missingFragmentCount int
	isUnverified                                       bool
}

// Summarize finds the voting and the complete members.
func (e *GroupEvidence) Summarize() (summary GroupSummary) {
	required := e.mergeActiveVersions()
	var settled cluster.SlotSet
	var first *api.GroupReport
	for slot := range e.Up.All() {
		report := e.Members[slot]
		isVerified := report != nil && !report.Unverified && report.Epoch == e.Group.Epoch
		summary.isUnverified = summary.isUnverified || !isVerified
		hasJoined := !e.Group.Joining.Has(slot) || (isVerified && report.Joining == 0)
		mayHaveStopped := e.Group.IsHandingOver() && slot == e.Group.Incoming.Slot
		if hasJoined && !mayHaveStopped {
			summary.Voting.Add(slot)
		}
		if report == nil {
			continue
		}
		if first == nil {
			first = report
		}
		if !haveEqualHistories(report, first) {
			summary.LaggingCount = max(summary.LaggingCount, 1, report.Allocations-first.Allocations, first.Allocations-report.Allocations)
		}
		unreachedCount := countUnreached(report, required)
		summary.LaggingCount = max(summary.LaggingCount, report.Lagging, unreachedCount-report.Tentative)
		summary.tentativeCount = max(summary.tentativeCount, report.Tentative)
		summary.missingFragmentCount += report.MissingFragments
		if isVerified && !report.IsVolatile && !HasPendingWork(report) && unreachedCount == 0 {
			settled.Add(slot)
		}
	}
	summary.Complete = e.findCurrentMembers(settled)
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
func (e *GroupEvidence) findCurrentMembers(settled cluster.SlotSet) cluster.SlotSet {
	for reference := range settled.All() {
		var equal cluster.SlotSet
		for slot := range settled.All() {
			if haveEqualHistories(e.Members[slot], e.Members[reference]) {
				equal.Add(slot)
			}
		}
		if equal.Count() >= cluster.DataCount {
			return equal
		}
	}
	return 0
}

func (m *Monitor) checkCluster(ctx context.Context, view *state.Topology) (*Check, error) {
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for id := range view.Nodes {
		requests[id] = &api.ReportRequest{}
	}
	AssignProbes(view, requests)
	result, err := m.CheckGroups(ctx, view, slices.Collect(maps.Values(view.Groups)), requests)
	if err == nil {
		m.Repairing.observeRound(result.First)
	}
	return result, err
}

// GetCopyReport returns the progress of the incoming node, or zero.
func (e *GroupEvidence) GetCopyReport() api.CopyReport {
	if e.Incoming == nil {
		return api.CopyReport{}
	}
	return e.Incoming.Copy
}

// IsSuccessorVolatile reports whether the incoming node would lose its copy if it stopped.
func (e *GroupEvidence) IsSuccessorVolatile() bool { return e.Incoming != nil && e.Incoming.IsVolatile }
