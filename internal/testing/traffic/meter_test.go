package traffic_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/testing/traffic"
)

func TestMeterDistinguishesSerialFromConcurrentCalls(t *testing.T) {
	const callCount, size = 3, 60_000
	writer := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	content := clienttest.MakeContent("file", size)
	for index := range callCount {
		writer.PutFile(fmt.Sprint(index), content)
	}
	writer.Cluster.WaitHealthy()
	connection := writer.Cluster.NewClient()
	meter, reader := traffic.NewMeter(connection), connection.Allocation("film")
	statFile := func(index int) {
		_, err := reader.Stat(t.Context(), fmt.Sprint(index))
		assert.NoError(t, err)
	}
	statFile(0)

	serial := meter.Measure(func() {
		for index := range callCount {
			statFile(index)
		}
	})
	require.Equal(t, callCount, serial.RoundCount, serial)
	require.Equal(t, map[string]int{"read": callCount * cluster.DataCount}, serial.RequestCounts)

	concurrent := meter.Measure(func() {
		var calls sync.WaitGroup
		for index := range callCount {
			calls.Go(func() { statFile(index) })
		}
		calls.Wait()
	})
	require.Equal(t, 1, concurrent.RoundCount, concurrent)

	open := meter.Measure(func() {
		actual, _, err := reader.Get(t.Context(), "0")
		require.NoError(t, err)
		clienttest.RequireBytes(t, content, actual)
	})
	require.Equal(t, 1, open.RoundCount, open)
	require.InEpsilon(t, size, open.ReceivedBytes, 0.05, open)
	require.Zero(t, meter.Measure(func() {}).RoundCount)
}
