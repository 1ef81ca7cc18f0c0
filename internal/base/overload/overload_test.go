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

// serveClients adds one request of each of clientCount new clients with their own flows, all with delay, within 1 s from now.
func serveClients(m *Meter, clientCount int, delay, now time.Duration) (last Report) {
	for index := range clientCount {
		client, at := new(ClientState), now+time.Duration(index)*time.Second/time.Duration(clientCount)
		m.CountClient(client, Flow{Allocation: uint64(index)}, at)
		m.AddSample(delay, at)
		last = m.GetCode(client).Decode()
	}
	return last
}

func TestMeterReportsOnlyTheQueueOfManyClients(t *testing.T) {
	var busy Meter
	var client ClientState
	for range 1000 {
		busy.CountClient(&client, Flow{}, time.Second)
	}
	require.False(t, busy.IsActive())
	require.Zero(t, serveClients(new(Meter), minClientCount-1, time.Second, 0))
	require.Zero(t, serveClients(new(Meter), 500, time.Millisecond, 0))
	require.Equal(t, Report{Delay: 10 * time.Millisecond}, serveClients(new(Meter), 500, 15*time.Millisecond, 0))

	few, many := serveClients(new(Meter), 500, 30*time.Millisecond, 0), serveClients(new(Meter), 2000, 30*time.Millisecond, 0)
	require.Positive(t, few.Interval)
	require.GreaterOrEqual(t, many.Interval, 3*few.Interval)
}

func TestIntervalFollowsTheCycleAndTheFlow(t *testing.T) {
	var m Meter
	farm, colleague, stranger := make([]ClientState, 900), new(ClientState), new(ClientState)
	// The server needs 180 ms for one request of each client.
	for index := range 10 * len(farm) {
		now := time.Duration(index) * 200 * time.Microsecond
		m.CountClient(&farm[index%len(farm)], Flow{Allocation: 1, Key: "farm"}, now)
		m.AddSample(101*time.Millisecond, now)
	}
	require.Equal(t, 350*time.Millisecond, m.GetCode(&farm[0]).Decode().Interval)

	m.CountClient(colleague, Flow{Allocation: 1, Key: "editor"}, 1800*time.Millisecond)
	m.CountClient(stranger, Flow{Allocation: 2, Key: "editor"}, 1800*time.Millisecond)
	require.Equal(t, 10*time.Millisecond, m.GetCode(colleague).Decode().Interval)
	require.Zero(t, m.GetCode(stranger).Decode().Interval)
}

func TestMeterForgetsAPause(t *testing.T) {
	var m Meter
	require.Positive(t, serveClients(&m, 500, time.Minute, 0).Interval)
	require.Zero(t, serveClients(&m, 1, 0, 3*time.Second))
}

func TestPauseGivesAShortInterval(t *testing.T) {
	var m Meter
	serveClients(&m, 500, 0, 0)
	report := serveClients(&m, 2000, time.Minute, 2*time.Second)
	require.Equal(t, Report{Delay: 1500 * time.Millisecond, Interval: 1500 * time.Millisecond}, report)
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
