package server

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// callbackGate stops the node's state machines, so that the store can be closed.
// They run only in callbacks, so dropping those stops them as a crash would.
type callbackGate struct{ mutex sync.RWMutex }

// run calls callback unless the gate is closed.
func (g *callbackGate) run(callback func()) {
	if g.mutex.TryRLock() {
		defer g.mutex.RUnlock()
		callback()
	}
}

// close waits for the running callbacks.
func (g *callbackGate) close() { g.mutex.Lock() }

type gatedClock struct {
	wire.Clock
	gate *callbackGate
}

func (c gatedClock) AfterFunc(delay time.Duration, f func()) wire.Timer {
	return c.Clock.AfterFunc(delay, func() { c.gate.run(f) })
}

type gatedTransport struct {
	wire.Transport
	gate *callbackGate
}

func (t gatedTransport) Call(node cluster.NodeID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	t.Transport.Call(node, class, request, reply, func(err error) { t.gate.run(func() { done(err) }) })
}
