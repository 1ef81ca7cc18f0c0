// Package traffic counts the serial rounds, requests and bytes of a client's operations on a real cluster.
//
//	meter := traffic.NewMeter(connection)
//	counts := meter.Measure(func() { fixture.RequireFile("frame", content) })
//	require.Equal(t, 2, counts.RoundCount, counts)
//
// A Meter runs the client in lockstep: it holds all replies until every call has one and no goroutine can run, and then
// delivers them together. Each delivery that the operation waits for is one round, however fast or loaded the machine is.
// Calls to the controllers are not counted.
package traffic

import (
	"bytes"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	pollInterval = time.Millisecond
	// maxHoldTime ends a round beside a paused node, or beside other tests that keep the process busy.
	maxHoldTime = time.Second
)

// Counts describes the traffic of one operation.
type Counts struct {
	// RoundCount is the number of round trips that the operation waited for, one after another.
	RoundCount int
	// TimedOutRoundCount is the number of those that maxHoldTime has ended. Each may have split one round into two.
	TimedOutRoundCount int
	// RequestCount includes the requests that have no reply, and those to gateways.
	RequestCount int
	// RequestCounts is RequestCount by wire.Message.Name, such as "read" or "fetch_fragments".
	RequestCounts map[string]int
	// SentBytes and ReceivedBytes are the sizes of the encoded messages, without frame headers and TLS.
	SentBytes, ReceivedBytes int
	// Rounds has the distinct request names of each round, which explains a RoundCount in a failure message.
	Rounds [][]string
}

func (c Counts) String() string {
	return fmt.Sprintf("rounds %v, requests %v, %d bytes sent, %d received", c.Rounds, c.RequestCounts, c.SentBytes, c.ReceivedBytes)
}

// Meter measures one client. Outside Measure, it delays nothing.
type Meter struct {
	mutex sync.Mutex
	// current is nil outside Measure.
	current *measurement
}

type measurement struct {
	counts Counts
	// pendingCount is the number of calls whose reply has not arrived.
	pendingCount int
	heldReplies  []heldReply
	isFinished   bool
}

type heldReply struct {
	requestName string
	deliver     func()
}

// NewMeter must precede the first read or write of connection. From then on, the client sends no spare requests,
// hedges late, and takes no node for slow, because those depend on timing.
func NewMeter(connection *client.Client) *Meter {
	m := new(Meter)
	(*engine.Engine)(connection).WrapTransports(m.wrapNodeTransport, m.wrapGatewayCaller)
	return m
}

// Measure runs operation on the caller's goroutine. It also counts requests that are sent without a wait at the operation's end.
func (m *Meter) Measure(operation func()) Counts {
	current := &measurement{counts: Counts{RequestCounts: map[string]int{}}}
	m.mutex.Lock()
	m.current = current
	m.mutex.Unlock()
	var delivery sync.WaitGroup
	delivery.Go(func() { m.deliverRounds(current) })
	func() {
		// operation may call runtime.Goexit, as require does.
		defer delivery.Wait()
		defer func() {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			current.isFinished = true
		}()
		operation()
	}()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return current.counts
}

func (m *Meter) deliverRounds(current *measurement) {
	for isLast := false; !isLast; {
		hasTimedOut := m.waitForRound(current)
		m.mutex.Lock()
		replies, names := current.heldReplies, map[string]bool{}
		current.heldReplies, isLast = nil, current.isFinished
		for _, reply := range replies {
			names[reply.requestName] = true
		}
		if isLast {
			m.current = nil
		} else {
			current.counts.RoundCount++
			if hasTimedOut {
				current.counts.TimedOutRoundCount++
			}
			current.counts.Rounds = append(current.counts.Rounds, slices.Sorted(maps.Keys(names)))
		}
		m.mutex.Unlock()
		for _, reply := range replies {
			reply.deliver()
		}
	}
}

// waitForRound returns when the client can proceed only by the held replies, or the operation has ended.
// Two consecutive samples must agree, because work that passes through the kernel, as that of a mount, has no running goroutine.
func (m *Meter) waitForRound(current *measurement) (hasTimedOut bool) {
	heldSince, stacks := time.Now(), make([]byte, 1<<20)
	for idleCount := 0; idleCount < 2; {
		time.Sleep(pollInterval)
		m.mutex.Lock()
		requestCount, isAnswered := current.counts.RequestCount, current.pendingCount == 0
		hasWork := len(current.heldReplies) > 0 || current.isFinished
		m.mutex.Unlock()
		switch {
		case !hasWork:
			heldSince, idleCount = time.Now(), 0
		case time.Since(heldSince) > maxHoldTime:
			return true
		case isAnswered && isProcessIdle(&stacks) && m.getRequestCount(current) == requestCount:
			idleCount++
		default:
			idleCount = 0
		}
	}
	return false
}

func (m *Meter) getRequestCount(current *measurement) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return current.counts.RequestCount
}

// isProcessIdle reports whether all other goroutines are blocked. It enlarges stacks as needed.
func isProcessIdle(stacks *[]byte) bool {
	size := runtime.Stack(*stacks, true)
	if size == len(*stacks) {
		*stacks = make([]byte, 2*size)
		return false
	}
	// The first goroutine is the caller's.
	_, others, _ := bytes.Cut((*stacks)[:size], []byte("\n\n"))
	return !slices.ContainsFunc([]string{" [running", " [runnable", " [preempted", " [GC assist"}, func(state string) bool {
		return bytes.Contains(others, []byte(state))
	})
}

// recordRequest returns the measurement that has counted request, or nil.
func (m *Meter) recordRequest(request wire.Request, hasReply bool) *measurement {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.current != nil {
		m.current.counts.RequestCount++
		m.current.counts.RequestCounts[wire.GetMessage(request.GetKind()).Name]++
		m.current.counts.SentBytes += len(codec.Encode(request))
		if hasReply {
			m.current.pendingCount++
		}
	}
	return m.current
}

// holdReply counts a call, and returns the callback that replaces done.
func (m *Meter) holdReply(request wire.Request, reply codec.Value, done func(error)) func(error) {
	owner, name := m.recordRequest(request, true), wire.GetMessage(request.GetKind()).Name
	if owner == nil {
		return done
	}
	return func(err error) {
		m.mutex.Lock()
		isHeld := m.current == owner
		if isHeld {
			owner.pendingCount--
			owner.heldReplies = append(owner.heldReplies, heldReply{name, func() { done(err) }})
			if err == nil {
				owner.counts.ReceivedBytes += len(codec.Encode(reply))
			}
		}
		m.mutex.Unlock()
		if !isHeld {
			done(err)
		}
	}
}
