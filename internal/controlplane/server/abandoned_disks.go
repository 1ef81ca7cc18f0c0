package server

import (
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/membership"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// A registration with lost state makes the node's previous disk old. After a forced recovery, that disk may merely be unmounted,
// and vote in a group that the state lacks. So a force gives up only the disks of the nodes that wait to register at that time.

// abandonedDisks is the leader's soft state. After a change of the leader, the admin repeats the force.
type abandonedDisks struct {
	// recoverySerials maps the ID of a node to the recovery in which it was waiting at a force.
	recoverySerials sync.Map
}

func (a *abandonedDisks) addNode(id cluster.NodeID, recoverySerial uint64) {
	a.recoverySerials.Store(id, recoverySerial)
}

func (a *abandonedDisks) hasNode(id cluster.NodeID, recoverySerial uint64) bool {
	stored, isFound := a.recoverySerials.Load(id)
	return isFound && stored == recoverySerial
}

// checkDiskMayBeAbandoned is checkGroupsAreKnown for the time after a force.
func checkDiskMayBeAbandoned(t *state.Transaction, node cluster.Node, proof api.StartupProof, abandoned *abandonedDisks) error {
	mayBeUnmounted := t.Header.Recovery.IsForced && recovery.IsUnreportedSinceRecovery(t.Base, node.ID) &&
		recovery.HasLostState(t.Disks.Get(node.ID), proof)
	if !mayBeUnmounted || abandoned.hasNode(node.ID, t.Header.GetRecoverySerial()) ||
		countUnreportedDisks(t.Base) <= recovery.CountToleratedUnreportedNodes(t.Base) {
		return nil
	}
	return membership.NewUnknownGroupError(node.Name)
}

// countUnreportedDisks counts the nodes whose disks the last recovery has not seen, with those that were given up or removed since.
func countUnreportedDisks(s *state.State) int {
	recoverySerial, unreportedCount := s.Header.GetRecoverySerial(), max(s.Header.Recovery.NodeCount-len(s.Nodes), 0)
	for id, node := range s.Nodes {
		wasRemovedEarlier := node.State == cluster.NodeRemoved && node.StateSerial < recoverySerial
		disk := s.Disks[id]
		hasRegisteredIntact := disk != nil && disk.Serial >= recoverySerial && disk.LostStateSerial < recoverySerial
		if !wasRemovedEarlier && !hasRegisteredIntact && !recovery.IsHeard(s, id) {
			unreportedCount++
		}
	}
	return unreportedCount
}
