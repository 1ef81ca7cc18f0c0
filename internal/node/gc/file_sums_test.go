package gc_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
)

func TestLargeAllocationGetsSumsAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	f := newFixtureInFormat(t, 4, time.Hour)
	submission := f.client.MakeChange(history.Change{Kind: history.ChangePut, Path: "last"})
	for index := range history.MinSummedFileCount - 1 {
		submission.Operation.Changes = append(submission.Operation.Changes, history.Change{Kind: history.ChangePut, Path: fmt.Sprint(index)})
	}
	f.client.RequireApplied(submission)
	f.Clock.Advance(2 * time.Minute)
	require.Zero(t, f.getState().Spans)
	clear(f.ClusterVersions)
	f.Clock.Advance(2 * time.Minute)
	require.True(t, f.getState().Spans.IsComplete)
	directories := f.client.Read(history.Query{Kind: history.QueryUsage}).Answer.Scan.Directories
	require.Equal(t, []history.DirectorySums{{FileSums: history.FileSums{FileCount: history.MinSummedFileCount}}}, directories)
}
