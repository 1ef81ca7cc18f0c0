package rpc

import (
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/overload"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/clock"
)

const (
	minRedialDelay = 50 * time.Millisecond
	maxRedialDelay = 250 * time.Millisecond
	pingInterval   = 100 * time.Millisecond
	// failureLifetime is the age from which a failure says too little to fail calls: they wait for the next dial.
	// While there is demand, each failed redial renews the failure.
	failureLifetime = time.Second
	// maxBulkConnections lets several cores decrypt, and several reads reach the disk, for one peer.
	maxBulkConnections = 4
	// busyCallCount keeps a transfer of a few stripes on one connection, which spares it further handshakes.
	busyCallCount = 4
	// readAheadCallCount replaces busyCallCount for the later stripes of a download, and equals its window. Over several
	// connections, its reads would reach the node's disk out of order and shrink the kernel's read-ahead: journal/large-files.md.
	readAheadCallCount = 8
)

func getElapsed() time.Duration { return clock.Clock{}.GetElapsed() }

// peerFailure is the immutable record of why a peer is down.
type peerFailure struct {
	err         error // wraps protocol.ErrNotSent
	occurredAt  time.Duration
	redialDelay time.Duration
}

// peer holds the connections to one server and its health.
type peer struct {
	pool           *poolState
	name           string
	resolve        func() (string, *tls.Config, error)
	getIncarnation func() uint64

	// mutex serializes changes to connections. It is never held together with the mutex of a connection.
	mutex sync.Mutex
	// connections is indexed by class. The further bulk connections follow.
	connections [classCount + maxBulkConnections - 1]atomic.Pointer[clientConnection]
	// failure is nil unless the peer is down.
	failure    atomic.Pointer[peerFailure]
	nextPingAt atomic.Int64
	progress   progressLog
	load       *overload.Peer
	// answeredCallStart is the latest start of a call or ping that has its reply. Concurrent replies may overwrite each other.
	answeredCallStart atomic.Int64
}

// send queues a request. Its error wraps wire.ErrNotSent, and means that call.done will not run.
func (p *peer) send(class wire.TrafficClass, request wire.Request, call pendingCall) error {
	for {
		connection, err := p.getConnection(p.chooseSlot(class, request), class)
		if err != nil {
			return err
		}
		// A retired connection is already detached, so the next iteration finds another.
		if err := connection.sendRequest(request, call); !errors.Is(err, errRetired) {
			return err
		}
	}
}

// getConnection returns a connection on which requests may queue, and dials if the redial delay allows.
func (p *peer) getConnection(slot *atomic.Pointer[clientConnection], class wire.TrafficClass) (*clientConnection, error) {
	connection, failure := slot.Load(), p.failure.Load()
	if connection == nil && (failure == nil || getElapsed() >= failure.occurredAt+failure.redialDelay) {
		connection = p.startDial(slot, class, failure)
		if connection == nil {
			return nil, markNotSent(ErrClosed)
		}
	}
	if failure != nil && (connection == nil || connection.isProbe.Load()) {
		return nil, failure.err
	}
	return connection, nil
}

func (p *peer) getForegroundConnection() (*clientConnection, error) {
	return p.getConnection(&p.connections[wire.ClassForeground], wire.ClassForeground)
}

// chooseSlot returns the slot of the connection for request. A further bulk connection is used only while each earlier one is busy.
func (p *peer) chooseSlot(class wire.TrafficClass, request wire.Request) *atomic.Pointer[clientConnection] {
	best := &p.connections[class]
	if class != wire.ClassBulk || p.failure.Load() != nil {
		return best
	}
	bestCount, busyCount := countPendingCalls(best.Load()), busyCallCount
	if wire.IsReadAhead(request) {
		busyCount = readAheadCallCount
	}
	for index := classCount; index < len(p.connections) && bestCount >= busyCount; index++ {
		if count := countPendingCalls(p.connections[index].Load()); count < bestCount {
			best, bestCount = &p.connections[index], count
		}
	}
	return best
}

func countPendingCalls(connection *clientConnection) int {
	if connection == nil {
		return 0
	}
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	return len(connection.pending)
}

// startDial returns nil if the pool is closed.
func (p *peer) startDial(slot *atomic.Pointer[clientConnection], class wire.TrafficClass, failure *peerFailure) *clientConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pool.closed.Load() {
		return nil
	}
	connection := slot.Load()
	if connection == nil {
		connection = newClientConnection(p, class)
		connection.isProbe.Store(failure != nil && getElapsed() < failure.occurredAt+failureLifetime)
		connection.slot = slot
		slot.Store(connection)
		go connection.run()
	}
	return connection
}

// detachConnection stops handing out connection. If it was in use until now, a non-nil cause marks the peer down.
func (p *peer) detachConnection(connection *clientConnection, cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if connection.slot.Load() != connection {
		return
	}
	if cause != nil {
		failure := &peerFailure{err: markNotSent(cause), occurredAt: getElapsed(), redialDelay: minRedialDelay}
		if previous := p.failure.Load(); previous != nil {
			failure.redialDelay = min(previous.redialDelay+minRedialDelay, maxRedialDelay)
		} else {
			p.pool.logger.Debug("peer is down", "peer", p.name, "error", cause)
		}
		p.failure.Store(failure)
	}
	connection.slot.Store(nil)
}

func (p *peer) markUp() {
	if p.failure.Swap(nil) != nil {
		p.pool.logger.Debug("peer is up", "peer", p.name)
	}
}

func (p *peer) getHealth() wire.Health {
	if p.failure.Load() != nil {
		p.probe()
		return wire.HealthDown
	}
	if connection := p.connections[wire.ClassForeground].Load(); connection != nil && connection.health.isSlow() {
		p.probe()
		if connection.health.isSilent.Load() {
			return wire.HealthSilent
		}
		return wire.HealthSlow
	}
	return wire.HealthUp
}

// probe redials or pings the foreground connection, within the rate limits.
func (p *peer) probe() {
	connection, err := p.getForegroundConnection()
	if err != nil {
		return
	}
	now, nextPingAt := getElapsed(), p.nextPingAt.Load()
	if int64(now) >= nextPingAt && p.nextPingAt.CompareAndSwap(nextPingAt, int64(now+pingInterval+p.getAllowance(now))) {
		connection.sendPing()
	}
}

// getAllowance returns the silence that queueing explains. The other peers' reports count too, because this one's may be old.
func (p *peer) getAllowance(now time.Duration) time.Duration {
	return max(p.load.GetReport(now).GetAllowance(), p.pool.latency.getAllowance())
}

func (p *peer) listConnections() (connections []*clientConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range p.connections {
		if connection := p.connections[index].Load(); connection != nil {
			connections = append(connections, connection)
		}
	}
	return connections
}

func (p *peer) wrapError(err error) error { return fmt.Errorf("peer %s: %w", p.name, err) }
