package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func putFilesWithMetadata(client *nodetest.Client, count int) {
	for index := range count {
		submission := client.MakePut(fmt.Sprint("directory/", index), "content")
		submission.Operation.Changes[0].Attributes = []history.Attribute{{Key: "padding", Value: fmt.Sprintf("%2000d", index)}}
		client.RequireApplied(submission)
	}
}

func deleteDirectoryOnFullMembers(t *testing.T) (*nodetest.Client, error) {
	c, client := startCluster(t)
	putFilesWithMetadata(client, 20)
	c.Clock.Advance(time.Second)
	for _, node := range c.Nodes {
		node.Store.SetSpaceLevel(kv.SpaceExhausted)
	}
	var err error
	deletion := client.MakeChange(history.Change{Kind: history.ChangeDeletePrefix, Path: "directory/"})
	client.Coordinator.Submit(deletion, func(_ history.Result, result error) { err = result })
	c.Clock.Advance(100 * time.Millisecond)
	return client, err
}

func TestKnownBugFullMembersRefuseALargeDeletion(t *testing.T) {
	_, err := deleteDirectoryOnFullMembers(t)
	require.ErrorIs(t, err, wire.ErrNoSpace, "the bug no longer shows")
	t.Skip("known bug: full members refuse a deletion whose records do not fit")
}

func TestFullMembersRefuseOnlyDeletionsThatDoNotFit(t *testing.T) {
	client, err := deleteDirectoryOnFullMembers(t)
	require.ErrorIs(t, err, wire.ErrNoSpace)

	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeDelete, Path: "directory/0"}))
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangePrune, Version: 100}))
	require.Equal(t, "content", client.Get("directory/1"))
}

func TestFullMemberStopsStoringHistoryButLearnsOfDeletion(t *testing.T) {
	c, client := startCluster(t)
	client.Put("first", "content")
	c.Clock.Advance(time.Second)
	c.Nodes[10].Store.SetSpaceLevel(kv.SpaceExhausted)
	putFilesWithMetadata(client, 5)
	c.Clock.Advance(time.Minute)
	require.EqualValues(t, 1, c.Inspect(10, client.Allocation).Committed.Version)

	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeDeleteAllocation}))
	c.RequireConverged(time.Minute)
	for key := range kv.ScanPrefix(c.Nodes[10].Store, []byte{byte(kv.SpaceFragment)}) {
		t.Errorf("the full member has kept fragment %x", key)
	}
}

func TestFullMembersCatchUpForChangesThatAddNoData(t *testing.T) {
	retention := time.Hour
	for name, change := range map[string]history.Change{
		"delete":            {Kind: history.ChangeDelete, Path: "file"},
		"settings":          {Kind: history.ChangeSettings, Settings: history.SettingsUpdate{Retention: &retention}},
		"delete allocation": {Kind: history.ChangeDeleteAllocation},
	} {
		t.Run(name, func(t *testing.T) {
			// versionCount exceeds the number of batches that a coordinator relays.
			const versionCount = 300
			c, client := startCluster(t)
			client.Put("file", "content")
			c.Clock.Advance(time.Second)
			for _, id := range []cluster.NodeID{1, 2, 3} {
				c.Nodes[id].Store.SetSpaceLevel(kv.SpaceExhausted)
			}
			for index := range versionCount {
				client.Put("other", fmt.Sprint(index))
			}
			c.Clock.Advance(time.Minute)
			require.EqualValues(t, 1, c.Inspect(1, client.Allocation).Committed.Version)
			c.KillNodes(10)
			client.RequireApplied(client.MakeChange(change))
		})
	}
}

// During a salvage, the store that is set aside occupies the disk. A catch-up that filled the remainder would stall the log permanently.
func TestRejoiningMemberCopiesNoHistoryUntilItHasSpace(t *testing.T) {
	for name, isPruned := range map[string]bool{"batches": false, "state transfer": true} {
		t.Run(name, func(t *testing.T) {
			c, client := startCluster(t)
			putFilesWithMetadata(client, 2*history.RetainedRecords)
			if isPruned {
				client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangePrune, Version: 2 * history.RetainedRecords}))
			}
			c.RequireConverged(time.Minute)
			store := memstore.New(memstore.SyncManual)
			store.SetSpaceLevel(kv.SpaceExhausted)
			c.ReplaceMember(9, 10, store)
			c.Clock.Advance(10 * time.Second)
			require.Equal(t, isPruned, c.RequestCounts[wire.KindFetchStateTransfer] > 0)
			for key := range kv.ScanPrefix(store, []byte{byte(kv.SpaceFile)}) {
				t.Fatalf("the member stored file key %x at kv.SpaceExhausted", key)
			}
			store.SetSpaceLevel(kv.SpaceAvailable)
			c.RequireConverged(5 * time.Minute)
		})
	}
}

func TestRepeatedlyRefusedSaveStoresNothing(t *testing.T) {
	c, client := startCluster(t)
	for _, node := range c.Nodes {
		node.Store.SetSpaceLevel(kv.SpaceExhausted)
	}
	refuseSave := func() (storedHeader []byte) {
		var err error
		writer := c.NewClient(client.Allocation)
		writer.Coordinator.Submit(writer.MakePut("file", "content"), func(_ history.Result, result error) { err = result })
		c.Clock.Advance(time.Second)
		require.ErrorIs(t, err, wire.ErrNoSpace)
		return c.Nodes[1].Store.Get(kv.MakeKey(kv.SpaceReplica, client.Allocation, 0))
	}
	// The store retains the slice of each write, so equal addresses mean that there was none.
	firstHeader, secondHeader := refuseSave(), refuseSave()
	require.Same(t, &firstHeader[0], &secondHeader[0])

	getPromise := func() (promised cluster.Ballot) {
		c.Nodes[1].Node.WithReplica(client.Allocation, func(locked *replica.Replica) { promised = locked.GetHeader().Promised })
		return promised
	}
	promised := getPromise()
	c.RestartNodes(1, 2, 3, 4)
	require.False(t, getPromise().IsBelow(promised))
	for _, node := range c.Nodes {
		node.Store.SetSpaceLevel(kv.SpaceAvailable)
	}
	client.Put("file", "content")
}

func TestFullMemberRefusesRelayedBatchesThatDoNotFit(t *testing.T) {
	c, client := startCluster(t)
	c.Nodes[1].Store.SetSpaceLevel(kv.SpaceExhausted)
	putFilesWithMetadata(client, 20)
	c.Clock.Advance(time.Second)
	decided := c.Inspect(2, client.Allocation).Committed
	ballot := cluster.Ballot{Epoch: c.Group.Epoch, Counter: wire.GetClockCounter(client.Environment.Clock) + 1}
	request := &wire.Accept{Allocation: client.Allocation, Ballot: ballot, Decided: decided, Certified: decided.Version}
	page := &wire.FetchHistoryReply{}
	require.NoError(t, client.CallNode(2, &wire.FetchHistory{Allocation: client.Allocation}, page))
	for _, encoded := range page.Batches {
		request.Batches = append(request.Batches, wire.BatchPayload{Encoded: encoded, WithoutFragments: true})
	}
	reply := &wire.AcceptReply{}
	require.NoError(t, client.CallNode(1, request, reply))
	require.Equal(t, wire.StatusNoSpace, reply.Status)
}

func TestKnownBugDeletionNeedsMembersWithSpaceForTheirHistory(t *testing.T) {
	c, client := startCluster(t)
	putFilesWithMetadata(client, 20)
	c.Clock.Advance(time.Second)
	for _, id := range []cluster.NodeID{1, 2, 3} {
		c.Nodes[id].Store.SetSpaceLevel(kv.SpaceExhausted)
	}
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeRenamePrefix, Source: "directory/", Path: "renamed/"}))
	c.Clock.Advance(time.Second)
	c.KillNodes(10)
	var err error
	deletion := client.MakeChange(history.Change{Kind: history.ChangeDelete, Path: "renamed/0"})
	client.Coordinator.Submit(deletion, func(_ history.Result, result error) { err = result })
	c.Clock.Advance(time.Minute)
	require.Error(t, err, "the bug no longer shows: require the deletion, and remove the known issue")
	t.Skip("known bug: a deletion fails with 9 reachable members, of which 3 have no space for an earlier batch")
}
