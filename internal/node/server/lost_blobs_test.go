package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

func TestFilesOfALostDataAllocationAreNamed(t *testing.T) {
	owner, lost, intact := cluster.AllocationID{Group: 1}, cluster.AllocationID{Group: 2}, cluster.AllocationID{Group: 3}
	store := memstore.New(memstore.SyncManual)
	for path, location := range map[string]cluster.AllocationID{"local": {}, "lost": lost, "intact": intact} {
		file := &history.File{Size: 5, Extents: []history.Extent{{Blob: history.Blob{Size: 5, Location: location}, Length: 5}}}
		store.Write([]kv.Mutation{{Key: append(kv.MakeKey(kv.SpaceFile, owner, len(path)), path...), Value: codec.Encode(file)}})
	}
	var report api.NodeReport
	request := api.LostBlobs{Owner: owner, Locations: []cluster.AllocationID{lost}}
	require.True(t, addFilesOfLostBlobs(&report, store, request, time.Now().Add(time.Hour)))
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
		var report api.NodeReport
		request := api.LostBlobs{
			Owner: owner, Paths: []string{path, "unpublished"}, Locations: []cluster.AllocationID{unused},
			Stripes: []api.LostStripes{{Allocation: data, Path: path, First: uint32(firstLost), End: 2}},
		}
		require.True(t, addFilesOfLostBlobs(&report, store, request, time.Now().Add(time.Hour)))
		require.Equal(t, request.Locations, report.UnusedLocations)
		require.Equal(t, isNamed, len(report.UnrebuildableFiles) == 1)
		require.Equal(t, map[bool][]string{false: {path}}[isNamed], report.UncoveredPaths)
	}
}

// The request for a data group with five removed members has no blob IDs, which could replace the paths.
func TestKnownBugTimedOutSearchNamesNoFileOfALostDataAllocation(t *testing.T) {
	owner, lost := cluster.AllocationID{Group: 1}, cluster.AllocationID{Group: 2}
	store := memstore.New(memstore.SyncManual)
	file := &history.File{Size: 5, Extents: []history.Extent{{Blob: history.Blob{Size: 5, Location: lost}, Length: 5}}}
	store.Write([]kv.Mutation{{Key: append(kv.MakeKey(kv.SpaceFile, owner, len("lost")), "lost"...), Value: codec.Encode(file)}})
	var report api.NodeReport
	request := api.LostBlobs{Owner: owner, Locations: []cluster.AllocationID{lost}}
	require.False(t, addFilesOfLostBlobs(&report, store, request, time.Now().Add(-time.Second)))
	require.Zero(t, report, "the bug is fixed: remove the known issue")
}
