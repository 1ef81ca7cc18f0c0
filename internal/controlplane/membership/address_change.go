package membership

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// CheckAddressChange makes a node at a new address wait until it completes a read quorum in each of its groups.
// Beside two such nodes, four members then have the current epoch, and no earlier epoch has a write quorum.
func CheckAddressChange(t *state.Transaction, node cluster.Node, isPresent func(cluster.NodeID) bool) error {
	if stored := t.Nodes.Get(node.ID); stored == nil || stored.Address == node.Address || t.IsRemoved(node.ID) {
		return nil
	}
	for group := range t.Groups.Scan(t.Base.GroupsByNode[node.ID]) {
		if _, isMember := group.FindSlot(node.ID); !isMember || !t.HasAllocations(group.ID) {
			continue
		}
		presentCount := 0
		for _, member := range group.Members {
			if member.Node == node.ID || isPresent(member.Node) || t.IsRemoved(member.Node) {
				presentCount++
			}
		}
		if presentCount < cluster.DataCount {
			return api.NewError(api.ErrUnavailable,
				"node %q has a new address, and only %d members of group %d run, expected %d. Start the others, or remove those that are lost",
				node.Name, presentCount, group.ID, cluster.DataCount)
		}
	}
	return nil
}
