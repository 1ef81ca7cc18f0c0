package rpc

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/overload"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	maxPendingCalls = 8192
	// sharingInterval is about one round of a busy writer. Calls that are further apart cannot share a system call.
	sharingInterval = 200 * time.Microsecond
)

// errRetired tells peer.send to use another connection.
var errRetired = errors.New("connection takes no further request")

// pendingCall waits for a reply. done is nil for a ping, and for a request that has no reply.
type pendingCall struct {
	reply     codec.Value
	done      func(error)
	startedAt time.Duration
	category  wire.LatencyCategory
}

// clientConnection is one dial and the connection that results. Requests queue from the start of the dial.
type clientConnection struct {
	peer        *peer
	slot        *atomic.Pointer[clientConnection] // in peer.connections
	class       wire.TrafficClass
	callTimeout time.Duration
	monitor     *monitor
	// ctx ends, and closes the socket, when the connection fails or is closed.
	ctx    context.Context
	cancel context.CancelFunc
	// isProbe is set during the redial of a peer that is down. Calls fail rather than wait for it.
	isProbe atomic.Bool
	// isDelivering is set while the reader decodes a reply and runs its callback.
	isDelivering atomic.Bool
	// isServerBusy is set from a progress notice to the next reply. A silence in that time is the handler's, not the network's.
	isServerBusy atomic.Bool
	// admittedAt is the elapsed time at which the dial ended, or 0.
	admittedAt atomic.Int64

	mutex  sync.Mutex
	stream *stream // nil until the server has admitted the client
	queue  sendQueue
	health connectionHealth
	// All calls have the same timeout, so they expire in the order of their IDs.
	pending map[uint64]pendingCall
	// Calls up to lastCallID exist. Those up to lastWrittenID may have reached the server, and those up to lastFinishedID have ended.
	lastCallID, lastWrittenID, lastFinishedID uint64
	lastCallAt                                time.Duration
	lastPingID                                uint64

	idleTimer *time.Timer
	wasUsed   bool // since idleTimer was set
	monitored bool
	draining  bool // no request is added, and the last reply closes the connection
	closed    bool
	// hasTrialDial is set while replaceIfDropped runs.
	hasTrialDial bool
}

func newClientConnection(p *peer, class wire.TrafficClass) *clientConnection {
	c := &clientConnection{
		peer:        p,
		class:       class,
		callTimeout: p.pool.callTimeout,
		monitor:     &p.pool.monitors[class],
		queue:       newClientQueue(class, p.pool.build),
		pending:     map[uint64]pendingCall{},
	}
	if class != wire.ClassForeground {
		c.callTimeout *= backgroundTimeoutFactor
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

func (c *clientConnection) sendRequest(request wire.Request, call pendingCall) error {
	h := header{frameType: frameRequest, code: uint8(request.GetKind())}
	if call.done != nil {
		call.startedAt, call.category = getElapsed(), wire.GetLatencyCategory(c.class, request)
	}
	c.mutex.Lock()
	// The caller writes a lone call itself, which wakes no thread. Nobody waits for a request that has no reply.
	isAlone := false
	if call.done != nil && c.class == wire.ClassForeground {
		isAlone = len(c.pending) == 0 || (!c.queue.hasWriter && call.startedAt-c.lastCallAt > sharingInterval)
		c.peer.pool.latency.addOccupancy(isAlone)
	}
	err := c.queueRequest(h, request, call)
	if err == nil && isAlone && !c.peer.pool.latency.isBusy() && c.stream != nil && c.queue.claimWriter() {
		c.writeAndUnlock()
		return nil
	}
	c.startWriter()
	c.mutex.Unlock()
	return err
}

func (c *clientConnection) queueRequest(h header, request wire.Request, call pendingCall) error {
	if c.closed || c.draining {
		return errRetired
	}
	if c.queue.byteCount >= c.peer.pool.maxQueuedBytes || len(c.pending) >= maxPendingCalls {
		return markNotSent(c.peer.wrapError(fmt.Errorf("%w: %d bytes queued, %d calls pending",
			ErrOverloaded, c.queue.byteCount, len(c.pending))))
	}
	if call.done != nil {
		h.callID = c.lastCallID + 1
	}
	if err := c.queue.push(h, request); err != nil {
		return markNotSent(err)
	}
	if call.done != nil {
		c.addCall(call)
	}
	c.wasUsed = true
	return nil
}

func (c *clientConnection) sendPing() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sendPingLocked()
}

// sendPingLocked does nothing while a ping is unanswered, because that one's reply would show the same.
func (c *clientConnection) sendPingLocked() {
	if _, isPending := c.pending[c.lastPingID]; !isPending {
		c.queuePing()
	}
}

func (c *clientConnection) queuePing() {
	if c.closed {
		return
	}
	c.lastPingID = c.lastCallID + 1
	_ = c.queue.push(header{frameType: framePing, callID: c.lastPingID}, nil) // An empty frame is never too large.
	c.addCall(pendingCall{startedAt: getElapsed(), category: wire.CategoryPing})
	c.startWriter()
}

func (c *clientConnection) addCall(call pendingCall) {
	c.lastCallID, c.lastCallAt = c.lastCallID+1, call.startedAt
	c.pending[c.lastCallID] = call
	if call.category != wire.CategoryPing {
		c.health.recordUse(call.startedAt)
	}
	c.startMonitoring()
}

func (c *clientConnection) startWriter() {
	if c.stream != nil && c.queue.claimWriter() {
		c.peer.pool.writers.addConnection(c)
	}
}

// writeAndUnlock writes without waiting for the peer, and passes on the responsibility for what remains.
// It requires c.mutex, which it releases.
func (c *clientConnection) writeAndUnlock() {
	var err error
	if !c.queue.needsOwnWriter() {
		err = c.writeQueued(false)
	}
	switch {
	case err != nil:
	case c.queue.isEmpty():
		c.queue.hasWriter = false
	case c.queue.needsOwnWriter():
		go c.writeUntilEmpty()
	default:
		c.peer.pool.writers.addConnection(c)
	}
	c.endWrite(err)
}

func (c *clientConnection) writeUntilEmpty() {
	var err error
	c.mutex.Lock()
	for err == nil && !c.queue.isEmpty() {
		err = c.writeQueued(true)
	}
	c.queue.hasWriter = err != nil
	c.endWrite(err)
}

func (c *clientConnection) writeQueued(mayWait bool) error {
	c.lastWrittenID = c.lastCallID
	return c.queue.writeAll(c.stream, &c.mutex, mayWait)
}

// endWrite releases c.mutex. After an error the queue keeps hasWriter, so no other writer starts.
func (c *clientConnection) endWrite(err error) {
	c.mutex.Unlock()
	if err != nil {
		c.fail(err)
	}
}

// run dials, and then is the reader goroutine.
func (c *clientConnection) run() {
	c.mutex.Lock()
	c.startMonitoring() // The monitor enforces the timeout of the dial.
	c.mutex.Unlock()
	s, err := c.connectToCurrentProcess()
	for err == nil {
		err = c.receiveFrame(s)
	}
	c.fail(err)
}

func (c *clientConnection) connectToCurrentProcess() (*stream, error) {
	for {
		s, err := c.peer.dial(c.ctx, c.class)
		if err == nil {
			err = c.adoptStream(s)
		}
		if !errors.Is(err, errNewIncarnation) {
			return s, err
		}
		s.close()
	}
}

func (c *clientConnection) adoptStream(s *stream) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.peer.checkProcess(s); err != nil || c.closed {
		return err
	}
	c.stream, s.reportPartialFrame, s.socket.beforeRead = s, c.recordPartialProgress, s.observePartialFrame
	c.admittedAt.Store(int64(getElapsed()))
	c.queue.selectVersion(s.version)
	c.health.recordHandshake(getElapsed())
	// The first interval is random, so that connections that were opened together do not all close together.
	c.wasUsed, c.idleTimer = true, time.AfterFunc(rand.N(c.peer.pool.idleTimeout), c.checkIdle)
	c.isProbe.Store(false)
	c.peer.markUp()
	c.startWriter()
	return nil
}

func (c *clientConnection) receiveFrame(s *stream) error {
	h, payload, err := s.readFrame()
	if err == nil && h.frameType == frameReply {
		c.peer.load.RecordReport(overload.Code(h.code), getElapsed())
	}
	switch {
	case err != nil:
		return fmt.Errorf("connection to %s broke: %w", s.socket.RemoteAddr(), err)
	case h.frameType == frameDrain:
		c.drain()
	case h.frameType == frameError && h.callID == 0:
		return decodeError(h, payload)
	case h.frameType == frameReply && h.callID == 0:
		return c.receiveNotice(payload)
	case h.frameType == frameReply || h.frameType == frameError:
		c.isServerBusy.Store(false)
		c.isDelivering.Store(true)
		c.finishCall(h, payload, s.version)
		c.isDelivering.Store(false)
	default:
		return newUnexpectedFrameError(h)
	}
	return nil
}

func (c *clientConnection) finishCall(h header, payload []byte, version wire.Version) {
	now := getElapsed()
	c.mutex.Lock()
	call, found := c.pending[h.callID] // Absent after a timeout.
	c.recordCallProgress(h.callID, now)
	delete(c.pending, h.callID)
	c.health.recordProgress(now)
	if found && call.category == wire.CategoryPing {
		c.health.recordPingReply(now)
	} else {
		c.health.recordUse(now)
	}
	if int64(call.startedAt) > c.peer.answeredCallStart.Load() {
		c.peer.answeredCallStart.Store(int64(call.startedAt))
	}
	if found && h.frameType == frameReply && c.class == wire.ClassForeground {
		c.health.recordLatency(&c.peer.pool.latency, call, now)
	}
	isDrained := c.draining && len(c.pending) == 0
	c.mutex.Unlock()

	switch {
	case !found:
	case call.done == nil:
		c.peer.markUp()
	case h.frameType == frameError:
		call.done(c.peer.wrapError(decodeError(h, payload)))
	default:
		if owner, ok := call.reply.(wire.PayloadOwner); ok {
			owner.SetPayload(payload)
		}
		err := codec.DecodeVersion(payload, call.reply, version)
		if err != nil {
			err = c.peer.wrapError(fmt.Errorf("decode reply: %w", err))
		}
		call.done(err)
	}
	if isDrained {
		c.close(ErrClosed)
	}
}

func (c *clientConnection) checkIdle() {
	c.mutex.Lock()
	isIdle := !c.wasUsed
	if c.wasUsed && !c.closed {
		c.wasUsed = false
		c.idleTimer.Reset(c.peer.pool.idleTimeout)
	}
	c.mutex.Unlock()
	if isIdle {
		c.drain()
	}
}

// drain closes the connection after its last reply. The answer to the final
// ping shows that the server has also read the requests that have no reply.
func (c *clientConnection) drain() {
	c.peer.detachConnection(c, nil)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.draining {
		c.draining = true
		c.queuePing()
	}
}

// shutDown closes the connection within closeTimeout, and at once if the peer is unresponsive.
func (c *clientConnection) shutDown() {
	c.drain()
	if !c.isProbe.Load() && !c.health.isStalled.Load() {
		select {
		case <-c.ctx.Done():
		case <-time.After(closeTimeout):
		}
	}
	c.close(ErrClosed)
}

// fail closes the connection, and marks the peer down unless the connection was already detached.
func (c *clientConnection) fail(cause error) {
	cause = c.peer.wrapError(cause)
	c.peer.detachConnection(c, cause)
	c.close(cause)
}

// close fails the pending calls of a detached connection. Only the first call has an effect.
func (c *clientConnection) close(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return
	}
	c.closed = true
	c.cancel()
	c.queue.discard()
	if c.idleTimer != nil {
		c.idleTimer.Stop()
	}
	lastWrittenID := c.lastWrittenID
	if c.class == wire.ClassBulk && errors.Is(cause, wire.ErrConnectionReplaced) {
		// A transfer takes an unsent request for a sign that its node is down.
		lastWrittenID = math.MaxUint64
	}
	go failCalls(c.pending, lastWrittenID, cause)
	c.pending = nil
}

// failCalls reports the calls above lastWrittenID as never sent.
func failCalls(calls map[uint64]pendingCall, lastWrittenID uint64, cause error) {
	notSent := markNotSent(cause)
	for callID, call := range calls {
		switch {
		case call.done == nil:
		case callID > lastWrittenID:
			call.done(notSent)
		default:
			call.done(cause)
		}
	}
}
