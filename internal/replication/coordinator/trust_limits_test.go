package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

func TestKnownBugTwoUndetectedOldDisksLoseWrite(t *testing.T) {
	s := newScenario(t)
	_, write := s.startWrite(allMembers, "x", "acknowledged")
	write.requireApplied()
	for slot := range parseSlots("01").All() {
		s.getMember(slot).restart(memstore.New(memstore.SyncManual))
	}
	s.completeWrite(firstSeven)
	s.requireContent(firstSeven, "x", "")
	t.Skip("known bug: two undetected old disks beside three silent members roll back an acknowledged write")
}

func TestKnownBugModifiedClientCommitsWithoutQuorum(t *testing.T) {
	s := newScenario(t)
	s.startWrite("0", "x", "content")
	holder := s.getMember(0).replica
	holder.Commit(holder.GetHead())
	require.EqualValues(t, 1, holder.GetCommitted().Version)
	t.Skip("known bug: a member takes a writer's Commit without proof of a quorum")
}

// Five disks are faulty here, one more than P2 covers. A recovery cannot tell whether a wrong checksum is permanent.
func TestKnownBugTransientWrongChecksumsBesideOldDiskLoseWrite(t *testing.T) {
	s := newScenario(t)
	_, write := s.startWrite(allMembers, "x", "acknowledged")
	write.requireApplied()
	s.revertFirstMember()
	for slot := range parseSlots("1234").All() {
		s.getMember(slot).store.SetReadError(kv.ErrFragmentDamaged)
	}
	other := s.newClient()
	other.putEmpty("y")
	other.prepare(allMembers)
	for slot := range parseSlots("1234").All() {
		s.getMember(slot).store.SetReadError(nil)
	}
	other.run(allMembers)
	s.requireContent(allMembers, "x", "")
	t.Skip("known bug: four transient wrong checksums beside an undetected old disk roll back an acknowledged write")
}

// No process of the write's quorum has a message from after the replacement: journal/bugs/superseded-processes.md.
func TestKnownBugSupersededProcessesAcknowledgeUnreadableWrite(t *testing.T) {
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
	require.ErrorIs(t, read.err, wire.ErrUnavailable, "if the read succeeds, the bug is fixed")
	t.Skip("known bug: two superseded processes, five members and a writer with the old map acknowledge a file with five fragments")
}
