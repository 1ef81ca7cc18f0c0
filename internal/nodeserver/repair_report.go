package nodeserver

import "github.com/picoleta/ostraka/internal/control"

func (s *server) makeRepairReport() control.RepairReport {
	backlog := s.node.GetRepairer().GetBacklog()
	return control.RepairReport{
		RepairBacklog: control.RepairBacklog{
			LaggingAllocations: backlog.LaggingCount, JoiningAllocations: backlog.JoiningCount, MissingFragments: backlog.MissingFragmentCount,
		},
		ItemsPerSecond: backlog.ItemRate,
		ThrottleShare:  backlog.Share,
	}
}
