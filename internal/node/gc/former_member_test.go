package gc_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

func TestFormerMemberReportsNoStalledPruning(t *testing.T) {
	f := newFixture(t, time.Second)
	// The member never commits the version of its prune, as after its stop for a handover.
	f.Collection.Submit = func(_ cluster.AllocationID, _ history.Operation, done func(history.Result, error)) {
		f.Clock.AfterFunc(time.Second, func() { done(history.Result{Version: math.MaxUint32}, nil) })
	}
	f.RestartNodes(f.Group.GetNodes()...)
	f.overwriteFile("file", 3)
	f.Clock.Advance(time.Minute)
	collector := f.Nodes[responsibleNode].Node.GetCollector()
	require.Len(t, collector.ListPruneStalls(), 1)
	f.ReplaceMember(responsibleNode-1, 11, memstore.New(memstore.SyncManual))
	require.Empty(t, collector.ListPruneStalls())
}
