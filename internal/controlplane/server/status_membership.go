package server

import (
	"fmt"
	"maps"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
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

// membershipWaits explains each of the reconciler's waits. Its order of causes follows membershipStep.plan.
type membershipWaits struct {
	view         *topology
	evidence     *survey
	reachability reachability
	// failed and overfilled are those of the reconciler's last step.
	failed, overfilled map[cluster.NodeID]bool
	isRepairPaused     bool
}

func (c *controller) listMembershipFindings(inputs *statusInputs) []api.Finding {
	waits := &membershipWaits{
		view: inputs.view, evidence: inputs.evidence, reachability: *inputs.reachability,
		isRepairPaused: c.getMaintenance().IsRepairPaused,
	}
	if failed := c.failedNodes.Load(); failed != nil {
		waits.failed = *failed
	}
	if overfilled := c.overfilledNodes.Load(); overfilled != nil {
		waits.overfilled = *overfilled
	}
	return waits.listFindings()
}

// listFindings returns one finding for each node and cause, because a node's groups mostly wait for the same thing.
func (w *membershipWaits) listFindings() (findings []api.Finding) {
	type key struct {
		node cluster.NodeID
		membershipWait
	}
	groupCounts := map[key]int{}
	for _, evidence := range w.evidence.groups {
		for node, wait := range w.findWaits(evidence) {
			groupCounts[key{node, wait}]++
		}
	}
	for k, count := range groupCounts {
		findings = append(findings, api.Finding{
			Kind: k.kind, Severity: api.HealthHealthy, Subject: "node " + w.view.nodes[k.node].Name,
			Description: fmt.Sprintf("leaves %s after %s", formatCount(count, "group"), k.cause), NextStep: k.nextStep,
		})
	}
	return findings
}

// findWaits returns the wait of each node that is to leave the group.
func (w *membershipWaits) findWaits(evidence *groupEvidence) map[cluster.NodeID]membershipWait {
	group := evidence.group
	failed := w.view.selectSlots(group, func(node *cluster.Node) bool { return w.failed[node.ID] && !node.Up })
	moving := w.view.selectSlots(group, isDraining)
	if group.Incoming.Node != 0 {
		moving.Add(group.Incoming.Slot)
	}
	if failed|moving == 0 && len(group.Former) == 0 {
		return nil
	}
	summary, waits := evidence.summarize(), map[cluster.NodeID]membershipWait{}
	for slot := range moving.All() {
		waits[group.Members[slot].Node] = w.findMoveWait(evidence, summary, failed)
	}
	for slot := range failed.All() {
		waits[group.Members[slot].Node] = w.findReplacementWait(group, summary, failed)
	}
	for _, former := range group.Former {
		incomplete := cluster.AllSlots &^ summary.complete
		if isDraining(w.view.nodes[former.Node]) {
			incomplete &= 1 << former.Slot
		}
		if incomplete != 0 {
			waits[former.Node] = makeBlockedWait("these members have all fragments: "+w.view.formatMembers(group, incomplete),
				"repair ends this, once members that are down are back or removed, full ones have space, and lost files are deleted")
		}
	}
	return waits
}

func (w *membershipWaits) findReplacementWait(group *cluster.Group, summary groupSummary, failed cluster.SlotSet) membershipWait {
	if !w.view.mayReplace(group.ID, failed, summary.voting) {
		return w.makeVoterWait(group, cluster.DataCount, cluster.AllSlots&^summary.voting)
	}
	return w.findSpareWait(group, summary)
}

func (w *membershipWaits) makeVoterWait(group *cluster.Group, requiredCount int, absent cluster.SlotSet) membershipWait {
	return makeBlockedWait(fmt.Sprintf("%d other members vote, and these do not: %s", requiredCount, w.view.formatMembers(group, absent)),
		"start the members that are down, or remove those that are lost")
}

func (w *membershipWaits) findSpareWait(group *cluster.Group, summary groupSummary) membershipWait {
	spares := maps.Clone(w.view.nodes)
	for _, member := range group.Members {
		delete(spares, member.Node)
	}
	for _, former := range group.Former {
		if !summary.complete.Has(former.Slot) {
			delete(spares, former.Node)
		}
	}
	wait := makeBlockedWait("a spare node is up", "add a node, or start one that is down")
	for id, spare := range spares {
		switch report := w.evidence.first.reports[id]; {
		case !isAvailable(spare):
		case w.reachability.isCutOffFromGateways(id):
			wait = makeBlockedWait("a spare node is reachable", "check the spare nodes' --advertise addresses and the network, or add a node")
		case report.isVolatile() || report.isLowOnSpace() || w.overfilled[id]:
			wait = makeBlockedWait("a spare node has free space and an intact store", "add a node, or free space on a spare and restart it")
		default:
			return makeRunningWait("the controller has chosen a spare node")
		}
	}
	return wait
}

func (w *membershipWaits) findMoveWait(evidence *groupEvidence, summary groupSummary, failed cluster.SlotSet) membershipWait {
	group, progress := evidence.group, evidence.getCopyReport()
	switch {
	case group.Incoming.Node == 0 && failed != 0:
		return w.findReplacementWait(group, summary, failed)
	case group.Incoming.Node == 0:
		return w.findSpareWait(group, summary)
	}
	slot := group.Incoming.Slot
	predecessor, successor := w.view.nodes[group.Members[slot].Node].Name, w.view.nodes[group.Incoming.Node].Name
	switch {
	case evidence.incoming == nil && w.evidence.first.reports[group.Incoming.Node].NodeReport == nil:
		return makeBlockedWait("the incoming node "+successor+" is up", "start it, or drain it to have another node chosen")
	case !w.view.nodes[group.Members[slot].Node].Up:
		return makeBlockedWait(predecessor+" is up to hand over its state", "start it, or remove it if it is lost")
	case progress.Error != "":
		return makeBlockedWait(fmt.Sprintf("%s can copy from %s, which fails: %s", successor, predecessor, progress.Error),
			"the copy is retried; if the error lasts, resolve it, or drain "+successor+" to have another node chosen")
	case group.IsHandingOver():
		return makeRunningWait("the handover, during which it may be stopped")
	case w.reachability.isIsolated(group.Incoming.Node) || w.reachability.isCutOffFromGateways(group.Incoming.Node):
		return makeBlockedWait("the incoming node "+successor+" is reachable",
			"check its --advertise address and the network, or drain it to have another node chosen")
	case w.isRepairPaused:
		return makeBlockedWait("repair is resumed", "run `ostraka repair resume`")
	case countOtherVoters(group, summary) < minVotersForMove:
		return w.makeVoterWait(group, minVotersForMove, cluster.AllSlots&^summary.voting)
	case progress.IsReady && w.view.mustKeepPredecessor(group, evidence, summary):
		return makeBlockedWait("it has all fragments", "repair ends this, once its previous disk is mounted or lost files are deleted")
	default:
		return makeRunningWait("the copy to the incoming node")
	}
}
