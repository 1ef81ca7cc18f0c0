package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// All 10 members and the writer run, in virtual time. See journal/bugs/slow-rounds-lose-ballots.md.
func TestKnownBugReadBesideAWriteFailsIfEachRoundTakesSeconds(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	writer := c.NewClient(c.CreateAllocation())
	writer.Put("file", "first")
	c.ExtraLatency = 2 * time.Second
	prepareCount := c.RequestCounts[wire.KindPrepare]
	var submitNextPut func(history.Result, error)
	submitNextPut = func(_ history.Result, err error) {
		require.NoError(t, err)
		writer.Coordinator.Submit(writer.MakePut("file", "second"), submitNextPut)
	}
	submitNextPut(history.Result{}, nil)
	c.Clock.Advance(c.ExtraLatency / 2)

	var readErr error
	isDone, options := false, coordinator.ReadOptions{Query: history.Query{Kind: history.QueryFile, Path: "file"}, WithData: true}
	c.NewClient(writer.Allocation).Coordinator.Read(options, func(_ *coordinator.ReadResult, err error) { isDone, readErr = true, err })
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return isDone }))
	require.Greater(t, c.RequestCounts[wire.KindPrepare], prepareCount, "the reader no longer contends for the ballot")
	require.ErrorIs(t, readErr, wire.ErrUnavailable, "the bug no longer shows")
	t.Skip("known bug: with rounds of 2 s, a reader contends with a live writer, and fails after 4 s")
}
