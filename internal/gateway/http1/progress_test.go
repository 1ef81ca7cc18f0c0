package http1

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/transport/netio"
)

// sendFor sends text every few milliseconds, until duration has passed.
func (c testConnection) sendFor(duration time.Duration, text string) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(5 * time.Millisecond) {
		c.sendText(text)
	}
}

func TestRefusedBodyIsDiscardedWhileItAdvances(t *testing.T) {
	t.Parallel()
	c := startServer(t, nil).sendOnNewConnection(formatPut("ignore", "Content-Length: 1000000", ""))
	c.sendFor(3*lingerTimeout/2, "a")
	require.True(t, c.requireStatus(http.StatusOK))
}

func TestShutdownWaitsForAnUploadThatAdvances(t *testing.T) {
	t.Parallel()
	const shutdownTimeout = 3 * time.Second
	server := startServer(t, func(config *Config) { config.ShutdownTimeout, config.StallTimeout = shutdownTimeout, 20*time.Second })
	c := server.sendOnNewConnection(formatPut("", "Expect: 100-continue\r\n"+chunkedField, ""))
	c.requireStatus(http.StatusContinue)
	server.shutDown()
	c.sendFor(shutdownTimeout+300*time.Millisecond, "1\r\na\r\n")
	c.sendText("0\r\n\r\n")
	require.True(t, c.requireStatus(http.StatusOK))
}

func TestExpiredWriteFailsOnlyIfTheSendBufferIsFull(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	receiver := testServer{T: t, address: listener.Addr().String()}.sendOnNewConnection("")
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	s := &socket{Conn: netio.Wrap(accepted), stallTimeout: time.Minute}
	sendExpired := func(data []byte) error { return errors.Join(s.SetDeadline(time.Unix(1, 0)), s.sendStep(nil, data)) }
	require.NoError(t, sendExpired([]byte("ab")))
	received, err := io.ReadAll(io.LimitReader(receiver.reader, 2))
	require.NoError(t, err)
	require.Equal(t, "ab", string(received))
	for err == nil {
		err = sendExpired(make([]byte, maxStepSize))
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
