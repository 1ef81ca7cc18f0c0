package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// The four members seem healthy, as after a power cut of their machines.
func TestPruneWithoutAQuorumLeavesListingsReadable(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	home := c.NewClient(c.CreateAllocation())
	home.Put("file", "content")
	c.Clock.Advance(coordinator.MaxBackgroundIdleTime)
	c.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, _ wire.Request) bool { return to > cluster.DataCount }

	prune := home.MakeChange(history.Change{Kind: history.ChangePrune, Version: 1})
	prune.Operation.Author = history.CollectorAuthor
	var pruneErr error
	home.Coordinator.Submit(prune, func(_ history.Result, err error) { pruneErr = err })
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return pruneErr != nil }))

	var readErr error
	isDone, options := false, coordinator.ReadOptions{Query: history.Query{Kind: history.QueryList, Limit: 1}, WithCurrentVersion: true}
	c.NewClient(home.Allocation).Coordinator.Read(options, func(_ *coordinator.ReadResult, err error) { isDone, readErr = true, err })
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return isDone }))
	require.NoError(t, readErr)
	require.ErrorIs(t, pruneErr, wire.ErrUnavailable)
}
