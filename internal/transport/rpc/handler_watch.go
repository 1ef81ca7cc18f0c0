package rpc

import (
	"sync"
	"time"
)

// handlerWatcher checks the recently used connections of a server with one timer. A timer for each connection
// would wake a lightly loaded node more often than its requests do.
type handlerWatcher struct {
	mutex       sync.Mutex
	connections []*serverConnection
}

// addConnection schedules one checkHandler within noticeInterval.
func (w *handlerWatcher) addConnection(c *serverConnection) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.connections = append(w.connections, c); len(w.connections) == 1 {
		time.AfterFunc(noticeInterval, w.checkConnections)
	}
}

func (w *handlerWatcher) checkConnections() {
	w.mutex.Lock()
	connections := w.connections
	w.connections = nil
	w.mutex.Unlock()
	for _, c := range connections {
		c.checkHandler()
	}
}

// handlerWatch times the handler calls of a server connection. The connection's mutex guards it.
type handlerWatch struct {
	watcher                 *handlerWatcher
	isScheduled, isHandling bool
	// requestSize and duration describe the present handler call. duration advances with each check.
	requestSize int
	duration    time.Duration
}

// watchHandler requires c.mutex.
func (c *serverConnection) watchHandler(requestSize int) {
	w := &c.watch
	w.isHandling, w.requestSize, w.duration = true, requestSize, 0
	if !w.isScheduled {
		w.isScheduled = true
		w.watcher.addConnection(c)
	}
}

func (c *serverConnection) checkHandler() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	w := &c.watch
	w.duration += noticeInterval
	expectedDuration := time.Duration(w.requestSize) * handlingTimePerByte
	w.isScheduled = w.isHandling && !c.closed && w.duration <= expectedDuration+maxBusyTime
	if !w.isScheduled {
		return
	}
	w.watcher.addConnection(c)
	var notice progressNotice
	if w.duration <= expectedDuration {
		notice.callID = c.inlineCallID
	}
	c.queueNotice(&notice)
}
