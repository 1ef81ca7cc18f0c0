package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestOldDisksMakeTheBaseUncertain(t *testing.T) {
	for name, loseWrite := range map[string]func(*scenario){
		"two among seven certificates": func(s *scenario) {
			s.decideWrite(firstSeven, "x", "acknowledged")
			s.revertMembers("01")
		},
		"one among eight holders of an earlier release": func(s *scenario) {
			s.storeEarlierFastPathWrite(firstEight, "x", "acknowledged")
			s.revertMembers("0")
		},
		"two among eight holders of an earlier release": func(s *scenario) {
			s.storeEarlierFastPathWrite(firstEight, "x", "acknowledged")
			s.revertMembers("01")
		},
	} {
		for _, isRecovered := range []bool{false, true} {
			s := newScenario(t)
			loseWrite(s)
			other := s.newClient()
			slow := s.beginSlowPut(other)
			if isRecovered {
				// The batch, with its witnesses, is then in no tail.
				s.completeWrite(allMembers)
			}
			write := other.submit(slow)
			other.run(allMembers)
			require.Equal(t, history.StatusBaseUncertain, write.result.Status, "%s, is_recovered=%v", name, isRecovered)

			repetition := other.put("x", "later")
			other.run(allMembers)
			repetition.requireApplied()
		}
	}
}

func TestUnacknowledgedWriteConflictsBesideItsWitnesses(t *testing.T) {
	s := newScenario(t)
	first := s.newClient()
	first.put("x", "unacknowledged")
	first.prepare(allMembers)
	first.deliver(wire.KindAccept, firstSeven)
	other := s.newClient()
	slow := s.beginSlowPut(other)
	first.run(allMembers)
	s.completeWrite(allMembers)
	write := other.submit(slow)
	other.run(allMembers)
	write.requireStatus(history.StatusConflict)
}

func TestKnownBugConflictBesideRestartedMembersIsUnavailable(t *testing.T) {
	s := newScenario(t)
	first := s.newClient()
	first.put("x", "unacknowledged")
	first.prepare(allMembers)
	first.deliver(wire.KindAccept, firstSeven)
	s.crashMembers("78")
	other := s.newClient()
	slow := s.beginSlowPut(other)
	first.run(allMembers)
	s.completeWrite(allMembers)
	write := other.submit(slow)
	other.run(allMembers)
	require.Equal(t, history.StatusBaseUncertain, write.result.Status, "the bug is fixed: expect a conflict, and remove the known issue")
}
