package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The nodes of slots 0 to 2 are replaced, miss a write, and get their slots back. They learn of neither change.
func TestReadmittedNodesWithAnOldMapDoNotCountForARead(t *testing.T) {
	s := newScenario(t)
	s.decideWrite(allMembers, "x", "old").deliver(wire.KindCommit, allMembers)
	original := s.group.Members
	s.replaceMembers("012")
	s.completeWrite(allMembers)
	s.decideWrite(firstSeven, "x", "new").deliver(wire.KindCommit, firstSeven)
	for slot := range parseSlots("012").All() {
		s.raiseEpoch()
		s.group.Members[slot] = cluster.Member{Node: original[slot].Node, JoinEpoch: s.group.Epoch}
	}

	client := s.newClient()
	read := client.get("x")
	client.askOnly("012789")
	require.False(t, read.isDone, "none of these six has the acknowledged write")
}
