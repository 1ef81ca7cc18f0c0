package membership

import (
	"fmt"
	"maps"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/placement"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// membershipWait is what a group needs before it can let a node go.
type membershipWait struct {
	kind            api.FindingKind
	cause, nextStep string
}

func makeBlockedWait(cause, nextStep string) membershipWait {
	return membershipWait{api.FindingMoveBlocked, cause, nextStep}
}

func makeRunningWait(cause string) membershipWait {
	return membershipWait{api.FindingMoveRunning, cause, "this ends by itself, and `ostraka repair status` shows the progress"}
}

// Waits explains each of the reconciler's waits. Its order of causes follows Step.plan.
type Waits struct {
	View         *state.Topology
	Evidence     *health.Check
	Reachability health.Reachability
	// Failed and overfilled are those of the reconciler's last step.
	Failed, Overfilled map[cluster.NodeID]bool
	IsRepairPaused     bool
	// Usage may be nil.
	Usage *placement.Usage

	// planner is nil until it is needed.
	planner *placement.Planner
}

// ListFindings returns one finding for each node and cause, because a node's groups mostly wait for the same thing.
func (w *Waits) ListFindings() (findings []api.Finding) {
	type key struct {
		node cluster.NodeID
		membershipWait
	}
	groupCounts := map[key]int{}
	for _, evidence := range w.Evidence.Groups {
		for node, wait := range w.findWaits(evidence) {
			groupCounts[key{node, wait}]++
		}
	}
	for k, count := range groupCounts {
		findings = append(findings, api.Finding{
			Kind: k.kind, Severity: api.HealthHealthy, Subject: "node " + w.View.Nodes[k.node].Name,
			Description: fmt.Sprintf("leaves %s after %s", api.FormatCount(count, "group"), k.cause), NextStep: k.nextStep,
		})
	}
	return findings
}

// findWaits returns the wait of each node that is to leave the group.
func (w *Waits) findWaits(evidence *health.GroupEvidence) map[cluster.NodeID]membershipWait {
	group := evidence.Group
	failed := w.View.SelectSlots(group, func(node *cluster.Node) bool { return w.Failed[node.ID] && !node.Up })
	moving := w.View.SelectSlots(group, isDraining)
	if group.Incoming.Node != 0 {
		moving.Add(group.Incoming.Slot)
	}
	if failed|moving == 0 && len(group.Former) == 0 {
		return nil
	}
	summary, waits := evidence.Summarize(), map[cluster.NodeID]membershipWait{}
	for slot := range moving.All() {
		waits[group.Members[slot].Node] = w.findMoveWait(evidence, summary, failed)
	}
	for slot := range failed.All() {
		waits[group.Members[slot].Node] = w.findReplacementWait(group, summary, failed)
	}
	for _, former := range group.Former {
		incomplete := cluster.AllSlots &^ summary.Complete
		if isDraining(w.View.Nodes[former.Node]) {
			incomplete &= 1 << former.Slot
		}
		if incomplete != 0 {
			waits[former.Node] = makeBlockedWait("these members have all fragments: "+health.FormatMembers(w.View, group, incomplete),
				"repair ends this, once members that are down are back or removed, full ones have space, and lost files are deleted")
		}
	}
	return waits
}

func (w *Waits) findReplacementWait(group *cluster.Group, summary health.GroupSummary, failed cluster.SlotSet) membershipWait {
	if !mayReplace(w.View, group.ID, failed, summary.Voting) {
		return w.makeVoterWait(group, cluster.DataCount, cluster.AllSlots&^summary.Voting)
	}
	return w.findSpareWait(group, summary, func(cluster.NodeID) bool { return true })
}

func (w *Waits) makeVoterWait(group *cluster.Group, requiredCount int, absent cluster.SlotSet) membershipWait {
	return makeBlockedWait(fmt.Sprintf("%d other members vote, and these do not: %s", requiredCount,
		health.FormatMembers(w.View, group, absent)),
		"start the members that are down, or remove those that are lost")
}

func (w *Waits) getPlanner() *placement.Planner {
	if w.planner == nil {
		w.planner = newPlanner(w.View, w.Usage, 0)
	}
	return w.planner
}

func (w *Waits) findSpareWait(group *cluster.Group, summary health.GroupSummary, hasSpace func(cluster.NodeID) bool) membershipWait {
	spares := maps.Clone(w.View.Nodes)
	for _, member := range group.Members {
		delete(spares, member.Node)
	}
	for _, former := range group.Former {
		if !summary.Complete.Has(former.Slot) {
			delete(spares, former.Node)
		}
	}
	wait := makeBlockedWait("a spare node is up", "add a node, or start one that is down")
	for id, spare := range spares {
		switch report := w.Evidence.First.Reports[id]; {
		case !state.IsAvailable(spare):
		case w.Reachability.IsCutOffFromGateways(id):
			wait = makeBlockedWait("a spare node is reachable", "check the spare nodes' --advertise addresses and the network, or add a node")
		case report.IsVolatile() || report.ShowsLowSpace() || w.Overfilled[id] || !hasSpace(id):
			wait = makeBlockedWait("a spare node has free space and an intact store", "add a node, or free space on a spare and restart it")
		default:
			return makeRunningWait("the controller has chosen a spare node")
		}
	}
	return wait
}

func (w *Waits) findMoveWait(evidence *health.GroupEvidence, summary health.GroupSummary, failed cluster.SlotSet) membershipWait {
	group, progress := evidence.Group, evidence.GetCopyReport()
	switch {
	case group.Incoming.Node == 0 && failed != 0:
		return w.findReplacementWait(group, summary, failed)
	case group.Incoming.Node == 0:
		return w.findSpareWait(group, summary, func(id cluster.NodeID) bool { return w.getPlanner().HasSpaceForSlot(id, group.ID) })
	}
	slot := group.Incoming.Slot
	predecessor, successor := w.View.Nodes[group.Members[slot].Node].Name, w.View.Nodes[group.Incoming.Node].Name
	switch {
	case evidence.Incoming == nil && w.Evidence.First.Reports[group.Incoming.Node].NodeReport == nil:
		return makeBlockedWait("the incoming node "+successor+" is up", "start it, or drain it to have another node chosen")
	case !w.View.Nodes[group.Members[slot].Node].Up:
		return makeBlockedWait(predecessor+" is up to hand over its state", "start it, or remove it if it is lost")
	case progress.Error != "":
		return makeBlockedWait(fmt.Sprintf("%s can copy from %s, which fails: %s", successor, predecessor, progress.Error),
			"the copy is retried; if the error lasts, resolve it, or drain "+successor+" to have another node chosen")
	case group.IsHandingOver():
		return makeRunningWait("the handover, during which it may be stopped")
	case w.Reachability.IsIsolated(group.Incoming.Node) || w.Reachability.IsCutOffFromGateways(group.Incoming.Node):
		return makeBlockedWait("the incoming node "+successor+" is reachable",
			"check its --advertise address and the network, or drain it to have another node chosen")
	case w.IsRepairPaused:
		return makeBlockedWait("repair is resumed", "run `ostraka repair resume`")
	case countOtherVoters(group, summary) < minVotersForMove:
		return w.makeVoterWait(group, minVotersForMove, cluster.AllSlots&^summary.Voting)
	case progress.IsReady && mustKeepPredecessor(w.View, group, evidence, summary):
		return makeBlockedWait("it has all fragments", "repair ends this, once its previous disk is mounted or lost files are deleted")
	default:
		return makeRunningWait("the copy to the incoming node")
	}
}
