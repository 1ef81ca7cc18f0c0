// Package netio accepts connections, and reads and writes their non-blocking sockets without notifying the Go scheduler.
//
// An ordinary system call in an idle process wakes the runtime's monitor thread, which then polls every 20 µs
// until the process is idle again. For a server that handles one message at a time, that costs more than the
// message (journal/wake-ups.md). A call that cannot block does not need the monitor.
package netio

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// Conn is a net.Conn with the same blocking, deadlines and concurrency as the one that it wraps.
type Conn struct {
	net.Conn
	// raw is nil if the wrapped connection has no non-blocking descriptor.
	raw            syscall.RawConn
	reader, writer transfer
	// readsWithoutWaiting is set during ReadWithoutWaiting.
	readsWithoutWaiting bool
}

// transfer is the state of one direction's present call. It is kept here so that a call allocates nothing.
type transfer struct {
	mutex  sync.Mutex
	buffer []byte
	// prefix is what remains to be written before buffer. count excludes it.
	prefix  []byte
	count   int
	errno   syscall.Errno
	mayWait bool
	// attempt is the method value of attemptRead or attemptWrite.
	attempt func(descriptor uintptr) (isDone bool)

	// Only the reader uses the remaining fields. totalCount covers all of its calls.
	totalCount   uint64
	isTimed      bool
	arrival      Arrival
	lastReadTime time.Time
	// readPacketCount is the kernel's count of data packets when none was last found unread.
	readPacketCount uint32
}

// Wrap takes over the reading and writing of connection.
func Wrap(connection net.Conn) *Conn {
	c := &Conn{Conn: connection}
	c.reader.attempt, c.writer.attempt = c.reader.attemptRead, c.writer.attemptWrite
	if source, hasDescriptor := connection.(syscall.Conn); hasDescriptor && hasNonBlockingSockets {
		// This fails only on a closed connection, which the first call then reports.
		c.raw, _ = source.SyscallConn()
	}
	return c
}

// Read implements net.Conn.
func (c *Conn) Read(output []byte) (int, error) {
	if c.raw == nil && c.readsWithoutWaiting {
		return 0, os.ErrDeadlineExceeded
	}
	if c.raw == nil || len(output) == 0 {
		return c.Conn.Read(output)
	}
	c.reader.beginCall(output, !c.readsWithoutWaiting)
	count, err := c.endTransfer(&c.reader, "read", c.raw.Read(c.reader.attempt))
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// ReadWithoutWaiting calls read, during which a Read that would wait fails with a temporary error. No other Read may run concurrently.
func (c *Conn) ReadWithoutWaiting(read func()) {
	c.readsWithoutWaiting = true
	defer func() { c.readsWithoutWaiting = false }()
	read()
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) {
	if c.raw == nil {
		return c.Conn.Write(data)
	}
	return c.writeRaw(nil, data, true)
}

// WriteWithPrefix writes prefix and then data, in one system call if the kernel takes both.
func (c *Conn) WriteWithPrefix(prefix, data []byte) (err error) {
	if c.raw == nil {
		_, err = (&net.Buffers{prefix, data}).WriteTo(c.Conn)
	} else {
		_, err = c.writeRaw(prefix, data, true)
	}
	return err
}

// TryWrite writes as much of data as the kernel takes at once, which may be nothing. It waits only for a concurrent Write.
func (c *Conn) TryWrite(data []byte) (int, error) {
	if c.raw == nil {
		return 0, nil
	}
	return c.writeRaw(nil, data, false)
}

func (c *Conn) writeRaw(prefix, data []byte, mayWait bool) (int, error) {
	c.writer.beginCall(data, mayWait)
	c.writer.prefix = prefix
	return c.endTransfer(&c.writer, "write", c.raw.Write(c.writer.attempt))
}

func (t *transfer) beginCall(buffer []byte, mayWait bool) {
	t.mutex.Lock()
	t.buffer, t.count, t.errno, t.mayWait = buffer, 0, 0, mayWait
}

// endTransfer returns the errors that package net would. waitErr is the error of the wait for readiness.
func (c *Conn) endTransfer(t *transfer, operation string, waitErr error) (int, error) {
	count, errno := t.count, t.errno
	t.prefix, t.buffer = nil, nil
	t.mutex.Unlock()
	var cause error
	switch {
	case waitErr != nil:
		cause = errors.Unwrap(waitErr)
	case errno != 0:
		cause = os.NewSyscallError(operation, errno)
	}
	if cause == nil {
		return count, waitErr
	}
	return count, &net.OpError{Op: operation, Net: c.LocalAddr().Network(), Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}

func (t *transfer) attemptRead(descriptor uintptr) (isDone bool) {
	if t.isTimed {
		var isEmpty bool
		if t.arrival, isEmpty = t.measureArrival(descriptor); isEmpty && t.mayWait {
			return false
		}
	}
	for {
		switch count, errno := readDescriptor(descriptor, t.buffer); errno {
		case syscall.EINTR:
		case syscall.EAGAIN:
			t.errno = errno
			return !t.mayWait
		default:
			t.count, t.errno = max(count, 0), errno
			t.totalCount, t.isTimed, t.lastReadTime = t.totalCount+uint64(t.count), false, time.Now()
			return true
		}
	}
}

func (t *transfer) attemptWrite(descriptor uintptr) (isDone bool) {
	for (len(t.prefix) > 0 || t.count < len(t.buffer)) && t.errno == 0 {
		switch count, errno := writeDescriptor(descriptor, t.prefix, t.buffer[t.count:]); errno {
		case syscall.EINTR:
		case syscall.EAGAIN:
			return !t.mayWait
		default:
			count = max(count, 0)
			prefixCount := min(count, len(t.prefix))
			t.prefix, t.count, t.errno = t.prefix[prefixCount:], t.count+count-prefixCount, errno
		}
	}
	return true
}
