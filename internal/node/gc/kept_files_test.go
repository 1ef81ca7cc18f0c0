package gc_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestManyVersionsOfOnePathAreReleasedBesideALostFile(t *testing.T) {
	f := newFixture(t, time.Hour)
	f.overwriteFile("lost", 2)
	f.loseFile("lost")
	f.overwriteFile("autosave", 1500)
	f.setRetention(time.Second)
	f.requireFragmentCount(45*time.Second, 3)
}

func TestPausedPruningMemberIsReplacedAndReleasesNothingLater(t *testing.T) {
	f := newFixture(t, time.Second)
	f.overwriteFile("lost", 2)
	f.loseFile("lost")
	f.overwriteFile("a", 2)
	checkCount := f.RequestCounts[wire.KindCheckStripes]
	require.True(t, f.Clock.AdvanceUntil(time.Minute, func() bool { return f.RequestCounts[wire.KindCheckStripes] > checkCount }))
	f.Nodes[responsibleNode].Pause()
	f.requireFragmentCount(2*time.Minute, 3)

	version := f.getState().Head.Version
	f.client.Put("a", "new")
	f.loseFile("a")
	f.Clock.Advance(2 * time.Minute)
	f.Nodes[responsibleNode].Resume()
	f.requireFragmentCount(10*time.Minute, 4)
	f.requireEarlierContent("a", version, "content 1")
}

func TestTimeoutOfARestoredFileDoesNotApplyToALaterLoss(t *testing.T) {
	f := newFixture(t, time.Second)
	f.Collection.Timeouts.LostFile = time.Hour
	f.RestartNodes(f.Group.GetNodes()...)
	f.Clock.Advance(time.Minute)
	f.client.Put("a", "old")
	f.client.Put("b", "old")
	version := f.getState().Head.Version
	f.client.Put("a", "new")
	f.loseFile("a")
	f.Clock.Advance(45 * time.Minute)
	f.client.Put("b", "new")
	f.loseFile("b")
	f.Clock.Advance(3 * time.Second)
	f.applyChange(history.Change{Kind: history.ChangeRestore, Path: "a", Version: version})
	f.Clock.Advance(59 * time.Minute)
	f.requireEarlierContent("b", version, "old")
	f.requireFragmentCount(2*time.Minute, 2)
}

func TestFileThatIsLostAgainGetsANewTimeout(t *testing.T) {
	f := newFixture(t, time.Second)
	f.Collection.Timeouts.LostFile = time.Hour
	f.RestartNodes(f.Group.GetNodes()...)
	f.Clock.Advance(time.Minute)
	f.client.Put("a", "old")
	version := f.getState().Head.Version
	f.client.Put("a", "new")
	f.Clock.Advance(10 * time.Millisecond)
	const sixthHolder cluster.NodeID = 6
	blob, store := f.client.GetBlob("a"), f.Nodes[sixthHolder].Store
	slot, _ := f.Group.FindSlot(sixthHolder)
	key := replica.MakeFragmentKey(f.client.Allocation, wire.FragmentAddress{Blob: blob.ID, Slot: slot})
	fragment := bytes.Clone(store.Get(key))
	f.DropRequest = isFragmentFetch
	f.loseFile("a")
	f.Clock.Advance(10 * time.Minute)

	// With six holders the file is not lost, and its earlier version is still kept.
	store.Write([]kv.Mutation{{Key: key, Value: fragment}})
	f.Clock.Advance(45 * time.Minute)
	store.Write([]kv.Mutation{{Key: key}})
	f.Clock.Advance(59 * time.Minute)
	require.EqualValues(t, 1, f.getState().KeptFileCount)
	f.DropRequest = nil
	f.requireEarlierContent("a", version, "old")
	f.Clock.Advance(2 * time.Minute)
	require.Zero(t, f.getState().KeptFileCount)
}
