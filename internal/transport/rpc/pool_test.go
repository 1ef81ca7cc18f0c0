package rpc

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestConcurrentCallsReceiveTheirOwnReplies(t *testing.T) {
	f := startFixture(t, func(kind wire.Kind, payload []byte, responder Responder) {
		if len(payload)%2 == 0 {
			serveEcho(kind, payload, responder)
		} else {
			go serveEcho(kind, payload, responder)
		}
	})
	var callers errgroup.Group
	for caller := range 12 {
		callers.Go(func() error {
			source := rand.NewChaCha8([32]byte{byte(caller)})
			random, result := rand.New(source), make(chan error)
			for range 100 {
				request, reply := &testMessage{data: make([]byte, random.IntN(1<<random.IntN(21)))}, &testMessage{}
				_, _ = source.Read(request.data)
				f.pool.Call("server", wire.TrafficClass(caller%classCount), request, reply, func(err error) { result <- err })
				if err := <-result; err != nil {
					return err
				}
				if !bytes.Equal(request.data, reply.data) {
					return fmt.Errorf("reply differs from the request of %d bytes", len(request.data))
				}
			}
			return nil
		})
	}
	require.NoError(t, callers.Wait())
	require.EqualValues(t, classCount, f.acceptedCount.Load())
}

func TestCloseDeliversSentRequestsInOrder(t *testing.T) {
	kinds := make(chan wire.Kind, 200)
	f := startFixture(t, func(kind wire.Kind, _ []byte, responder Responder) {
		if responder.IsExpected() {
			responder.Reply(&testMessage{})
		} else {
			kinds <- kind
		}
	})
	require.NoError(t, f.callServer(nil))
	for kind := range wire.Kind(200) {
		f.pool.Send("server", wire.ClassForeground, &testMessage{kind: kind})
	}
	f.pool.Close()
	for expected := range wire.Kind(200) {
		require.Equal(t, expected, receiveValue(t, kinds))
	}
}

func TestCloseFailsCalls(t *testing.T) {
	handler, responders := newDeferringHandler()
	f := startFixture(t, handler)
	result := f.startCall(&testMessage{kind: 1}, &testMessage{})
	receiveValue(t, responders)
	f.pool.Close()
	err := receiveValue(t, result)
	require.ErrorIs(t, err, ErrClosed)
	require.NotErrorIs(t, err, wire.ErrNotSent)
	require.ErrorIs(t, f.callServer(nil), wire.ErrNotSent)
}

func TestCallbackRunsOutsideCallAndMayCallAgain(t *testing.T) {
	f := startFixture(t, serveEcho)
	var mutex sync.Mutex // A callback inside Call would deadlock on it.
	var startCall func(remainingCount int)
	result := make(chan error, 1)
	startCall = func(remainingCount int) {
		mutex.Lock()
		defer mutex.Unlock()
		f.pool.Call("server", wire.ClassForeground, &testMessage{}, &testMessage{}, func(err error) {
			if remainingCount == 0 {
				result <- err
			} else {
				startCall(remainingCount - 1)
			}
		})
	}
	startCall(100)
	require.NoError(t, receiveValue(t, result))
	f.pool.Close()
	startCall(100)
	require.ErrorIs(t, receiveValue(t, result), ErrClosed)
}

func TestRemoteErrorsKeepTheirClass(t *testing.T) {
	causes := []error{errors.New("other\nerror"), wire.ErrPermission, codec.ErrMalformed, ErrOverloaded, wire.ErrNotSent}
	f := startFixture(t, func(kind wire.Kind, _ []byte, responder Responder) {
		responder.Fail(fmt.Errorf("kind %d: %w", kind, causes[kind]))
	})
	for kind, cause := range causes {
		err := receiveValue(t, f.startCall(&testMessage{kind: wire.Kind(kind)}, &testMessage{}))
		require.ErrorIs(t, err, ErrRemote)
		require.ErrorContains(t, err, fmt.Sprintf("kind %d", kind))
		require.NotContains(t, err.Error(), "\n")
		require.Equal(t, kind >= 1 && kind <= 3, errors.Is(err, cause), "error %v", err)
	}
	require.EqualValues(t, 1, f.acceptedCount.Load())
}

func TestUndecodableReplyFailsOnlyItsCall(t *testing.T) {
	f := startFixture(t, serveEcho)
	require.ErrorIs(t, receiveValue(t, f.startCall(&testMessage{data: []byte("abc")}, &wire.StatusReply{})), codec.ErrMalformed)
	require.NoError(t, f.callServer(nil))
}

func TestOversizedMessagesFailOnlyTheirCall(t *testing.T) {
	oversized := &testMessage{data: make([]byte, MaxPayloadSize)}
	handler, responders := newDeferringHandler()
	// The server answers no ping while it encodes the reply. With the race detector, that can outlast the default limit on silence.
	f := startConfiguredFixture(t, handler, ServerConfig{}, PoolConfig[string]{CallTimeout: trialDivisor * testTimeout})
	err := f.callServer(oversized.data)
	require.ErrorIs(t, err, ErrTooLarge)
	require.ErrorIs(t, err, wire.ErrNotSent)

	result := f.startCall(&testMessage{kind: 1}, &testMessage{})
	receiveValue(t, responders).Reply(oversized)
	require.ErrorIs(t, receiveValue(t, result), ErrTooLarge)
	require.NoError(t, f.callServer(nil))
	require.EqualValues(t, 1, f.acceptedCount.Load())
}

func TestUnansweredCallTimesOutOnALiveConnection(t *testing.T) {
	handler, responders := newDeferringHandler()
	f := startConfiguredFixture(t, handler, ServerConfig{}, PoolConfig[string]{CallTimeout: 2 * time.Second})
	err := receiveValue(t, f.startCall(&testMessage{kind: 1}, &testMessage{}))
	require.ErrorIs(t, err, ErrTimeout)
	require.NotErrorIs(t, err, wire.ErrNotSent)

	receiveValue(t, responders).Reply(&testMessage{})
	require.NoError(t, f.callServer(nil))
	require.EqualValues(t, 1, f.acceptedCount.Load())
}

func TestQueueToPausedServerIsBounded(t *testing.T) {
	handler, resume := newBlockingHandler(t)
	f := startConfiguredFixture(t, handler, ServerConfig{}, PoolConfig[string]{MaxQueuedBytes: 1 << 20})
	require.NoError(t, f.callServer(nil))

	const callCount = 400
	results, request := make(chan error, callCount), &testMessage{kind: 1, data: make([]byte, 256<<10)}
	for range callCount {
		f.pool.Call("server", wire.ClassForeground, request, &testMessage{}, func(err error) { results <- err })
	}
	err := receiveValue(t, results)
	require.ErrorIs(t, err, ErrOverloaded)
	require.ErrorIs(t, err, wire.ErrNotSent)

	resume()
	for range callCount - 1 {
		if err := receiveValue(t, results); err != nil {
			require.ErrorIs(t, err, ErrOverloaded)
		}
	}
	// The last reply can arrive before the writer goroutine has released its chunks.
	connection := f.pool.getPeer("server").connections[wire.ClassForeground].Load()
	waitUntil(t, func() bool {
		connection.mutex.Lock()
		defer connection.mutex.Unlock()
		return connection.queue.byteCount == 0
	})
	require.NoError(t, f.callServer(nil))
}

func TestIdleConnectionClosesWithoutMarkingThePeerDown(t *testing.T) {
	const idleTimeout = 5 * time.Millisecond
	t.Run("client", func(t *testing.T) {
		f := startConfiguredFixture(t, serveEcho, ServerConfig{}, PoolConfig[string]{IdleTimeout: idleTimeout})
		random := rand.New(rand.NewPCG(1, 2))
		for range 100 {
			require.NoError(t, f.callServer(nil))
			time.Sleep(time.Duration(random.Int64N(int64(3 * idleTimeout))))
			require.NotEqual(t, wire.HealthDown, f.pool.GetHealth("server"))
		}
		waitUntil(t, func() bool { return f.openCount.Load() == 0 })
	})
	t.Run("server", func(t *testing.T) {
		f := startConfiguredFixture(t, serveEcho, ServerConfig{IdleTimeout: 200 * time.Millisecond}, PoolConfig[string]{})
		require.NoError(t, f.callServer(nil))
		waitUntil(t, func() bool { return f.openCount.Load() == 0 })
		require.Equal(t, wire.HealthUp, f.pool.GetHealth("server"))
		require.NoError(t, f.callServer(nil))
	})
}

func TestMonitorStopsWhenNoCallIsPending(t *testing.T) {
	f := startFixture(t, serveEcho)
	require.NoError(t, f.callServer(nil))
	monitor := &f.pool.monitors[wire.ClassForeground]
	waitUntil(t, func() bool {
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		return !monitor.isRunning
	})
}

func TestEachCallEndsOnceAndUnsentCallsNeverArrive(t *testing.T) {
	const callCount = 4000
	var arrived, unsent [callCount]atomic.Bool
	var endCounts [callCount]atomic.Int32
	f := startFixture(t, func(kind wire.Kind, payload []byte, responder Responder) {
		index := int(payload[1])<<8 | int(payload[2])
		arrived[index].Store(true)
		if index%97 == 96 {
			responder.connection.close()
		}
		serveEcho(kind, payload, responder)
	})
	var calls sync.WaitGroup
	for index := range callCount {
		calls.Add(1)
		f.pool.Call("server", wire.ClassForeground, &testMessage{data: []byte{byte(index >> 8), byte(index)}}, &testMessage{}, func(err error) {
			unsent[index].Store(errors.Is(err, wire.ErrNotSent))
			endCounts[index].Add(1)
			calls.Done()
		})
		if index%8 == 0 {
			time.Sleep(time.Millisecond)
		}
	}
	calls.Wait()
	f.server.Close()
	for index := range callCount {
		require.EqualValues(t, 1, endCounts[index].Load())
		require.False(t, arrived[index].Load() && unsent[index].Load(), "call %d", index)
	}
}

func TestBulkCallsOpenFurtherConnectionsOnlyWhileBusy(t *testing.T) {
	handler, responders := newDeferringHandler()
	f := startFixture(t, handler)
	callCounts := map[*serverConnection]int{}
	for index := range 2 * maxBulkConnections * busyCallCount {
		f.pool.Call("server", wire.ClassBulk, &testMessage{kind: 1}, &testMessage{}, func(error) {})
		responder := receiveValue(t, responders)
		defer responder.Reply(&testMessage{})
		callCounts[responder.connection]++
		require.Len(t, callCounts, min(1+index/busyCallCount, maxBulkConnections))
	}
	for _, callCount := range callCounts {
		require.Equal(t, 2*busyCallCount, callCount)
	}
}

func TestReadAheadOfOneDownloadUsesOneConnection(t *testing.T) {
	responders := make(chan Responder, 1)
	f := startFixture(t, func(_ wire.Kind, _ []byte, responder Responder) { responders <- responder })
	connections := map[*serverConnection]bool{}
	for stripe := range uint32(readAheadCallCount + 1) {
		request := &wire.FetchFragments{Addresses: []wire.FragmentAddress{{Stripe: stripe}}}
		f.pool.Call("server", wire.ClassBulk, request, &testMessage{}, func(error) {})
		responder := receiveValue(t, responders)
		defer responder.Reply(&testMessage{})
		connections[responder.connection] = true
		require.Len(t, connections, 1+int(stripe)/readAheadCallCount)
	}
}
