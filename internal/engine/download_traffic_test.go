package engine_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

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
	require.Equal(t, 2, open.RoundCount, open)
	require.InEpsilon(t, frameSize, open.ReceivedBytes, 0.01, open)
	ranges := readRanges()
	require.Equal(t, rangeCount, ranges.RoundCount, ranges)
	require.InEpsilon(t, rangeCount*rangeSize, ranges.ReceivedBytes, 0.01, ranges)

	// At most 4 of the 6 data shards are lost, and a piece of a lost one takes 6 others.
	f.Cluster.Kill("node-0", "node-2", "node-4", "node-6")
	f.RequireFile("frame", content)
	ranges = readRanges()
	require.Less(t, ranges.ReceivedBytes, 6*rangeCount*rangeSize, ranges)
}
