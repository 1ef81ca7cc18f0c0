package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/quorum"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// preemptedClock is correct, but 10 ms pass before each reading.
type preemptedClock struct {
	wire.Clock
	now time.Duration
}

func (c *preemptedClock) GetElapsed() time.Duration {
	c.now += 10 * time.Millisecond
	return c.now
}

func (c *preemptedClock) GetWallTime() time.Time { return time.Unix(0, int64(c.GetElapsed())) }

func TestBatchIsNotDatedBeforeItsCreation(t *testing.T) {
	const sentAt, receivedAt = time.Second, 2 * time.Second
	var group groupClock
	for slot := range cluster.AllSlots.All() {
		group.addSample(slot, int64(sentAt+time.Millisecond), sentAt, receivedAt)
	}
	batchTime, isVerified := group.chooseBatchTime(&preemptedClock{now: receivedAt})
	require.True(t, isVerified)
	require.Greater(t, batchTime, int64(receivedAt))
}

func TestGroupTimeIgnoresThreeWrongClocks(t *testing.T) {
	const correctTime = int64(24 * time.Hour)
	for slots, clockError := range map[string]time.Duration{"012345": -time.Hour, firstSeven: -time.Hour, allMembers: time.Hour} {
		client := newScenario(t).newClient()
		var actual int64
		client.ReadGroupTime(func(groupTime int64, _ error) { actual = groupTime })
		for index, message := range client.takeMessages(wire.KindFetchTime, slots) {
			reply := message.reply.(*wire.FetchTimeReply)
			reply.WallTime = correctTime
			if index < quorum.ToleratedCount {
				reply.WallTime += int64(clockError)
			}
			message.done(nil)
		}
		client.advanceClock(checkRetryInterval)
		require.Equal(t, correctTime, actual, slots)
	}
}

func TestGroupTimeIsNoEarlierThanMedianOfAnyQuorum(t *testing.T) {
	const correctTime, slowClockCount = int64(24 * time.Hour), 6
	client := newScenario(t).newClient()
	var actual int64
	client.ReadGroupTime(func(groupTime int64, _ error) { actual = groupTime })
	for index, message := range client.takeMessages(wire.KindFetchTime, allMembers) {
		reply := message.reply.(*wire.FetchTimeReply)
		reply.WallTime = correctTime
		if index < slowClockCount {
			reply.WallTime -= int64(2 * time.Second)
		}
		message.done(nil)
	}
	require.Equal(t, correctTime, actual)
}
