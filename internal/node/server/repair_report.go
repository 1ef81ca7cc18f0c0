package server

import (
	"github.com/picoleta/ostraka/internal/controlplane/api"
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
		report.Losses = append(report.Losses, api.AllocationLosses{
			Allocation: allocation, LossCounts: api.LossCounts{LostFiles: counts.NeededCount, LostEarlierVersions: counts.EarlierVersionCount},
		})
	}
	for _, file := range repairer.GetUnrebuildableFiles() {
		report.UnrebuildableFiles = append(report.UnrebuildableFiles, api.UnrebuildableFile{
			AllocationID: file.Allocation, Path: file.Path, Kind: referenceKindNames[file.Kind],
		})
	}
}
