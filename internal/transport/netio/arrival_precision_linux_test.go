package netio

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Two gateways order ffmpeg's frames, which can be microseconds apart, by these times.
func TestArrivalTimeIsPreciseWithinATick(t *testing.T) {
	listener, err := (&net.ListenConfig{Control: EnableTimestamps}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	receiver := Wrap(accepted)
	// The kernel enables timestamps in the background, and may defer a packet, so any long series counts.
	const expectedCount = 20
	for preciseCount, deadline := 0, time.Now().Add(30*time.Second); preciseCount < expectedCount; {
		require.True(t, time.Now().Before(deadline), "no %d consecutive arrival times precede their reads", expectedCount)
		_, err := sender.Write([]byte{1})
		require.NoError(t, err)
		sentAt := time.Now()
		receiver.TimeNextRead()
		_, err = receiver.Read(make([]byte, 1))
		require.NoError(t, err)
		if preciseCount++; !receiver.TakeArrival().Time.Before(sentAt) {
			preciseCount = 0
		}
	}
}
