package bench

import (
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/clock"
)

// The steps of an operation besides its rounds, which have the names of their requests.
const (
	// stepQueueing is the generator's delay after the intended send time.
	stepQueueing = "queueing"
	// stepLogin is client.Open.
	stepLogin = "login"
	// stepClient is the time without an outstanding call: computing, backing off, and asking the controllers.
	stepClient = "client"
	// stepConnecting is the part of a round in which its last reply's call waited for a dial.
	stepConnecting = "connecting"
)

// tracer splits the time of one client's operations into steps, by observing its calls to nodes and gateways.
// A call does not name its operation, so operations that overlap have no steps.
type tracer struct {
	getElapsed func() time.Duration

	mutex       sync.Mutex
	activeCount int
	// current is the trace of the only active operation, or nil.
	current *trace
	// requestCounts, by kind, covers the time since the last operation began, and so includes its Commit.
	requestCounts map[string]int64
	forwardCount  int
}

// trace describes one operation.
type trace struct {
	// steps is nil if another operation overlapped this one.
	steps       map[string]time.Duration
	roundCount  int
	isForwarded bool

	round               *round
	initialForwardCount int
}

// round is a set of calls of one kind. It lasts until the next round begins or the operation ends.
type round struct {
	name         string
	peers        []uint64
	pendingCount int
	startedAt    time.Duration
	// lastReplyAt is 0 before the first reply. connectingTime is that of the same call.
	lastReplyAt, connectingTime time.Duration
}

func newTracer() *tracer { return &tracer{getElapsed: clock.Clock{}.GetElapsed} }

// beginOperation also returns the request counts of the previous operation.
func (t *tracer) beginOperation() (*trace, map[string]int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	begun, previousCounts := &trace{initialForwardCount: t.forwardCount}, t.requestCounts
	t.current, t.requestCounts = nil, nil
	if t.activeCount++; t.activeCount == 1 {
		t.current, begun.steps, begun.round = begun, map[string]time.Duration{}, &round{startedAt: t.getElapsed()}
	}
	return begun, previousCounts
}

func (t *tracer) endOperation(ended *trace) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == ended {
		ended.endRound(t.getElapsed())
	} else {
		ended.steps = nil
	}
	ended.isForwarded = t.forwardCount > ended.initialForwardCount
	t.current = nil
	t.activeCount--
}

func (t *trace) endRound(now time.Duration) {
	r, end := t.round, now
	if r.pendingCount == 0 {
		end = max(r.startedAt, r.lastReplyAt)
	}
	t.steps[stepClient] += now - end
	if r.name != "" {
		t.steps[stepConnecting] += r.connectingTime
		t.steps[r.name] += end - r.startedAt - r.connectingTime
	}
}

// countRequest requires the mutex.
func (t *tracer) countRequest(kind wire.Kind) {
	if t.requestCounts == nil {
		t.requestCounts = map[string]int64{}
	}
	t.requestCounts[wire.GetMessage(kind).Name]++
	if kind == wire.KindWrite {
		t.forwardCount++
	}
}

// observeCall returns the callback that replaces done. getAdmissionTime returns when the call's connection was established.
func (t *tracer) observeCall(peer uint64, class wire.TrafficClass, kind wire.Kind, getAdmissionTime func() time.Duration,
	done func(error),
) func(error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.countRequest(kind)
	if t.current == nil || class == wire.ClassProbe {
		return done
	}
	// A hedge goes to a further peer, and so belongs to its round. A repetition begins a new one.
	r, name, sentAt := t.current.round, wire.GetMessage(kind).Name, t.getElapsed()
	if r.name != name || (r.lastReplyAt != 0 && slices.Contains(r.peers, peer)) {
		t.current.endRound(sentAt)
		r = &round{name: name, startedAt: sentAt}
		t.current.round = r
		t.current.roundCount++
	}
	r.peers = append(r.peers, peer)
	r.pendingCount++
	return func(err error) {
		t.mutex.Lock()
		r.pendingCount--
		r.lastReplyAt = t.getElapsed()
		r.connectingTime = min(max(getAdmissionTime(), sentAt), r.lastReplyAt) - sentAt
		t.mutex.Unlock()
		done(err)
	}
}

// attachClient must precede the first read or write of opened.
func (t *tracer) attachClient(opened *client.Client) {
	(*engine.Engine)(opened).WrapTransports(
		func(inner wire.Transport) wire.Transport { return tracedNodes{inner, t} },
		func(inner router.GatewayCaller) router.GatewayCaller { return tracedGateways{inner, t} })
}

// bindAdmissionTime returns 0 for a transport that is no rpc.Pool.
func bindAdmissionTime[Peer any](transport any, peer Peer, class wire.TrafficClass) func() time.Duration {
	return func() time.Duration {
		if pool, isPool := transport.(interface {
			GetAdmissionTime(Peer, wire.TrafficClass) time.Duration
		}); isPool {
			return pool.GetAdmissionTime(peer, class)
		}
		return 0
	}
}

type tracedNodes struct {
	wire.Transport
	tracer *tracer
}

func (t tracedNodes) Call(node cluster.NodeID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	done = t.tracer.observeCall(uint64(node), class, request.GetKind(), bindAdmissionTime(t.Transport, node, class), done)
	t.Transport.Call(node, class, request, reply, done)
}

func (t tracedNodes) Send(node cluster.NodeID, class wire.TrafficClass, request wire.Request) {
	t.tracer.mutex.Lock()
	t.tracer.countRequest(request.GetKind())
	t.tracer.mutex.Unlock()
	t.Transport.Send(node, class, request)
}

type tracedGateways struct {
	router.GatewayCaller
	tracer *tracer
}

func (t tracedGateways) Call(id cluster.GatewayID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	done = t.tracer.observeCall(uint64(id), class, request.GetKind(), bindAdmissionTime(t.GatewayCaller, id, class), done)
	t.GatewayCaller.Call(id, class, request, reply, done)
}
