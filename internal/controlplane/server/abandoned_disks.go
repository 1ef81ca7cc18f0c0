package server

import (
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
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
func (t *transaction) checkDiskMayBeAbandoned(node cluster.Node, proof api.StartupProof, abandoned *abandonedDisks) error {
	mayBeUnmounted := t.header.Recovery.IsForced && t.base.isUnheardSinceRecovery(node.ID) && hasLostState(t.disks.get(node.ID), proof)
	if !mayBeUnmounted || abandoned.hasNode(node.ID, t.header.getRecoverySerial()) ||
		t.base.countUnheardDisks() <= t.base.countToleratedUnheardNodes() {
		return nil
	}
	return newUnknownGroupError(node.Name)
}

// countUnheardDisks counts the nodes whose disks the last recovery has not seen, with those that were given up or removed since.
func (s *state) countUnheardDisks() int {
	recoverySerial, unheardCount := s.header.getRecoverySerial(), max(s.header.Recovery.NodeCount-len(s.nodes), 0)
	for id, node := range s.nodes {
		wasRemovedEarlier := node.State == cluster.NodeRemoved && node.StateSerial < recoverySerial
		disk := s.disks[id]
		hasRegisteredIntact := disk != nil && disk.Serial >= recoverySerial && disk.LostStateSerial < recoverySerial
		if !wasRemovedEarlier && !hasRegisteredIntact && !s.isHeard(id) {
			unheardCount++
		}
	}
	return unheardCount
}
