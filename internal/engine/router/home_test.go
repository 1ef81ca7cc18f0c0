package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func makeTestRequest() *WriteRequest {
	write := makeTestWrite()
	write.Submission.Operation.ID = cluster.UniqueID{Origin: 1, Sequence: 1}
	return &WriteRequest{Allocation: write.Allocation, Submission: &write.Submission, MayRefuseVersion: true}
}

func TestInconsistentRequestIsRefused(t *testing.T) {
	for name, modify := range map[string]func(*coordinator.Submission){
		"no ID":         func(s *coordinator.Submission) { s.Operation.ID = cluster.UniqueID{} },
		"no change":     func(s *coordinator.Submission) { s.Operation.Changes, s.Payloads = nil, nil },
		"no payload":    func(s *coordinator.Submission) { s.Payloads = nil },
		"short payload": func(s *coordinator.Submission) { s.Payloads[0] = s.Payloads[0][1:] },
	} {
		request := makeTestRequest()
		modify(request.Submission)
		_, err := DecodeWrite(codec.Encode(request))
		require.ErrorIs(t, err, codec.ErrMalformed, name)
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(codec.Encode(makeTestRequest()))
	f.Add(codec.Encode(&writeReply{attempt: attempt{err: wire.ErrNoSpace}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, writeErr := DecodeWrite(payload)
		for _, err := range []error{writeErr, codec.Decode(payload, new(writeReply)), codec.Decode(payload, new(homeState))} {
			if err != nil {
				require.ErrorIs(t, err, codec.ErrMalformed)
			}
		}
	})
}

func TestHomeRefusesAStaleVersionAndAFullBacklog(t *testing.T) {
	b := newTestbed(t)
	var reply *writeReply
	receiveReply := func(value codec.Value) { reply = value.(*writeReply) }
	require.True(t, b.router.backlog.TryAcquire(testAllocation, maxBacklogBytes/2))
	b.router.ServeWrite(makeTestRequest(), receiveReply)
	require.ErrorIs(t, reply.err, wire.ErrOverloaded)
	require.False(t, reply.hasUnresolvedCopy)

	b.router.GetCoordinator(testAllocation).ObserveVersion(history.DuplicateWindow)
	b.router.ServeWrite(makeTestRequest(), receiveReply)
	require.ErrorIs(t, reply.err, errVersionBehind)
	require.EqualValues(t, history.DuplicateWindow, reply.knownVersion)
}

func TestTableEvictsIdleCoordinatorsAboveItsCapacity(t *testing.T) {
	b := newTestbed(t)
	b.router.ServeWrite(makeTestRequest(), func(codec.Value) {})
	busy := b.router.GetCoordinator(testAllocation)
	for serial := range uint64(100) {
		b.router.GetCoordinator(cluster.AllocationID{Serial: 100 + serial})
		b.clock.Advance(time.Millisecond)
	}
	require.LessOrEqual(t, b.router.coordinators.entryCount.Load(), b.router.coordinators.capacity)
	require.Same(t, busy, b.router.GetCoordinator(testAllocation))
}
