package nodeserver

import (
	"github.com/picoleta/ostraka/internal/control"
	"github.com/picoleta/ostraka/internal/history"
)

var referenceKindNames = [...]string{
	history.ReferenceCurrent: control.KindCurrentFile, history.ReferencePart: "upload part", history.ReferenceSuperseded: "earlier version",
}

// addRepairReport reads the scrub first, so that the report of a finished pass has all that it found.
func (s *server) addRepairReport(report *control.NodeReport) {
	repairer := s.node.GetRepairer()
	scrub, backlog := repairer.GetScrubStatus(), repairer.GetBacklog()
	report.Scrub = control.ScrubReport{
		IsRunning: scrub.IsRunning, Serial: scrub.Serial,
		ScrubCounts: control.ScrubCounts{CheckedFragments: scrub.CheckedCount, DamagedFragments: scrub.DamagedCount},
	}
	report.Repair = control.RepairReport{
		RepairBacklog: control.RepairBacklog{
			LaggingAllocations: backlog.LaggingCount, JoiningAllocations: backlog.JoiningCount, MissingFragments: backlog.MissingFragmentCount,
		},
		ItemsPerSecond: backlog.ItemRate,
		ThrottleShare:  backlog.Share,
	}
	report.Findings = append(report.Findings, s.listStallFindings()...)
	for _, file := range repairer.GetUnrebuildableFiles() {
		report.UnrebuildableFiles = append(report.UnrebuildableFiles, control.UnrebuildableFile{AllocationID: file.Allocation, Path: file.Path, Kind: referenceKindNames[file.Kind]})
	}
}
