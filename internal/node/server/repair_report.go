package server

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/node/rebuild"
	"github.com/picoleta/ostraka/internal/replication/history"
)

var referenceKindNames = [...]string{
	history.ReferenceCurrent: api.KindCurrentFile, history.ReferencePart: "upload part", history.ReferenceSuperseded: api.KindEarlierVersion,
}

// addRepairReport reads the scrub first, so that the report of a finished pass has all that it found.
func (s *server) addRepairReport(report *api.NodeReport) {
	repairer := s.node.GetRepairer()
	scrub, backlog := repairer.GetScrubStatus(), repairer.GetBacklog()
	report.Scrub = api.ScrubReport{
		IsRunning: scrub.IsRunning, Serial: scrub.Serial,
		ScrubCounts: api.ScrubCounts{
			CheckedFragments: scrub.CheckedCount, DamagedFragments: scrub.DamagedCount, UnreplacedFragments: backlog.StalledFragmentCount,
		},
	}
	report.Repair = api.RepairReport{
		RepairBacklog: api.RepairBacklog{
			LaggingAllocations: backlog.LaggingCount, JoiningAllocations: backlog.JoiningCount, MissingFragments: backlog.MissingFragmentCount,
			UnverifiedGroups: backlog.UnverifiedGroupCount,
		},
		ItemsPerSecond: backlog.ItemRate,
		ThrottleShare:  backlog.Share,
	}
	report.Findings = append(report.Findings, s.listStallFindings()...)
	for allocation, counts := range repairer.CountLosses() {
		report.Losses = append(report.Losses, convertLossCounts(allocation, counts))
	}
	for _, lost := range repairer.ListStripeLosses() {
		report.LostStripes = append(report.LostStripes, convertStripeLoss(lost))
	}
	for _, file := range repairer.GetUnrebuildableFiles() {
		report.UnrebuildableFiles = append(report.UnrebuildableFiles, convertLostFile(file))
	}
}

func convertLossCounts(allocation cluster.AllocationID, counts rebuild.LossCounts) api.AllocationLosses {
	return api.AllocationLosses{
		Allocation: allocation, LossCounts: api.LossCounts{LostFiles: counts.NeededCount, LostEarlierVersions: counts.EarlierVersionCount},
	}
}

func convertLostFile(file rebuild.UnrebuildableFile) api.UnrebuildableFile {
	kind := referenceKindNames[file.Kind]
	if file.Snapshot != "" {
		kind = api.KindSnapshotFile
	}
	return api.UnrebuildableFile{AllocationID: file.Allocation, Path: file.Path, Kind: kind, Snapshot: file.Snapshot}
}
