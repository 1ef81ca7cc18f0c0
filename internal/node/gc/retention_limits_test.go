package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

func TestKnownBugNewPruningMemberRestartsVersionAges(t *testing.T) {
	f := newFixture(t, time.Hour)
	f.overwriteFile("file", 2)
	f.requireFragmentCount(50*time.Minute, 2)
	f.ReplaceMember(responsibleNode-1, 11, memstore.New(memstore.SyncManual))
	f.Clock.Advance(55 * time.Minute)
	require.Equal(t, 2, f.countKeys(1, kv.SpaceFragment), "the bug no longer shows: delete this test and its known issue")
	f.requireFragmentCount(20*time.Minute, 1)
	t.Skip("known bug: a version is kept for another whole retention after the pruning member is replaced")
}

func TestKnownBugDeletedFileKeepsItsSpaceOnFullMembers(t *testing.T) {
	f := newFixture(t, time.Hour)
	f.client.Put("file", "content")
	f.RequireConverged(time.Minute)
	for _, member := range f.Nodes {
		member.Store.SetSpaceLevel(kv.SpaceReserved)
	}
	f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "file"})
	f.Clock.Advance(55 * time.Minute)
	require.Equal(t, wire.StatusNoSpace, f.stageFragment(f.client.Environment.IDs.NewBlobID(), 0))
	require.Equal(t, 1, f.countKeys(1, kv.SpaceFragment), "the bug no longer shows: delete this test and its known issue")
	f.setRetention(time.Second)
	f.requireFragmentCount(time.Minute, 0)
	t.Skip("known bug: full members refuse uploads, and keep a deleted file until its retention ends or is lowered")
}
