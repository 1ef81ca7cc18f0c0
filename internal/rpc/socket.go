package rpc

import (
	"net"
	"sync"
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
		return s.Conn.Write(record)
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

// startBuffering collects the records that are written until stopBuffering.
func (s *socket) startBuffering() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.writeBuffer = socketBuffers.Get().(*[socketBufferSize]byte)
}

func (s *socket) stopBuffering() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.flushLocked()
	socketBuffers.Put(s.writeBuffer)
	s.writeBuffer = nil
	return err
}

func (s *socket) flushLocked() error {
	_, err := s.Conn.Write(s.writeBuffer[:s.writeLength])
	s.writeLength = 0
	return err
}
