package handover_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

const (
	slot        = 3
	predecessor = 4
	successor   = 11
)

var incoming = cluster.SlotHolder{Node: successor, Slot: slot}

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

// startReadyCopy returns a cluster with one file, whose successor is ready for the handover.
func startReadyCopy(t *testing.T) (*nodetest.Cluster, *nodetest.Client) {
	c := nodetest.NewCluster(t, 1)
	client := c.NewClient(c.CreateAllocation())
	client.Put("file", "content")
	c.RequireConverged(time.Second)
	c.StartCopy(incoming)
	c.WaitUntilCopyIsReady()
	return c, client
}

func getReadStatus(t *testing.T, client *nodetest.Client, id cluster.NodeID) wire.Status {
	var reply wire.ReadReply
	request := &wire.Read{Allocation: client.Allocation, Query: history.Query{Kind: history.QueryFile, Path: "file"}}
	require.NoError(t, client.CallNode(id, request, &reply))
	return reply.Status
}

func dropCommits(_ *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
	return request.GetKind() == wire.KindCommit
}

func TestSuccessorVotesWithOnlyFiveOtherMembers(t *testing.T) {
	c, client := startReadyCopy(t)
	c.ChangeGroup((*cluster.Group).BeginHandover)
	require.True(t, c.Clock.AdvanceUntil(time.Second, func() bool { return c.Nodes[predecessor].Node.IsStopped(c.Group) }))
	c.KillNodes(7, 8, 9, 10)
	c.WaitUntilStoppedStateIsSynced()
	c.ChangeGroup((*cluster.Group).CompleteHandover)
	c.KillNodes(predecessor)
	require.Equal(t, "content", c.NewClient(client.Allocation).Get("file"))
}

func TestStopOutlastsRestartsAndOtherEpochsUntilItIsCanceled(t *testing.T) {
	c, client := startReadyCopy(t)
	c.ChangeGroup((*cluster.Group).BeginHandover)
	c.WaitUntilStoppedStateIsSynced()
	c.ReplaceMember(0, 12, memstore.New(memstore.SyncManual))
	c.RestartNodes(predecessor)
	client.Put("file", "written meanwhile")
	c.Clock.Advance(5 * time.Second)
	require.Equal(t, wire.StatusNotMember, getReadStatus(t, client, predecessor))

	c.ChangeGroup((*cluster.Group).CancelCopy)
	c.RequireConverged(time.Second)
	require.Equal(t, wire.StatusOK, getReadStatus(t, client, predecessor))
}

func TestMemberDoesNotStopWhileTheWriteQuorumNeedsIt(t *testing.T) {
	c, client := startReadyCopy(t)
	c.KillNodes(8, 9, 10)
	c.ChangeGroup((*cluster.Group).BeginHandover)
	c.Clock.Advance(time.Second)
	client.Put("file", "written with seven members")
	require.Error(t, c.Nodes[successor].Node.GetCopyProgress(c.Group.ID).Err)
	c.RestartNodes(8)
	c.WaitUntilStoppedStateIsSynced()
}

func TestHandoverWaitsForASalvage(t *testing.T) {
	c, _ := startReadyCopy(t)
	endSalvage := c.Nodes[predecessor].Node.BeginSalvage()
	c.Clock.Advance(3 * time.Second)
	progress := c.Nodes[successor].Node.GetCopyProgress(c.Group.ID)
	require.False(t, progress.IsReady)
	require.ErrorContains(t, progress.Err, "salvaging")
	endSalvage()
	c.WaitUntilCopyIsReady()
}

// A successor that installed the batch without its fragment would commit it, and never know that it lacks one.
func TestTentativeBatchIsNotCopiedWithoutItsFragment(t *testing.T) {
	c, client := startReadyCopy(t)
	c.DropRequest = dropCommits
	client.Put("file", "tentative")
	c.Clock.Advance(10 * time.Millisecond)
	store := c.Nodes[predecessor].Store
	for key := range kv.ScanPrefix(store.NewSnapshot(), []byte{byte(kv.SpaceFragment)}) {
		store.CorruptFragment(key)
	}
	c.ChangeGroup((*cluster.Group).BeginHandover)
	c.Clock.Advance(time.Second)
	require.ErrorContains(t, c.Nodes[successor].Node.GetCopyProgress(c.Group.ID).Err, "lacks a fragment")

	c.DropRequest = nil
	c.ChangeGroup((*cluster.Group).CancelHandover)
	c.Clock.Advance(10 * time.Second)
	c.HandOverSlot()
	client.RequireFragments(slot, client.GetBlob("file"), []byte("tentative"))
}

// A restarted successor repeats its final pass, and the controller completes the handover on its earlier report.
func TestLateCopyDoesNotReplaceAcceptedBatches(t *testing.T) {
	c, client := startReadyCopy(t)
	c.DropRequest = dropCommits
	client.Put("file", "tentative on the predecessor")
	c.ChangeGroup((*cluster.Group).BeginHandover)
	c.WaitUntilStoppedStateIsSynced()
	isFetching := false
	c.DropRequest = func(from *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		if from.ID == successor && request.GetKind() == wire.KindFetchFragments {
			isFetching = true
			c.Nodes[predecessor].Pause()
		}
		return dropCommits(from, to, request)
	}
	c.RestartNodes(successor)
	require.True(t, c.Clock.AdvanceUntil(time.Second, func() bool { return isFetching && c.Nodes[successor].Node.IsReady() }))

	c.ChangeGroup((*cluster.Group).CompleteHandover)
	client.Put("file", "tentative on the successor")
	c.Clock.Advance(10 * time.Millisecond)
	expected := c.Inspect(successor, client.Allocation)
	require.Positive(t, expected.TentativeBatches)
	c.Nodes[predecessor].Resume()
	c.Clock.Advance(10 * time.Millisecond)
	require.Equal(t, expected, c.Inspect(successor, client.Allocation))
}

func TestStopIsShortAndCoversEveryPage(t *testing.T) {
	const allocationCount, stagedCount = 1100, 1100
	c, client := startReadyCopy(t)
	for range allocationCount {
		c.NewClient(c.CreateAllocation()).Put("file", "content")
	}
	var staged []wire.FragmentAddress
	blob := client.Environment.IDs.NewID()
	for stripe := range uint32(stagedCount) {
		address := wire.FragmentAddress{Blob: blob, Stripe: stripe, Slot: slot}
		request := &wire.Stage{Allocation: client.Allocation, Epoch: 1, Address: address}
		request.Fragment = erasure.Encode(blob, stripe, []byte("staged"))[slot]
		var reply wire.StatusReply
		require.NoError(t, client.CallNode(predecessor, request, &reply))
		require.Equal(t, wire.StatusOK, reply.Status)
		staged = append(staged, address)
	}
	c.RequireConverged(3 * time.Second)

	startedAt := c.Clock.GetElapsed()
	c.HandOverSlot()
	require.Less(t, c.Clock.GetElapsed()-startedAt, 10*time.Millisecond)
	require.Equal(t, allocationCount+1, c.GetStatus(successor).AllocationCount)
	c.Nodes[successor].Store.Crash()
	for _, address := range staged {
		_, err := replica.ReadFragment(c.Nodes[successor].Store, client.Allocation, address)
		require.NoError(t, err)
	}
}

func TestLostFileDoesNotDelayAHandover(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	client := c.NewClient(c.CreateAllocation())
	// The predecessor has a fragment of the first file, and none of the second.
	const firstHolders, secondHolders cluster.SlotSet = 0b0001111111, 0b1111110001
	content := bytes.Repeat([]byte("content"), 1000)
	c.DropRequest = func(from *nodetest.Process, _ cluster.NodeID, _ wire.Request) bool { return from.IsNode() }
	first := client.PutStaged("first", content, firstHolders)
	client.PutStaged("second", content, secondHolders)
	c.KillNodes(5, 6)
	c.DropRequest = nil
	c.StartCopy(incoming)
	c.WaitUntilCopyIsReady()
	c.HandOverSlot()
	require.Equal(t, 1, c.GetStatus(successor).MissingFragmentCount)
	client.RequireFragments(slot, first, content)
}

// Nobody is admitted to an allocation that has left the catalog, and its pruned history needs a confirmed snapshot.
func TestDeletedAllocationOutlastsAllOfItsMembers(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	client := c.NewClient(cluster.AllocationID{Group: c.Group.ID, CreationEpoch: 1, Serial: 1})
	for index := range 2 * history.RetainedRecords {
		client.Put(fmt.Sprint(index), "content")
	}
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeDeleteAllocation}))
	c.RequireConverged(5 * time.Second)
	for replaced := range cluster.AllSlots.All() {
		c.ReplaceMember(replaced, 20+cluster.NodeID(replaced), memstore.New(memstore.SyncManual))
		c.RequireConverged(5 * time.Second)
	}
	c.StartCopy(incoming)
	c.WaitUntilCopyIsReady()
	c.HandOverSlot()
	c.RequireConverged(time.Second)
	require.Equal(t, 1, c.GetStatus(successor).AllocationCount)
}
