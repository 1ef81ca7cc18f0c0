package rpc

import (
	"net"
	"sync"
	"syscall"
)

const socketBufferSize = 320 << 10

var socketBuffers = sync.Pool{New: func() any { return new([socketBufferSize]byte) }}

// socket lies below TLS, which by itself makes a system call for each record of 16 KiB.
// It borrows a buffer only during a large transfer, so an idle connection holds none.
type socket struct {
	net.Conn

	// These fields belong to the reader goroutine.
	beforeRead   func() // if set, called before each system call
	readBuffer   *[socketBufferSize]byte
	unread       []byte
	expectsInput bool // the last system call filled its buffer

	// writeMutex is needed because TLS also writes alerts from the reader goroutine.
	writeMutex  sync.Mutex
	writeBuffer *[socketBufferSize]byte
	writeLength int
	beforeWait  func() // if set, called before a write waits for the peer
	// raw is nil if Conn has no descriptor. tryWrite is the method value of writeUnwritten, which a call would otherwise allocate.
	raw       syscall.RawConn
	tryWrite  func(descriptor uintptr) bool
	unwritten []byte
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
	if s.unread = s.unread[count:]; len(s.unread) == 0 {
		socketBuffers.Put(s.readBuffer)
		s.readBuffer, s.unread = nil, nil
	}
	return count, nil
}

func (s *socket) Write(record []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.writeBuffer == nil {
		return len(record), s.writeFully(record)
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
func (s *socket) beginWrite(isBuffered bool, beforeWait func()) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.beforeWait = beforeWait
	if isBuffered {
		s.writeBuffer = socketBuffers.Get().(*[socketBufferSize]byte)
	}
}

func (s *socket) endWrite() (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.writeBuffer != nil {
		err = s.flushLocked()
		socketBuffers.Put(s.writeBuffer)
	}
	s.writeBuffer, s.beforeWait = nil, nil
	return err
}

func (s *socket) flushLocked() error {
	data := s.writeBuffer[:s.writeLength]
	s.writeLength = 0
	return s.writeFully(data)
}

func (s *socket) enableRawWrites() {
	if connection, hasDescriptor := s.Conn.(syscall.Conn); hasDescriptor {
		// This fails only on a closed connection, which the first write reports.
		s.raw, _ = connection.SyscallConn()
		s.tryWrite = s.writeUnwritten
	}
}

// writeFully requires writeMutex.
func (s *socket) writeFully(data []byte) error {
	if s.beforeWait != nil {
		if s.raw != nil {
			s.unwritten = data
			// The blocking write below reports any error again.
			_ = s.raw.Write(s.tryWrite)
			if data, s.unwritten = s.unwritten, nil; len(data) == 0 {
				return nil
			}
		}
		s.beforeWait()
	}
	_, err := s.Conn.Write(data)
	return err
}

// writeUnwritten makes one attempt, which does not block.
func (s *socket) writeUnwritten(descriptor uintptr) (isDone bool) {
	if count, err := syscall.Write(int(descriptor), s.unwritten); err == nil {
		s.unwritten = s.unwritten[count:]
	}
	return true
}
