package netio

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestKernelReportsAndPacesTheLink(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	connection := Wrap(dialed)
	_, err = connection.Write([]byte("segment"))
	require.NoError(t, err)
	state := connection.GetLinkState()
	require.Positive(t, state.SentSegments)
	require.Positive(t, state.WindowBytes)

	for _, expected := range []int{30_000, -1} {
		connection.SetMaxRate(expected)
		require.NoError(t, connection.raw.Control(func(descriptor uintptr) {
			actual, err := unix.GetsockoptUint64(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE)
			require.NoError(t, err)
			require.EqualValues(t, expected, int64(actual))
		}))
	}
	require.NoError(t, connection.Close())
	require.Zero(t, connection.GetLinkState())
}
