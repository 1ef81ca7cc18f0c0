package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func TestSlownessOfAllMembersAddsFewRequests(t *testing.T) {
	const readCount = 1000
	c := nodetest.NewCluster(t, 1)
	client := c.NewClient(c.CreateAllocation())
	client.Put("file", "content")
	c.ExtraLatency = 40 * time.Millisecond
	for range readCount {
		require.Equal(t, "content", client.Get("file"))
	}
	requestsPerRead := float64(c.RequestCounts[wire.KindRead]+c.RequestCounts[wire.KindFetchFragments]) / readCount
	t.Logf("%.2f requests for each read", requestsPerRead)
	require.Less(t, requestsPerRead, 1.3*cluster.DataCount)

	c.Nodes[1].Pause()
	for range 10 {
		startedAt := c.Clock.GetElapsed()
		require.Equal(t, "content", client.Get("file"))
		require.Less(t, c.Clock.GetElapsed()-startedAt, 500*time.Millisecond, "an empty budget must only delay a hedge")
	}
}

func TestSaveLatencyBesideImpairedMembers(t *testing.T) {
	measureP99 := func(impairMembers func(*nodetest.Cluster)) float64 {
		c := nodetest.NewCluster(t, 1)
		client := c.NewClient(c.CreateAllocation())
		c.ExtraLatency = 3 * time.Millisecond
		impairMembers(c)
		latencies := make([]time.Duration, 500)
		for index := range latencies {
			startedAt := c.Clock.GetElapsed()
			client.Put("file", "content")
			latencies[index] = c.Clock.GetElapsed() - startedAt
		}
		slices.Sort(latencies)
		t.Log(latencies[len(latencies)*99/100])
		return latencies[len(latencies)*99/100].Seconds()
	}
	healthy := measureP99(func(*nodetest.Cluster) {})
	require.LessOrEqual(t, measureP99(func(c *nodetest.Cluster) {
		for start := time.Duration(0); start < 5*time.Second; start += 60 * time.Millisecond {
			c.Clock.AfterFunc(start, c.Nodes[1].Pause)
			c.Clock.AfterFunc(start+50*time.Millisecond, c.Nodes[1].Resume)
		}
	}), 1.1*healthy)
	require.LessOrEqual(t, measureP99(func(c *nodetest.Cluster) { c.KillNodes(1, 2, 3) }), 2.01*healthy, "two rounds, without a timer")
}
