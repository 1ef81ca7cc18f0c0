package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestSnapshotMaintenanceIsNotSubmittedWithoutAWriteQuorum(t *testing.T) {
	f := newFixture(t, history.DefaultRetention)
	submissionCount := 0
	f.Collection.Submit = func(_ cluster.AllocationID, _ history.Operation, done func(history.Result, error)) {
		submissionCount++
		f.Clock.AfterFunc(time.Second, func() { done(history.Result{}, wire.ErrNoSpace) })
	}
	f.RestartNodes(f.Group.GetNodes()...)
	f.client.Put("file", "content")
	f.createSnapshot(history.Snapshot{Name: "name", Lifetime: time.Minute})
	f.Clock.Advance(time.Second)
	f.KillNodes(7, 8, 9, 10)
	f.Clock.Advance(5 * time.Minute)
	require.Zero(t, submissionCount)

	f.RestartNodes(7)
	f.Clock.Advance(time.Minute)
	require.Positive(t, submissionCount)
}
