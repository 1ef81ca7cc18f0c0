package rpc

import (
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// A slow link or a long request delays replies and pings exactly as a hung peer does. So both ends
// observe a frame while it arrives, and the server sends a progressNotice while it receives or handles a request.
const (
	// noticeInterval paces the notices of a connection. It is well below minSilence.
	noticeInterval = 100 * time.Millisecond
	// maxContactAllowance renews the contact with a loaded peer well before a call is refused for lack of it.
	maxContactAllowance = 2 * time.Second
	// progressLifetime exceeds every timeout that counts from a progress.
	progressLifetime = time.Minute
)

// progressNotice is the payload of a frameReply with call ID 0. A client without notices discards it like a late reply.
type progressNotice struct {
	// callID is the call that has advanced, or 0 if the notice only shows that the server is running.
	callID uint64
}

func (n *progressNotice) Code(c *codec.Codec) { codec.Uint(c, &n.callID) }

// progressLog records when the calls to one peer last advanced.
type progressLog struct {
	mutex sync.Mutex
	// events ascends in both fields.
	events []progressEvent
}

type progressEvent struct{ callStartedAt, occurredAt time.Duration }

func (l *progressLog) addEvent(callStartedAt, now time.Duration) {
	if now-callStartedAt < noticeInterval {
		return
	}
	// Truncation bounds the number of events.
	callStartedAt = callStartedAt.Truncate(noticeInterval)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.events = append(slices.DeleteFunc(l.events, func(event progressEvent) bool {
		return event.callStartedAt >= callStartedAt || now-event.occurredAt > progressLifetime
	}), progressEvent{callStartedAt, now})
}

// getProgressTime ignores the calls after sentAt, because a peer that hangs on one request may keep serving new ones.
func (l *progressLog) getProgressTime(sentAt time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, event := range slices.Backward(l.events) {
		if event.callStartedAt <= sentAt {
			return event.occurredAt
		}
	}
	return 0
}

// GetProgressTime implements wire.Transport.
func (p *Pool[K]) GetProgressTime(key K, sentAt time.Duration) time.Duration {
	return p.getPeer(key).getProgressTime(sentAt)
}

// GetContactTime implements wire.Transport.
func (p *Pool[K]) GetContactTime(key K) time.Duration {
	target, now := p.getPeer(key), getElapsed()
	contactAt := max(time.Duration(target.answeredCallStart.Load()), target.getProgressTime(now))
	if now-contactAt >= pingInterval+min(target.getAllowance(now), maxContactAllowance) {
		target.probe()
	}
	return contactAt
}

// getProgressTime counts the end of a pause of this process as progress, because the peer's replies are not read yet.
func (p *peer) getProgressTime(sentAt time.Duration) time.Duration {
	now, progressAt := getElapsed(), p.progress.getProgressTime(sentAt)
	for class := range p.pool.monitors {
		progressAt = max(progressAt, p.pool.monitors[class].getResumeTime(now))
	}
	return progressAt
}

// recordCallProgress requires c.mutex. A ping is no progress.
func (c *clientConnection) recordCallProgress(callID uint64, now time.Duration) {
	if call := c.pending[callID]; call.done != nil {
		c.peer.progress.addEvent(call.startedAt, now)
	}
}

// recordPartialProgress records that the server is running, and that the call callID, if any, has advanced.
func (c *clientConnection) recordPartialProgress(callID uint64) {
	now := getElapsed()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.health.endSilence()
	c.recordCallProgress(callID, now)
	if callID != 0 {
		c.peer.pool.congestedUntil.Store(int64(now + congestedSilence))
	}
}

func (c *clientConnection) receiveNotice(payload []byte) error {
	var notice progressNotice
	err := codec.Decode(payload, &notice)
	c.isServerBusy.Store(true)
	c.recordPartialProgress(notice.callID)
	return err
}

// getSilenceLimit returns the time without input that makes a connection silent.
func (p *poolState) getSilenceLimit(now time.Duration) time.Duration {
	if int64(now) < p.congestedUntil.Load() {
		return congestedSilence
	}
	return minSilence
}

// reportPartialRequest tells the client that further bytes of the call callID have arrived.
func (c *serverConnection) reportPartialRequest(callID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.closed {
		c.queueNotice(&progressNotice{callID})
	}
}

// queueNotice requires c.mutex. It sends nothing to a client that does not read its replies.
func (c *serverConnection) queueNotice(notice *progressNotice) {
	if c.queue.byteCount < replyBackpressureSize {
		_ = c.queue.push(c.makeReplyHeader(0), notice) // A notice is never too large.
		c.startWriter()
	}
}
