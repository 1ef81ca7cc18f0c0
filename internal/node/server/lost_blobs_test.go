package server

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/node/rebuild"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

func searchAllFiles(reader kv.Reader, request api.LostBlobs) api.NodeReport {
	return findFilesOfLostBlobs(reader, request, history.ScanReferences(reader, request.Owner, nil)).report
}

func TestFilesOfALostDataAllocationAreNamed(t *testing.T) {
	owner, lost, intact := cluster.AllocationID{Group: 1}, cluster.AllocationID{Group: 2}, cluster.AllocationID{Group: 3}
	store := memstore.New(memstore.SyncManual)
	for path, location := range map[string]cluster.AllocationID{"local": {}, "lost": lost, "intact": intact} {
		file := &history.File{Size: 5, Extents: []history.Extent{{Blob: history.Blob{Size: 5, Location: location}, Length: 5}}}
		store.Write([]kv.Mutation{{Key: append(kv.MakeKey(kv.SpaceFile, owner, len(path)), path...), Value: codec.Encode(file)}})
	}
	request := api.LostBlobs{Owner: owner, Locations: []cluster.AllocationID{lost}}
	report := searchAllFiles(store, request)
	require.Equal(t, []api.UnrebuildableFile{{AllocationID: owner, Path: "lost", Kind: api.KindCurrentFile}}, report.UnrebuildableFiles)
	require.Equal(t, []api.AllocationLosses{{Allocation: owner, LossCounts: api.LossCounts{LostFiles: 1}}}, report.Losses)
	require.Empty(t, report.UnusedLocations)
}

func TestOnlyAFileThatCoversALostStripeOfADataAllocationIsNamed(t *testing.T) {
	owner, data, unused := cluster.AllocationID{Group: 1}, cluster.AllocationID{Group: 2}, cluster.AllocationID{Group: 3}
	store, blob := memstore.New(memstore.SyncManual), history.Blob{Size: 1 << 30, Location: data}
	file := &history.File{Size: 5, Extents: []history.Extent{{Blob: blob, Length: 5}}}
	store.Write([]kv.Mutation{{Key: append(kv.MakeKey(kv.SpaceFile, owner, len("rescued")), "rescued"...), Value: codec.Encode(file)}})
	path := history.MakeBlobPath(blob.ID)
	for firstLost, isNamed := range []bool{true, false} {
		request := api.LostBlobs{
			Owner: owner, Paths: []string{path, "unpublished"}, Locations: []cluster.AllocationID{unused},
			Stripes: []api.LostStripes{{Allocation: data, Path: path, First: uint32(firstLost), End: 2}},
		}
		report := searchAllFiles(store, request)
		require.Equal(t, request.Locations, report.UnusedLocations)
		require.Equal(t, isNamed, len(report.UnrebuildableFiles) == 1)
		require.Equal(t, map[bool][]string{false: {path}}[isNamed], report.UncoveredPaths)
	}
}

// slowSearchFixture has an owner with more lost files than a report names. The snapshot of each search takes duration.
type slowSearchFixture struct {
	store    *memstore.Store
	searcher lostBlobSearcher
	gate     callbackGate
	duration time.Duration
}

const (
	searchDuration = time.Minute
	lostFileCount  = rebuild.MaxUnrebuildableFiles + 5
)

var (
	searchedOwner                = cluster.AllocationID{Group: 1}
	lostLocation, unusedLocation = cluster.AllocationID{Group: 2}, cluster.AllocationID{Group: 3}
)

func makeLostFileKey(index int) []byte {
	return fmt.Appendf(kv.MakeKey(kv.SpaceFile, searchedOwner, 0), "%03d", index)
}

func runWithSlowSearch(t *testing.T, test func(*testing.T, *slowSearchFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &slowSearchFixture{store: memstore.New(memstore.SyncManual), duration: searchDuration}
		file := &history.File{Size: 5, Extents: []history.Extent{{Blob: history.Blob{Size: 5, Location: lostLocation}, Length: 5}}}
		for index := range lostFileCount {
			f.store.Write([]kv.Mutation{{Key: makeLostFileKey(index), Value: codec.Encode(file)}})
		}
		test(t, f)
		time.Sleep(searchDuration)
	})
}

// requestReport delays the snapshot of a search that it starts, which is the one that it opens at once.
func (f *slowSearchFixture) requestReport(locations ...cluster.AllocationID) api.NodeReport {
	start := time.Now()
	return f.searcher.findFiles(&f.gate, func() kv.Snapshot {
		snapshot := f.store.NewSnapshot()
		if time.Since(start) == 0 {
			time.Sleep(f.duration)
		}
		return snapshot
	}, []api.LostBlobs{{Owner: searchedOwner, Locations: locations}})
}

func TestSlowSearchAnswersTheNextRequests(t *testing.T) {
	runWithSlowSearch(t, func(t *testing.T, f *slowSearchFixture) {
		requireCounts := func(namedCount, lostCount int) {
			t.Helper()
			start, report := time.Now(), f.requestReport(unusedLocation, lostLocation)
			require.Equal(t, api.LostBlobSearchTimeout, time.Since(start))
			require.Len(t, report.UnrebuildableFiles, namedCount)
			require.Equal(t, lostCount, report.Losses[0].LostFiles)
			require.Equal(t, []cluster.AllocationID{unusedLocation}, report.UnusedLocations)
		}
		f.requestReport(lostLocation, unusedLocation)
		time.Sleep(searchDuration)
		f.store.Write([]kv.Mutation{{Key: makeLostFileKey(lostFileCount - 1)}})
		requireCounts(rebuild.MaxUnrebuildableFiles, lostFileCount)
		time.Sleep(searchDuration)
		f.store.Write([]kv.Mutation{{Key: makeLostFileKey(0)}})
		requireCounts(rebuild.MaxUnrebuildableFiles-1, lostFileCount-1)
		time.Sleep(searchDuration)
		requireCounts(rebuild.MaxUnrebuildableFiles, lostFileCount-2)

		require.Zero(t, f.requestReport(unusedLocation), "a result answers only equal requests")
	})
}

func TestSearchWithinTheTimeoutReplacesThePreviousResult(t *testing.T) {
	runWithSlowSearch(t, func(t *testing.T, f *slowSearchFixture) {
		f.duration = api.LostBlobSearchTimeout - time.Millisecond
		require.Equal(t, lostFileCount, f.requestReport(lostLocation).Losses[0].LostFiles)
		f.store.Write([]kv.Mutation{{Key: makeLostFileKey(lostFileCount), Value: f.store.Get(makeLostFileKey(0))}})
		require.Equal(t, lostFileCount+1, f.requestReport(lostLocation).Losses[0].LostFiles)
	})
}

// Its result would call each location unused.
func TestCanceledSearchHasNoResult(t *testing.T) {
	runWithSlowSearch(t, func(t *testing.T, f *slowSearchFixture) {
		f.requestReport(lostLocation)
		f.requestReport(unusedLocation)
		time.Sleep(searchDuration - 3*api.LostBlobSearchTimeout/2)
		require.Zero(t, f.requestReport(lostLocation))
	})
}

// The request for a data group with five removed members has no blob IDs, which could replace the paths.
func TestKnownBugStatusNamesNoFileOfALostDataAllocationDuringTheFirstSearch(t *testing.T) {
	runWithSlowSearch(t, func(t *testing.T, f *slowSearchFixture) {
		require.Zero(t, f.requestReport(lostLocation), "the bug is fixed: remove the known issue")
	})
}
