package router

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/virtualtime"
)

const hungLatency = 10 * time.Second

var (
	testAllocation = cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: 7}
	hungGateway    = fakeGateway{writeLatency: hungLatency, probeLatency: hungLatency}
)

// fakeGateway answers after its latencies.
type fakeGateway struct {
	writeLatency, probeLatency time.Duration
	health                     wire.Health
	callError                  error
	delay                      time.Duration
	// clock is in the replies to probes.
	clock wire.ClockReading
	// replies answer the first writes. Later ones succeed.
	replies []wire.WriteReply
	// lacksQuorum makes each write fail at the timeout that a coordinator would have.
	lacksQuorum bool

	requests   []*wire.WriteRequest
	probeCount int
}

// testbed is a router in virtual time, whose fake gateways are listed in the allocation's rendezvous order.
type testbed struct {
	t        *testing.T
	clock    *virtualtime.Clock
	router   *Router
	order    []cluster.GatewayID
	gateways []fakeGateway
	// hasLocalAttempt is set when the local coordinator asks for the missing group.
	hasLocalAttempt bool
}

func newTestbed(t *testing.T) *testbed { return newTestbedWithGateways(t, 3) }

func newTestbedWithGateways(t *testing.T, gatewayCount cluster.GatewayID) *testbed {
	var listed []cluster.Gateway
	for id := range gatewayCount {
		listed = append(listed, cluster.Gateway{ID: id + 1, Up: true})
	}
	b := &testbed{t: t, clock: virtualtime.NewClock(), gateways: make([]fakeGateway, gatewayCount)}
	b.order = slices.Collect(rankGateways(listed, 0, testAllocation))
	random := rand.New(rand.NewPCG(1, 2)).Uint64
	b.router = New(Config{
		Environment: &wire.Environment{
			Transport: idleTransport{}, Clock: b.clock, Directory: b, IDs: cluster.NewIDSource(random), Random: random,
		},
		Gateways: b, ListGateways: func() []cluster.Gateway { return listed },
		Self: wire.Home{Gateway: gatewayCount + 1}, CoordinatorCapacity: 10,
	})
	return b
}

// idleTransport suffices for a read without a group.
type idleTransport struct{ wire.Transport }

func (idleTransport) GetHedgeDelay() time.Duration { return time.Millisecond }
func (idleTransport) ShouldSendSpares() bool       { return false }

// GetGroup has no group, which makes the local coordinator unavailable.
func (*testbed) GetGroup(cluster.GroupID) *cluster.Group { return nil }
func (*testbed) GetRunID(cluster.NodeID) cluster.RunID   { return 0 }
func (b *testbed) RequestRefresh()                       { b.hasLocalAttempt = true }

func (b *testbed) GetHealth(id cluster.GatewayID) wire.Health {
	return b.gateways[slices.Index(b.order, id)].health
}

func (b *testbed) Call(id cluster.GatewayID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	gateway := &b.gateways[slices.Index(b.order, id)]
	latency, callError := gateway.probeLatency, gateway.callError
	answer := codec.Value(&wire.HomeState{Delay: gateway.delay, Clock: gateway.clock})
	if class != wire.ClassProbe {
		// A probe on the connection of the writes would wait behind them.
		latency = gateway.writeLatency
	}
	if request.GetKind() == wire.KindWrite {
		decoded, err := wire.DecodeRequest(wire.KindWrite, codec.Encode(request), wire.MaxVersion)
		require.NoError(b.t, err)
		latency, answer = gateway.answerWrite(decoded.(*wire.WriteRequest))
	} else {
		gateway.probeCount++
	}
	b.clock.AfterFunc(latency, func() { done(errors.Join(callError, codec.Decode(codec.Encode(answer), reply))) })
}

func (g *fakeGateway) answerWrite(request *wire.WriteRequest) (time.Duration, *wire.WriteReply) {
	latency, answer := g.writeLatency, wire.WriteReply{Attempt: wire.Attempt{Result: history.Result{Version: 1}}}
	if index := len(g.requests); index < len(g.replies) {
		answer = g.replies[index]
	}
	if g.lacksQuorum {
		latency, answer = min(request.Timeout, 4*time.Second), makeRefusal(wire.ErrUnavailable)
	}
	answer.Delay = g.delay
	g.requests = append(g.requests, request)
	return latency, &answer
}

func makeRefusal(err error) wire.WriteReply { return wire.WriteReply{Attempt: wire.Attempt{Err: err}} }

func makeTestWrite() Write {
	content := []byte("data")
	change := history.Change{Kind: history.ChangePut, Path: "file", Content: history.Content{Size: int64(len(content))}}
	submission := coordinator.Submission{Operation: history.Operation{Changes: []history.Change{change}}, Payloads: [][]byte{content}}
	return Write{Allocation: testAllocation, Submission: submission}
}

// commitWrite returns the virtual time that write took.
func (b *testbed) commitWrite(write Write) (duration time.Duration, err error) {
	start, isDone := b.clock.GetElapsed(), false
	b.router.Commit(write, func(_ history.Result, result error) { isDone, err = true, result })
	require.True(b.t, b.clock.AdvanceUntil(3*time.Hour, func() bool { return isDone }))
	return b.clock.GetElapsed() - start, err
}

func (b *testbed) requireCommit() time.Duration {
	b.t.Helper()
	duration, err := b.commitWrite(makeTestWrite())
	require.NoError(b.t, err)
	return duration
}

func (b *testbed) requireFailureInTime(write Write, expected error) {
	b.t.Helper()
	duration, err := b.commitWrite(write)
	require.ErrorIs(b.t, err, expected)
	require.Less(b.t, duration, 5*time.Second)
}

func (b *testbed) getHome(rank int) wire.Home { return wire.Home{Gateway: b.order[rank]} }

func (b *testbed) getRequest(rank, index int) *wire.WriteRequest {
	return b.gateways[rank].requests[index]
}

func (b *testbed) getOperation(rank, index int) history.Operation {
	return b.getRequest(rank, index).Operation
}

func (b *testbed) requireRequestCounts(expected ...int) {
	b.t.Helper()
	for rank := range b.gateways {
		require.Len(b.t, b.gateways[rank].requests, expected[rank], "gateway of rank %d", rank)
	}
}

func (*testbed) GetProgressTime(cluster.GatewayID, time.Duration) time.Duration { return 0 }
