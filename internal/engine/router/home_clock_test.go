package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// serveDelayedWrite returns the status of a write that waits in its home's socket while another save of its path is acknowledged.
func serveDelayedWrite(t *testing.T, getSentBefore func(current wire.ClockReading) wire.ClockReading) history.Status {
	b := newTestbed(t)
	otherWriter, request := b.attachMembers(b.router.config.Self), makeTestRequest()
	request.SentBefore = getSentBefore(b.router.getHomeState().Clock)
	b.clock.Advance(time.Second)
	otherWriter.Put("file", "later")
	b.clock.Advance(time.Second)
	var reply *wire.WriteReply
	b.router.ServeWrite(request, func(value codec.Value) { reply = value.(*wire.WriteReply) })
	require.True(t, b.clock.AdvanceUntil(time.Second, func() bool { return reply != nil }))
	require.NoError(t, reply.Err)
	return reply.Result.Status
}

func TestHomeCountsTheTimeInItsSocket(t *testing.T) {
	require.Equal(t, history.StatusConflict, serveDelayedWrite(t, func(current wire.ClockReading) wire.ClockReading { return current }))
}

func TestKnownBugFirstWriteToAPausedHomeReplacesLaterSave(t *testing.T) {
	for name, getSentBefore := range map[string]func(wire.ClockReading) wire.ClockReading{
		"no earlier reply": func(wire.ClockReading) wire.ClockReading { return wire.ClockReading{} },
		"restarted home": func(current wire.ClockReading) wire.ClockReading {
			return wire.ClockReading{ClockID: current.ClockID - 1}
		},
	} {
		require.Equal(t, history.StatusOK, serveDelayedWrite(t, getSentBefore), "%s: the bug no longer shows", name)
	}
	t.Skip("known bug: without a reply from this run of the home, the age of a forwarded write omits its time in transit")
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
