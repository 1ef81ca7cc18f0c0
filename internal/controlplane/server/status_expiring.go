package server

import (
	"maps"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// excludeExpiringFragments leaves out the fragments of lost earlier versions, which no repair can restore and no current file needs.
// It is only for the status. A change of members still counts them, and so keeps the nodes that may hold others.
func (s *survey) excludeExpiringFragments() {
	for _, evidence := range s.groups {
		for slot, report := range evidence.members {
			if report == nil || len(report.Expiring) == 0 {
				continue
			}
			reduced := *report
			reduced.MissingFragments = max(report.MissingFragments-report.ExpiringFragments, 0)
			reduced.Reached = api.Versions{}
			maps.Copy(reduced.Reached, report.Expiring)
			maps.Copy(reduced.Reached, report.Reached)
			evidence.members[slot] = &reduced
		}
	}
}
