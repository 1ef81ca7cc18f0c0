package http1

import (
	"crypto/tls"
	"sync"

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
	records *[]byte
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
	_, err := s.Conn.Write(*s.records)
	return err
}
