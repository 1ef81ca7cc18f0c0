package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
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
		minDomainMemberCount: getMinDomainMemberCount(b.View),
	}
	for id, group := range b.View.Groups {
		if group.Incoming.Node != 0 || len(group.Former) > 0 {
			b.MovingGroups++
		}
		if b.dispensableGroups[id] {
			b.addFindings(api.Finding{
				Kind: findingVacantSlot, Severity: api.HealthHealthy, Subject: fmt.Sprint("group ", id),
				Description: "is a data group that has lost 5 members; no file has content there, and new saves avoid it",
				NextStep:    "none is needed; its members free their fragments once the spread allocations that used it are deleted",
			})
		} else if allocationCount := b.View.AllocationCounts[id]; allocationCount > 0 {
			summary := b.Evidence.Groups[id].Summarize()
			b.addBacklog(totals, group, &summary, allocationCount)
			b.checkQuorums(group, &summary)
			b.checkRemovedMembers(group)
			b.checkUploads(group)
			b.addDomains(totals, group, &summary, allocationCount)
		}
	}
	b.WorstDomain = findWorstDomain(totals.costs)
	b.checkBacklog(totals)
	b.checkDomains(totals)
}

func (b *statusBuilder) addBacklog(totals *groupTotals, group *cluster.Group, summary *GroupSummary, allocationCount int) {
	b.Allocations += b.View.CountNamedAllocations(group.ID)
	b.LaggingAllocations += min(summary.LaggingCount, allocationCount)
	b.TentativeAllocations += summary.tentativeCount
	b.MissingFragments += summary.missingFragmentCount
	if summary.isUnverified {
		totals.unverifiedCount++
	}
	for slot := range b.Evidence.Groups[group.ID].findIncompleteMembers(summary).All() {
		totals.incompleteNodes[b.View.Nodes[group.Members[slot].Node].Name] = true
	}
}

// findIncompleteMembers returns members that answered. If too few are complete to prove that any is,
// it prefers those that report work of their own.
func (e *GroupEvidence) findIncompleteMembers(summary *GroupSummary) cluster.SlotSet {
	var repairing cluster.SlotSet
	for slot := range e.Up.All() {
		if report := e.Members[slot]; report == nil || report.Unverified || HasPendingWork(report) {
			repairing.Add(slot)
		}
	}
	if summary.Complete == 0 && repairing != 0 {
		return repairing
	}
	return e.Up &^ summary.Complete
}

func (b *statusBuilder) checkBacklog(totals *groupTotals) {
	var items []string
	addItem := func(count int, noun string) {
		if count > 0 {
			items = append(items, api.FormatCount(count, noun))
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
		Subject:     "repair on " + api.FormatNames(slices.Collect(maps.Keys(totals.incompleteNodes))),
		Description: "is pending for " + strings.Join(items, ", "),
	})
}

// isFull reports whether the node refuses new data.
func (b *statusBuilder) isFull(node *cluster.Node) bool {
	report, request := b.Evidence.First.Reports[node.ID].NodeReport, b.nodesOfFollowers[node.ID]
	return (report != nil && report.IsLowOnSpace) || (request != nil && request.IsLowOnSpace)
}

// findServingMembers returns the members that count toward a read, and toward a save, from the gateway that reaches the fewest.
func (b *statusBuilder) findServingMembers(group *cluster.Group, summary *GroupSummary) (readable, writable cluster.SlotSet) {
	readable = b.Reachability.selectWorstUsable(b.View, group, summary.Complete)
	writable = b.Reachability.selectWorstUsable(b.View, group, summary.Voting&^b.View.SelectSlots(group, b.isFull))
	return readable, writable
}

// needsSeventhVote reports whether a recovery waits: 6 voters cannot decide a batch that 5 of them hold, unless all others are joining.
func (e *GroupEvidence) needsSeventhVote(reachable, voting cluster.SlotSet) bool {
	holderCount := 0
	for slot := range voting.All() {
		if report := e.Members[slot]; report != nil && report.Tentative > 0 {
			holderCount++
		}
	}
	return voting.Count() == cluster.DataCount && reachable != cluster.AllSlots && holderCount >= cluster.DataCount-1
}

// checkQuorums counts a member toward a save only if clients reach it, and it has space.
func (b *statusBuilder) checkQuorums(group *cluster.Group, summary *GroupSummary) {
	evidence := b.Evidence.Groups[group.ID]
	readable, writable := b.findServingMembers(group, summary)
	b.TolerableLosses = min(b.TolerableLosses, max(readable.Count()-cluster.DataCount, 0))
	namedCount := b.View.CountNamedAllocations(group.ID)
	if namedCount > 0 {
		b.TolerableWriteLosses = min(b.TolerableWriteLosses, max(writable.Count()-cluster.WriteQuorum, 0))
	}

	serving := evidence.Up | b.View.SelectSlots(group, func(node *cluster.Node) bool { return b.nodesOfFollowers[node.ID] != nil })
	reachable := b.Reachability.selectBestUsable(b.View, evidence, serving&^findStoppedMembers(group))
	switch refusal, unavailableCount := b.findRefusal(group, summary, reachable); {
	case refusal == nil:
	case namedCount == 0:
		// New saves avoid a data group that refuses them.
		refusal.Severity = api.HealthDegraded
		b.addFindings(*refusal)
	case b.mayAcceptSaves(group, summary):
		b.addFindings(api.Finding{
			Kind: findingQuorumUndetermined, Severity: api.HealthDegraded, Subject: refusal.Subject, NextStep: undeterminedNextStep,
			Description: "may refuse saves, because nothing confirms that clients can use these members: " +
				FormatMembers(b.View, group, cluster.AllSlots&^reachable),
		})
	default:
		b.UnavailableAllocations += min(unavailableCount, namedCount)
		b.addFindings(*refusal)
	}
}

// findStoppedMembers returns the member that may have stopped for a handover.
func findStoppedMembers(group *cluster.Group) (stopped cluster.SlotSet) {
	if group.IsHandingOver() {
		stopped.Add(group.Incoming.Slot)
	}
	return stopped
}

// findRefusal returns nil if the group accepts saves with the reachable members. A joining one counts, because 6 voters admit it on demand.
func (b *statusBuilder) findRefusal(
	group *cluster.Group, summary *GroupSummary, reachable cluster.SlotSet,
) (finding *api.Finding, unavailableCount int) {
	evidence, full, allocationCount := b.Evidence.Groups[group.ID], b.View.SelectSlots(group, b.isFull), b.View.CountNamedAllocations(group.ID)
	voting := reachable & (summary.Voting | (cluster.AllSlots &^ evidence.Up &^ group.Joining))
	finding = &api.Finding{Severity: api.HealthUnavailable, Subject: fmt.Sprint("group ", group.ID)}
	refusal := "refuses saves to its " + api.FormatCount(allocationCount, "allocation")
	if allocationCount == 0 {
		refusal = "is a data group, and refuses copies and changes of its files"
	}
	if voting.Count() < cluster.DataCount {
		refusal += ", and reads too"
	}
	switch {
	case reachable.Count() < cluster.WriteQuorum || voting.Count() < cluster.DataCount:
		unavailableCount = allocationCount
		finding.Kind, finding.NextStep = findingNoQuorum, "make more of these nodes available"
		finding.Description = fmt.Sprintf("%s, because these members are down, unreachable or do not vote: %s",
			refusal, FormatMembers(b.View, group, cluster.AllSlots&^voting))
	case evidence.needsSeventhVote(reachable, voting):
		unavailableCount = min(summary.tentativeCount, allocationCount)
		finding.Kind, finding.NextStep = findingNoQuorum, "start or replace "+FormatMembers(b.View, group, cluster.AllSlots&^reachable)
		finding.Description = fmt.Sprintf("refuses saves to %s with an undecided write, because only %d members vote",
			api.FormatCount(summary.tentativeCount, "allocation"), cluster.DataCount)
	case (reachable &^ full).Count() < cluster.WriteQuorum:
		finding.Kind, finding.NextStep = findingNoSpace, "free space on these nodes"
		finding.Description = fmt.Sprintf("%s, because these members are low on disk space: %s", refusal, FormatMembers(b.View, group, full))
	default:
		return nil, 0
	}
	return finding, unavailableCount
}

func (b *statusBuilder) checkRemovedMembers(group *cluster.Group) {
	removed := b.View.SelectSlots(group, func(node *cluster.Node) bool { return node.State == cluster.NodeRemoved })
	if removed == 0 {
		return
	}
	finding := api.Finding{
		Kind: findingVacantSlot, Severity: api.HealthDegraded, Subject: fmt.Sprint("group ", group.ID),
		Description: "has removed members, which wait for a spare node and 6 voting members: " + FormatMembers(b.View, group, removed),
		NextStep:    "add nodes, and start the members that are down",
	}
	// A member that the map calls joining may have been admitted since, so only its own report counts.
	lost := removed
	for slot, report := range b.Evidence.Groups[group.ID].Members {
		if report != nil && report.Joining > 0 {
			lost.Add(cluster.Slot(slot))
		}
	}
	if lost.Count() > state.MaxReplacedCount {
		finding.Description = "cannot replace its removed members, because 6 must vote, and these are removed or joining: " +
			FormatMembers(b.View, group, lost)
		finding.NextStep = "new nodes do not help; `ostraka allocation inspect` shows which allocations are lost; delete only those"
		if b.View.CountNamedAllocations(group.ID) == 0 {
			finding.NextStep = "new nodes do not help; this is a data group, so only files are lost, and new saves avoid it"
		}
	}
	b.addFindings(finding)
}

// FormatMembers returns the names of the members in slots.
func FormatMembers(t *state.Topology, group *cluster.Group, slots cluster.SlotSet) string {
	var names []string
	for slot := range slots.All() {
		names = append(names, t.Nodes[group.Members[slot].Node].Name)
	}
	return api.FormatNames(names)
}

func (b *statusBuilder) addDomains(totals *groupTotals, group *cluster.Group, summary *GroupSummary, allocationCount int) {
	for domain, slots := range b.View.PartitionByDomain(group) {
		readable, writable := b.findServingMembers(group, &GroupSummary{Complete: summary.Complete &^ slots, Voting: summary.Voting &^ slots})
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
				overload.maxMemberCount, api.FormatCount(overload.allocationCount, "allocation"), totals.minDomainMemberCount),
			NextStep: "the controllers move slots while other domains have capacity; if this lasts, add nodes to those",
		})
	}
}

// getMinDomainMemberCount returns the lowest limit on the members in one failure domain with which the active nodes can form a group.
func getMinDomainMemberCount(t *state.Topology) int {
	nodeCounts := t.CountNodesByDomain(func(node *cluster.Node) bool { return node.State == cluster.NodeActive })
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
