package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func startDeletion(s *scenario, slots string) (*testClient, *testWrite) {
	client := s.newClient()
	client.options.FlushesDecisions = true
	deletion := client.submit(makeChange(history.Change{Kind: history.ChangeDelete, Path: "x", IgnoreAbsent: true}))
	client.prepare(slots)
	return client, deletion
}

func TestAcknowledgedDeletionSurvivesTwoOldDisks(t *testing.T) {
	for _, slots := range []string{firstSeven, "01234567"} {
		s := newScenario(t)
		s.decideWrite(allMembers, "x", "X")
		client, deletion := startDeletion(s, slots)
		firstImage, secondImage := s.getMember(0).store.Clone(), s.getMember(1).store.Clone()
		client.deliver(wire.KindAccept, slots)
		for !deletion.isDone {
			client.advanceClock(maxCertifyDelay)
			client.deliver(0, slots)
		}
		deletion.requireApplied()
		s.crashMembers(allMembers)
		s.getMember(0).restart(firstImage)
		s.getMember(1).restart(secondImage)
		s.requireContent("0123789", "x", "")
		s.completeWrite(allMembers)
		s.requireContent(allMembers, "x", "")
	}
}

func TestDecidedWriteIsAcknowledgedIfItsFlushIsLost(t *testing.T) {
	client, deletion := startDeletion(newScenario(t), firstSeven)
	client.deliver(wire.KindAccept, firstSeven)
	require.False(t, deletion.isDone)
	client.advanceClock(maxFlushDelay)
	deletion.requireApplied()
}
