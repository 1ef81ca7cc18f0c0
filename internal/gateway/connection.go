package gateway

import (
	"context"
	"net"
	"net/http"
	"time"
)

// stallTimeout closes a connection on which a request or a response makes no progress.
const stallTimeout = time.Minute

// extendDeadlines records progress of a transfer. After the request's body has ended, the read deadline must stay
// unset: net/http then reads in the background, and would cancel the request's context at the deadline.
func (r *request) extendDeadlines(isReading bool) {
	now := time.Now()
	if now.Sub(r.progressTime) < time.Second {
		return
	}
	r.progressTime = now
	// A deadline fails only on a closed connection, which the next read or write reports.
	controller := http.NewResponseController(r.response)
	_ = controller.SetWriteDeadline(now.Add(stallTimeout))
	if isReading {
		_ = controller.SetReadDeadline(now.Add(stallTimeout))
	}
}

// net/http buffers 4 KiB, so it sends a longer response in two system calls, and the peer wakes twice.
const (
	minCoalescedBodySize = 3 << 10
	httpBufferSize       = 4 << 10
)

// writeBody sends data, with the header if that is still buffered, in one system call.
func (r *request) writeBody(data []byte) (int, error) {
	r.extendDeadlines(false)
	connection, found := r.Context().Value(connectionKey{}).(*coalescingConnection)
	if !found || len(data) < minCoalescedBodySize {
		return r.response.Write(data)
	}
	connection.isCoalescing = true
	count, err := r.response.Write(data)
	if err == nil {
		err = http.NewResponseController(r.response).Flush()
	}
	connection.isCoalescing = false
	if err == nil && len(connection.pending) > 0 {
		_, err = connection.Write(nil)
	}
	return count, err
}

// coalescingConnection holds back net/http's buffer until the write that follows it. Only the goroutine that
// serves the connection writes to it.
type coalescingConnection struct {
	*net.TCPConn
	isCoalescing bool
	pending      []byte
	// wasProbeSkipped is set if the last read was a probe.
	wasProbeSkipped bool
}

// Read returns nothing to the one-byte probe with which net/http watches for a disconnect during each request. The probe
// costs a system call and two wake-ups. A handler learns of a disconnect when it reads or writes, and all else that it
// waits for has a timeout. A reader that really needs one byte calls again.
func (c *coalescingConnection) Read(buffer []byte) (int, error) {
	if c.wasProbeSkipped = len(buffer) == 1 && !c.wasProbeSkipped; c.wasProbeSkipped {
		return 0, nil
	}
	return c.TCPConn.Read(buffer)
}

func (c *coalescingConnection) Write(data []byte) (int, error) {
	switch {
	case c.isCoalescing && len(c.pending)+len(data) <= 2*httpBufferSize:
		c.pending = append(c.pending, data...)
		return len(data), nil
	case len(c.pending) == 0:
		return c.TCPConn.Write(data)
	}
	buffers := net.Buffers{c.pending, data}
	c.pending = c.pending[:0]
	if _, err := buffers.WriteTo(c.TCPConn); err != nil {
		return 0, err
	}
	return len(data), nil
}

type connectionKey struct{}

func storeConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

type coalescingListener struct{ net.Listener }

func (l coalescingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		return &coalescingConnection{TCPConn: tcp}, nil
	}
	return connection, err
}
