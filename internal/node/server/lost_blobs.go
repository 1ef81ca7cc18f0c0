package server

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/node/rebuild"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// lostBlobScanTimeout ends a scan whose result the status would no longer await.
const lostBlobScanTimeout = 2 * time.Second

// findFilesOfLostBlobs answers ReportRequest.LostBlobs. The report is empty after a timeout.
func (s *server) findFilesOfLostBlobs(requests []api.LostBlobs) (report api.NodeReport) {
	s.gate.run(func() {
		snapshot, deadline := s.disk.store.NewSnapshot(), time.Now().Add(lostBlobScanTimeout)
		defer snapshot.Close()
		for _, lost := range requests {
			if isComplete := addFilesOfLostBlobs(&report, snapshot, lost, deadline); !isComplete {
				report = api.NodeReport{}
				return
			}
		}
	})
	return report
}

func addFilesOfLostBlobs(report *api.NodeReport, reader kv.Reader, lost api.LostBlobs, deadline time.Time) (isComplete bool) {
	slices.Sort(lost.Paths)
	isLost := func(extent history.Extent) bool {
		_, isFound := slices.BinarySearch(lost.Paths, history.MakeBlobPath(extent.Blob.ID))
		return isFound
	}
	losses := api.AllocationLosses{Allocation: lost.Owner}
	for reference := range history.ScanReferences(reader, lost.Owner, nil) {
		switch {
		case time.Now().After(deadline):
			return false
		case !slices.ContainsFunc(reference.RemoteExtents, isLost):
			continue
		case reference.Kind == history.ReferenceSuperseded:
			losses.LostEarlierVersions++
		default:
			losses.LostFiles++
		}
		if losses.LostFiles+losses.LostEarlierVersions <= rebuild.MaxUnrebuildableFiles {
			file := api.UnrebuildableFile{AllocationID: lost.Owner, Path: reference.GetPath(), Kind: referenceKindNames[reference.Kind]}
			report.UnrebuildableFiles = append(report.UnrebuildableFiles, file)
		}
	}
	if losses.LossCounts != (api.LossCounts{}) {
		report.Losses = append(report.Losses, losses)
	}
	return true
}
