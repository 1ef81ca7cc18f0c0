package membership

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// maintenanceVersion is the cluster version that maintenance and the return of a slot need.
const maintenanceVersion = 5

// minDegradedPeriod outlasts a late report, after which a member counts as incomplete for one check.
const minDegradedPeriod = 10 * time.Second

const findingMaintenance api.FindingKind = "maintenance"

// SelectNodes returns the selected nodes that are not removed.
func SelectNodes(view *state.Topology, selection *api.NodeSelection) (map[cluster.NodeID]bool, error) {
	selected, isKnown, hasDomain := map[cluster.NodeID]bool{}, map[string]bool{}, false
	for _, name := range selection.Names {
		isKnown[name] = false
	}
	for id, node := range view.Nodes {
		_, isNamed := isKnown[node.Name]
		isInDomain := selection.FailureDomain != "" && node.FailureDomain == selection.FailureDomain
		if node.State != cluster.NodeRemoved && (isNamed || isInDomain) {
			selected[id], isKnown[node.Name], hasDomain = true, true, hasDomain || isInDomain
		}
	}
	switch index := slices.IndexFunc(selection.Names, func(name string) bool { return !isKnown[name] }); {
	case index >= 0:
		return nil, api.NewError(api.ErrNotFound, "node %.80q", selection.Names[index])
	case selection.FailureDomain != "" && !hasDomain:
		return nil, api.NewError(api.ErrNotFound, "failure domain %.80q has no node", selection.FailureDomain)
	case len(selected) == 0:
		return nil, api.NewError(api.ErrInvalidArgument, "the request has neither a node nor a failure domain")
	}
	return selected, nil
}

// ListNodeNames returns the names in order.
func ListNodeNames(view *state.Topology, ids map[cluster.NodeID]bool) (names []string) {
	for id := range ids {
		names = append(names, view.Nodes[id].Name)
	}
	slices.Sort(names)
	return names
}

// selectStoppedSlots includes the slot of a matching incoming node, which may take it at any time.
func selectStoppedSlots(view *state.Topology, group *cluster.Group, isStopped func(*cluster.Node) bool) cluster.SlotSet {
	slots := view.SelectSlots(group, isStopped)
	if group.Incoming.Node != 0 && isStopped(view.Nodes[group.Incoming.Node]) {
		slots.Add(group.Incoming.Slot)
	}
	return slots
}

// ListAffectedGroups returns the groups with allocations in which a selected node has a slot.
func ListAffectedGroups(view *state.Topology, selected map[cluster.NodeID]bool) (groups []*cluster.Group) {
	for id, group := range view.Groups {
		if view.AllocationCounts[id] > 0 && selectStoppedSlots(view, group, func(node *cluster.Node) bool { return selected[node.ID] }) != 0 {
			groups = append(groups, group)
		}
	}
	return groups
}

// JudgeStop takes evidence on the result of ListAffectedGroups. A node in maintenance counts as stopped while it still runs.
func JudgeStop(view *state.Topology, evidence *health.Check, selected map[cluster.NodeID]bool, now time.Time) *api.StopCheck {
	check := &api.StopCheck{Nodes: ListNodeNames(view, selected)}
	for id, e := range evidence.Groups {
		stopped := selectStoppedSlots(view, e.Group, func(node *cluster.Node) bool { return selected[node.ID] })
		inMaintenance := selectStoppedSlots(view, e.Group, func(node *cluster.Node) bool { return view.IsInMaintenance(node, now) })
		remaining := e.Summarize().Complete &^ stopped &^ inMaintenance
		if remaining.Count() >= api.MinCompleteMembers {
			continue
		}
		unsafe := api.UnsafeGroup{Group: id, RemainingCount: remaining.Count()}
		for slot := range (cluster.AllSlots &^ remaining).All() {
			if name := view.Nodes[e.Group.Members[slot].Node].Name; stopped.Has(slot) {
				unsafe.Selected = append(unsafe.Selected, name)
			} else {
				unsafe.Incomplete = append(unsafe.Incomplete, name)
			}
		}
		check.UnsafeGroups = append(check.UnsafeGroups, unsafe)
	}
	slices.SortFunc(check.UnsafeGroups, func(a, b api.UnsafeGroup) int {
		return cmp.Or(cmp.Compare(a.RemainingCount, b.RemainingCount), cmp.Compare(a.Group, b.Group))
	})
	check.IsSafe, check.UnsafeGroupCount = len(check.UnsafeGroups) == 0, len(check.UnsafeGroups)
	check.UnsafeGroups = check.UnsafeGroups[:min(check.UnsafeGroupCount, api.MaxListedFindings)]
	return check
}

// SetMaintenanceEnd takes the zero time to end the nodes' maintenance. It also drops the periods that have expired.
func SetMaintenanceEnd(t *state.Transaction, selected map[cluster.NodeID]bool, end time.Time) error {
	if t.Header.ClusterVersion < maintenanceVersion {
		return api.NewError(api.ErrInvalidArgument, "maintenance needs cluster version %d, and it is %d; run `ostraka cluster upgrade`",
			maintenanceVersion, t.Header.ClusterVersion)
	}
	ends := map[cluster.NodeID]time.Time{}
	maps.Copy(ends, t.Header.MaintenanceEnds)
	for id := range selected {
		ends[id] = end
	}
	maps.DeleteFunc(ends, func(_ cluster.NodeID, end time.Time) bool { return !end.After(t.Now) })
	t.Header.MaintenanceEnds = ends
	t.PutHeader()
	return nil
}

// RecordEvidence ends the protection of each group that has had fewer than api.MinCompleteMembers for some time.
// It precedes step.Plan.
func (t *Timers) RecordEvidence(step *Step, now time.Time) {
	maps.DeleteFunc(t.degradedSince, func(id cluster.GroupID, _ time.Time) bool {
		group := step.View.Groups[id]
		return group == nil || step.View.SelectSlots(group, step.isProtected) == 0
	})
	step.unprotected = map[cluster.GroupID]bool{}
	for id, evidence := range step.Evidence.Groups {
		if step.View.SelectSlots(evidence.Group, step.isProtected) == 0 || evidence.Summarize().Complete.Count() >= api.MinCompleteMembers {
			delete(t.degradedSince, id)
			continue
		}
		t.degradedSince[id] = cmp.Or(t.degradedSince[id], now)
		step.unprotected[id] = now.Sub(t.degradedSince[id]) >= max(t.replaceAfter/stableUptimeDivisor, minDegradedPeriod)
	}
}

func (s *Step) isProtected(node *cluster.Node) bool { return s.protected[node.ID] }

// selectFailedSlots returns the slots that are due for a replacement.
func (s *Step) selectFailedSlots(group *cluster.Group) cluster.SlotSet {
	return s.View.SelectSlots(group, func(node *cluster.Node) bool {
		return s.isFailed(node) || (s.unprotected[group.ID] && s.isProtected(node))
	})
}

// startReturnOfSlot lets a former member that has come back with its disk copy its slot, for which it lacks only the missed writes.
// It stays a former member meanwhile, so it still serves its fragments. Its votes count as those of an old disk: it takes the slot by
// an ordinary handover, because the replacement may be one of the seven holders of a write.
func (s *Step) startReturnOfSlot(group *cluster.Group, complete cluster.SlotSet) {
	if group.Incoming.Node != 0 || s.View.ClusterVersion < maintenanceVersion || s.selectFailedSlots(group) != 0 {
		return
	}
	for _, former := range group.Former {
		node := s.View.Nodes[former.Node]
		hasFragments := s.View.LostStateSerials[node.ID] <= group.Serial && !s.Ineligible.Volatile[node.ID]
		isEligible := state.IsAvailable(node) && s.settled[node.ID] && !s.Ineligible.LowOnSpace[node.ID]
		if hasFragments && isEligible && !complete.Has(former.Slot) && !s.worsensSpread(group, former) {
			s.startCopy(group, former)
			return
		}
	}
}

// worsensSpread reports whether holder would give its failure domain more members than a maintenance permits, and than the present
// member's has.
func (s *Step) worsensSpread(group *cluster.Group, holder cluster.SlotHolder) bool {
	slotsByDomain := s.View.PartitionByDomain(group)
	countMembers := func(id cluster.NodeID) int {
		return (slotsByDomain[s.View.Nodes[id].FailureDomain] | 1<<holder.Slot).Count()
	}
	return countMembers(holder.Node) > max(cluster.MemberCount-api.MinCompleteMembers, countMembers(group.Members[holder.Slot].Node))
}

// ListMaintenanceFindings returns one notice for each failure domain and end of a maintenance.
func ListMaintenanceFindings(view *state.Topology, now time.Time) (findings []api.Finding) {
	type period struct{ domain, end string }
	names := map[period][]string{}
	for id, end := range view.MaintenanceEnds {
		if node := view.Nodes[id]; node != nil && view.IsInMaintenance(node, now) {
			key := period{node.FailureDomain, end.UTC().Format(time.RFC3339)}
			names[key] = append(names[key], node.Name)
		}
	}
	for key, nodes := range names {
		findings = append(findings, api.Finding{
			Kind: findingMaintenance, Severity: api.HealthHealthy, Subject: "failure domain " + key.domain,
			Description: fmt.Sprintf("has %s in maintenance until %s: %s", api.FormatCount(len(nodes), "node"), key.end, api.FormatNames(nodes)),
			NextStep:    "run `ostraka nodes maintenance --end` for them once they are back",
		})
	}
	return findings
}
