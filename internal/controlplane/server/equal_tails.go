package server

import (
	"context"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// surveyTails asks the members of groups about their tentative batches too.
func (c *controller) surveyTails(ctx context.Context, view *topology, groups []*cluster.Group) *round {
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for _, group := range groups {
		for _, member := range group.Members {
			if view.nodes[member.Node].Up {
				requestGroupReport(requests, member.Node, group.ID)
				requests[member.Node].IncludesTails = true
			}
		}
	}
	return c.reports.collectReports(ctx, requests)
}

// hasEqualTails reports whether DataCount voting members have one history, tails included, with every fragment.
// So few members cannot decide a tail. But one of them has stored each acknowledged write, so all of them have.
func (e *groupEvidence) hasEqualTails() bool {
	type digests struct{ committed, tail uint64 }
	counts := map[digests]int{}
	for slot := range (cluster.AllSlots &^ e.findIncompleteStaging()).All() {
		report := e.members[slot]
		if report == nil || report.TailDigest == 0 || report.IsVolatile || report.Epoch != e.group.Epoch || report.MissingFragments > 0 {
			continue
		}
		key := digests{report.Digest, report.TailDigest}
		if counts[key]++; counts[key] >= cluster.DataCount {
			return true
		}
	}
	return false
}
