package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestStalledPruningIsReportedUntilItResumes(t *testing.T) {
	f := newFixture(t, time.Second)
	collector := f.Nodes[responsibleNode].Node.GetCollector()
	f.KillNodes(8, 9, 10)
	f.overwriteFile("file", 3)
	f.Clock.Advance(5 * time.Second)
	require.Empty(t, collector.ListPruneStalls(), "a short wait is no stall")

	f.requireFragmentCount(time.Minute, 3)
	stalls := collector.ListPruneStalls()
	require.Len(t, stalls, 1)
	require.Equal(t, f.client.Allocation, stalls[0].Allocation)
	require.Contains(t, stalls[0].Cause, `7 members confirm the current file "file"`)

	f.RestartNodes(8, 9, 10)
	f.requireFragmentCount(30*time.Second, 1)
	require.Empty(t, collector.ListPruneStalls())
}

func TestPruneThatCannotCommitIsReported(t *testing.T) {
	f := newFixture(t, time.Second)
	f.Collection.Submit = func(_ cluster.AllocationID, _ history.Operation, done func(history.Result, error)) {
		f.Clock.AfterFunc(time.Second, func() { done(history.Result{}, wire.ErrNoSpace) })
	}
	f.RestartNodes(f.Group.GetNodes()...)
	f.overwriteFile("file", 3)
	f.requireFragmentCount(time.Minute, 3)
	stalls := f.Nodes[responsibleNode].Node.GetCollector().ListPruneStalls()
	require.Len(t, stalls, 1)
	require.Equal(t, wire.ErrNoSpace.Error(), stalls[0].Cause)
}

func TestExpiryWithoutAQuorumIsReportedUntilItEnds(t *testing.T) {
	f := newFixture(t, time.Minute)
	require.Equal(t, wire.StatusOK, f.stageFragment(f.client.Environment.IDs.NewID(), 0))
	collector := f.Nodes[1].Node.GetCollector()
	f.KillNodes(6, 7, 8, 9, 10)
	f.Clock.Advance(2 * gc.DefaultStagingTimeout)
	stalls := collector.ListCleanupStalls()
	require.Len(t, stalls, 1)
	require.Equal(t, "expiry of abandoned uploads", stalls[0].Operation)

	f.RestartNodes(6, 7, 8, 9, 10)
	f.requireFragmentCount(gc.DefaultStagingTimeout, 0)
	require.Empty(t, collector.ListCleanupStalls())
}
