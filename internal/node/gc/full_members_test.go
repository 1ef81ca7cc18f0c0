package gc_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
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

func (f *fixture) getHorizon() (horizon uint64) {
	f.Nodes[1].Node.WithReplica(f.client.Allocation, func(locked *replica.Replica) { horizon = locked.GetHeader().State.Horizon })
	return horizon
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
			f.client.Put("source", "content")
			f.putLargeRecords("deleted/", 3)
			replicatedVersion := f.getState().Head.Version
			f.fillMembers(kv.SpaceExhausted)
			f.applyChange(history.Change{Kind: history.ChangeDeletePrefix, Path: "deleted/"})
			f.applyChange(change)
			f.Clock.Advance(5 * time.Minute)
			require.LessOrEqual(t, f.getHorizon(), replicatedVersion)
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

func TestKnownBugPassedMemberKeepsPrunedFragments(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.putLargeRecords("deleted/", 4)
	f.Nodes[fullNode].Store.SetSpaceLevel(kv.SpaceExhausted)
	f.applyChange(history.Change{Kind: history.ChangeDeletePrefix, Path: "deleted/"})
	f.putLargeRecords("later/", 3)
	f.requireFragmentCount(5*time.Minute, 3)
	require.Equal(t, 4, f.countKeys(fullNode, kv.SpaceFragment), "the bug no longer shows: remove the known issue")
	t.Skip("known bug: a full member frees no pruned fragment while the metadata of later files does not fit")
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
