package resource

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// queueListener returns its connections in order, and then net.ErrClosed.
type queueListener struct {
	net.Listener
	pending []net.Conn
}

func (l *queueListener) Accept() (net.Conn, error) {
	if len(l.pending) == 0 {
		return nil, net.ErrClosed
	}
	next := l.pending[0]
	l.pending = l.pending[1:]
	return next, nil
}

// fakeConnection has input whenever it is read.
type fakeConnection struct {
	net.Conn
	isClosed bool
}

func (*fakeConnection) Read(buffer []byte) (int, error) { return len(buffer), nil }

func (c *fakeConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestLimitedListenerReplacesOnlySilentConnections(t *testing.T) {
	queue := &queueListener{}
	listener := &limitedListener{Listener: queue, getMaxCount: func() int { return 3 }}
	// accepted is nil after a refusal.
	acceptConnection := func() (raw *fakeConnection, accepted net.Conn) {
		raw = &fakeConnection{}
		queue.pending = append(queue.pending, raw)
		accepted, _ = listener.Accept()
		return raw, accepted
	}
	readByte := func(connection net.Conn) {
		_, err := io.ReadFull(connection, make([]byte, 1))
		require.NoError(t, err)
	}
	activeRaw, active := acceptConnection()
	readByte(active)
	olderRaw, older := acceptConnection()
	newerRaw, newer := acceptConnection()

	_, latest := acceptConnection()
	require.NotNil(t, latest)
	require.Equal(t, []bool{false, true, false}, []bool{activeRaw.isClosed, olderRaw.isClosed, newerRaw.isClosed})
	require.NoError(t, older.Close(), "a second Close must not free a second descriptor")

	readByte(newer)
	readByte(latest)
	refusedRaw, refused := acceptConnection()
	require.Nil(t, refused)
	require.True(t, refusedRaw.isClosed)

	require.NoError(t, active.Close())
	_, next := acceptConnection()
	require.NotNil(t, next)
	require.False(t, newerRaw.isClosed)
}
