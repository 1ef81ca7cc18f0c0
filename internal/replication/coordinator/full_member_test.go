package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestWriteIsRefusedIfDownAndFullMembersPreventQuorum(t *testing.T) {
	s := newScenario(t)
	s.getMember(0).store.SetSpaceLevel(kv.SpaceReserved)
	client := s.newClient()
	for slot := range parseSlots("789").All() {
		client.health[slot] = wire.HealthDown
	}
	write := client.put("x", "X")
	client.run(firstSeven)
	require.ErrorIs(t, write.err, wire.ErrNoSpace)
	require.False(t, write.submission.MayBeApplied())
}

func TestSlowRefusalsOfAllMembersAreFinal(t *testing.T) {
	s := newScenario(t)
	client := s.newClient()
	write := client.submit(makeChange(history.Change{Kind: history.ChangeDeletePrefix, Path: "directory/"}))
	client.prepare(allMembers)
	for replyCount := 0; replyCount < 50 && !write.isDone; replyCount++ {
		client.advanceClock(maxRetryDelay)
		for _, message := range client.takeMessages(wire.KindAccept, string(allMembers[replyCount%len(allMembers)])) {
			message.reply.(*wire.AcceptReply).Status = wire.StatusNoSpace
			message.done(nil)
		}
	}
	require.ErrorIs(t, write.err, wire.ErrNoSpace)
}
