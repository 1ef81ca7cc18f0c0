package health

import (
	"maps"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// excludeExpiringFragments leaves out the fragments of lost earlier versions, which no repair can restore and no current file needs.
// It is only for the status. A change of members still counts them, and so keeps the nodes that may hold others.
func (s *Check) excludeExpiringFragments() {
	for _, evidence := range s.Groups {
		for slot, report := range evidence.Members {
			if report == nil || len(report.Expiring) == 0 {
				continue
			}
			reduced := *report
			reduced.MissingFragments = max(report.MissingFragments-report.ExpiringFragments, 0)
			reduced.Reached = api.Versions{}
			maps.Copy(reduced.Reached, report.Expiring)
			maps.Copy(reduced.Reached, report.Reached)
			evidence.Members[slot] = &reduced
		}
	}
}
