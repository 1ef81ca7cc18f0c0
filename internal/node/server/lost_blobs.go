package server

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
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
	stripes, isCovered, isUsed := map[string][]api.LostStripes{}, map[string]bool{}, map[cluster.AllocationID]bool{}
	for _, lostRange := range lost.Stripes {
		stripes[lostRange.Path] = append(stripes[lostRange.Path], lostRange)
	}
	// isLost also records the extent in isCovered and isUsed.
	isLost := func(extent history.Extent) bool {
		if slices.Contains(lost.Locations, extent.Blob.Location) {
			isUsed[extent.Blob.Location] = true
			return true
		}
		path := history.MakeBlobPath(extent.Blob.ID)
		if _, isFound := slices.BinarySearch(lost.Paths, path); !isFound {
			return false
		}
		first, end := extent.GetStripeRange()
		hasOverlap := stripes[path] == nil ||
			slices.ContainsFunc(stripes[path], func(l api.LostStripes) bool { return l.First < end && first < l.End })
		isCovered[path] = isCovered[path] || hasOverlap
		return hasOverlap
	}
	counts, snapshots := rebuild.LossCounts{}, history.LoadSnapshots(reader, lost.Owner)
	for reference := range history.ScanReferences(reader, lost.Owner, nil) {
		if time.Now().After(deadline) {
			return false
		}
		hasLostExtent := false
		for _, extent := range reference.RemoteExtents {
			hasLostExtent = isLost(extent) || hasLostExtent
		}
		if !hasLostExtent {
			continue
		}
		if file := rebuild.DescribeLostFile(lost.Owner, &reference, snapshots); counts.CountFile(file) {
			report.UnrebuildableFiles = append(report.UnrebuildableFiles, convertLostFile(file))
		}
	}
	if counts != (rebuild.LossCounts{}) {
		report.Losses = append(report.Losses, convertLossCounts(lost.Owner, counts))
	}
	// A blob without any reference may have yet to be published.
	for path, hasOverlap := range isCovered {
		if !hasOverlap {
			report.UncoveredPaths = append(report.UncoveredPaths, path)
		}
	}
	for _, location := range lost.Locations {
		if !isUsed[location] {
			report.UnusedLocations = append(report.UnusedLocations, location)
		}
	}
	return true
}

func convertStripeLoss(lost rebuild.StripeLoss) api.LostStripes {
	return api.LostStripes{Allocation: lost.Allocation, Path: history.MakeBlobPath(lost.Blob), First: lost.First, End: lost.End}
}

// dismissStripes answers ReportRequest.DismissedStripes, which has ranges that this node has reported.
func (s *server) dismissStripes(dismissed []api.LostStripes) {
	s.gate.run(func() {
		repairer := s.node.GetRepairer()
		repairer.DismissStripeLosses(slices.DeleteFunc(repairer.ListStripeLosses(), func(lost rebuild.StripeLoss) bool {
			return !slices.Contains(dismissed, convertStripeLoss(lost))
		}))
	})
}
