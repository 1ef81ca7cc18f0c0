package gc_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

const spreadUploadTimeout = 5 * time.Minute

// spreadFixture has a spread allocation with one data allocation, on the same members.
type spreadFixture struct {
	*fixture
	data        *nodetest.Client
	nextCounter uint64
}

func newSpreadFixture(t *testing.T, uploadTimeout time.Duration) *spreadFixture {
	return spreadAllocation(t, newFixture(t, time.Second), uploadTimeout)
}

func spreadAllocation(t *testing.T, base *fixture, uploadTimeout time.Duration) *spreadFixture {
	f := &spreadFixture{fixture: base, nextCounter: 1}
	f.data = f.NewClient(f.CreateAllocation())
	f.Collection = gc.Options{
		Timeouts:           gc.Timeouts{Upload: uploadTimeout},
		RemoveCatalogEntry: func(_ cluster.AllocationID, done func(error)) { f.Clock.AfterFunc(0, func() { done(nil) }) },
		PlanLocations: func(_ history.PlanRequest, done func(history.Plan, error)) {
			f.Clock.AfterFunc(0, func() { done(history.Plan{Locations: []history.Location{{ID: f.data.Allocation, Weight: 1}}}, nil) })
		},
	}
	for _, member := range f.Group.Members {
		f.RestartNodes(member.Node)
	}
	f.RequireConverged(time.Minute)
	f.applyChange(history.Change{Kind: history.ChangeSettings, Settings: history.SettingsUpdate{Placement: new(history.PlacementSpread)}})
	f.Clock.Advance(3 * time.Second)
	require.EqualValues(t, 1, f.getState().Spread.LocationCount)
	return f
}

func (f *spreadFixture) reserveRange() *history.SpreadChange {
	reserved := &history.SpreadChange{Peer: f.data.Allocation, Range: history.BlobRange{First: f.nextCounter, Count: 1}}
	f.nextCounter++
	f.applyChange(history.Change{Kind: history.ChangeReserveRange, Spread: reserved})
	return reserved
}

// makeRemoteContent names the only blob of reserved. The owner's members do not check that it is stored.
func makeRemoteContent(reserved *history.SpreadChange) history.Content {
	blob := history.Blob{ID: cluster.UniqueID{Origin: reserved.Range.First, Sequence: 1}, Size: 5, Location: reserved.Peer}
	return history.Content{Size: blob.Size, Staged: []history.Blob{blob}}
}

func (f *spreadFixture) createUpload() cluster.UniqueID {
	upload := f.client.Environment.IDs.NewID()
	f.applyChange(history.Change{Kind: history.ChangeCreateUpload, Path: "file", Upload: upload})
	return upload
}

func (f *spreadFixture) putPart(upload cluster.UniqueID, reserved *history.SpreadChange) {
	content := makeRemoteContent(reserved)
	f.applyChange(history.Change{Kind: history.ChangePutPart, Path: "file", Upload: upload, PartNumber: 1, Content: content})
}

func TestReleasesKeepUpWithManyWriters(t *testing.T) {
	const writersPerSecond = 20
	f := newSpreadFixture(t, spreadUploadTimeout)
	for index := range 30 * writersPerSecond {
		reserved := f.reserveRange()
		f.applyChange(history.Change{Kind: history.ChangePut, Path: fmt.Sprint(index % 8), Content: makeRemoteContent(reserved)})
		f.applyChange(history.Change{Kind: history.ChangeSealRange, Spread: reserved})
		f.Clock.Advance(time.Second / writersPerSecond)
	}
	require.Less(t, int(f.getState().Spread.QueuedCount), 10*writersPerSecond)
	f.Clock.Advance(time.Minute)
	require.Zero(t, f.getState().Spread.QueuedCount)
}

func TestDataAllocationsAreDeletedWithoutTheResponsibleMember(t *testing.T) {
	f := newSpreadFixture(t, spreadUploadTimeout)
	f.KillNodes(responsibleNode)
	f.applyChange(history.Change{Kind: history.ChangeDeleteAllocation})
	f.Clock.Advance(15 * time.Second)
	require.True(t, f.data.Read(history.Query{Kind: history.QueryState}).Answer.Deleted)
}

func TestLastSaveInARangeGetsTheWholeUploadTimeout(t *testing.T) {
	const uploadTimeout = 5 * time.Second
	f := newSpreadFixture(t, uploadTimeout)
	reserved := f.reserveRange()
	f.Clock.Advance(history.RangeLifetime + uploadTimeout - time.Second)
	f.applyChange(history.Change{Kind: history.ChangePut, Path: "file", Content: makeRemoteContent(reserved)})
	f.Clock.Advance(3 * time.Second)
	require.Zero(t, f.getState().Spread.OpenRangeCount)
}

func TestUploadExpiryWaitsForARunningSpreadPart(t *testing.T) {
	f := newSpreadFixture(t, spreadUploadTimeout)
	upload := f.createUpload()
	f.Clock.Advance(spreadUploadTimeout - time.Second)
	reserved := f.reserveRange()
	f.Clock.Advance(spreadUploadTimeout - time.Second)
	f.putPart(upload, reserved)
}

func TestUploadExpiresBesideOtherWritersRanges(t *testing.T) {
	for name, isSealed := range map[string]bool{"running writers": true, "crashed writers": false} {
		t.Run(name, func(t *testing.T) {
			f := newSpreadFixture(t, spreadUploadTimeout)
			f.createUpload()
			duration := spreadUploadTimeout + 4*time.Minute
			if !isSealed {
				duration += spreadUploadTimeout
			}
			previous := f.reserveRange()
			for range duration / history.RangeLifetime {
				f.Clock.Advance(history.RangeLifetime)
				next := f.reserveRange()
				if isSealed {
					f.applyChange(history.Change{Kind: history.ChangeSealRange, Spread: previous})
				}
				previous = next
			}
			require.Zero(t, f.getState().UploadCount)
		})
	}
}

func TestFullGroupTakesSavesWhoseContentIsSpread(t *testing.T) {
	f := newSpreadFixture(t, spreadUploadTimeout)
	for _, node := range f.Nodes {
		node.Store.SetSpaceLevel(kv.SpaceLow)
	}
	// The replies to this write report the level.
	f.applyChange(history.Change{Kind: history.ChangeSettings, Settings: history.SettingsUpdate{Retention: new(time.Hour)}})
	f.applyChange(history.Change{Kind: history.ChangePut, Path: "spread", Content: makeRemoteContent(f.reserveRange())})
	upload := f.createUpload()
	f.putPart(upload, f.reserveRange())
	parts := []history.CompletedPart{{Number: 1}}
	f.applyChange(history.Change{Kind: history.ChangeCompleteUpload, Path: "file", Upload: upload, Parts: parts})

	var refusal error
	f.client.Coordinator.Submit(f.client.MakePut("small", "content"), func(_ history.Result, err error) { refusal = err })
	f.Clock.Advance(5 * time.Second)
	require.ErrorContains(t, refusal, "full disks")

	reserved := f.reserveRange()
	for _, node := range f.Nodes {
		node.Store.SetSpaceLevel(kv.SpaceReserved)
	}
	f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "spread"})
	put := f.client.MakeChange(history.Change{Kind: history.ChangePut, Path: "late", Content: makeRemoteContent(reserved)})
	f.client.Coordinator.Submit(put, func(_ history.Result, err error) { refusal = err })
	f.Clock.Advance(5 * time.Second)
	require.ErrorContains(t, refusal, "full disks", "the last reserve is for deletions")
}

// putSpreadFile stores the content in the data allocation, on slots.
func (f *spreadFixture) putSpreadFile(path string, slots cluster.SlotSet) {
	writer := f.NewClient(f.data.Allocation)
	blob := writer.StageBlob([]byte("content"), slots)
	reserved := &history.SpreadChange{Peer: f.data.Allocation, Range: history.BlobRange{First: blob.ID.Origin, Count: 1}}
	f.applyChange(history.Change{Kind: history.ChangeReserveRange, Spread: reserved})
	store := writer.MakeChange(history.Change{
		Kind: history.ChangeStoreBlobs, Spread: &history.SpreadChange{Peer: f.client.Allocation},
		Content: history.Content{Size: blob.Size, Staged: []history.Blob{blob}},
	})
	store.ConfirmedEpoch = f.Group.Epoch
	writer.RequireApplied(store)
	blob.Location = f.data.Allocation
	f.applyChange(history.Change{Kind: history.ChangePut, Path: path, Content: history.Content{Size: blob.Size, Staged: []history.Blob{blob}}})
}

func TestFullMembersOfADataGroupRebuildWhatAPruneAwaits(t *testing.T) {
	f := newSpreadFixture(t, spreadUploadTimeout)
	f.putSpreadFile("file", cluster.AllSlots)
	f.fillMembers(kv.SpaceReserved)
	var slotsWithSpace cluster.SlotSet
	for slot, member := range f.Group.Members {
		if f.Nodes[member.Node].Store.GetSpaceLevel() == kv.SpaceAvailable {
			slotsWithSpace.Add(cluster.Slot(slot))
		}
	}
	f.putSpreadFile("file", slotsWithSpace)
	f.requireFragmentCount(2*time.Minute, 1)
	require.Equal(t, 1, f.countKeys(fullNode, kv.SpaceFragment))
}

func TestKnownBugCrashedWritersDelayTheExpiryOfAnUpload(t *testing.T) {
	f := newSpreadFixture(t, spreadUploadTimeout)
	f.createUpload()
	// This upload misses the period that the first one has begun.
	f.Clock.Advance(time.Minute)
	f.createUpload()
	for range (2*spreadUploadTimeout + 2*time.Minute) / history.RangeLifetime {
		f.reserveRange()
		f.Clock.Advance(history.RangeLifetime)
	}
	require.NotZero(t, f.getState().UploadCount, "the bug is fixed: remove the known issue")
}
