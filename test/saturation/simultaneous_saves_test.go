package saturation

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// BenchmarkSimultaneousSaves lets 1,000 idle clients of one allocation save at once, as a render farm does at the end of a frame.
// In the first burst, none has written before.
func BenchmarkSimultaneousSaves(b *testing.B) {
	const clientCount, burstCount, idleTime = 1000, 3, 5 * time.Second
	c := clustertest.Start(b, clustertest.Options{Gateways: 2})
	c.MustRun("allocation", "create", "film")
	allocations, content := make([]*client.Allocation, clientCount), make([]byte, 4<<10)
	for index := range allocations {
		allocations[index] = c.NewClient().Allocation("film")
		_, err := allocations[index].Stat(b.Context(), "absent")
		require.ErrorIs(b, err, client.ErrNotFound)
	}
	for burst := range burstCount {
		time.Sleep(idleTime)
		var saves errgroup.Group
		latencies, startedAt := make([]time.Duration, clientCount), time.Now()
		for index, allocation := range allocations {
			saves.Go(func() error {
				_, err := allocation.Put(b.Context(), fmt.Sprint("frames/", burst, "/", index), bytes.NewReader(content), client.PutOptions{})
				latencies[index] = time.Since(startedAt)
				return err
			})
		}
		require.NoError(b, saves.Wait())
		slices.Sort(latencies)
		b.ReportMetric(float64(latencies[clientCount/2].Milliseconds()), fmt.Sprintf("burst-%d-p50-ms", burst+1))
		b.ReportMetric(float64(latencies[clientCount-1].Milliseconds()), fmt.Sprintf("burst-%d-last-ms", burst+1))
	}
}
