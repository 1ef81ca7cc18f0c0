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

// commitBehindPrefixOperation returns the error of a write that waits at its home for waitTime, and then needs 1 s for a base version.
func commitBehindPrefixOperation(t *testing.T, waitTime time.Duration) error {
	b, write := newTestbedWithGateways(t, 1), makeTestWrite()
	b.attachMembers(b.router.config.Self)
	// The origin's own read of a base version waits for the members too.
	directory := b.router.env.Directory
	b.router.env.Directory = b
	b.clock.AfterFunc(waitTime-checkInterval, func() { b.router.env.Directory = directory })
	b.gateways[0] = fakeGateway{writeLatency: waitTime, replies: []wire.WriteReply{makeRefusal(wire.ErrVersionBehind)}}
	write.Backdate = func(done func(uint64, error)) { b.clock.AfterFunc(time.Second, func() { done(0, nil) }) }
	_, err := b.commitWrite(write)
	return err
}

func TestLongWaitAtHomeLeavesTimeForBackdating(t *testing.T) {
	require.NoError(t, commitBehindPrefixOperation(t, RefusalTimeout+2*time.Second))
}

// Only an attempt of over RefusalTimeout shows the origin that the members made progress: journal/bug-write-behind-large-rename.md.
func TestKnownBugWriteFailsBehindLongPrefixOperation(t *testing.T) {
	err := commitBehindPrefixOperation(t, RefusalTimeout-400*time.Millisecond)
	require.ErrorIs(t, err, wire.ErrUnavailable, "if the write succeeds, the bug is fixed")
	t.Skip("known bug: a write that has waited for an operation on a prefix has too little time for its next attempt")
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
