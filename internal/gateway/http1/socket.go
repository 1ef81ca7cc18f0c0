package http1

import (
	"crypto/tls"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/transport/netio"
)

// maxGatheredSize bounds the plaintext whose records share a system call.
const maxGatheredSize = 128 << 10

// recordPool shares the buffers of records, so that they stay in the CPU's cache and an idle connection holds none.
var recordPool = sync.Pool{New: func() any { return new([]byte) }}

// socket is the connection below TLS. crypto/tls writes each record of at most 16 KiB separately, so it gathers them.
type socket struct {
	*netio.Conn
	// records is set during sendEncrypted.
	records      *[]byte
	stallTimeout time.Duration
	// isHandshaking times each read, because the last one of a handshake can include the first request.
	isHandshaking bool
}

func (s *socket) Read(output []byte) (int, error) {
	if s.isHandshaking {
		s.TimeNextRead()
	}
	return s.Conn.Read(output)
}

// sendStep writes prefix and data, or fails at the deadline.
func (s *socket) sendStep(prefix, data []byte) error {
	if len(prefix) > 0 {
		return s.WriteWithPrefix(prefix, data)
	}
	sentCount, err := s.Conn.Write(data)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	// Linux wakes a writer only when a third of the send buffer is free, so a slow receiver may have made room unnoticed.
	_ = s.SetDeadline(time.Now().Add(s.stallTimeout)) // the write reports a closed socket
	if count, _ := s.TryWrite(data[sentCount:]); sentCount+count == len(data) {
		return nil
	}
	return err
}

func (s *socket) Write(data []byte) (int, error) {
	if s.records == nil {
		return s.Conn.Write(data)
	}
	*s.records = append(*s.records, data...)
	return len(data), nil
}

// sendEncrypted writes header and data through secured, which is TLS on s, in one system call.
func (s *socket) sendEncrypted(secured *tls.Conn, header, data []byte) error {
	s.records = recordPool.Get().(*[]byte)
	defer func() {
		recordPool.Put(s.records)
		s.records = nil
	}()
	*s.records = (*s.records)[:0]
	for _, part := range [...][]byte{header, data} {
		if _, err := secured.Write(part); err != nil {
			return err
		}
	}
	return s.sendStep(nil, *s.records)
}
