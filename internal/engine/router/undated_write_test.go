package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

func makeLargeWrite() Write {
	write := makeTestWrite()
	write.Submission.Payloads[0] = make([]byte, maxUndatedBytes+1)
	write.Submission.Operation.Changes[0].Content.Size = maxUndatedBytes + 1
	return write
}

func TestOriginSendsNoLargeUndatedPayload(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].clock = wire.ClockReading{ClockID: 7, Elapsed: time.Hour}
	_, err := b.commitWrite(makeLargeWrite())
	require.NoError(t, err)
	require.Len(t, b.gateways[0].requests, 1)
	require.EqualValues(t, 7, b.getRequest(0, 0).SentBefore.ClockID)
}

// The write waits behind others in the queue of a slow link, while the home answers probes.
func TestLateRefusalOfAnUndatedWriteLeavesItsTime(t *testing.T) {
	b := newTestbed(t)
	detour := wire.WriteReply{Attempt: wire.Attempt{Err: wire.ErrContended, Holder: b.getHome(1)}}
	b.gateways[0].replies = []wire.WriteReply{detour}
	b.gateways[1] = fakeGateway{writeLatency: 3 * RefusalTimeout, replies: []wire.WriteReply{makeRefusal(errClockUnknown)}}
	b.requireCommit()
	b.requireRequestCounts(1, 2, 0)
}

// The reply to a probe has no KnownVersion.
func TestHomeMayRefuseTheVersionAfterAProbe(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].clock = wire.ClockReading{ClockID: 7, Elapsed: time.Hour}
	_, err := b.commitWrite(makeLargeWrite())
	require.NoError(t, err)
	require.True(t, b.getRequest(0, 0).MayRefuseVersion)
}
