package netio

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestArrivalTimeIncludesTheTimeBeforeAcceptAndRead(t *testing.T) {
	listener, err := (&net.ListenConfig{Control: EnableTimestamps}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	var receiver *Conn
	for range 2 {
		earliest := time.Now()
		_, err = sender.Write([]byte("request"))
		require.NoError(t, err)
		latest := time.Now()
		time.Sleep(8 * maxTickError)
		if receiver == nil {
			accepted, err := listener.Accept()
			require.NoError(t, err)
			t.Cleanup(func() { accepted.Close() })
			receiver = Wrap(accepted)
		}
		receiver.TimeNextRead()
		_, err = receiver.Read(make([]byte, 100))
		require.NoError(t, err)
		arrivalTime := receiver.TakeArrival().Time
		require.NotEqual(t, arrivalTime.Round(0), arrivalTime, "arrivalTime must have a monotonic reading")
		// The timestamp is a reading of the wall clock, which may be adjusted during the sleep.
		require.WithinRange(t, arrivalTime.Round(0), earliest.Add(-maxMeasurementDuration), latest.Add(4*maxTickError))
		now := time.Now()
		require.False(t, receiver.TakeArrival().Time.Before(now))
	}
	time.AfterFunc(10*time.Millisecond, func() { sender.Close() })
	receiver.TimeNextRead()
	_, err = receiver.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

// A pause between the measurement and an attempt to read would leave the data of that pause without a time.
func TestNewConnectionIsNotReadBeforeItHasData(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	receiver, isEmpty := Wrap(accepted), false
	require.NoError(t, receiver.raw.Control(func(descriptor uintptr) { _, isEmpty = receiver.reader.measureArrival(descriptor) }))
	require.True(t, isEmpty)
}

func TestCloseDoesNotAdvanceTheArrivalTime(t *testing.T) {
	require.Equal(t, 40*time.Millisecond+maxTickLength, combineAges(40*time.Millisecond, time.Millisecond, true))
	require.Equal(t, 38*time.Millisecond, combineAges(40*time.Millisecond, 38*time.Millisecond, true), "the peer closed at once")
	require.Equal(t, time.Millisecond, combineAges(40*time.Millisecond, time.Millisecond, false), "a tick was late")
}

func BenchmarkRoundTrip(b *testing.B) {
	for _, mode := range []string{"untimed", "timed"} {
		b.Run(mode, func(b *testing.B) {
			local, remote := connectPair(b)
			buffer := make([]byte, 1)
			for b.Loop() {
				_, _ = remote.Write(buffer)
				local.reader.isTimed = mode == "timed"
				_, _ = local.Read(buffer)
			}
		})
	}
}
