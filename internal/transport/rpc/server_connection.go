package rpc

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A connection reads no further request while it is at one of the first three limits.
const (
	maxActiveRequests     = 2 * maxPendingCalls
	maxActiveRequestBytes = 64 << 20
	replyBackpressureSize = 4 << 20
	// maxQueuedReplyBytes bounds the replies to requests that were read earlier. Past it, they become ErrOverloaded.
	maxQueuedReplyBytes = 64 << 20
)

// minSharedReplies further outstanding requests make a reply wait for a writer goroutine, and so for those that end with it.
const minSharedReplies = 3

// Responder answers one request, by exactly one call of Reply or Fail. Its methods
// may be called from any goroutine, also after the handler has returned, and never block.
type Responder struct {
	connection  *serverConnection
	callID      uint64
	requestSize int
	// observeReply may be nil.
	observeReply func(byteCount int)
}

// WithObserver returns a responder that calls observeReply with the size of its answer. That must not block, or use the connection.
func (r Responder) WithObserver(observeReply func(byteCount int)) Responder {
	r.observeReply = observeReply
	return r
}

// IsExpected reports whether the client waits for an answer. If not, Reply and Fail are optional and do nothing.
func (r Responder) IsExpected() bool { return r.callID != 0 }

// GetVersion returns the wire version of the request and of its reply.
func (r Responder) GetVersion() wire.Version { return r.connection.stream.version }

// Reply sends reply, which it encodes before it returns.
func (r Responder) Reply(reply codec.Value) {
	if r.IsExpected() {
		r.connection.finishRequest(r, r.connection.makeReplyHeader(r.callID), reply)
	}
}

// Fail makes the call fail with ErrRemote and the text of err. The client's error
// also wraps wire.ErrPermission, codec.ErrMalformed or ErrOverloaded if err does.
func (r Responder) Fail(err error) {
	if r.IsExpected() {
		h, message := encodeError(r.callID, err)
		r.connection.finishRequest(r, h, message)
	}
}

type serverConnection struct {
	stream *stream
	watch  *handlerWatch
	burst  burst
	// loss is separate, so that a sample in lossMeter does not retain the connection.
	loss      *connectionLoss
	lossMeter *lossMeter
	// cancel ends the context that the accept hook received.
	cancel func()
	// runWriter is the method value of writeQueued, which a go statement would otherwise allocate.
	runWriter func()

	mutex       sync.Mutex
	hasCapacity sync.Cond
	queue       sendQueue
	closed      bool
	// activeCount and activeBytes describe the requests that have no answer yet.
	activeCount int
	activeBytes int
	// inlineCallID is the call that the reader is handling. The reader writes that reply itself
	// before its next system call, which saves a wake-up and coalesces a burst of requests.
	inlineCallID uint64
	handlerCall  handlerCall
	idleTimer    *time.Timer
	// idlePeriods counts the expiries of idleTimer since the last frame.
	idlePeriods int
}

func newServerConnection(s *stream, watch *handlerWatch, cancel func()) *serverConnection {
	c := &serverConnection{stream: s, watch: watch, cancel: cancel}
	c.hasCapacity.L = &c.mutex
	c.runWriter = c.writeQueued
	return c
}

func (c *serverConnection) setProtocol(version wire.Version, class wire.TrafficClass) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue.version, c.stream.version = version, version
	c.queue.class, c.stream.isPooled = class, class == wire.ClassBulk
}

// serveRequests is the reader goroutine. It returns the reason for which the connection ended.
func (c *serverConnection) serveRequests(handler Handler, idleTimeout time.Duration) error {
	c.stream.reportPartialFrame = c.reportPartialRequest
	c.stream.socket.beforeRead = func() {
		c.watch.endBurst(c)
		c.flushReplies()
		c.stream.observePartialFrame()
	}
	c.mutex.Lock()
	c.idleTimer = time.AfterFunc(idleTimeout, func() { c.checkIdle(idleTimeout) })
	c.mutex.Unlock()
	defer c.idleTimer.Stop()
	defer c.watch.endBurst(c)

	for {
		err := c.serveRequest(handler)
		if errors.Is(err, codec.ErrMalformed) {
			c.sendNow(encodeError(0, err))
		}
		if err != nil {
			return err
		}
	}
}

func (c *serverConnection) serveRequest(handler Handler) error {
	h, payload, err := c.stream.readFrame()
	if err != nil {
		return err
	}
	if h.frameType != frameRequest && h.frameType != framePing {
		return newUnexpectedFrameError(h)
	}
	responder := c.startRequest(h.callID, len(payload))
	if h.frameType == framePing {
		responder.Reply(nil)
	} else {
		c.watch.beginBurst(c)
		handler(wire.Kind(h.code), payload, responder)
	}
	if c.queue.class == wire.ClassBulk {
		// A fragment in the reply is still in this core's cache. The client gets parallelism from further connections.
		c.flushReplies()
	}
	c.sampleLoss()
	return c.waitForCapacity()
}

func (c *serverConnection) startRequest(callID uint64, size int) Responder {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idlePeriods, c.inlineCallID = 0, callID
	c.handlerCall = handlerCall{isRunning: true, requestSize: size}
	if callID != 0 {
		c.activeCount++
		c.activeBytes += size
	}
	return Responder{connection: c, callID: callID, requestSize: size}
}

// waitForCapacity applies backpressure after the handler has returned.
func (c *serverConnection) waitForCapacity() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.inlineCallID, c.handlerCall.isRunning = 0, false
	if c.queue.byteCount >= chunkSize {
		c.startWriter()
	}
	announcedCount := 0
	for !c.closed && (c.activeCount >= maxActiveRequests || c.activeBytes >= maxActiveRequestBytes ||
		c.queue.byteCount >= replyBackpressureSize) {
		// No ping is read meanwhile. The notice keeps the client from replacing the connection before the next reply.
		if announcedCount != c.activeCount {
			announcedCount = c.activeCount
			c.queueNotice(new(progressNotice))
		}
		c.startWriter()
		c.hasCapacity.Wait()
	}
	if c.closed {
		return ErrClosed
	}
	return nil
}

func (c *serverConnection) makeReplyHeader(callID uint64) header {
	return header{frameType: frameReply, code: uint8(c.watch.meter.GetCode(&c.burst.client)), callID: callID}
}

func (c *serverConnection) finishRequest(r Responder, h header, value codec.Value) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return
	}
	c.activeCount--
	c.activeBytes -= r.requestSize
	c.hasCapacity.Signal()

	var err error
	queuedBytes := c.queue.byteCount
	if c.queue.byteCount < maxQueuedReplyBytes {
		err = c.queue.push(h, value)
	} else {
		err = fmt.Errorf("%w: %d bytes of replies are queued", ErrOverloaded, c.queue.byteCount)
	}
	if err != nil {
		_ = c.queue.push(encodeError(r.callID, err)) // An error frame is never too large.
	}
	if r.observeReply != nil {
		r.observeReply(c.queue.byteCount - queuedBytes)
	}
	if r.callID == c.inlineCallID {
		return
	}
	// With few replies to share a system call with, the caller writes, which wakes no thread.
	if c.activeCount < minSharedReplies && !c.queue.needsOwnWriter() && c.queue.claimWriter() {
		c.writeOrDiscard(false)
		c.queue.hasWriter = false
	}
	c.startWriter()
}

func (c *serverConnection) startWriter() {
	if c.queue.claimWriter() {
		go c.runWriter()
	}
}

// sendNow writes a control frame from the reader goroutine.
func (c *serverConnection) sendNow(h header, value codec.Value) {
	c.mutex.Lock()
	_ = c.queue.push(h, value) // A control frame is never too large.
	c.mutex.Unlock()
	c.flushReplies()
}

// flushReplies writes the queue on the reader goroutine, unless a writer runs. If the client
// does not read, this blocks the reader, which is the intended backpressure.
func (c *serverConnection) flushReplies() {
	c.mutex.Lock()
	claimed := c.queue.claimWriter()
	c.mutex.Unlock()
	if claimed {
		c.writeQueued()
	}
}

func (c *serverConnection) writeQueued() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !c.queue.isEmpty() {
		c.writeOrDiscard(true)
	}
	c.queue.hasWriter = false
}

// writeOrDiscard requires c.mutex, which it releases only during the write.
func (c *serverConnection) writeOrDiscard(mayWait bool) {
	if err := c.queue.writeAll(c.stream, &c.mutex, mayWait); err != nil {
		// The reader still serves what a departed client has sent, and then ends the connection.
		c.queue.byteCount = 0
		c.queue.discard()
	}
	c.hasCapacity.Signal()
}

// checkIdle leaves the closing to the client at first, because only it knows that no request is in transit.
func (c *serverConnection) checkIdle(idleTimeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return
	}
	// The first expiry after a frame ends a period that was not idle.
	switch c.idlePeriods++; c.idlePeriods {
	case 2:
		go c.requestDrain()
	case 3:
		go c.close()
	}
	c.idleTimer.Reset(idleTimeout)
}

func (c *serverConnection) requestDrain() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.closed {
		_ = c.queue.push(header{frameType: frameDrain}, nil) // An empty frame is never too large.
		c.startWriter()
	}
}

func (c *serverConnection) close() {
	c.mutex.Lock()
	c.closed = true
	c.queue.discard()
	c.hasCapacity.Signal()
	c.mutex.Unlock()
	c.stream.close()
	c.cancel()
}
