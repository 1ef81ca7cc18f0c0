package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/node/rebuild"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestLostStripeConcernsOnlyTheFilesThatCoverIt(t *testing.T) {
	const damagedCount = 5
	c, client := startCluster(t)
	apply := func(change history.Change) { client.RequireApplied(client.MakeChange(change)) }
	blob := client.PutStaged("source", makeContent(4*erasure.StripeSize), cluster.AllSlots)
	upload := client.Environment.IDs.NewID()
	apply(history.Change{Kind: history.ChangeCreateUpload, Path: "intact", Upload: upload})
	apply(history.Change{
		Kind: history.ChangeCopyPart, Path: "intact", Upload: upload, PartNumber: 1, Source: "source", Length: 2 * erasure.StripeSize,
	})
	c.Clock.Advance(time.Second)
	for slot := range cluster.Slot(damagedCount) {
		key := replica.MakeFragmentKey(client.Allocation, wire.FragmentAddress{Blob: blob.ID, Stripe: 2, Slot: slot})
		require.True(t, c.Nodes[cluster.NodeID(slot+1)].Store.DamageFragment(key))
	}
	runScrub(t, c, 1, 1)
	expected := []rebuild.UnrebuildableFile{{Allocation: client.Allocation, Path: "source"}}
	require.Equal(t, expected, getRepairer(c, 1).GetUnrebuildableFiles())

	apply(history.Change{Kind: history.ChangeDelete, Path: "source"})
	apply(history.Change{Kind: history.ChangeSettings, Settings: history.SettingsUpdate{Retention: new(time.Second)}})
	c.Clock.Advance(10 * time.Minute)
	for range 100 {
		c.Clock.Advance(time.Second)
		for id := cluster.NodeID(1); id <= damagedCount; id++ {
			require.Empty(t, getRepairer(c, id).GetUnrebuildableFiles())
			require.Zero(t, c.GetStatus(id).MissingFragmentCount, "node ID %d", id)
		}
	}
}

func TestLostEarlierVersionIsNeededWhileASnapshotKeepsIt(t *testing.T) {
	c, client := startCluster(t)
	changeSnapshot := func(kind history.ChangeKind, name string) {
		change := history.Change{Kind: kind, Snapshot: &history.Snapshot{Name: name}}
		if kind == history.ChangeCreateSnapshot {
			change.Version = history.CurrentVersion
		}
		client.RequireApplied(client.MakeChange(change))
	}
	client.Put("other", "content")
	changeSnapshot(history.ChangeCreateSnapshot, "before")
	loseWrites(t, c, func() { client.Put("lost", "content") })
	changeSnapshot(history.ChangeCreateSnapshot, "keeper")
	client.Put("lost", "new content")
	changeSnapshot(history.ChangeCreateSnapshot, "after")
	requireLoss := func(snapshot string, counts rebuild.LossCounts) {
		c.Clock.Advance(time.Minute)
		expected := rebuild.UnrebuildableFile{Allocation: client.Allocation, Path: "lost", Kind: history.ReferenceSuperseded, Snapshot: snapshot}
		require.Equal(t, []rebuild.UnrebuildableFile{expected}, getRepairer(c, 1).GetUnrebuildableFiles())
		require.Equal(t, counts, getRepairer(c, 1).CountLosses()[client.Allocation])
		_, expiringCount := getRepairer(c, 1).FindExpiring(client.Allocation.Group)
		require.Equal(t, counts.EarlierVersionCount, expiringCount)
	}
	requireLoss("keeper", rebuild.LossCounts{NeededCount: 1})
	changeSnapshot(history.ChangeDeleteSnapshot, "keeper")
	requireLoss("", rebuild.LossCounts{EarlierVersionCount: 1})
}
