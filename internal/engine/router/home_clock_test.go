package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// serveDelayedWrite returns the reply to a write that waits in its home's socket while another save of its path is acknowledged.
func serveDelayedWrite(t *testing.T, getSentBefore func(current wire.ClockReading) wire.ClockReading) *wire.WriteReply {
	b := newTestbed(t)
	otherWriter, request := b.attachMembers(b.router.config.Self), b.makeTestRequest()
	request.SentBefore = getSentBefore(b.router.getHomeState().Clock)
	b.clock.Advance(time.Second)
	otherWriter.Put("file", "later")
	b.clock.Advance(time.Second)
	var reply *wire.WriteReply
	b.router.ServeWrite(request, func(value codec.Value) { reply = value.(*wire.WriteReply) })
	require.True(t, b.clock.AdvanceUntil(time.Second, func() bool { return reply != nil }))
	require.Equal(t, b.router.clockID, reply.Clock.ClockID)
	return reply
}

func TestHomeCountsTheTimeInItsSocket(t *testing.T) {
	reply := serveDelayedWrite(t, func(current wire.ClockReading) wire.ClockReading { return current })
	require.NoError(t, reply.Err)
	require.Equal(t, history.StatusConflict, reply.Result.Status)
}

func TestFirstWriteToAPausedHomeReplacesNoLaterSave(t *testing.T) {
	for name, getSentBefore := range map[string]func(wire.ClockReading) wire.ClockReading{
		"no earlier reply": func(wire.ClockReading) wire.ClockReading { return wire.ClockReading{} },
		"restarted home": func(current wire.ClockReading) wire.ClockReading {
			return wire.ClockReading{ClockID: current.ClockID - 1}
		},
	} {
		reply := serveDelayedWrite(t, getSentBefore)
		require.ErrorIs(t, reply.Err, wire.ErrClockUnknown, name)
		require.False(t, reply.HasUnresolvedCopy, name)
	}
}

func makeClockRefusal(clockID int64) wire.WriteReply {
	refusal := makeRefusal(wire.ErrClockUnknown)
	refusal.Clock = wire.ClockReading{ClockID: clockID, Elapsed: time.Hour}
	return refusal
}

func TestOriginRepeatsAWriteWithTheClockOfARefusal(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].replies = []wire.WriteReply{makeClockRefusal(7), makeClockRefusal(8)}
	b.requireCommit()
	b.requireRequestCounts(3, 0, 0)
	for index, expectedID := range []int64{0, 7, 8} {
		require.Equal(t, expectedID, b.getRequest(0, index).SentBefore.ClockID)
	}
}

func TestOriginDatesNoWriteByAnImpreciseReading(t *testing.T) {
	for name, delays := range map[string]struct{ reply, idle time.Duration }{
		"late reply": {reply: 2 * maxClockError}, "old reply": {idle: 5 * time.Minute},
	} {
		b := newTestbed(t)
		b.gateways[0] = fakeGateway{writeLatency: delays.reply, clockID: 7, probeLatency: delays.reply}
		b.requireCommit()
		b.clock.Advance(delays.reply + delays.idle)
		b.requireCommit()
		require.Zero(t, b.getRequest(0, 1).SentBefore, name)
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
