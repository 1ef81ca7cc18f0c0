package rpc

import (
	"cmp"
	"crypto/tls"
	"net"
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/netio"
)

const (
	defaultHandshakeTimeout = 10 * time.Second
	maxRecordSize           = 16 << 10
)

// stream is a TLS connection that carries frames.
type stream struct {
	frameReader
	socket socket
	tls    *tls.Conn
	// version is set at the end of the handshake.
	version wire.Version
	// dialedAddress and dialedIncarnation are zero in a server.
	dialedAddress     string
	dialedIncarnation uint64
}

// newStream wraps connection with tls.Client or tls.Server.
func newStream(connection net.Conn, config *tls.Config, wrap func(net.Conn, *tls.Config) *tls.Conn) *stream {
	if tcp, ok := connection.(*net.TCPConn); ok {
		// Idle timeouts remove dead peers without traffic. If this fails, the cost is only that traffic.
		_ = tcp.SetKeepAlive(false)
	}
	s := &stream{socket: socket{Conn: netio.Wrap(connection), mayWait: true}}
	s.tls = wrap(&s.socket, config)
	s.source = s.tls
	return s
}

// adaptTLSConfig returns a copy of config that negotiates one of protocols.
func adaptTLSConfig(config *tls.Config, protocols []string) *tls.Config {
	config = config.Clone()
	config.NextProtos = protocols
	config.MinVersion = tls.VersionTLS13
	config.DynamicRecordSizingDisabled = true
	return config
}

// writeChunks writes and releases chunks, with one system call for each socketBufferSize bytes.
// Unless it may wait for the peer, it can leave a backlog, which the next call writes first.
func (s *stream) writeChunks(chunks []*chunk, mayWait bool) (hasBacklog bool, err error) {
	s.socket.beginWrite(len(chunks) > 1 || (len(chunks) == 1 && len(chunks[0].data) > maxRecordSize), mayWait)
	for index := 0; index < len(chunks) && err == nil; index++ {
		_, err = s.tls.Write(chunks[index].data)
		chunks[index].release()
	}
	clear(chunks)
	hasBacklog, endErr := s.socket.endWrite()
	return hasBacklog, cmp.Or(err, endErr)
}

// close omits the TLS close_notify alert, which could block. A length prefix already reveals truncation.
func (s *stream) close() { _ = s.socket.Close() }
