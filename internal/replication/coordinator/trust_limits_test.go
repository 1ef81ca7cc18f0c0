package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestKnownBugModifiedClientCommitsWithoutQuorum(t *testing.T) {
	s := newScenario(t)
	s.startWrite("0", "x", "content")
	holder := s.getMember(0).replica
	holder.Commit(holder.GetHead())
	require.EqualValues(t, 1, holder.GetCommitted().Version)
	t.Skip("known bug: a member takes a writer's Commit without proof of a quorum")
}

// These six members have the same state after a power cut without any write, in which they must serve reads.
func TestKnownBugThreeOldDisksAmongSevenHoldersHideAWrite(t *testing.T) {
	s := newScenario(t)
	s.decideWrite(firstSeven, "x", "acknowledged")
	s.revertMembers("012")
	s.requireContent("012789", "x", "")
	t.Skip("known bug: three undetected old disks and the three members that missed a write are a read quorum without it")
}

// Five certificates are also what a write leaves that still waits for its quorum, and an overlapping one must conflict with that.
func TestKnownBugTwoOldDisksAmongSevenHoldersCauseAConflict(t *testing.T) {
	certified, earlierRelease := newScenario(t), newScenario(t)
	certified.decideWrite(firstSeven, "x", "acknowledged")
	certified.revertMembers("01")
	// Seven holders without a certificate are such a write too.
	earlierRelease.storeEarlierFastPathWrite(firstEight, "x", "acknowledged")
	earlierRelease.revertMembers("0")
	for _, s := range []*scenario{certified, earlierRelease} {
		other := s.newClient()
		write := other.put("x", "later")
		other.run(allMembers)
		write.requireStatus(history.StatusConflict)
	}
	t.Skip("known bug: a write conflicts with an earlier one of whose seven certificates two were on undetected old disks")
}

// No process of the write's quorum has a message from after the removals. Only --force allows the second one.
func TestKnownBugNodesRemovedByForceAcknowledgeAWrite(t *testing.T) {
	s := newScenario(t)
	outdated := s.newClient()
	s.replaceMembers("01")
	write := outdated.put("x", "acknowledged")
	outdated.run(firstSeven)
	write.requireApplied()

	s.completeWrite(allMembers)
	reader := s.newClient()
	read := reader.get("x")
	reader.run(allMembers)
	require.ErrorIs(t, read.err, wire.ErrUnavailable)
	t.Skip("known bug: two nodes that were declared lost, five members and a writer with the old map acknowledge a file with five fragments")
}
