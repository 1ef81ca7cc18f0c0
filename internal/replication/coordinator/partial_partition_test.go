package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestCoordinatorWithoutAQuorumFencesNobody(t *testing.T) {
	for _, health := range []wire.Health{wire.HealthSilent, wire.HealthDown} {
		s := newScenario(t)
		holder := s.decideWrite(allMembers, "x", "X")
		holder.run(allMembers)
		promised := s.getMember(0).replica.GetHeader().Promised
		cutOff := s.newClient()
		for slot := range parseSlots("6789").All() {
			cutOff.health[slot] = health
		}
		write := cutOff.put("y", "Y")
		cutOff.advanceClock(retryInterval)
		cutOff.deliver(0, "012345")
		require.Equal(t, promised, s.getMember(0).replica.GetHeader().Promised)

		cutOff.health[6] = wire.HealthUp
		cutOff.run(firstSeven)
		write.requireApplied()
	}
}

func TestMovableWriteReturnsAtOnceFromACoordinatorThatIsCutOff(t *testing.T) {
	s := newScenario(t)
	client := s.decideWrite(allMembers, "x", "X")
	for slot := range parseSlots("6789").All() {
		client.health[slot] = wire.HealthSilent
	}
	submission := makePut("y", "Y")
	submission.FailsWithoutQuorum = true
	require.ErrorIs(t, client.submit(submission).err, errCutOff)
	require.False(t, submission.MayBeApplied())
}

func TestWriteBeyondItsOriginsDeadlineOutlastsABriefSilence(t *testing.T) {
	client := newScenario(t).newClient()
	submission := makePut("x", "X")
	submission.FailsWithoutQuorum, submission.Timeout = true, time.Second
	write := client.submit(submission)
	client.transferring = parseSlots(allMembers)
	client.advanceClock(2 * time.Second)
	client.transferring = 0
	for _, health := range []wire.Health{wire.HealthSilent, wire.HealthUp} {
		for slot := range parseSlots("6789").All() {
			client.health[slot] = health
		}
		client.advanceClock(time.Second / 2)
		require.False(t, write.isDone)
	}
	client.run(allMembers)
	write.requireApplied()
}

func TestSubmissionExpiresAtItsOwnTimeout(t *testing.T) {
	client := newScenario(t).newClient()
	long, submission := client.put("x", "X"), makePut("y", "Y")
	submission.Timeout = time.Second
	short := client.submit(submission)
	client.advanceClock(time.Second - time.Millisecond)
	require.NoError(t, short.err)
	client.advanceClock(time.Millisecond)
	require.ErrorIs(t, short.err, wire.ErrUnavailable)
	client.advanceClock(stallTimeout - time.Second - time.Millisecond)
	require.NoError(t, long.err)
	client.advanceClock(time.Millisecond)
	require.ErrorIs(t, long.err, wire.ErrUnavailable)
}

func TestMovableWriteReturnsAfterHalfOfItsTimeoutIfPreparesAreLost(t *testing.T) {
	client := newScenario(t).newClient()
	submission := makePut("x", "X")
	submission.FailsWithoutQuorum = true
	movable, last := client.submit(submission), client.put("y", "Y")
	client.deliver(wire.KindPrepare, "012345")
	client.advanceClock(stallTimeout/2 - time.Millisecond)
	require.False(t, movable.isDone)
	client.advanceClock(time.Millisecond)
	require.ErrorIs(t, movable.err, wire.ErrUnavailable)
	require.False(t, submission.MayBeApplied())

	client.run(allMembers)
	last.requireApplied()
}
