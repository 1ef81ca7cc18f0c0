package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestBaseVersionOfUndoneBatchHidesNoConflict(t *testing.T) {
	s := newScenario(t)
	s.startWrite("01234", "crashed", "content")
	slow := makePut("x", "slow")
	slow.Operation.BaseVersion, slow.BaseVersionFixed = 1, true

	other := s.newClient()
	other.options.SkipsUndoneVersions = true
	concurrent := other.put("x", "concurrent")
	other.run(allMembers)
	concurrent.requireApplied()

	write := other.submit(slow)
	other.run(allMembers)
	write.requireStatus(history.StatusConflict)
}

func TestRecoveryFillsEachVersionThatItUndoes(t *testing.T) {
	s := newScenario(t)
	crashed := s.decideWrite(allMembers, "decided", "content")
	crashed.put("second", "content")
	crashed.put("third", "content")
	crashed.deliver(wire.KindAccept, "01234")

	member, isRecovered := s.newClient(), false
	member.options.SkipsUndoneVersions = true
	member.Recover(func(err error) { isRecovered = err == nil })
	member.run(allMembers)
	require.True(t, isRecovered)
	require.EqualValues(t, 3, member.GetKnownVersion())
}

// commitAfterUnseenBatch returns a write whose base version is read from readSlots while slots 0 and 1 hold a crashed writer's batch.
// An overlapping write reaches neither holder, and takes that batch's version.
func commitAfterUnseenBatch(t *testing.T, readSlots string) *testWrite {
	s := newScenario(t)
	crashed := s.newClient()
	crashed.putEmpty("crashed")
	crashed.prepare(allMembers)
	crashed.deliver(wire.KindAccept, "01")

	origin, slow := s.newClient(), makePut("x", "slow")
	origin.ReadBaseVersion(func(version uint64) { slow.Operation.BaseVersion, slow.BaseVersionFixed = version, true })
	origin.deliver(wire.KindRead, "012345")
	origin.run(readSlots)
	require.True(t, slow.BaseVersionFixed)

	s.decideWrite(lastSeven, "x", "concurrent").run(allMembers)
	write := origin.submit(slow)
	origin.run(allMembers)
	return write
}

func TestBaseReadExcludesBatchWithFewHolders(t *testing.T) {
	commitAfterUnseenBatch(t, allMembers).requireStatus(history.StatusConflict)
}

// Two certificates among six replies may belong to an acknowledged write: journal/bugs/reused-base-version.md.
func TestKnownBugBaseVersionOfUnseenBatchHidesConflict(t *testing.T) {
	commitAfterUnseenBatch(t, "012345").requireStatus(history.StatusOK)
	t.Skip("known bug: a write that reached too few members replaces a concurrent one that has reused the number of its base version")
}

// The members see the same requests as for a write that began after the other's acknowledgement. So they do for an SDK's repetition.
func TestKnownBugDelayedWriteReplacesLaterSave(t *testing.T) {
	s := newScenario(t)
	delayed := s.newClient()
	write := delayed.put("x", "delayed")
	s.decideWrite(allMembers, "x", "later")
	delayed.run(allMembers)
	write.requireApplied()
	t.Skip("known bug: a write that is delayed before any member sees it replaces a later one without a conflict")
}
