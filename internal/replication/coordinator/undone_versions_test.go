package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// beginSlowPut returns a put of "x" that origin has begun a second ago.
func (s *scenario) beginSlowPut(origin *testClient) *Submission {
	s.startLogClock(origin)
	slow := makePut("x", "slow")
	slow.InitStartTime(origin.now)
	origin.advanceClock(time.Second)
	return slow
}

func (s *scenario) putConcurrently() {
	other := s.newClient()
	concurrent := other.put("x", "concurrent")
	other.run(allMembers)
	concurrent.requireApplied()
}

func TestBaseVersionOfUndoneBatchHidesNoConflict(t *testing.T) {
	for _, readsBase := range []bool{false, true} {
		s := newScenario(t)
		s.startWrite("01234", "crashed", "content")
		origin := s.newClient()
		slow := s.beginSlowPut(origin)
		s.putConcurrently()
		if readsBase {
			origin.fixBaseVersion(slow, "012345")
		}

		write := origin.submit(slow)
		origin.run(allMembers)
		write.requireStatus(history.StatusConflict)
	}
}

func TestInterruptedRecoveryHidesNoConflict(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		s := newScenario(t)
		crashed := s.decideWrite(allMembers, "decided", "content")
		crashed.put("second", "content")
		crashed.put("third", "content")
		crashed.deliver(wire.KindAccept, "01234")
		origin := s.newClient()
		slow := s.beginSlowPut(origin)
		origin.fixBaseVersion(slow, "012345")

		member := s.newClient()
		member.Recover(func(error) {})
		member.prepare(allMembers)
		member.deliver(wire.KindAccept, "01234")
		if !isInterrupted {
			member.run(allMembers)
		}
		s.putConcurrently()

		write := origin.submit(slow)
		origin.run(allMembers)
		write.requireStatus(history.StatusConflict)
	}
}

// fixBaseVersion reads the base version of a put of "x" from slots.
func (c *testClient) fixBaseVersion(slow *Submission, slots string) {
	c.ReadWithBase(history.Query{Kind: history.QueryFile, Path: "x"}, slow.startedAt, 0, func(result *ReadResult, err error) {
		require.NoError(c.scenario.t, err)
		slow.Operation.BaseVersion, slow.BaseVersionFixed = result.Base.Version, !result.Base.IsUncertain
	})
	c.run(slots)
	require.True(c.scenario.t, slow.BaseVersionFixed)
}

// Slots 0 and 1 hold a crashed writer's certified batch when the slow write begins.
// An overlapping write reaches neither holder, and takes that batch's version.
func TestBaseVersionOfUnseenBatchHidesNoConflict(t *testing.T) {
	for _, readSlots := range []string{"", "012345", allMembers} {
		s := newScenario(t)
		crashed := s.newClient()
		crashed.putEmpty("crashed")
		crashed.prepare(allMembers)
		crashed.deliver(wire.KindAccept, "01")
		origin := s.newClient()
		slow := s.beginSlowPut(origin)
		if readSlots != "" {
			origin.fixBaseVersion(slow, readSlots)
		}

		s.decideWrite(lastSeven, "x", "concurrent")
		write := origin.submit(slow)
		origin.run("01234567")
		write.requireStatus(history.StatusConflict)
	}
}

// Among seven members, three certificates may belong to an acknowledged write. Only the hashes show that it is not the kept one.
func TestKeptBatchDoesNotInheritTheRepliesToAnUndoneOne(t *testing.T) {
	s := newScenario(t)
	crashed := s.newClient()
	crashed.putEmpty("crashed")
	crashed.prepare(allMembers)
	crashed.deliver(wire.KindAccept, "0123")
	origin, other := s.newClient(), s.newClient()
	slow := s.beginSlowPut(origin)
	other.putEmpty("x")
	other.prepare(lastSeven)
	// Four witnesses that lack this batch would exclude it without any hash.
	other.deliver(wire.KindAccept, "456789")

	write := origin.submit(slow)
	origin.run(firstSeven)
	write.requireStatus(history.StatusConflict)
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
