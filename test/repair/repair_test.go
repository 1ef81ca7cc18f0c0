package repair

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func waitForRepairStatus(t *testing.T, c *clustertest.Cluster, isExpected func(*client.RepairStatus) bool) {
	t.Helper()
	connection := c.NewClient()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		status, err := connection.GetRepairStatus(t.Context())
		require.NoError(collect, err)
		require.True(collect, isExpected(status), "%+v", status)
	}, clustertest.ConvergenceTimeout, harness.PollInterval)
}

func TestPausedRepairKeepsItsBacklogAndServesWrites(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	active, dormant := harness.CreateAllocation(t, c, "active"), harness.CreateAllocation(t, c, "dormant")
	members := harness.GetMembers(t, active)
	straggler, others := members[0], members[1:4]

	c.MustRun("repair", "pause")
	c.Kill(straggler)
	contents := map[string][]byte{"staged": harness.MakeContent("staged", harness.StagedSize),
		"inline": harness.MakeContent("inline", harness.InlineSize)}
	for path, content := range contents {
		harness.PutFile(t, active, path, content)
		harness.PutFile(t, dormant, path, content)
	}
	c.Start(straggler)
	waitForRepairStatus(t, c, func(status *client.RepairStatus) bool { return status.LaggingAllocations == 2 })

	// This write needs the straggler for its quorum, so its catch-up ignores the pause.
	c.Kill(others...)
	harness.PutFile(t, c.NewClient().Allocation("active"), "empty", nil)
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
	harness.RequireFiles(t, c, "active", contents)
	harness.RequireFiles(t, c, "dormant", contents)
}

func TestThrottledRepairFinishesUnderLoad(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	busy, archive := harness.CreateAllocation(t, c, "busy"), harness.CreateAllocation(t, c, "archive")
	straggler := harness.GetMembers(t, archive)[0]
	c.Kill(straggler)
	var version uint64
	for index := range 200 {
		version = harness.PutFile(t, archive, fmt.Sprint("file", index), harness.MakeContent(fmt.Sprint(index), harness.InlineSize)).Version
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
	harness.WaitUntilConverged(t, archive, version)
}

func waitForMissingFragments(t *testing.T, c *clustertest.Cluster, node string, expectedCount int) {
	t.Helper()
	waitForRepairStatus(t, c, func(status *client.RepairStatus) bool {
		for _, report := range status.Nodes {
			if report.Node == node {
				return report.MissingFragments == expectedCount
			}
		}
		return false
	})
}

func TestRepairSkipsReleasedDataAndKeepsProgressAcrossRestart(t *testing.T) {
	t.Parallel()
	const stagedFragmentCount = 3
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	names := []string{"kept", "deleted"}
	var members []string
	for _, name := range names {
		members = harness.GetMembers(t, harness.CreateAllocation(t, c, name))
	}
	straggler, sources := members[0], members[2:5]
	contents := map[string][]byte{"staged": harness.MakeContent("staged", harness.StagedSize),
		"inline": harness.MakeContent("inline", harness.InlineSize)}

	c.MustRun("repair", "pause")
	c.Kill(straggler)
	writer := c.NewClient()
	for _, name := range names {
		harness.PutFile(t, writer.Allocation(name), "staged", contents["staged"])
	}
	c.Kill(members[1])
	harness.PutFile(t, writer.Allocation("kept"), "inline", contents["inline"])
	// An open client could still deliver the fragments to a member that returns.
	require.NoError(t, writer.Close())
	c.Start(straggler, members[1])
	c.WaitReady(straggler, members[1])

	// These writes need the straggler for their quorum, so it copies the history and rebuilds nothing.
	c.Kill(sources...)
	for _, name := range names {
		harness.PutFile(t, c.NewClient().Allocation(name), "empty", nil)
	}
	waitForMissingFragments(t, c, straggler, 2*stagedFragmentCount+1)

	// Repair is still paused, so only the deletion can lower the count.
	require.NoError(t, c.NewClient().DeleteAllocation(t.Context(), "deleted", client.DeleteAllocationOptions{Force: true}))
	waitForMissingFragments(t, c, straggler, stagedFragmentCount+1)

	// Without sources, "staged" has 6 reachable fragments and "inline" has 5, so the rebuild stops partway.
	c.MustRun("repair", "resume")
	waitForMissingFragments(t, c, straggler, 1)

	// The pause keeps the restarted node from rebuilding "staged" a second time.
	c.MustRun("repair", "pause")
	harness.PutFile(t, c.NewClient().Allocation("kept"), "empty", nil) // Its sync also covers the rebuilt fragments.
	c.Kill(straggler)
	c.Start(append([]string{straggler}, sources...)...)
	waitForMissingFragments(t, c, straggler, 1)

	c.MustRun("repair", "resume")
	c.WaitHealthy()
	c.Kill(members[2:6]...)
	harness.RequireFiles(t, c, "kept", contents)
}

// copyHistoryTo makes node catch up although repair is paused, which it does for a write that it receives.
func copyHistoryTo(t *testing.T, allocation *client.Allocation, node string) {
	t.Helper()
	harness.WaitUntilTrue(t, node+" has the history of "+allocation.GetName(), func() bool {
		version := harness.PutFile(t, allocation, "empty", nil).Version
		inspection, err := allocation.Inspect(t.Context())
		require.NoError(t, err)
		return slices.ContainsFunc(inspection.Members, func(member client.MemberReport) bool {
			return member.Node == node && member.Version+1 >= version && member.Version > 0
		})
	})
}

// Pruning needs the current files on all members, so the straggler may lack only the earlier version.
func TestPrunedDataIsNotRebuiltAndAnEmptyNodeGetsAStateTransfer(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := harness.CreateAllocation(t, c, "film")
	members := harness.GetMembers(t, allocation)
	straggler := members[0]
	c.MustRun("repair", "pause")
	c.Kill(straggler)
	writer := c.NewClient()
	harness.PutFile(t, writer.Allocation("film"), "file", harness.MakeContent("earlier", harness.InlineSize))
	require.NoError(t, writer.Close())
	c.Start(straggler)
	copyHistoryTo(t, allocation, straggler)
	waitForMissingFragments(t, c, straggler, 1)

	// An empty file has no fragments. The pause remains, so only the prune can lower the count.
	for range 2 * history.RetainedRecords {
		harness.PutFile(t, allocation, "file", nil)
	}
	c.MustRun("allocation", "set", "film", "--retention", "0s", "--force")
	// Any member may miss the settings or the prune. Under the pause, only a further write makes it catch up.
	harness.WaitUntilTrue(t, "the collector has committed a prune", func() bool {
		harness.PutFile(t, allocation, "empty", nil)
		return slices.Contains(harness.ListCollectorChanges(t, allocation), history.ChangePrune.String())
	})
	harness.WaitUntilTrue(t, "the straggler has applied the prune", func() bool {
		copyHistoryTo(t, allocation, straggler)
		return countRebuilt(t, []*client.Allocation{allocation}, straggler) == 1
	})
	waitForMissingFragments(t, c, straggler, 0)

	c.MustRun("repair", "resume")
	c.WaitHealthy()
	harness.WaitUntilTrue(t, "the first record is pruned", func() bool { return !hasLogRecord(t, allocation, 1) })
	contents := map[string][]byte{"file": harness.MakeContent("current", harness.StagedSize)}
	harness.PutFile(t, allocation, "file", contents["file"])
	c.Wipe(straggler)
	c.Start(straggler)
	c.WaitHealthy()
	c.Kill(members[1:5]...)
	harness.RequireFiles(t, c, "film", contents)
}

func hasLogRecord(t *testing.T, allocation *client.Allocation, version uint64) bool {
	for record, err := range allocation.Log(t.Context()) {
		require.NoError(t, err)
		if record.Version == version {
			return true
		}
	}
	return false
}
