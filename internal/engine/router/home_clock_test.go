package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestHomeCountsTheTimeInItsSocket(t *testing.T) {
	for isRestarted, expected := range map[bool]history.Status{false: history.StatusConflict, true: history.StatusOK} {
		b := newTestbed(t)
		otherWriter, request := b.attachMembers(b.router.config.Self), makeTestRequest()
		if request.SentBefore = b.router.getHomeState().Clock; isRestarted {
			request.SentBefore.ClockID--
		}
		b.clock.Advance(time.Second)
		otherWriter.Put("file", "later")
		b.clock.Advance(time.Second)
		var reply *wire.WriteReply
		b.router.ServeWrite(request, func(value codec.Value) { reply = value.(*wire.WriteReply) })
		require.True(t, b.clock.AdvanceUntil(time.Second, func() bool { return reply != nil }))
		require.NoError(t, reply.Err)
		require.Equal(t, expected, reply.Result.Status)
	}
}

func TestBoundOfHomeClockIsTightAndNeverTooLow(t *testing.T) {
	makeTime := func(elapsed, suspension time.Duration) localTime {
		return localTime{elapsed, int64(elapsed + suspension)}
	}
	var clock homeClock
	addReading := func(id int64, homeTime, requestedAt, now time.Duration) {
		clock.addReading(wire.ClockReading{ClockID: id, Elapsed: homeTime}, makeTime(requestedAt, 0), makeTime(now, 0))
	}
	addReading(1, 500, 0, 10)
	addReading(1, 2500, 1000, 2000)
	require.EqualValues(t, 2502, clock.getUpperBound(makeTime(2000, 0)).Elapsed, "after a delayed request")
	require.EqualValues(t, 3503, clock.getUpperBound(makeTime(2000, 1000)).Elapsed, "after a suspension")
	addReading(1, 9000, 3000, 3000)
	require.EqualValues(t, 9000, clock.getUpperBound(makeTime(3000, 0)).Elapsed, "after both local clocks stood still")
	addReading(2, 8990, 3000, 4000)
	require.EqualValues(t, 2, clock.getUpperBound(makeTime(4000, 0)).ClockID)
}

func TestOriginDatesAWriteByTheLastReplyOfItsHome(t *testing.T) {
	b := newTestbed(t)
	b.requireCommit()
	b.clock.Advance(time.Second)
	b.gateways[0].replies = []wire.WriteReply{{}, {HomeState: wire.HomeState{Clock: wire.ClockReading{ClockID: 7, Elapsed: time.Hour}}}}
	b.requireCommit()
	b.clock.Advance(time.Second)
	b.requireCommit()
	require.Equal(t, wire.ClockReading{ClockID: 7, Elapsed: time.Hour + time.Second + time.Millisecond}, b.getRequest(0, 2).SentBefore)
}
