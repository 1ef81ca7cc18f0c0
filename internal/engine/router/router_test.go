package router

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/engine/coordinators"
	"github.com/picoleta/ostraka/internal/engine/quorumwait"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/clock"
)

// bubbleClock measures the virtual time of a synctest bubble.
type bubbleClock struct {
	clock.Clock
	start time.Time
}

func (c bubbleClock) GetElapsed() time.Duration { return time.Since(c.start) }

// fakeGateway answers after its latencies. A test sets the fields only while no call is in progress.
type fakeGateway struct {
	writeLatency, probeLatency time.Duration
	callError                  error
	remainingDecline           time.Duration
	report                     report
	// replies answer the first writes. Later ones succeed.
	replies []writeReply

	requests []*writeRequest
}

// testbed is a router whose fake gateways are listed in the allocation's rendezvous order.
type testbed struct {
	t        *testing.T
	router   *Router
	mutex    sync.Mutex
	order    []cluster.GatewayID
	gateways []fakeGateway
	calls    sync.WaitGroup
	// hasLocalAttempt is set when the local coordinator asks for the missing group.
	hasLocalAttempt atomic.Bool
}

var testAllocation = cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: 7}

const hungLatency = 10 * time.Second

var hungGateway = fakeGateway{writeLatency: hungLatency, probeLatency: hungLatency}

// runTestbed runs test in virtual time, so that it can check timeouts exactly.
func runTestbed(t *testing.T, test func(*testbed)) { runTestbedWithGateways(t, 3, test) }

func runTestbedWithGateways(t *testing.T, gatewayCount cluster.GatewayID, test func(*testbed)) {
	synctest.Test(t, func(t *testing.T) {
		clusterMap := new(cluster.Map)
		for id := range gatewayCount {
			clusterMap.Gateways = append(clusterMap.Gateways, cluster.Gateway{ID: id + 1, Up: true})
		}
		b := &testbed{t: t, order: slices.Collect(rankGateways(clusterMap.Gateways, 0, testAllocation)), gateways: make([]fakeGateway, gatewayCount)}
		env := clock.NewEnvironment(nil, b)
		env.Clock = bubbleClock{start: time.Now()}
		b.router = NewRouter(RouterConfig{
			Environment: env, Coordinators: coordinators.NewTable(env, 1), Gateways: b, Self: gatewayCount + 1,
			GetMap: func() *cluster.Map { return clusterMap },
		})
		test(b)
		for b.router.monitor.isRunning.Load() || b.router.monitor.isComparing.Load() {
			time.Sleep(windowDuration)
		}
		b.calls.Wait()
	})
}

// GetGroup has no group, which makes the local coordinator unavailable.
func (*testbed) GetGroup(cluster.GroupID) *cluster.Group { return nil }
func (b *testbed) RequestRefresh()                       { b.hasLocalAttempt.Store(true) }

func (b *testbed) Call(id cluster.GatewayID, _ wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	gateway := &b.gateways[slices.Index(b.order, id)]
	latency, callError, answer := gateway.probeLatency, gateway.callError, codec.Value(&homeState{gateway.remainingDecline})
	if request.GetKind() == kindReport {
		answer = new(gateway.report)
	}
	if request.GetKind() == kindWrite {
		decoded, err := decodeWrite(codec.Encode(request))
		require.NoError(b.t, err)
		latency, answer = gateway.writeLatency, &writeReply{attempt: attempt{result: history.Result{Version: 1}}}
		if index := len(gateway.requests); index < len(gateway.replies) {
			answer = &gateway.replies[index]
		}
		if gateway.remainingDecline > 0 {
			answer = &writeReply{attempt: attempt{err: errDeclined}, homeState: homeState{gateway.remainingDecline}}
		}
		gateway.requests = append(gateway.requests, decoded)
	}
	b.calls.Go(func() {
		time.Sleep(latency)
		done(errors.Join(callError, codec.Decode(codec.Encode(answer), reply)))
	})
}

func makeTestWrite() Write { return makeWrite([]byte("data")) }

func makeWrite(content []byte) Write {
	change := history.Change{Kind: history.ChangePut, Path: "file", Content: history.Content{Size: int64(len(content))}}
	submission := coordinator.Submission{Operation: history.Operation{Changes: []history.Change{change}}, Payloads: [][]byte{content}}
	return Write{Allocation: testAllocation, Submission: submission}
}

// commitWrite returns the virtual time that a write took.
func (b *testbed) commitWrite() (time.Duration, error) {
	start := time.Now()
	_, err := b.router.Commit(b.t.Context(), makeTestWrite())
	return time.Since(start), err
}

func (b *testbed) requireCommit() time.Duration {
	b.t.Helper()
	duration, err := b.commitWrite()
	require.NoError(b.t, err)
	return duration
}

func (b *testbed) hangHomeAfter(delay time.Duration) {
	time.AfterFunc(delay, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.gateways[0].probeLatency = hungLatency
	})
}

func (b *testbed) getOperation(rank, index int) history.Operation {
	return b.gateways[rank].requests[index].Submission.Operation
}

func (b *testbed) requireRequestCounts(expected ...int) {
	b.t.Helper()
	for rank := range b.gateways {
		require.Len(b.t, b.gateways[rank].requests, expected[rank], "gateway of rank %d", rank)
	}
}

func makeStaleReply() writeReply {
	return writeReply{attempt: attempt{result: history.Result{Status: history.StatusStale}}, knownVersion: 9000}
}

func TestHungHomeIsBypassedWithTheSameOperationAndRegainsItsWrites(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.requireCommit()
		b.gateways[0] = hungGateway
		require.Equal(b.t, 48*time.Millisecond, b.requireCommit())
		require.Equal(b.t, b.getOperation(0, 0), b.getOperation(1, 0))
		require.False(b.t, b.gateways[1].requests[0].MayRefuseVersion)
		require.Zero(b.t, b.requireCommit(), "a suspected gateway costs no further time")
		b.requireRequestCounts(1, 2, 0)

		b.calls.Wait()
		require.Equal(b.t, 48*time.Millisecond, b.requireCommit(), "a long pause does not raise the timeout")
		b.requireRequestCounts(2, 3, 0)
	})
}

func TestFirstContactAllowsTimeForTheHandshake(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.gateways[0] = hungGateway
		require.Equal(b.t, 256*time.Millisecond, b.requireCommit())
	})
}

func TestSlowWriteOfAResponsiveHomeIsNotBypassed(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.gateways[0] = fakeGateway{writeLatency: 3 * time.Second, probeLatency: 10 * time.Millisecond}
		b.requireCommit()
		b.requireRequestCounts(1, 0, 0)
	})
}

func TestOverloadedHomeIsBypassedOnlyOnce(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.requireCommit()
		b.gateways[0] = fakeGateway{writeLatency: 300 * time.Millisecond, probeLatency: 200 * time.Millisecond}
		for range 50 {
			b.requireCommit()
			b.calls.Wait()
		}
		b.requireRequestCounts(50, 1, 0)
	})
}

func TestRefusalIsFinalOnlyWithoutAnEarlierCopy(t *testing.T) {
	for homeError, expected := range map[error]error{
		fmt.Errorf("%w: connection refused", wire.ErrNotSent): wire.ErrNoSpace,
		errors.New("connection reset"):                        wire.ErrOutcomeUnknown,
	} {
		runTestbed(t, func(b *testbed) {
			b.gateways[0].callError = homeError
			b.gateways[1].replies = []writeReply{{attempt: attempt{err: wire.ErrNoSpace}}}
			_, err := b.commitWrite()
			require.ErrorIs(b.t, err, expected)
			require.NotEqual(b.t, errors.Is(err, wire.ErrNoSpace), errors.Is(err, wire.ErrOutcomeUnknown))
		})
	}
}

func TestOverloadRefusalCausesNoTakeover(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.gateways[0].replies = []writeReply{{attempt: attempt{err: wire.ErrOverloaded}}}
		duration, err := b.commitWrite()
		require.ErrorIs(b.t, err, wire.ErrUnavailable)
		require.Zero(b.t, duration)
		b.requireRequestCounts(1, 0, 0)
	})
}

func TestHomeWithoutAQuorumLeadsToALocalAttemptWithinFiveSeconds(t *testing.T) {
	for _, latency := range []time.Duration{time.Second, 1400 * time.Millisecond, 4 * time.Second} {
		for _, homeError := range []error{wire.ErrUnavailable, wire.ErrOutcomeUnknown} {
			runTestbed(t, func(b *testbed) {
				refusal := attempt{err: homeError, hasUnresolvedCopy: errors.Is(homeError, wire.ErrOutcomeUnknown)}
				b.gateways[0] = fakeGateway{writeLatency: latency, replies: []writeReply{{attempt: refusal}}}
				duration, err := b.commitWrite()
				require.ErrorIs(b.t, err, homeError)
				require.True(b.t, b.hasLocalAttempt.Load(), "latency %v, error %v", latency, homeError)
				require.Less(b.t, duration, 5*time.Second)
			})
		}
	}
}

func TestWriteWithoutAQuorumEndsWithinFiveSecondsWhenItsHomeFails(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.gateways[0].writeLatency = hungLatency
		b.hangHomeAfter(3 * time.Second)
		b.gateways[1] = fakeGateway{writeLatency: 4 * time.Second, replies: []writeReply{{attempt: attempt{err: wire.ErrUnavailable}}}}
		duration, err := b.commitWrite()
		require.ErrorIs(b.t, err, wire.ErrOutcomeUnknown)
		require.Less(b.t, duration, 5*time.Second)
		b.requireRequestCounts(1, 1, 0)
	})
}

func TestStalledReadOfTheSameCallCountsTowardsTheRefusalTimeout(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.gateways[0].writeLatency = hungLatency
		ctx, start := quorumwait.NewContext(b.t.Context()), time.Now()
		time.Sleep(3 * time.Second)
		quorumwait.RecordRead(ctx, start)
		_, err := b.router.Commit(ctx, makeTestWrite())
		require.ErrorIs(b.t, err, wire.ErrOutcomeUnknown)
		require.Equal(b.t, refusalTimeout, time.Since(start))
	})
}

func TestRefusedVersionIsReplaced(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.gateways[0].replies = []writeReply{{attempt: attempt{err: errVersionBehind}, knownVersion: 9000}}
		b.requireCommit()
		require.EqualValues(b.t, 9000, b.getOperation(0, 1).KnownVersion)
		require.False(b.t, b.gateways[0].requests[1].MayRefuseVersion)
	})
}

func TestStaleOnlyCopyIsRepeatedWithANewID(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.gateways[0].replies = []writeReply{makeStaleReply()}
		b.requireCommit()
		require.NotEqual(b.t, b.getOperation(0, 0).ID, b.getOperation(0, 1).ID)
		require.EqualValues(b.t, 9000, b.getOperation(0, 1).KnownVersion)
	})
}

func TestStaleResultAfterAnEarlierCopyIsUnknown(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.gateways[0].callError = errors.New("connection reset")
		b.gateways[1].replies = []writeReply{makeStaleReply()}
		_, err := b.commitWrite()
		require.ErrorIs(b.t, err, wire.ErrOutcomeUnknown)
		b.requireRequestCounts(1, 1, 0)
	})
}

func TestCancellationIsUnknownOnlyAfterSending(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.gateways[0].writeLatency = time.Second
		ctx, cancel := context.WithTimeout(b.t.Context(), time.Millisecond)
		defer cancel()
		for _, isSent := range []bool{true, false} {
			_, err := b.router.Commit(ctx, makeTestWrite())
			require.ErrorIs(b.t, err, context.DeadlineExceeded)
			require.Equal(b.t, isSent, errors.Is(err, wire.ErrOutcomeUnknown))
		}
	})
}

func TestRendezvousIsBalancedAndMovesOnlyTheLostGatewaysAllocations(t *testing.T) {
	const gatewayCount, allocationCount = 8, 8000
	var gateways []cluster.Gateway
	for id := range cluster.GatewayID(gatewayCount) {
		gateways = append(gateways, cluster.Gateway{ID: id + 1, Up: true})
	}
	reduced := slices.Clone(gateways)
	reduced[0].Up = false
	homeCounts := map[cluster.GatewayID]int{}
	for serial := range uint64(allocationCount) {
		allocation := cluster.AllocationID{Serial: serial + 1}
		order := slices.Collect(rankGateways(gateways, 0, allocation))
		require.Len(t, order, gatewayCount)
		homeCounts[order[0]]++
		expected := slices.DeleteFunc(order, func(id cluster.GatewayID) bool { return id == 1 })
		require.Equal(t, expected, slices.Collect(rankGateways(reduced, 0, allocation)))
	}
	for _, gateway := range gateways {
		require.InEpsilon(t, allocationCount/gatewayCount, homeCounts[gateway.ID], 0.1)
	}
}

func TestContendedAttemptsShareOneRefusalTimeout(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		contended, refused := writeReply{attempt: attempt{err: wire.ErrContended}}, writeReply{attempt: attempt{err: wire.ErrUnavailable}}
		b.gateways[0] = fakeGateway{writeLatency: 2 * time.Second, replies: []writeReply{contended, contended, refused}}
		duration, err := b.commitWrite()
		require.ErrorIs(b.t, err, wire.ErrOutcomeUnknown)
		require.Less(b.t, duration, 5*time.Second)
	})
}

func TestRepeatedWriteKeepsItsFirstBaseVersion(t *testing.T) {
	for name, first := range map[string]attempt{
		"lost ballot": makeAttempt(&coordinator.Submission{Operation: history.Operation{BaseVersion: 40}, BaseVersionFixed: true}, history.Result{}, wire.ErrContended),
		"full batch":  makeAttempt(&coordinator.Submission{Operation: history.Operation{BaseVersion: 40}}, history.Result{Status: history.StatusBatchFull}, nil),
	} {
		runTestbed(t, func(b *testbed) {
			b.gateways[0].replies = []writeReply{{attempt: first}}
			b.requireCommit()
			require.True(b.t, b.gateways[0].requests[1].Submission.BaseVersionFixed, name)
			require.EqualValues(b.t, 40, b.getOperation(0, 1).BaseVersion, name)
		})
	}
}

// A base version from a ballot that was already lost may precede acknowledged writes, and would cause a false conflict.
func TestUnconfirmedBaseVersionIsNotKept(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		first := makeAttempt(&coordinator.Submission{Operation: history.Operation{BaseVersion: 40}}, history.Result{}, wire.ErrContended)
		b.gateways[0].replies = []writeReply{{attempt: first}}
		b.requireCommit()
		require.False(b.t, b.gateways[0].requests[1].Submission.BaseVersionFixed)
	})
}
