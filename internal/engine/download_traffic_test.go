package engine_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/testing/traffic"
)

func TestRoundsAndBytesOfFramesAndRanges(t *testing.T) {
	const frameSize, rangeSize, rangeCount = 8 << 20, 64 << 10, 50
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	content := clienttest.MakeContent("frame", frameSize)
	f.PutFile("frame", content)
	f.Cluster.WaitHealthy()
	connection := f.Cluster.NewClient()
	meter := traffic.NewMeter(connection)
	f.Allocation = connection.Allocation("film")
	f.RequireFile("frame", content)

	readRanges := func() traffic.Counts {
		file, err := f.Open(t.Context(), "frame")
		require.NoError(t, err)
		defer file.Close()
		random, buffer := rand.New(rand.NewPCG(1, 0)), make([]byte, rangeSize)
		return meter.Measure(func() {
			for range rangeCount {
				offset := random.Int64N(frameSize - rangeSize)
				_, err := file.ReadAt(buffer, offset)
				require.NoError(t, err)
				clienttest.RequireBytes(t, content[offset:offset+rangeSize], buffer)
			}
		})
	}
	open := meter.Measure(func() { f.RequireFile("frame", content) })
	require.InDelta(t, 2, open.RoundCount, float64(open.TimedOutRoundCount), open)
	require.InEpsilon(t, frameSize, open.ReceivedBytes, 0.01, open)
	ranges := readRanges()
	require.InDelta(t, rangeCount, ranges.RoundCount, float64(ranges.TimedOutRoundCount), ranges)
	require.InEpsilon(t, rangeCount*rangeSize, ranges.ReceivedBytes, 0.01, ranges)

	requireRoundsOfOneStripe(t, f)

	// At most 4 of the 6 data shards are lost, and a piece of a lost one takes 6 others.
	f.Cluster.Kill("node-0", "node-2", "node-4", "node-6")
	f.RequireFile("frame", content)
	ranges = readRanges()
	require.Less(t, ranges.ReceivedBytes, 6*rangeCount*rangeSize, ranges)
}

// measureFewestRounds repeats measure until it has expectedCount rounds. A stall of the machine lets receipts and buffered frames
// expire, which only adds rounds. The packages staging and coordinator have the same counts in virtual time.
func measureFewestRounds(t *testing.T, expectedCount int, measure func() traffic.Counts) traffic.Counts {
	const maxSampleCount = 30
	counts := measure()
	for sampleCount := 1; counts.RoundCount > expectedCount && sampleCount < maxSampleCount; sampleCount++ {
		counts = measure()
	}
	require.LessOrEqual(t, counts.RoundCount, expectedCount, counts)
	return counts
}

func requireRoundsOfOneStripe(t *testing.T, f *clienttest.Fixture) {
	const size = 1 << 20
	content := clienttest.MakeContent("stripe", size)
	connect := func() (*client.Allocation, *traffic.Meter) {
		connection := f.Cluster.NewClient()
		meter, allocation := traffic.NewMeter(connection), connection.Allocation("film")
		_, err := allocation.Stat(t.Context(), "frame")
		require.NoError(t, err)
		return allocation, meter
	}
	writer, writerMeter := connect()
	save := measureFewestRounds(t, 2, func() traffic.Counts {
		counts := writerMeter.Measure(func() {
			_, err := writer.PutBytes(t.Context(), "stripe", content, client.PutOptions{})
			require.NoError(t, err)
		})
		// A base version whose read was delayed is read again, and the meter delays each read on a slow machine.
		for _, names := range counts.Rounds[1:] {
			if slices.Equal(names, []string{"read"}) {
				counts.RoundCount--
			}
		}
		return counts
	})
	require.InEpsilon(t, size*cluster.MemberCount/cluster.DataCount, save.SentBytes, 0.02, save)
	f.Cluster.WaitHealthy()
	open := measureFewestRounds(t, 1, func() traffic.Counts {
		reader, meter := connect()
		return meter.Measure(func() {
			actual, _, err := reader.Get(t.Context(), "stripe")
			require.NoError(t, err)
			clienttest.RequireBytes(t, content, actual)
		})
	})
	require.InEpsilon(t, size, open.ReceivedBytes, 0.02, open)
}
