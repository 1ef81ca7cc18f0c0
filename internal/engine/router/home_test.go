package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func makeTestRequest() *wire.WriteRequest {
	write := makeTestWrite()
	write.Submission.Operation.ID = cluster.UniqueID{Origin: 1, Sequence: 1}
	return &wire.WriteRequest{
		Allocation: write.Allocation, Operation: write.Submission.Operation, Payloads: write.Submission.Payloads, MayRefuseVersion: true,
	}
}

// makeDatedRequest returns a request that the router serves without a delay in transit.
func (b *testbed) makeDatedRequest() *wire.WriteRequest {
	request := makeTestRequest()
	request.SentBefore = wire.ClockReading{ClockID: b.router.clockID, Elapsed: 24 * time.Hour}
	return request
}

func TestInconsistentRequestIsRefused(t *testing.T) {
	for name, modify := range map[string]func(*wire.WriteRequest){
		"no ID":         func(s *wire.WriteRequest) { s.Operation.ID = cluster.UniqueID{} },
		"no change":     func(s *wire.WriteRequest) { s.Operation.Changes, s.Payloads = nil, nil },
		"no payload":    func(s *wire.WriteRequest) { s.Payloads = nil },
		"short payload": func(s *wire.WriteRequest) { s.Payloads[0] = s.Payloads[0][1:] },
	} {
		request := makeTestRequest()
		modify(request)
		_, err := wire.DecodeRequest(wire.KindWrite, codec.Encode(request), wire.MaxVersion)
		require.ErrorIs(t, err, codec.ErrMalformed, name)
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(codec.Encode(makeTestRequest()))
	f.Add(codec.Encode(&wire.WriteReply{Attempt: wire.Attempt{Err: wire.ErrNoSpace}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, writeErr := wire.DecodeRequest(wire.KindWrite, payload, wire.MaxVersion)
		for _, err := range []error{writeErr, codec.Decode(payload, new(wire.WriteReply)), codec.Decode(payload, new(wire.HomeState))} {
			if err != nil {
				require.ErrorIs(t, err, codec.ErrMalformed)
			}
		}
	})
}

func TestHomeRefusesAStaleVersionAndAFullBacklog(t *testing.T) {
	b := newTestbed(t)
	var reply *wire.WriteReply
	receiveReply := func(value codec.Value) { reply = value.(*wire.WriteReply) }
	require.True(t, b.router.backlog.TryAcquire(testAllocation, maxBacklogBytes/2))
	b.router.ServeWrite(b.makeDatedRequest(), receiveReply)
	require.ErrorIs(t, reply.Err, wire.ErrOverloaded)
	require.False(t, reply.HasUnresolvedCopy)

	b.router.GetCoordinator(testAllocation).ObserveVersion(history.DuplicateWindow)
	b.router.ServeWrite(b.makeDatedRequest(), receiveReply)
	require.ErrorIs(t, reply.Err, wire.ErrVersionBehind)
	require.EqualValues(t, history.DuplicateWindow, reply.KnownVersion)
}

func TestTableEvictsIdleCoordinatorsAboveItsCapacity(t *testing.T) {
	b := newTestbed(t)
	b.router.ServeWrite(b.makeDatedRequest(), func(codec.Value) {})
	busy := b.router.GetCoordinator(testAllocation)
	for serial := range uint64(100) {
		b.router.GetCoordinator(cluster.AllocationID{Serial: 100 + serial})
		b.clock.Advance(time.Millisecond)
		require.LessOrEqual(t, b.router.coordinators.entryCount.Load(), b.router.coordinators.capacity)
	}
	require.Same(t, busy, b.router.GetCoordinator(testAllocation))
}

// denyingTransport fails each call as a node does that refuses the caller's certificate.
type denyingTransport struct {
	wire.Transport
	clock wire.Clock
}

func (d denyingTransport) Call(_ cluster.NodeID, _ wire.TrafficClass, _ wire.Request, _ codec.Value, done func(error)) {
	d.clock.AfterFunc(time.Millisecond, func() { done(wire.ErrPermission) })
}

func TestHomeThatMembersDenyReportsItselfUnavailable(t *testing.T) {
	b := newTestbed(t)
	b.attachMembers(b.router.config.Self)
	b.router.env.Transport = denyingTransport{b.router.env.Transport, b.clock}
	var reply *wire.WriteReply
	b.router.ServeWrite(b.makeDatedRequest(), func(value codec.Value) { reply = value.(*wire.WriteReply) })
	require.True(t, b.clock.AdvanceUntil(idlePeriod/2, func() bool { return reply != nil }))
	require.NotErrorIs(t, reply.Err, wire.ErrPermission)
	require.True(t, isQuorumFailure(reply.Err), "the origin would try no other home after %v", reply.Err)
}
