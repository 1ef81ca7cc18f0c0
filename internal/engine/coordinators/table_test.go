package coordinators

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/transport/clock"
)

// emptyDirectory keeps each submission waiting for a map.
type emptyDirectory struct{}

func (emptyDirectory) GetGroup(cluster.GroupID) *cluster.Group { return nil }
func (emptyDirectory) RequestRefresh()                         {}

func TestEvictionBoundsTheTableAndSparesBusyCoordinators(t *testing.T) {
	const capacity = 64
	table := NewTable(clock.NewEnvironment(nil, emptyDirectory{}), capacity)
	busy, submission := table.GetEntry(cluster.AllocationID{}), new(coordinator.Submission)
	busy.Submit(submission, func(history.Result, error) {})
	defer busy.Withdraw(submission)

	for serial := range uint64(20 * capacity) {
		table.GetEntry(cluster.AllocationID{Serial: serial + 1})
		// The eviction, if one has started, holds the mutex.
		table.evictionMutex.Lock()
		entryCount := table.entryCount.Load()
		table.evictionMutex.Unlock()
		require.LessOrEqual(t, entryCount, int64(capacity))
	}
	require.Same(t, busy, table.GetEntry(cluster.AllocationID{}))
}

func TestCancelledSubmissionIsWithdrawn(t *testing.T) {
	entry := NewTable(clock.NewEnvironment(nil, emptyDirectory{}), 1).GetEntry(cluster.AllocationID{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	submission := new(coordinator.Submission)
	_, err := entry.SubmitAndWait(ctx, submission)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.False(t, submission.MayBeApplied())
	require.True(t, entry.IsIdle())
}
