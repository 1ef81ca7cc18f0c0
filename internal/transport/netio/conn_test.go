package netio

import (
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connectPair(t testing.TB) (*Conn, *net.TCPConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	local, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	remote, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = local.Close(), remote.Close() })
	return Wrap(local), remote.(*net.TCPConn)
}

func TestDataLargerThanTheKernelBuffersIsEchoed(t *testing.T) {
	local, remote := connectPair(t)
	expected := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() {
		_, _ = io.CopyN(remote, remote, int64(len(expected)))
		_ = remote.Close()
	}()
	go func() {
		_ = local.WriteWithPrefix(expected[:10<<20], expected[10<<20:20<<20])
		_, _ = local.Write(expected[20<<20:])
	}()

	actual, err := io.ReadAll(local)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestTryWriteStopsAtAFullBuffer(t *testing.T) {
	local, remote := connectPair(t)
	data := make([]byte, 128<<20)
	count, err := local.TryWrite(data)
	require.NoError(t, err)
	require.Less(t, count, len(data))

	require.NoError(t, local.Close())
	receivedCount, err := io.Copy(io.Discard, remote)
	require.NoError(t, err)
	require.EqualValues(t, count, receivedCount)
}

func TestErrorsAreThoseOfPackageNet(t *testing.T) {
	local, remote := connectPair(t)
	require.NoError(t, local.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := local.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.True(t, os.IsTimeout(err))

	require.NoError(t, local.SetReadDeadline(time.Time{}))
	require.NoError(t, remote.SetLinger(0))
	require.NoError(t, remote.Close())
	_, err = local.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)

	require.NoError(t, local.Close())
	_, err = local.Write([]byte{0})
	require.ErrorIs(t, err, net.ErrClosed)
}

// A datagram socket preserves the boundaries of system calls.
func TestPrefixAndDataShareOneSystemCall(t *testing.T) {
	receiver, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer receiver.Close()
	sender, err := net.Dial("udp", receiver.LocalAddr().String())
	require.NoError(t, err)
	defer sender.Close()
	require.NoError(t, Wrap(sender).WriteWithPrefix([]byte("header,"), []byte("body")))

	datagram := make([]byte, 64)
	count, _, err := receiver.ReadFrom(datagram)
	require.NoError(t, err)
	require.Equal(t, "header,body", string(datagram[:count]))
}
