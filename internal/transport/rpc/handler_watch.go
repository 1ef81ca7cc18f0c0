package rpc

import (
	"container/list"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/overload"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/netio"
)

const (
	// handlingTimePerByte is the time for which a running handler counts as progress: 1 s for each megabyte of its request.
	handlingTimePerByte = time.Microsecond
	// maxBusyTime is the further time for which that handler keeps the connection from being silent.
	maxBusyTime = 10 * time.Second
	// busyGap is the time between bursts below which the alarm stays set, because its expiry costs less than the system calls.
	busyGap = time.Millisecond
)

// handlerWatch measures the queueing delay of a server, and sends the notices of its slow handlers, with one alarm.
// It tracks bursts: the requests that a reader handles between two of its system calls.
type handlerWatch struct {
	meter overload.Meter

	mutex sync.Mutex
	// alarm is nil before the first connection, and after close.
	alarm      *netio.Alarm
	isAlarmSet bool
	// handling has the connections that are in a burst.
	handling       list.List
	lastBurstEndAt time.Duration
}

// burst is the state of a connection's reader, which alone uses it.
type burst struct {
	element   *list.Element // nil between bursts
	startedAt time.Duration
	client    overload.ClientState
	// isCounted follows the first RecordFlow. arrivedAt is the arrival of that request, if isSampled.
	isCounted, isSampled bool
	arrivedAt            time.Duration
}

// handlerCall describes the running call of a connection's handler. The connection's mutex guards it.
type handlerCall struct {
	isRunning   bool
	requestSize int
	// duration advances with the alarm, so a pause of the process does not count. noticeDuration is its value at the last notice.
	duration, noticeDuration time.Duration
}

// open is idempotent, and precedes each connection.
func (w *handlerWatch) open() (err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.alarm == nil {
		w.alarm, err = netio.NewAlarm(w.checkHandlers)
	}
	return err
}

// close follows the end of all connections.
func (w *handlerWatch) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.alarm != nil {
		w.alarm.Close()
		w.alarm, w.isAlarmSet = nil, false
	}
}

// beginBurst precedes each call of the handler.
func (w *handlerWatch) beginBurst(c *serverConnection) {
	b := &c.burst
	if b.element != nil {
		return
	}
	b.startedAt, b.isCounted, b.isSampled = getElapsed(), false, false
	w.mutex.Lock()
	defer w.mutex.Unlock()
	b.element = w.handling.PushBack(c)
	w.setAlarm()
}

// RecordFlow counts the request towards the server's load. Only the handler may call it, before it serves the request.
func (r Responder) RecordFlow(flow overload.Flow) {
	c := r.connection
	b, meter := &c.burst, &c.watch.meter
	// The other classes queue by design.
	if b.isCounted || c.queue.class != wire.ClassForeground {
		return
	}
	meter.CountClient(&b.client, flow, b.startedAt)
	if b.isCounted, b.isSampled = true, meter.IsActive(); b.isSampled {
		b.arrivedAt = b.startedAt - c.stream.socket.GetInputAge()
	}
}

// endBurst precedes each system call of the reader, and its end.
func (w *handlerWatch) endBurst(c *serverConnection) {
	b := &c.burst
	if b.element == nil {
		return
	}
	now := getElapsed()
	if b.isSampled {
		w.meter.AddSample(now-b.arrivedAt, now)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.handling.Remove(b.element)
	if w.handling.Len() == 0 && w.isAlarmSet && b.startedAt-w.lastBurstEndAt >= busyGap {
		w.alarm.Stop()
		w.isAlarmSet = false
	}
	b.element, w.lastBurstEndAt = nil, now
}

// setAlarm requires w.mutex.
func (w *handlerWatch) setAlarm() {
	if !w.isAlarmSet && w.handling.Len() > 0 {
		w.isAlarmSet = true
		w.alarm.Set(noticeInterval)
	}
}

func (w *handlerWatch) checkHandlers() {
	w.mutex.Lock()
	connections := make([]*serverConnection, 0, w.handling.Len())
	for element := w.handling.Front(); element != nil; element = element.Next() {
		connections = append(connections, element.Value.(*serverConnection))
	}
	w.isAlarmSet = false
	w.setAlarm()
	w.mutex.Unlock()
	// Clients allow for the reported delay, so handlers that merely wait for each other need no notices.
	interval := noticeInterval + overload.Report{Delay: w.meter.GetDelay()}.GetAllowance()/2
	for _, c := range connections {
		c.checkHandler(interval)
	}
}

func (c *serverConnection) checkHandler(interval time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := &c.handlerCall
	call.duration += noticeInterval
	expectedDuration := time.Duration(call.requestSize) * handlingTimePerByte
	if !call.isRunning || c.closed || call.duration > expectedDuration+maxBusyTime || call.duration-call.noticeDuration < interval {
		return
	}
	call.noticeDuration = call.duration
	var notice progressNotice
	if call.duration <= expectedDuration {
		notice.callID = c.inlineCallID
	}
	c.queueNotice(&notice)
}
