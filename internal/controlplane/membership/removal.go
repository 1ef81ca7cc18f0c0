package membership

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// CountOtherActiveNodes counts the active nodes apart from id.
func CountOtherActiveNodes(t *state.Transaction, id cluster.NodeID) (count int) {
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
