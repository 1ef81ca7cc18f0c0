package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestHomeWithLateMapReturnsWriteWithoutBaseVersion(t *testing.T) {
	b := newTestbed(t)
	otherWriter := b.attachMembers(b.router.config.Self)
	directory := b.router.env.Directory
	b.router.env.Directory = b
	var reply *wire.WriteReply
	b.router.ServeWrite(makeTestRequest(), func(value codec.Value) { reply = value.(*wire.WriteReply) })
	b.clock.Advance(2 * maxBaseWait)
	otherWriter.Put("file", "later")
	b.router.env.Directory = directory
	require.True(t, b.clock.AdvanceUntil(time.Second, func() bool { return reply != nil }))
	require.ErrorIs(t, reply.Err, wire.ErrVersionBehind)
	require.False(t, reply.HasUnresolvedCopy)
}

func TestOriginReplacesLateBaseVersionOfItsHome(t *testing.T) {
	b := newTestbedWithGateways(t, 1)
	b.attachMembers(b.router.config.Self).Put("file", "earlier")
	late := wire.Attempt{Err: wire.ErrVersionBehind, BaseVersion: 9, IsBaseVersionFixed: true}
	b.gateways[0] = fakeGateway{writeLatency: 2 * maxBaseWait, replies: []wire.WriteReply{{Attempt: late}}}
	b.requireCommit()
	require.EqualValues(t, 1, b.getOperation(0, 1).BaseVersion)
}

func TestBackdatingEndsAtTheDeadline(t *testing.T) {
	b, write := newTestbedWithGateways(t, 0), makeTestWrite()
	b.attachMembers(b.router.config.Self)
	directory := b.router.env.Directory
	b.router.env.Directory = b
	b.clock.AfterFunc(maxBaseWait+checkInterval, func() { b.router.env.Directory = directory })
	write.Backdate = func(func(uint64, error)) {}
	b.requireFailureInTime(write, wire.ErrUnavailable)
}
