package server

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	findingNoQuorum         api.FindingKind = "no_quorum"
	findingNoSpace          api.FindingKind = "no_space"
	findingVacantSlot       api.FindingKind = "vacant_slot"
	findingRepairPending    api.FindingKind = "repair_pending"
	findingDomainOverloaded api.FindingKind = "domain_overloaded"
)

// groupTotals accumulates what a Status says about all groups together.
type groupTotals struct {
	costs           map[string]api.DomainCost
	unverifiedCount int
	// incompleteNodes has the members that answered and lack something, by name.
	incompleteNodes map[string]bool
	// minDomainMemberCount is the most members in one failure domain that the best placement of a group has.
	minDomainMemberCount int
	overloads            map[string]domainOverload
}

// domainOverload describes the groups with more than minDomainMemberCount members in one failure domain.
type domainOverload struct{ maxMemberCount, allocationCount int }

func (b *statusBuilder) summarizeGroups() {
	b.TolerableLosses, b.TolerableWriteLosses = cluster.MemberCount-cluster.DataCount, cluster.MemberCount-cluster.WriteQuorum
	totals := &groupTotals{
		costs: map[string]api.DomainCost{}, incompleteNodes: map[string]bool{}, overloads: map[string]domainOverload{},
		minDomainMemberCount: b.view.getMinDomainMemberCount(),
	}
	for id, group := range b.view.groups {
		if group.Incoming.Node != 0 || len(group.Former) > 0 {
			b.MovingGroups++
		}
		if allocationCount := b.view.allocationCounts[id]; allocationCount > 0 {
			summary := b.evidence.groups[id].summarize()
			b.addBacklog(totals, group, &summary, allocationCount)
			b.checkQuorums(group, &summary, allocationCount)
			b.checkRemovedMembers(group)
			b.checkUploads(group)
			b.addDomains(totals, group, &summary, allocationCount)
		}
	}
	b.WorstDomain = findWorstDomain(totals.costs)
	b.checkBacklog(totals)
	b.checkDomains(totals)
}

func (b *statusBuilder) addBacklog(totals *groupTotals, group *cluster.Group, summary *groupSummary, allocationCount int) {
	b.Allocations += allocationCount
	b.LaggingAllocations += min(summary.laggingCount, allocationCount)
	b.TentativeAllocations += summary.tentativeCount
	b.MissingFragments += summary.missingFragmentCount
	if summary.isUnverified {
		totals.unverifiedCount++
	}
	for slot := range b.evidence.groups[group.ID].findIncompleteMembers(summary).All() {
		totals.incompleteNodes[b.view.nodes[group.Members[slot].Node].Name] = true
	}
}

// findIncompleteMembers returns members that answered. If too few are complete to prove that any is,
// it prefers those that report work of their own.
func (e *groupEvidence) findIncompleteMembers(summary *groupSummary) cluster.SlotSet {
	var repairing cluster.SlotSet
	for slot := range e.up.All() {
		if report := e.members[slot]; report == nil || report.Unverified || hasPendingWork(report) {
			repairing.Add(slot)
		}
	}
	if summary.complete == 0 && repairing != 0 {
		return repairing
	}
	return e.up &^ summary.complete
}

func (b *statusBuilder) checkBacklog(totals *groupTotals) {
	var items []string
	addItem := func(count int, noun string) {
		if count > 0 {
			items = append(items, formatCount(count, noun))
		}
	}
	addItem(b.LaggingAllocations, "lagging allocation")
	addItem(b.TentativeAllocations, "undecided write")
	addItem(b.MissingFragments, "missing fragment")
	addItem(totals.unverifiedCount, "unverified group")
	if len(items) == 0 {
		return
	}
	nextStep := "the nodes repair this themselves, and `ostraka repair status` shows the progress"
	if b.IsRepairPaused {
		nextStep = "run `ostraka repair resume`"
	} else if len(b.UnrebuildableFiles) > 0 {
		nextStep = "resolve the lost files, and the nodes repair the rest themselves"
	}
	b.addFindings(api.Finding{
		Kind: findingRepairPending, Severity: api.HealthDegraded, NextStep: nextStep,
		Subject:     "repair on " + formatNames(slices.Collect(maps.Keys(totals.incompleteNodes))),
		Description: "is pending for " + strings.Join(items, ", "),
	})
}

// findFullMembers returns the members that refuse new data.
func (b *statusBuilder) findFullMembers(group *cluster.Group) cluster.SlotSet {
	return b.view.selectSlots(group, func(node *cluster.Node) bool {
		report, request := b.evidence.first.reports[node.ID].NodeReport, b.nodesOfFollowers[node.ID]
		return (report != nil && report.IsLowOnSpace) || (request != nil && request.IsLowOnSpace)
	})
}

// findServingMembers returns the members that count toward a read, and toward a save, from the gateway that reaches the fewest.
func (b *statusBuilder) findServingMembers(group *cluster.Group, summary *groupSummary) (readable, writable cluster.SlotSet) {
	readable = b.reachability.selectWorstUsable(b.view, group, summary.complete)
	writable = b.reachability.selectWorstUsable(b.view, group, summary.voting&^b.findFullMembers(group))
	return readable, writable
}

// needsSeventhVote reports whether a recovery waits: 6 voters cannot decide a batch that 5 of them hold, unless all others are joining.
func (e *groupEvidence) needsSeventhVote(reachable, voting cluster.SlotSet) bool {
	holderCount := 0
	for slot := range voting.All() {
		if report := e.members[slot]; report != nil && report.Tentative > 0 {
			holderCount++
		}
	}
	return voting.Count() == cluster.DataCount && reachable != cluster.AllSlots && holderCount >= cluster.DataCount-1
}

// checkQuorums counts a member toward a save only if clients reach it, and it has space.
func (b *statusBuilder) checkQuorums(group *cluster.Group, summary *groupSummary, allocationCount int) {
	evidence, full := b.evidence.groups[group.ID], b.findFullMembers(group)
	readable, writable := b.findServingMembers(group, summary)
	b.TolerableLosses = min(b.TolerableLosses, max(readable.Count()-cluster.DataCount, 0))
	b.TolerableWriteLosses = min(b.TolerableWriteLosses, max(writable.Count()-cluster.WriteQuorum, 0))

	// A joining member counts toward a save, because 6 voting members admit it on demand. One that has stopped for a handover does not.
	unreported := b.view.selectSlots(group, func(node *cluster.Node) bool { return b.nodesOfFollowers[node.ID] != nil })
	serving := evidence.up | unreported
	if group.IsHandingOver() {
		serving.Remove(group.Incoming.Slot)
	}
	reachable := b.reachability.selectBestUsable(b.view, evidence, serving)
	voting := reachable & (summary.voting | (unreported &^ group.Joining))
	finding := api.Finding{Severity: api.HealthUnavailable, Subject: fmt.Sprint("group ", group.ID)}
	refusal := "refuses saves to its " + formatCount(allocationCount, "allocation")
	if voting.Count() < cluster.DataCount {
		refusal += ", and reads too"
	}
	switch {
	case reachable.Count() < cluster.WriteQuorum || voting.Count() < cluster.DataCount:
		b.UnavailableAllocations += allocationCount
		finding.Kind, finding.NextStep = findingNoQuorum, "make more of these nodes available"
		finding.Description = fmt.Sprintf("%s, because these members are down, unreachable or do not vote: %s",
			refusal, b.view.formatMembers(group, cluster.AllSlots&^voting))
		b.addFindings(finding)
	case evidence.needsSeventhVote(reachable, voting):
		b.UnavailableAllocations += min(summary.tentativeCount, allocationCount)
		finding.Kind, finding.NextStep = findingNoQuorum, "start or replace "+b.view.formatMembers(group, cluster.AllSlots&^reachable)
		finding.Description = fmt.Sprintf("refuses saves to %s with an undecided write, because only %d members vote",
			formatCount(summary.tentativeCount, "allocation"), cluster.DataCount)
		b.addFindings(finding)
	case (reachable &^ full).Count() < cluster.WriteQuorum:
		finding.Kind, finding.NextStep = findingNoSpace, "free space on these nodes"
		finding.Description = fmt.Sprintf("%s, because these members are low on disk space: %s", refusal, b.view.formatMembers(group, full))
		b.addFindings(finding)
	}
}

func (b *statusBuilder) checkRemovedMembers(group *cluster.Group) {
	removed := b.view.selectSlots(group, func(node *cluster.Node) bool { return node.State == cluster.NodeRemoved })
	if removed == 0 {
		return
	}
	finding := api.Finding{
		Kind: findingVacantSlot, Severity: api.HealthDegraded, Subject: fmt.Sprint("group ", group.ID),
		Description: "has removed members, which wait for a spare node and 6 voting members: " + b.view.formatMembers(group, removed),
		NextStep:    "add nodes, and start the members that are down",
	}
	// A member that the map calls joining may have been admitted since, so only its own report counts.
	lost := removed
	for slot, report := range b.evidence.groups[group.ID].members {
		if report != nil && report.Joining > 0 {
			lost.Add(cluster.Slot(slot))
		}
	}
	if lost.Count() > maxReplacedCount {
		finding.Description = "cannot replace its removed members, because 6 must vote, and these are removed or joining: " +
			b.view.formatMembers(group, lost)
		finding.NextStep = "new nodes do not help; `ostraka allocation inspect` shows which allocations are lost; delete only those"
	}
	b.addFindings(finding)
}

func (t *topology) formatMembers(group *cluster.Group, slots cluster.SlotSet) string {
	var names []string
	for slot := range slots.All() {
		names = append(names, t.nodes[group.Members[slot].Node].Name)
	}
	return formatNames(names)
}

func (b *statusBuilder) addDomains(totals *groupTotals, group *cluster.Group, summary *groupSummary, allocationCount int) {
	for domain, slots := range b.view.partitionByDomain(group) {
		readable, writable := b.findServingMembers(group, &groupSummary{complete: summary.complete &^ slots, voting: summary.voting &^ slots})
		b.MaxMembersPerDomain = max(b.MaxMembersPerDomain, slots.Count())
		totals.costs[domain] = addDomainCost(totals.costs[domain], readable, writable, allocationCount)
		if slots.Count() > totals.minDomainMemberCount {
			previous := totals.overloads[domain]
			totals.overloads[domain] = domainOverload{max(previous.maxMemberCount, slots.Count()), previous.allocationCount + allocationCount}
		}
	}
}

// checkDomains gives only a notice while every allocation would stay writable without the domain.
func (b *statusBuilder) checkDomains(totals *groupTotals) {
	for domain, overload := range totals.overloads {
		severity := api.HealthHealthy
		if cluster.MemberCount-overload.maxMemberCount < cluster.WriteQuorum {
			severity = api.HealthDegraded
		}
		b.addFindings(api.Finding{
			Kind: findingDomainOverloaded, Severity: severity, Subject: "failure domain " + domain,
			Description: fmt.Sprintf("holds up to %d members of %s, where %d would suffice",
				overload.maxMemberCount, formatCount(overload.allocationCount, "allocation"), totals.minDomainMemberCount),
			NextStep: "the controllers move slots while other domains have capacity; if this lasts, add nodes to those",
		})
	}
}

// getMinDomainMemberCount returns the lowest limit on the members in one failure domain with which the active nodes can form a group.
func (t *topology) getMinDomainMemberCount() int {
	nodeCounts := t.countNodesByDomain(func(node *cluster.Node) bool { return node.State == cluster.NodeActive })
	for limit := 1; limit < cluster.MemberCount; limit++ {
		memberCount := 0
		for _, nodeCount := range nodeCounts {
			memberCount += min(nodeCount, limit)
		}
		if memberCount >= cluster.MemberCount {
			return limit
		}
	}
	return cluster.MemberCount
}

// addDomainCost adds the allocations of a group that would lack a quorum with only these members.
func addDomainCost(cost api.DomainCost, readable, writable cluster.SlotSet, allocationCount int) api.DomainCost {
	if writable.Count() < cluster.WriteQuorum {
		cost.UnwritableAllocations += allocationCount
	}
	if readable.Count() < cluster.DataCount {
		cost.UnreadableAllocations += allocationCount
	}
	return cost
}

func findWorstDomain(costs map[string]api.DomainCost) (worst api.DomainCost) {
	for _, name := range slices.Sorted(maps.Keys(costs)) {
		cost := costs[name]
		order := cmp.Or(cmp.Compare(cost.UnreadableAllocations, worst.UnreadableAllocations),
			cmp.Compare(cost.UnwritableAllocations, worst.UnwritableAllocations))
		if order > 0 {
			worst, worst.Name = cost, name
		}
	}
	return worst
}
