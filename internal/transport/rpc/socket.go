package rpc

import (
	"fmt"
	"slices"
	"sync"

	"github.com/picoleta/ostraka/internal/transport/netio"
)

const (
	socketBufferSize = 320 << 10
	// maxBacklogSize is more than any write that does not wait.
	maxBacklogSize = 1 << 20
)

var socketBuffers = sync.Pool{New: func() any { return new([socketBufferSize]byte) }}

// socket lies below TLS, which by itself makes a system call for each record of 16 KiB.
// It borrows a buffer only during a large transfer, so an idle connection holds none.
type socket struct {
	*netio.Conn

	// These fields belong to the reader goroutine.
	beforeRead   func() // if set, called before each system call
	readBuffer   *[socketBufferSize]byte
	unread       []byte
	expectsInput bool // the last system call filled its buffer

	// writeMutex is needed because TLS also writes alerts from the reader goroutine.
	writeMutex  sync.Mutex
	writeBuffer *[socketBufferSize]byte
	writeLength int
	// mayWait is set for the handshake, and then only for the queue's own goroutine. So no other write waits
	// for the peer, not even for the lock of a TLS control message.
	mayWait bool
	backlog []byte
}

func (s *socket) Read(output []byte) (int, error) {
	if s.readBuffer == nil {
		if s.beforeRead != nil {
			s.beforeRead()
		}
		if !s.expectsInput {
			count, err := s.Conn.Read(output)
			s.expectsInput = count == len(output)
			return count, err
		}
		buffer := socketBuffers.Get().(*[socketBufferSize]byte)
		count, err := s.Conn.Read(buffer[:])
		if err != nil {
			return 0, err
		}
		s.readBuffer, s.unread, s.expectsInput = buffer, buffer[:count], count == len(buffer)
	}
	count := copy(output, s.unread)
	s.unread = s.unread[count:]
	if len(s.unread) == 0 {
		socketBuffers.Put(s.readBuffer)
		s.readBuffer, s.unread = nil, nil
	}
	return count, nil
}

func (s *socket) Write(record []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.writeBuffer == nil {
		return len(record), s.writeOrRetain(record)
	}
	if s.writeLength+len(record) > socketBufferSize {
		if err := s.flushLocked(); err != nil {
			return 0, err
		}
	}
	count := copy(s.writeBuffer[s.writeLength:], record)
	s.writeLength += count
	return count, nil
}

// beginWrite applies to the records that are written until endWrite. If isBuffered, they share system calls.
func (s *socket) beginWrite(isBuffered, mayWait bool) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mayWait = mayWait
	if isBuffered {
		s.writeBuffer = socketBuffers.Get().(*[socketBufferSize]byte)
	}
}

// endWrite reports whether bytes remain for a write that may wait.
func (s *socket) endWrite() (hasBacklog bool, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.writeBuffer != nil {
		err = s.flushLocked()
		socketBuffers.Put(s.writeBuffer)
	} else if s.mayWait {
		err = s.writeOrRetain(nil)
	}
	s.writeBuffer, s.mayWait = nil, false
	return len(s.backlog) > 0, err
}

func (s *socket) flushLocked() error {
	data := s.writeBuffer[:s.writeLength]
	s.writeLength = 0
	return s.writeOrRetain(data)
}

// writeOrRetain writes the backlog and then data. Unless it may wait, it retains what the kernel does not take. It requires writeMutex.
func (s *socket) writeOrRetain(data []byte) (err error) {
	if len(s.backlog) > 0 {
		data, s.backlog = append(s.backlog, data...), nil
	}
	var count int
	switch {
	case len(data) == 0:
	case s.mayWait:
		_, err = s.Conn.Write(data)
	case len(data) > maxBacklogSize:
		err = fmt.Errorf("peer has left %d bytes of TLS control messages unread", len(data))
	default:
		if count, err = s.TryWrite(data); err == nil && count < len(data) {
			s.backlog = slices.Clone(data[count:])
		}
	}
	return err
}
