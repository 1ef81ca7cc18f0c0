package gc_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

func (f *fixture) requireEarlierContent(path string, version uint64, expected string) {
	f.t.Helper()
	result := f.client.Read(history.Query{Kind: history.QueryFile, Path: path, AtVersion: true, Version: version})
	require.Equal(f.t, history.StatusOK, result.Answer.Status)
	require.Equal(f.t, expected, string(result.Data))
}

func TestPruneProceedsWithEightMembers(t *testing.T) {
	f := newFixture(t, time.Second)
	f.client.Put("a", "old")
	f.KillNodes(responsibleNode, responsibleNode+1)
	f.client.Put("a", "new")
	f.requireFragmentCount(20*time.Second, 1)
}

func TestEarlierVersionIsKeptUntilItsSuccessorHasEightFragments(t *testing.T) {
	f := newFixture(t, time.Second)
	f.client.Put("a", "old")
	f.client.Put("deleted", "content")
	version := f.getState().Head.Version
	f.KillNodes(8, 9, 10)
	f.client.Put("a", "new")
	f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "deleted"})
	f.requireFragmentCount(time.Minute, 2)
	require.Greater(t, f.getState().Horizon, version)
	f.requireEarlierContent("a", version, "old")

	f.DropRequest = isFragmentFetch
	f.RestartNodes(8, responsibleNode)
	f.requireFragmentCount(100*time.Minute, 2)
	f.DropRequest = nil
	f.requireFragmentCount(5*time.Minute, 1)
	require.Zero(t, f.getState().KeptFileCount)
}

func TestKeptFileRestoresALostOne(t *testing.T) {
	f := newFixture(t, time.Second)
	f.client.Put("lost", "old")
	version := f.getState().Head.Version
	f.client.Put("lost", "new")
	f.loseFile("lost")
	const pathCount = 300
	for index := range pathCount {
		f.overwriteFile(fmt.Sprint("other/", index), 2)
	}
	f.requireFragmentCount(time.Minute, 2+pathCount)
	f.applyChange(history.Change{Kind: history.ChangeRestore, Path: "lost", Version: version})
	f.requireFragmentCount(time.Minute, 1+pathCount)
	require.Equal(t, "old", f.client.Get("lost"))
}

func TestAbsentMemberNeedsNoStateTransfer(t *testing.T) {
	f := newFixture(t, 0)
	f.client.Put("a", "old")
	f.KillNodes(10)
	f.overwriteFile("a", 4*history.RetainedRecords)
	f.requireFragmentCount(time.Minute, 1)
	version := f.getState().Head.Version
	f.Clock.Advance(time.Hour)
	require.Equal(t, version, f.getState().Head.Version, "the retained records cause no further prune")

	f.RestartNodes(10)
	f.Clock.Advance(2 * time.Minute)
	f.RequireConverged(time.Minute)
	require.Zero(t, f.RequestCounts[wire.KindFetchStateTransfer])
	require.Equal(t, 1, f.countKeys(10, kv.SpaceFragment))
	require.LessOrEqual(t, f.countKeys(1, kv.SpaceHistory), 2*history.RetainedRecords)
}

func TestVersionAgesSurviveTheReplacementOfThePruningMember(t *testing.T) {
	f := newFixture(t, time.Hour)
	f.overwriteFile("file", 2)
	f.requireFragmentCount(50*time.Minute, 2)
	f.ReplaceMember(responsibleNode-1, 11, memstore.New(memstore.SyncManual))
	f.requireFragmentCount(9*time.Minute, 2)
	f.requireFragmentCount(22*time.Minute, 1)
}

func TestFullMembersKeepADeletedFileForItsRetention(t *testing.T) {
	f := newFixture(t, time.Hour)
	f.client.Put("file", "content")
	f.RequireConverged(time.Minute)
	for _, member := range f.Nodes {
		member.Store.SetSpaceLevel(kv.SpaceReserved)
	}
	f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "file"})
	f.requireFragmentCount(55*time.Minute, 1)
	require.Equal(t, wire.StatusNoSpace, f.stageFragment(f.client.Environment.IDs.NewBlobID(), 0))
	f.setRetention(time.Second)
	f.requireFragmentCount(time.Minute, 0)
}
