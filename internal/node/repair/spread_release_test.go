package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// firstCollector holds slot 1, whose turn is the first in group 1.
const firstCollector = 2

func TestUncheckedReplicaDeletesNoSpreadContent(t *testing.T) {
	requireSpreadContentOutlastsAbsentKey(t, func(c *nodetest.Cluster) {
		upgradeNodes(c, firstCollector)
		getRepairer(c, firstCollector).StallCompletenessChecks()
		require.True(t, c.Clock.AdvanceUntil(time.Minute, c.Nodes[firstCollector].Node.IsReady))
	})
}

func TestKeyThatVanishesAfterItsCheckDeletesNoSpreadContent(t *testing.T) {
	requireSpreadContentOutlastsAbsentKey(t, func(*nodetest.Cluster) {})
}

// requireSpreadContentOutlastsAbsentKey calls prepare after firstCollector has lost the key of a published blob.
func requireSpreadContentOutlastsAbsentKey(t *testing.T, prepare func(*nodetest.Cluster)) {
	c, owner := startCluster(t)
	data := c.NewClient(c.CreateAllocation())
	counters := history.BlobRange{First: 100, Count: 10}
	applySpreadChange := func(client *nodetest.Client, kind history.ChangeKind, spread history.SpreadChange) {
		client.RequireApplied(client.MakeChange(history.Change{Kind: kind, Spread: &spread}))
	}
	applySpreadChange(data, history.ChangeSetOwner, history.SpreadChange{Peer: owner.Allocation})
	applySpreadChange(owner, history.ChangeAddLocation, history.SpreadChange{Peer: data.Allocation, Weight: 1})
	applySpreadChange(owner, history.ChangeReserveRange, history.SpreadChange{Peer: data.Allocation, Range: counters})
	blob := history.Blob{ID: cluster.UniqueID{Origin: counters.First, Sequence: 1}, Size: 5}
	content := history.Content{Size: blob.Size, Staged: []history.Blob{blob}}
	data.RequireApplied(data.MakeChange(history.Change{
		Kind: history.ChangeStoreBlobs, Spread: &history.SpreadChange{Peer: owner.Allocation}, Content: content,
	}))
	blob.Location = data.Allocation
	content.Staged = []history.Blob{blob}
	owner.RequireApplied(owner.MakeChange(history.Change{Kind: history.ChangePut, Path: "file", Content: content}))
	c.Clock.Advance(time.Second)

	store := c.Nodes[firstCollector].Store
	store.Write([]kv.Mutation{{Key: blob.ID.AppendKey(kv.MakeKey(kv.SpaceBlob, owner.Allocation, cluster.UniqueKeyLength))}})
	prepare(c)
	applySpreadChange(owner, history.ChangeSealRange, history.SpreadChange{Peer: data.Allocation, Range: counters})
	c.Clock.Advance(time.Minute)

	require.Zero(t, owner.Read(history.Query{Kind: history.QueryState}).Answer.State.Spread.QueuedCount)
	require.EqualValues(t, 1, data.Read(history.Query{Kind: history.QueryState}).Answer.State.FileCount)
}
