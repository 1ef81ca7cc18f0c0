package health

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// A group lacks a quorum only if it does so with every member that may serve. If it has one with those,
// and none with the members that are known to serve, its state is undetermined, which is only degraded.
const findingQuorumUndetermined api.FindingKind = "quorum_undetermined"

const undeterminedNextStep = "resolve the findings about the nodes; `ostraka put` shows whether saves work from your machine"

// clientView has one client's best evidence about each node that it has probed.
type clientView map[cluster.NodeID]api.Probe

// listClientViews returns the view of each gateway. Without one, it returns an empty view, because no process tests the path of Go clients.
func (s *StatusInputs) listClientViews() (views []clientView) {
	for name, report := range s.gatewayReports {
		view := clientView{}
		for _, probe := range slices.Concat(report.Probes, s.Reachability.requestedProbes[name]) {
			if !probe.IsInconclusive || !view.hasConclusiveFailure(probe.Node) {
				view[probe.Node] = probe
			}
		}
		views = append(views, view)
	}
	if len(views) == 0 {
		return []clientView{nil}
	}
	return views
}

func (v clientView) hasConclusiveFailure(id cluster.NodeID) bool {
	return v[id].Error != "" && !v[id].IsInconclusive
}

// mayServe reports whether the node is known to run, and nothing shows that the client with view cannot use it.
func (s *StatusInputs) mayServe(view clientView, node *cluster.Node) bool {
	id := node.ID
	switch {
	case view.hasConclusiveFailure(id) || node.State == cluster.NodeRemoved:
		return false
	case s.Evidence.First.Reports[id].NodeReport != nil || s.nodesOfFollowers[id] != nil:
		return true
	default:
		return !s.hungNodes[id] && s.refusals[id] == "" && (view[id] == api.Probe{Node: id} || s.Evidence.First.isReached(id))
	}
}

// mayAcceptSaves reports whether the members that may serve some client would be a quorum.
func (b *statusBuilder) mayAcceptSaves(group *cluster.Group, summary *GroupSummary) bool {
	return slices.ContainsFunc(b.getClientViews(), func(view clientView) bool {
		candidates := b.View.SelectSlots(group, func(node *cluster.Node) bool { return b.mayServe(view, node) })
		refusal, _ := b.findRefusal(group, summary, candidates&^findStoppedMembers(group))
		return refusal == nil
	})
}

// mayHaveEnoughNodes is mayAcceptSaves for a new group.
func (b *statusBuilder) mayHaveEnoughNodes() bool {
	return slices.ContainsFunc(b.getClientViews(), func(view clientView) bool {
		candidateCount := 0
		for _, node := range b.View.Nodes {
			if b.mayServe(view, node) && !b.isFull(node) {
				candidateCount++
			}
		}
		return candidateCount >= cluster.WriteQuorum
	})
}

func (s *StatusInputs) getClientViews() []clientView {
	if s.clientViews == nil {
		s.clientViews = s.listClientViews()
	}
	return s.clientViews
}
