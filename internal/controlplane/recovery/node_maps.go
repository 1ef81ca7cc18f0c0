package recovery

import (
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// CompleteNodeDelta withholds the groups in which the node must not act yet, and adds what it keeps for a recovery.
func CompleteNodeDelta(s *state.State, delta *api.MapDelta, from security.Peer) {
	id := cluster.NodeID(from.ID)
	// A node that has forgotten a group must not vote on an outdated record, or offer it to the next recovery as its own.
	// A conflicting node would erase its replicas if the record gave it another slot.
	isWithheld := func(group *cluster.Group) bool {
		isForgotten := !s.Header.IsConfirmed(group) && !isHeardOn(s, id, group)
		return isForgotten || awaitsVerdict(&s.Header, id, group) || slices.Contains(group.ConflictingNodes, from.Name)
	}
	delta.Groups = slices.DeleteFunc(delta.Groups, isWithheld)
	extra := &api.NodeDelta{
		Origin: s.Header.Origin, Counters: getCounters(&s.Header),
		Disks: map[cluster.NodeID]api.DiskPosition{}, CatalogDigests: s.ListCatalogDigests(id),
		ReductionCounts: map[string]uint64{},
	}
	for peer := range s.GetPeers(id) {
		if disk := s.Disks[peer]; disk != nil && s.RemovedNodes[peer] == nil {
			extra.Disks[peer] = *disk
		}
	}
	for other, node := range s.Nodes {
		if node.StateSerial != 0 && node.State != cluster.NodeRemoved && len(s.GroupsByNode[other]) == 0 {
			extra.UngroupedNodes = append(extra.UngroupedNodes, node)
		}
	}
	maps.DeleteFunc(extra.CatalogDigests, func(group cluster.GroupID, _ uint64) bool { return isWithheld(s.Groups[group]) })
	// No map of an unfinished recovery lowers the counts that a node has recorded.
	extra.Counters.NodeCount, extra.Counters.GroupCount = len(s.Nodes), countGroups(s)
	if s.Header.Recovery.IsActive {
		extra.Counters.NodeCount = max(len(s.Nodes), s.Header.Recovery.NodeCount)
		extra.Counters.GroupCount = max(countGroups(s), s.Header.Recovery.GroupCount)
	}
	delta.ForNode = extra
}
