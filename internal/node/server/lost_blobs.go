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
		return isFound || slices.Contains(lost.Locations, extent.Blob.Location)
	}
	counts, snapshots := rebuild.LossCounts{}, history.LoadSnapshots(reader, lost.Owner)
	for reference := range history.ScanReferences(reader, lost.Owner, nil) {
		if time.Now().After(deadline) {
			return false
		}
		if !slices.ContainsFunc(reference.RemoteExtents, isLost) {
			continue
		}
		if file := rebuild.DescribeLostFile(lost.Owner, &reference, snapshots); counts.CountFile(file) {
			report.UnrebuildableFiles = append(report.UnrebuildableFiles, convertLostFile(file))
		}
	}
	if counts != (rebuild.LossCounts{}) {
		report.Losses = append(report.Losses, convertLossCounts(lost.Owner, counts))
	}
	return true
}
