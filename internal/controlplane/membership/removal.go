package membership

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// countOtherActiveNodes counts the active nodes apart from id.
func countOtherActiveNodes(t *state.Transaction, id cluster.NodeID) (count int) {
	for node := range t.Nodes.Scan(t.Base.Nodes) {
		if node.ID != id && node.State == cluster.NodeActive {
			count++
		}
	}
	return count
}

// CheckGroupSurvivesRemoval requires DataCount complete members without the named node.
func CheckGroupSurvivesRemoval(view *state.Topology, evidence *health.GroupEvidence, name string) error {
	group := evidence.Group
	complete := evidence.Summarize().Complete &^ evidence.FindIncompleteStaging()
	if complete.Count() >= cluster.DataCount || view.AllocationCounts[group.ID] == 0 {
		return nil
	}
	code := api.ErrInvalidArgument
	for slot := range view.SelectSlots(group, func(node *cluster.Node) bool { return node.Up }).All() {
		// A member that is late, or has yet to verify a new epoch or to decide a batch, may be complete at the next attempt.
		if report := evidence.Members[slot]; report == nil || report.Unverified || report.Epoch != group.Epoch || report.Tentative > 0 {
			code = api.ErrUnavailable
		}
	}
	return api.NewError(code,
		"node %q may have the last copies of some data: group %d has fewer than %d other members that are up to date. "+
			"Start its other nodes and wait for repair, or accept the loss with --force",
		name, group.ID, cluster.DataCount)
}

// DrainNode begins or cancels a drain.
func DrainNode(t *state.Transaction, request *api.DrainRequest) error {
	node, err := t.FindNode(request.Name)
	if err != nil {
		return err
	}
	if node.State == cluster.NodeRemoved || node.Address == "" {
		return api.NewError(api.ErrNotFound, "node %q was removed, or never registered", node.Name)
	}
	if request.Cancel {
		cancelDrainCopies(t, &node)
		node.State = cluster.NodeActive
	} else if otherCount := countOtherActiveNodes(t, node.ID); otherCount < cluster.MemberCount {
		return api.NewError(api.ErrTooFewNodes, "draining node %q would leave %d active nodes, and a group needs %d: add a node first",
			node.Name, otherCount, cluster.MemberCount)
	} else {
		node.State = cluster.NodeDraining
	}
	t.PutNode(node)
	return nil
}

// RemoveNode is final. The caller has checked that the node is dispensable, or an admin has declared it lost.
func RemoveNode(t *state.Transaction, request *api.RemovalRequest) error {
	if request.IsUnlisted {
		return recovery.RecordLostUnlistedNode(t, request.Name)
	}
	node, err := t.FindNode(request.Name)
	if err != nil {
		return err
	}
	// A removed node that cannot reach the controllers keeps running, so its vote must end in the groups themselves.
	if node.State != cluster.NodeRemoved {
		recovery.RecordLostNode(t)
		raiseEpochs(t, node.ID, readmitNode)
	}
	node.State, node.Up = cluster.NodeRemoved, false
	t.PutNode(node)
	return nil
}
