package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCodeRoundsDown(t *testing.T) {
	for value := range 256 {
		require.Equal(t, Code(value), Code(value).Decode().Encode())
	}
	require.Zero(t, Report{Delay: 3 * time.Millisecond, Interval: -time.Second}.Encode())
	require.Equal(t, Report{Delay: 90 * time.Millisecond, Interval: 8 * time.Second},
		Report{Delay: 129 * time.Millisecond, Interval: time.Hour}.Encode().Decode())
}

// serveClients adds one request of each of clientCount new clients, all with delay, within 100 ms from now.
func serveClients(m *Meter, clientCount int, delay, now time.Duration) Report {
	for index := range clientCount {
		if at := now + time.Duration(index)*100*time.Millisecond/time.Duration(clientCount); m.CountClient(new(ClientState), at) {
			m.AddSample(delay, at)
		}
	}
	return m.GetCode().Decode()
}

func TestMeterReportsOnlyTheQueueOfManyClients(t *testing.T) {
	var busy Meter
	var client ClientState
	for range 1000 {
		require.False(t, busy.CountClient(&client, time.Second))
	}
	require.Zero(t, serveClients(new(Meter), minClientCount-1, time.Second, 0))
	require.Zero(t, serveClients(new(Meter), 500, time.Millisecond, 0))
	require.Equal(t, Report{Delay: 10 * time.Millisecond}, serveClients(new(Meter), 500, 15*time.Millisecond, 0))

	few, many := serveClients(new(Meter), 200, 50*time.Millisecond, 0), serveClients(new(Meter), 800, 50*time.Millisecond, 0)
	require.Equal(t, few.Delay, many.Delay)
	require.Positive(t, few.Interval)
	require.GreaterOrEqual(t, many.Interval, 3*few.Interval)
}

func TestMeterForgetsAPause(t *testing.T) {
	var m Meter
	require.Positive(t, serveClients(&m, 500, time.Minute, 0).Interval)
	require.Zero(t, serveClients(&m, 1, 0, 2*time.Second))
}

func TestMinorityOfLoadedServersIsNoLoadOfTheGroup(t *testing.T) {
	var tracker Tracker[int]
	keys, loaded := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, Report{Delay: 200 * time.Millisecond, Interval: 2 * time.Second}
	for _, key := range keys {
		tracker.GetPeer(key).RecordReport(0, 0)
	}
	for _, key := range keys[:4] {
		tracker.GetPeer(key).RecordReport(loaded.Encode(), 0)
	}
	require.Zero(t, tracker.GetRankedReport(keys, 5, time.Second))
	require.Zero(t, tracker.GetTypicalReport(time.Second))
	require.Equal(t, loaded, tracker.GetPeer(0).GetReport(time.Second))

	tracker.GetPeer(4).RecordReport(loaded.Encode(), 0)
	require.Equal(t, loaded, tracker.GetRankedReport(keys, 5, 2*time.Second))
	require.Equal(t, loaded, tracker.GetTypicalReport(2*time.Second))

	require.Zero(t, tracker.GetRankedReport(keys, 5, reportLifetime))
	require.Zero(t, tracker.GetPeer(0).GetReport(reportLifetime))
}
