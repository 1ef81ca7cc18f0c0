package repair_test

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// writeEveryKeyKind leaves current, superseded and shared files, a staged blob and an upload with a part.
func writeEveryKeyKind(c *nodetest.Cluster, client *nodetest.Client) {
	client.Put("a", "old")
	client.Put("a", "new")
	client.PutStaged("b", make([]byte, erasure.InlineLimit+1), cluster.AllSlots)
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeCopy, Path: "c", Source: "a"}))
	upload := client.Environment.IDs.NewID()
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeCreateUpload, Path: "u", Upload: upload}))
	part := client.MakePut("u", "part")
	change := &part.Operation.Changes[0]
	change.Kind, change.Upload, change.PartNumber = history.ChangePutPart, upload, 1
	client.RequireApplied(part)
	client.Put("z", "last")
	c.RequireConverged(time.Second)
}

// truncateSpace deletes the last key of space on each node, as an incomplete state transfer does.
func truncateSpace(c *nodetest.Cluster, space kv.Space, ids ...cluster.NodeID) {
	for _, id := range ids {
		var lastKey []byte
		for key := range kv.ScanPrefix(c.Nodes[id].Store, []byte{byte(space)}) {
			lastKey = bytes.Clone(key)
		}
		c.Nodes[id].Store.Write([]kv.Mutation{{Key: lastKey}})
	}
}

// upgradeNodes restarts nodes on stores that no release has checked yet.
func upgradeNodes(c *nodetest.Cluster, ids ...cluster.NodeID) {
	for _, id := range ids {
		c.Nodes[id].Store.Write([]kv.Mutation{{Key: append([]byte{byte(kv.SpaceNode)}, "complete"...)}})
		c.Nodes[id].Store.Sync()
	}
	c.RestartNodes(ids...)
}

func TestTruncatedReplicasAreReplacedAfterUpgrade(t *testing.T) {
	for _, space := range kv.ReplicatedSpaces {
		t.Run(string(space), func(t *testing.T) {
			c, client := startCluster(t)
			writeEveryKeyKind(c, client)
			expected := readReplicatedKeys(c, 10)
			// These would outvote the complete members as witnesses.
			truncated := []cluster.NodeID{1, 2, 3, 4, 5, 6, 7}
			truncateSpace(c, space, truncated...)
			upgradeNodes(c, truncated...)
			c.RequireConverged(time.Minute)
			for id := range c.Nodes {
				require.Equal(t, expected, readReplicatedKeys(c, id), "node ID %d", id)
			}
		})
	}
}

func TestTruncatedReplicaDeniesNoFile(t *testing.T) {
	c, client := startCluster(t)
	writeEveryKeyKind(c, client)
	dropKinds(c, wire.KindFetchStateTransfer, wire.KindFetchDigest)
	truncateSpace(c, kv.SpaceFile, 1, 2, 3)
	upgradeNodes(c, 1, 2, 3)
	c.Clock.Advance(2 * time.Second)
	require.Equal(t, "last", client.Get("z"))
	require.Len(t, client.Read(history.Query{Kind: history.QueryList}).Answer.Entries, 4)
	require.Equal(t, 1, c.GetStatus(1).LaggingCount)
}

func TestConfirmedStateTransferWithoutAllFilesIsRefused(t *testing.T) {
	c, client := startCluster(t)
	pruneWithoutNode(c, client)
	c.Clock.Advance(time.Second)
	truncateSpace(c, kv.SpaceFile, 1, 2, 3, 4, 5, 6, 7)
	c.RestartNodes(10)
	c.Clock.Advance(2 * time.Second)
	require.Equal(t, wire.StatusNotReady, c.Inspect(10, client.Allocation).Status)

	for id := cluster.NodeID(1); id <= 7; id++ {
		c.Nodes[id].Node.GetRepairer().SetMaintenance(cluster.Maintenance{ScrubSerial: 1})
	}
	c.RequireConverged(time.Minute)
	require.Equal(t, readReplicatedKeys(c, 9), readReplicatedKeys(c, 10))
	require.Equal(t, readReplicatedKeys(c, 9), readReplicatedKeys(c, 1))
}

func TestStateTransferKeepsTheRecordsOfDamagedFragments(t *testing.T) {
	c, client := startCluster(t)
	client.Put("damaged", "content")
	blob := client.GetBlob("damaged")
	c.Clock.Advance(time.Second)
	dropKinds(c, wire.KindFetchBatch)
	key := replica.MakeFragmentKey(client.Allocation, wire.FragmentAddress{Blob: blob.ID, Slot: 9})
	c.Nodes[10].Store.Write([]kv.Mutation{{Key: key, Value: []byte("other bytes")}})
	c.Nodes[10].Node.WithReplica(client.Allocation, func(locked *replica.Replica) { locked.RequestReplacement(blob, 0) })
	c.Clock.Advance(time.Second)
	pruneWithoutNode(c, client)
	c.DropRequest = nil
	c.RestartNodes(10)
	c.RequireConverged(time.Minute)
	client.RequireFragments(9, blob, []byte("content"))
}

func TestBatchThatNeedsAnAbsentKeyReplacesTheReplica(t *testing.T) {
	for _, space := range []kv.Space{kv.SpaceOld, kv.SpaceHistory} {
		t.Run(string(space), func(t *testing.T) {
			c, client := startCluster(t)
			writeEveryKeyKind(c, client)
			truncateSpace(c, space, 1, 2)
			c.Nodes[2].Store.Sync()
			// Member 1 gets the batch in an Accept, and member 2 in a catch-up.
			c.KillNodes(2)
			client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangePrune, Version: 100}))
			c.RestartNodes(2)
			c.RequireConverged(time.Minute)
			require.Equal(t, readReplicatedKeys(c, 10), readReplicatedKeys(c, 1))
			require.Equal(t, readReplicatedKeys(c, 10), readReplicatedKeys(c, 2))
		})
	}
}

func TestQueryThatNeedsAnAbsentRecordReplacesTheReplica(t *testing.T) {
	c, client := startCluster(t)
	writeEveryKeyKind(c, client)
	truncateSpace(c, kv.SpaceHistory, 1)
	request := &wire.Read{Allocation: client.Allocation, Query: history.Query{Kind: history.QueryLog}, WithAnswer: true}
	reply := &wire.ReadReply{}
	require.NoError(t, client.CallNode(1, request, reply))
	require.Equal(t, wire.StatusNotReady, reply.Status)
	c.RequireConverged(time.Minute)
	require.Equal(t, readReplicatedKeys(c, 10), readReplicatedKeys(c, 1))
}

func TestUncheckedReplicaAnswersNoReadAndPermitsNoPrune(t *testing.T) {
	c, client := startCluster(t)
	writeEveryKeyKind(c, client)
	truncateSpace(c, kv.SpaceFile, 1)
	upgradeNodes(c, 1)
	getRepairer(c, 1).StallCompletenessChecks()
	require.True(t, c.Clock.AdvanceUntil(time.Minute, c.Nodes[1].Node.IsReady))

	request := &wire.Read{Allocation: client.Allocation, Query: history.Query{Kind: history.QueryFile, Path: "z"}, WithAnswer: true}
	reply := &wire.ReadReply{}
	require.NoError(t, client.CallNode(1, request, reply))
	require.Equal(t, wire.StatusNotReady, reply.Status)

	settings := history.SettingsUpdate{Retention: new(time.Second)}
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeSettings, Settings: settings}))
	c.Clock.Advance(time.Minute)
	require.NotZero(t, c.RequestCounts[wire.KindCheckPrune])
	require.Zero(t, client.Read(history.Query{Kind: history.QueryState}).Answer.State.Horizon)
}

func TestFirstReadAfterAnUpgradeOfAllNodesWaitsForTheChecks(t *testing.T) {
	c, client := startCluster(t)
	writeEveryKeyKind(c, client)
	upgradeNodes(c, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
	for id := cluster.NodeID(1); id <= cluster.MemberCount; id++ {
		c.Nodes[id].AfterFunc(time.Second, getRepairer(c, id).StallCompletenessChecks())
	}
	require.Equal(t, "last", client.Get("z"))
}

func TestTruncatedReplicaCountsAsJoining(t *testing.T) {
	c, client := startCluster(t)
	writeEveryKeyKind(c, client)
	dropKinds(c, wire.KindFetchStateTransfer, wire.KindFetchDigest)
	truncateSpace(c, kv.SpaceFile, 1)
	upgradeNodes(c, 1)
	c.Clock.Advance(2 * time.Second)
	requireStatus := func(expected wire.Status) {
		read, readReply := &wire.Read{Allocation: client.Allocation, Query: history.Query{Kind: history.QueryFile, Path: "a"}}, &wire.ReadReply{}
		require.NoError(t, client.CallNode(1, read, readReply))
		ballot, prepareReply := cluster.Ballot{Epoch: 1, Counter: wire.GetClockCounter(client.Environment.Clock)}, &wire.PrepareReply{}
		require.NoError(t, client.CallNode(1, &wire.Prepare{Allocation: client.Allocation, Ballot: ballot}, prepareReply))
		require.Equal(t, []wire.Status{expected, expected}, []wire.Status{readReply.Status, prepareReply.Status})
	}
	requireStatus(wire.StatusJoining)
	c.DropRequest = nil
	c.RequireConverged(time.Minute)
	requireStatus(wire.StatusOK)
}

// A truncated replica takes no state transfer before its tail is decided, and with five of them no six other members can decide it.
func TestTruncatedReplicasWithATailAreReplaced(t *testing.T) {
	for _, count := range []int{4, 5, 8} {
		t.Run(strconv.Itoa(count), func(t *testing.T) {
			c, client := startCluster(t)
			writeEveryKeyKind(c, client)
			dropKinds(c, wire.KindCommit)
			client.Put("tail", "acknowledged")
			client.Kill()
			all := []cluster.NodeID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}
			truncateSpace(c, kv.SpaceFile, all[:count]...)
			upgradeNodes(c, all...)
			c.DropRequest = nil
			c.RequireConverged(time.Minute)
			reader := c.NewClient(client.Allocation)
			require.Equal(t, []string{"acknowledged", "last"}, []string{reader.Get("tail"), reader.Get("z")})
			require.Equal(t, readReplicatedKeys(c, 10), readReplicatedKeys(c, 1))
		})
	}
}

func TestKnownBugNineTruncatedReplicasServeNoFile(t *testing.T) {
	c, client := startCluster(t)
	writeEveryKeyKind(c, client)
	truncated := []cluster.NodeID{1, 2, 3, 4, 5, 6, 7, 8, 9}
	truncateSpace(c, kv.SpaceFile, truncated...)
	upgradeNodes(c, truncated...)
	c.Clock.Advance(time.Minute)
	read, reply := &wire.Read{Allocation: client.Allocation, Query: history.Query{Kind: history.QueryFile, Path: "a"}}, &wire.ReadReply{}
	require.NoError(t, client.CallNode(1, read, reply))
	require.Equal(t, wire.StatusJoining, reply.Status, "the bug no longer shows")
	t.Skip("known bug: no second member confirms the only complete replica, so the truncated ones never serve reads again")
}
