package server

import (
	"bytes"
	"iter"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/node/rebuild"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// findFilesOfLostBlobs searches references, which reader has. lost.Paths must be sorted.
func findFilesOfLostBlobs(reader kv.Reader, lost api.LostBlobs, references iter.Seq[history.Reference]) (result ownerResult) {
	report := &result.report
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
	for reference := range references {
		hasLostExtent := false
		for _, extent := range reference.RemoteExtents {
			hasLostExtent = isLost(extent) || hasLostExtent
		}
		if !hasLostExtent {
			continue
		}
		if file := rebuild.DescribeLostFile(lost.Owner, &reference, snapshots); counts.CountFile(file) {
			report.UnrebuildableFiles = append(report.UnrebuildableFiles, convertLostFile(file))
			result.namedKeys = append(result.namedKeys, bytes.Clone(reference.Key))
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
	return result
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
