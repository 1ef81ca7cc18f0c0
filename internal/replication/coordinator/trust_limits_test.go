package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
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
