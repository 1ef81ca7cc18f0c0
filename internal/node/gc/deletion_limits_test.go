package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func TestKnownBugDeletedAllocationWithFiveVotersKeepsUndecidedBatch(t *testing.T) {
	isCollected := func(voterCount cluster.Slot) bool {
		f := newFixture(t, time.Hour)
		f.client.Put("file", "content")
		f.RequireConverged(time.Minute)
		f.DropRequest = func(_ *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
			return request.GetKind() == wire.KindCommit
		}
		f.applyChange(history.Change{Kind: history.ChangeDeleteAllocation})
		f.Clock.Advance(10 * time.Millisecond)
		f.client.Kill()
		undecidedVersion := f.Inspect(1, f.client.Allocation).Committed.Version + 1
		for slot := voterCount; slot < cluster.MemberCount; slot++ {
			f.ReplaceMember(slot, f.Group.Members[slot].Node, memstore.New(memstore.SyncManual))
		}
		f.DropRequest = nil
		f.Clock.Advance(10 * time.Minute)
		isDecided := f.Inspect(1, f.client.Allocation).Committed.Version >= undecidedVersion
		require.Equal(t, isDecided, f.countKeys(1, kv.SpaceFragment) == 0, "voterCount %d", voterCount)
		return isDecided
	}
	require.True(t, isCollected(7))
	require.False(t, isCollected(5), "the bug no longer shows: delete this test and its known issue")
	t.Skip("known bug: with 5 voters, an acknowledged deletion of an allocation stays undecided, and its fragments remain")
}
