package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/virtualtime"
)

func TestPrefixWorkEndsAfterBoundedTime(t *testing.T) {
	clock := virtualtime.NewClock()
	n := &Node{prefixWork: prefixWork{clock: clock}}
	requireWorkFor := func(duration time.Duration) {
		t.Helper()
		clock.Advance(duration - 1)
		require.True(t, n.HasPrefixWork())
		clock.Advance(1)
		require.False(t, n.HasPrefixWork())
	}
	require.False(t, n.HasPrefixWork())

	endEvaluation := n.prefixWork.BeginEvaluation()
	clock.Advance(time.Millisecond)
	endEvaluation()
	requireWorkFor(commitTimeFactor * time.Millisecond)

	endEvaluation = n.prefixWork.BeginEvaluation()
	requireWorkFor(maxPrefixWorkTime)
	endEvaluation()
	requireWorkFor(maxPrefixWorkTime)
}

func TestOnlyChangeOfPrefixIsPrefixWork(t *testing.T) {
	for kind, expected := range map[history.ChangeKind]bool{history.ChangeDelete: false, history.ChangeDeletePrefix: true} {
		work := &prefixWork{clock: virtualtime.NewClock()}
		r := replica.LoadReplica(memstore.New(memstore.SyncManual), cluster.AllocationID{Group: 1}, replica.Membership{})
		r.SetPrefixObserver(work)
		operation := history.Operation{ID: cluster.UniqueID{Sequence: 1}, Changes: []history.Change{{Kind: kind, Path: "name"}}}
		batch := history.Batch{Version: 1, Parent: r.GetHead().Hash, Operations: []history.Operation{operation}}
		require.NoError(t, r.CopyCommitted([][]byte{batch.Seal().Encoded}))
		require.Equal(t, expected, work.evaluationDeadline != 0)
		require.Zero(t, work.runningCount)
	}
}
