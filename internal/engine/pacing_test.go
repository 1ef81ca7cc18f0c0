package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/overload"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/transport/clock"
)

func TestOverloadedNodesPaceTheirClients(t *testing.T) {
	t.Parallel()
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	f.PutFile("file", []byte("first"))
	clients := make([]*client.Client, 64)
	for index := range clients {
		clients[index] = f.Cluster.NewClient()
	}
	observer := (*engine.Engine)(clients[0])
	tracker, nodes := observer.GetNodePool().GetLoadTracker(), []string{"node-0", "node-1", "node-2", "node-3", "node-4"}
	readFromAllClients := func(whileWaiting func()) {
		var reads errgroup.Group
		for _, reader := range clients {
			reads.Go(func() error {
				return engine.RepeatWhileUnavailable(t.Context(), clustertest.ConvergenceTimeout, func() error {
					_, err := reader.Allocation("film").Stat(t.Context(), "file")
					return err
				})
			})
		}
		whileWaiting()
		require.NoError(t, reads.Wait())
	}

	// Requests that wait in the sockets of paused nodes have a delay that only the kernel knows.
	for deadline := time.Now().Add(clustertest.ConvergenceTimeout); !tracker.HasLoad(clock.Clock{}.GetElapsed()); {
		require.True(t, time.Now().Before(deadline), "no node has reported a delay")
		f.Cluster.Pause(nodes...)
		readFromAllClients(func() {
			time.Sleep(200 * time.Millisecond)
			f.Cluster.Resume(nodes...)
		})
		readFromAllClients(func() {})
	}

	// The client may start a few calls at once. After those, it waits and gets no further report.
	allocation := clients[0].Allocation("film")
	severe := overload.Report{Delay: time.Second, Interval: time.Minute}.Encode()
	var err error
	for deadline := time.Now().Add(clustertest.ConvergenceTimeout); err == nil; {
		require.True(t, time.Now().Before(deadline), "no save was refused")
		for node := range observer.GetControl().GetMap().Nodes {
			tracker.GetPeer(node).RecordReport(severe, clock.Clock{}.GetElapsed())
		}
		if _, err = allocation.PutBytes(t.Context(), "refused", nil, client.PutOptions{}); err == nil {
			_, deletionErr := f.Delete(t.Context(), "refused", client.DeleteOptions{})
			require.NoError(t, deletionErr)
		}
	}
	require.ErrorIs(t, err, client.ErrOverloaded)
	_, err = f.Stat(t.Context(), "refused")
	require.ErrorIs(t, err, client.ErrNotFound)
}
