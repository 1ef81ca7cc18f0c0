package gc_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// fullNode is one of those of fillMembers.
const fullNode = 9

// putLargeRecords stores files whose metadata exceeds the budget of a member at kv.SpaceExhausted.
func (f *fixture) putLargeRecords(prefix string, fileCount int) {
	for index := range fileCount {
		submission := f.client.MakePut(fmt.Sprint(prefix, index), "content")
		submission.Operation.Changes[0].Attributes = []history.Attribute{{Key: "padding", Value: strings.Repeat("x", 12_000)}}
		f.client.RequireApplied(submission)
	}
	f.Clock.Advance(time.Second / 2)
}

func TestDeletionThatFullMembersCannotStoreFreesTheirSpace(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.overwriteFile("overwritten", 2)
	f.putLargeRecords("kept/", 3)
	f.putLargeRecords("deleted/", 3)
	f.fillMembers(kv.SpaceExhausted)
	f.applyChange(history.Change{Kind: history.ChangeDeletePrefix, Path: "deleted/"})
	f.requireFragmentCount(5*time.Minute, 4)
	f.RequireConverged(time.Minute)
	require.Equal(t, 4, f.countKeys(fullNode, kv.SpaceFragment))
	require.Equal(t, 4, f.countKeys(fullNode, kv.SpaceFile))
}

func TestPrunePassesNoFileThatFullMembersLack(t *testing.T) {
	for name, change := range map[string]history.Change{
		"copy":   {Kind: history.ChangeCopy, Source: "source", Path: "deleted/0"},
		"rename": {Kind: history.ChangeRename, Source: "source", Path: "deleted/0"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, time.Minute)
			f.putLargeRecords("deleted/", 3)
			replicatedVersion := f.getState().Head.Version
			f.fillMembers(kv.SpaceExhausted)
			f.applyChange(history.Change{Kind: history.ChangeDeletePrefix, Path: "deleted/"})
			f.client.Put("source", strings.Repeat("x", 120_000))
			f.applyChange(change)
			f.Clock.Advance(5 * time.Minute)
			f.requireEarlierContent("deleted/0", replicatedVersion, "content")
		})
	}
}

func TestFullMemberKeepsItsStateIfALaterPageDoesNotFit(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.putLargeRecords("a-first-page/", 50)
	f.putLargeRecords("deleted/", 3)
	f.fillMembers(kv.SpaceExhausted)
	f.applyChange(history.Change{Kind: history.ChangeDeletePrefix, Path: "deleted/"})
	f.putLargeRecords("second-page/", 3)
	f.requireFragmentCount(3*time.Minute, 53)
	require.NotZero(t, f.RequestCounts[wire.KindFetchStateTransfer])
	require.Equal(t, wire.StatusOK, f.Inspect(fullNode, f.client.Allocation).Status)

	f.fillMembers(kv.SpaceAvailable)
	f.RequireConverged(time.Minute)
}

func TestPassedMemberFreesPrunedFragments(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.client.Put("kept", "content")
	f.putLargeRecords("deleted/", 4)
	staged := f.client.StageBlob([]byte("staged"), cluster.AllSlots)
	content := history.Content{Size: staged.Size, Staged: []history.Blob{staged}}
	f.applyChange(history.Change{Kind: history.ChangePut, Path: "deleted/staged", Content: content})
	f.Clock.Advance(time.Second)
	f.Nodes[fullNode].Store.SetSpaceLevel(kv.SpaceExhausted)
	f.applyChange(history.Change{Kind: history.ChangeDeletePrefix, Path: "deleted/"})
	f.putLargeRecords("later/", 3)
	f.Clock.Advance(50 * time.Second)
	require.Equal(t, 6, f.countKeys(fullNode, kv.SpaceFragment))
	f.requireFragmentCount(5*time.Minute, 4)
	require.Equal(t, 1, f.countKeys(fullNode, kv.SpaceFragment))
	f.client.RequireFragments(fullNode-1, f.client.GetBlob("kept"), []byte("content"))

	f.Nodes[fullNode].Store.SetSpaceLevel(kv.SpaceAvailable)
	f.RequireConverged(time.Minute)
	require.Equal(t, 4, f.countKeys(fullNode, kv.SpaceFragment))
	require.Zero(t, f.countKeys(fullNode, kv.SpaceMissing))
}

func TestOnlyAMemberWithTheSendersHistoryReportsAReleasedBlob(t *testing.T) {
	f := newFixture(t, time.Second)
	f.client.Put("file", "content")
	blob, version := f.client.GetBlob("file"), f.getState().Head.Version
	record, _ := history.LoadRecord(f.Nodes[1].Store, f.client.Allocation, version)
	f.overwriteFile("file", 3*history.RetainedRecords)
	f.requireFragmentCount(time.Minute, 1)
	isReleased := func(version uint64, ballot cluster.Ballot) bool {
		request := &wire.CheckReleased{Allocation: f.client.Allocation, Epoch: 1, Version: version, Ballot: ballot}
		request.Blobs = []cluster.UniqueID{blob.ID}
		reply := new(wire.CheckReleased)
		f.Nodes[fullNode].Call(1, wire.ClassRepair, request, reply, func(err error) { require.NoError(t, err) })
		f.Clock.Advance(time.Second)
		return len(reply.Blobs) > 0
	}
	require.True(t, isReleased(version, record.GetBallot()))
	require.False(t, isReleased(version, cluster.Ballot{Epoch: 1}))
	require.False(t, isReleased(1000, record.GetBallot()))
}

func TestFullMemberBeginsNoStateTransferWhoseDeletionsDoNotFit(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.putLargeRecords("deleted/"+strings.Repeat("n", 4000), 5)
	f.Nodes[fullNode].Store.SetSpaceLevel(kv.SpaceExhausted)
	f.applyChange(history.Change{Kind: history.ChangeDeletePrefix, Path: "deleted/"})
	f.requireFragmentCount(3*time.Minute, 0)
	require.Equal(t, 5, f.countKeys(fullNode, kv.SpaceFile))

	f.applyChange(history.Change{Kind: history.ChangeDeleteAllocation})
	f.Clock.Advance(time.Minute)
	require.Zero(t, f.countKeys(fullNode, kv.SpaceFile)+f.countKeys(fullNode, kv.SpaceFragment))
}

func TestPassedMemberDeletesKeysInSmallWrites(t *testing.T) {
	// The paths take 400 kB. The budget allows for two copies of each byte, so they fit only if they are charged once.
	const fileCount, budget = 100, 300_000
	f := newFixture(t, time.Minute)
	f.putLargeRecords("deleted/"+strings.Repeat("n", 4000), fileCount)
	store := f.Nodes[fullNode].Store
	store.SetSpaceLevel(kv.SpaceExhausted)
	store.SetExhaustedBudget(budget)
	remainingCount, maxDeletedCount := fileCount, 0
	store.SetWriteHook(func() {
		keyCount := f.countKeys(fullNode, kv.SpaceFile)
		remainingCount, maxDeletedCount = keyCount, max(maxDeletedCount, remainingCount-keyCount)
	})
	f.applyChange(history.Change{Kind: history.ChangeDeletePrefix, Path: "deleted/"})
	f.requireFragmentCount(3*time.Minute, 0)
	f.RequireConverged(time.Minute)
	require.NotZero(t, f.RequestCounts[wire.KindFetchStateTransfer])
	require.Zero(t, remainingCount)
	require.Less(t, maxDeletedCount, fileCount/2)
}

func TestFullMemberFreesADeletedAllocationBeforeItStoresItsRecords(t *testing.T) {
	for _, regainsSpace := range []bool{true, false} {
		f := newFixture(t, time.Hour)
		f.client.Put("file", "content")
		f.Clock.Advance(time.Second)
		store := f.Nodes[fullNode].Store
		store.SetSpaceLevel(kv.SpaceExhausted)
		// These records exceed the budget.
		f.putLargeRecords("later/", 4)
		f.applyChange(history.Change{Kind: history.ChangeDeleteAllocation})
		require.True(t, f.Clock.AdvanceUntil(time.Minute, func() bool { return f.countKeys(fullNode, kv.SpaceFragment) == 0 }))
		f.Clock.Advance(10 * time.Second)
		require.LessOrEqual(t, f.countKeys(fullNode, kv.SpaceHistory), 2)

		timeout := time.Minute
		if regainsSpace {
			store.SetSpaceLevel(kv.SpaceAvailable)
			timeout = 5 * time.Second
		}
		f.RequireConverged(timeout)
	}
}
