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
	otherWriter, request := b.attachMembers(b.router.config.Self), makeTestRequest()
	request.SentBefore = getSentBefore(b.router.getHomeState().Clock)
	b.clock.Advance(time.Second)
	otherWriter.Put("file", "later")
	b.clock.Advance(time.Second)
	var reply *wire.WriteReply
	b.router.ServeWrite(request, func(value codec.Value) { reply = value.(*wire.WriteReply) })
	require.True(t, b.clock.AdvanceUntil(time.Second, func() bool { return reply != nil }))
	return reply
}

func TestHomeCountsTheTimeInItsSocket(t *testing.T) {
	reply := serveDelayedWrite(t, func(current wire.ClockReading) wire.ClockReading { return current })
	require.NoError(t, reply.Err)
	require.Equal(t, history.StatusConflict, reply.Result.Status)
}

func TestHomeRefusesAWriteThatItsClockDoesNotDate(t *testing.T) {
	for name, getSentBefore := range map[string]func(wire.ClockReading) wire.ClockReading{
		"no earlier reply": func(wire.ClockReading) wire.ClockReading { return wire.ClockReading{} },
		"restarted home": func(current wire.ClockReading) wire.ClockReading {
			return wire.ClockReading{ClockID: current.ClockID - 1}
		},
	} {
		reply := serveDelayedWrite(t, getSentBefore)
		require.ErrorIs(t, reply.Err, wire.ErrVersionBehind, name)
		require.False(t, reply.HasUnresolvedCopy, name)
		require.NotZero(t, reply.Clock.ClockID, name)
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
	getBound := func(now localTime) wire.ClockReading {
		bound, _ := clock.getUpperBound(now)
		return bound
	}
	addReading(1, 500, 0, 10)
	addReading(1, 2500, 1000, 2000)
	require.EqualValues(t, 2502, getBound(makeTime(2000, 0)).Elapsed, "after a delayed request")
	require.EqualValues(t, 3503, getBound(makeTime(2000, 1000)).Elapsed, "after a suspension")
	addReading(1, 9000, 3000, 3000)
	require.EqualValues(t, 9000, getBound(makeTime(3000, 0)).Elapsed, "after both local clocks stood still")
	addReading(2, 8990, 3000, 4000)
	require.EqualValues(t, 2, getBound(makeTime(4000, 0)).ClockID)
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

func TestBoundOfHomeClockIsImpreciseAfterADelayOrAStep(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip, age, step time.Duration
		isPrecise            bool
	}{
		"recent reply": {time.Millisecond, time.Minute, 0, true},
		"late reply":   {time.Second, 0, 0, false},
		"old reply":    {time.Millisecond, 3 * time.Minute, 0, false},
		"forward step": {time.Millisecond, 0, time.Second, false},
	} {
		var clock homeClock
		clock.addReading(wire.ClockReading{ClockID: 1, Elapsed: time.Hour}, localTime{}, localTime{test.roundTrip, int64(test.roundTrip)})
		now := test.roundTrip + test.age
		_, isPrecise := clock.getUpperBound(localTime{now, int64(now + test.step)})
		require.Equal(t, test.isPrecise, isPrecise, name)
	}
}

func TestOriginSendsAnImpreciseDateOnlyAfterARefusal(t *testing.T) {
	b := newTestbed(t)
	b.requireCommit()
	b.clock.Advance(time.Second)
	state := wire.HomeState{Clock: wire.ClockReading{ClockID: 7, Elapsed: time.Hour}}
	b.gateways[0].replies = []wire.WriteReply{{}, {HomeState: state}, {HomeState: state, Attempt: wire.Attempt{Err: errClockUnknown}}}
	b.requireCommit()
	b.clock.Advance(5 * time.Minute)
	b.requireCommit()
	require.Zero(t, b.getRequest(0, 2).SentBefore)
	require.Equal(t, state.Clock, b.getRequest(0, 3).SentBefore)
}
