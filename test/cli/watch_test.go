package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// startWatch returns a function that reads the command's events up to the one for lastPath.
func startWatch(t *testing.T, c *clustertest.Cluster, remote string, since any) func(lastPath string) []client.Event {
	command := c.NewCommand("watch", remote, "--since", fmt.Sprint(since))
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	stopCommand := func() { _ = command.Process.Kill() }
	t.Cleanup(func() {
		stopCommand()
		_ = command.Wait()
	})
	return func(lastPath string) (events []client.Event) {
		defer time.AfterFunc(clustertest.ConvergenceTimeout, stopCommand).Stop()
		for decoder := json.NewDecoder(output); len(events) == 0 || events[len(events)-1].Path != lastPath; {
			events = append(events, client.Event{})
			require.NoError(t, decoder.Decode(&events[len(events)-1]))
		}
		return events
	}
}

func TestWatchReportsEachCommittedChangeOnceDuringFaults(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := harness.CreateAllocation(t, c, "film")
	members, readEvents := harness.GetMembers(t, allocation), startWatch(t, c, "film/frames/", 0)
	for round, killed := range [][]string{nil, members[:3], {"gateway-0"}, members[3:8]} {
		var writers sync.WaitGroup
		for writer := range 4 {
			writers.Go(func() {
				// Two writers share each path, so half of the writes fail their condition.
				for index, err := 0, error(nil); index < 25 && (err == nil || errors.Is(err, client.ErrConflict)); index++ {
					options := client.PutOptions{Condition: client.Condition{IfAbsent: true}}
					_, err = allocation.PutBytes(t.Context(), fmt.Sprintf("frames/%d-%d-%d", round, writer/2, index), nil, options)
				}
			})
		}
		c.Kill(killed...)
		c.Up()
		writers.Wait()
		c.WaitHealthy()
	}
	harness.PutFile(t, allocation, "other", nil)
	harness.PutFile(t, allocation, "frames/last", nil)

	expectedVersions, actualVersions := map[string]uint64{}, map[string]uint64{}
	for entry, err := range allocation.List(t.Context(), client.ListOptions{Prefix: "frames/"}) {
		require.NoError(t, err)
		expectedVersions[entry.Path] = entry.Version
	}
	events := readEvents("frames/last")
	for index, event := range events {
		actualVersions[event.Path] = event.Version
		if index > 0 {
			require.GreaterOrEqual(t, event.Version, events[index-1].Version)
			require.Equal(t, event.Version > events[index-1].Version, events[index-1].IsLastOfVersion)
		}
	}
	require.Equal(t, expectedVersions, actualVersions)
	require.Len(t, events, len(expectedVersions))

	requireIdleWatchDoesNotPoll(t, c, allocation)
	c.MustRun("mv", "film/frames", "film/done")
	for _, since := range []any{events[len(events)-2].Position, events[len(events)-2].Version} {
		resumed := startWatch(t, c, "film/frames/", since)("done/")
		require.Equal(t, events[len(events)-1], resumed[0])
		require.Equal(t, []string{"rename-prefix", "frames/"}, []string{resumed[1].Kind, resumed[1].Source})
	}
	requireWatchFailsAfterPrune(t, allocation)
}

type readCounter struct {
	wire.Transport
	readCount atomic.Int64
}

func (r *readCounter) Call(node cluster.NodeID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	if request.GetKind() == wire.KindRead {
		r.readCount.Add(1)
	}
	r.Transport.Call(node, class, request, reply, done)
}

// A watcher that polls sends at least six reads for each batch of another path.
func requireIdleWatchDoesNotPoll(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation) {
	const batchCount = 100
	version, err := allocation.GetVersion(t.Context())
	require.NoError(t, err)
	watcher, counter := c.NewClient(), new(readCounter)
	(*engine.Engine)(watcher).WrapTransports(
		func(inner wire.Transport) wire.Transport { counter.Transport = inner; return counter },
		func(inner router.GatewayCaller) router.GatewayCaller { return inner })
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.ConvergenceTimeout)
	defer cancel()
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for range batchCount {
			_, err := allocation.PutBytes(ctx, "other", nil, client.PutOptions{})
			assert.NoError(t, err)
			time.Sleep(10 * time.Millisecond)
		}
		_, err := allocation.PutBytes(ctx, "idle/last", nil, client.PutOptions{})
		assert.NoError(t, err)
	})
	for event, err := range watcher.Allocation("film").Watch(ctx, "idle/", version) {
		require.NoError(t, err)
		require.Equal(t, "idle/last", event.Path)
		break
	}
	t.Logf("the watcher has sent %d reads", counter.readCount.Load())
	require.Less(t, counter.readCount.Load(), int64(3*batchCount))
}

func requireWatchFailsAfterPrune(t *testing.T, allocation *client.Allocation) {
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.ConvergenceTimeout)
	defer cancel()
	getFirstError := func(sinceVersion uint64) error {
		for _, err := range allocation.Watch(ctx, "", sinceVersion) {
			return err
		}
		return nil
	}
	assert.ErrorIs(t, getFirstError(1<<40), client.ErrInvalid)
	require.NoError(t, allocation.UpdateSettings(ctx, client.SettingsUpdate{Retention: new(time.Duration(0))}))
	for range history.RetainedRecords {
		harness.PutFile(t, allocation, "other", nil)
	}
	harness.WaitUntilTrue(t, "the first version is pruned", func() bool { return errors.Is(getFirstError(0), client.ErrVersionPruned) })
}
