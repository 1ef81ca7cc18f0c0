package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/devcluster/clustertest"
)

func waitForRepairStatus(t *testing.T, c *clustertest.Cluster, isExpected func(*client.RepairStatus) bool) {
	t.Helper()
	connection := c.NewClient()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		status, err := connection.GetRepairStatus(t.Context())
		require.NoError(collect, err)
		require.True(collect, isExpected(status), "%+v", status)
	}, clustertest.ConvergenceTimeout, pollInterval)
}

func TestPausedRepairKeepsItsBacklogAndServesWrites(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	active, dormant := createAllocation(t, c, "active"), createAllocation(t, c, "dormant")
	members := getMembers(t, active)
	straggler, others := members[0], members[1:4]

	c.MustRun("repair", "pause")
	c.Kill(straggler)
	contents := map[string][]byte{"staged": makeContent("staged", stagedSize), "inline": makeContent("inline", inlineSize)}
	for path, content := range contents {
		putFile(t, active, path, content)
		putFile(t, dormant, path, content)
	}
	c.Start(straggler)
	waitForRepairStatus(t, c, func(status *client.RepairStatus) bool { return status.LaggingAllocations == 2 })

	// This write needs the straggler for its quorum, so its catch-up ignores the pause.
	c.Kill(others...)
	putFile(t, c.NewClient().Allocation("active"), "empty", nil)
	c.Start(others...)

	// The pause and the missing fragments are both durable.
	c.Kill(straggler)
	c.Start(straggler)
	waitForRepairStatus(t, c, func(status *client.RepairStatus) bool {
		return status.MissingFragments == 4 && len(status.DownNodes) == 0
	})
	var status client.RepairStatus
	c.MustRunJSON(&status, "repair", "status")
	require.True(t, status.IsPaused)
	require.Nil(t, status.EstimatedSeconds)
	require.Equal(t, straggler, status.Nodes[0].Node)
	require.Contains(t, c.MustRun("repair", "status"), "4 missing fragments")

	c.MustRun("repair", "resume")
	c.WaitHealthy()
	waitForRepairStatus(t, c, func(status *client.RepairStatus) bool {
		return status.CountItems() == 0 && *status.EstimatedSeconds == 0
	})
	c.Kill(members[1:5]...)
	requireFiles(t, c, "active", contents)
	requireFiles(t, c, "dormant", contents)
}

func TestThrottledRepairFinishesUnderLoad(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	busy, archive := createAllocation(t, c, "busy"), createAllocation(t, c, "archive")
	straggler := getMembers(t, archive)[0]
	c.Kill(straggler)
	var version uint64
	for index := range 200 {
		version = putFile(t, archive, fmt.Sprint("file", index), makeContent(fmt.Sprint(index), inlineSize)).Version
	}

	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-stop:
				return
			default:
				_, err := busy.PutBytes(t.Context(), "file", []byte("content"), client.PutOptions{})
				assert.NoError(t, err)
			}
		}
	}()
	defer func() {
		close(stop)
		<-stopped
	}()
	c.Start(straggler)
	waitUntilConverged(t, archive, version)
}
