package health

import (
	"context"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// CheckTails asks the members of groups about their tentative batches too.
func (m *Monitor) CheckTails(ctx context.Context, view *state.Topology, groups []*cluster.Group) *Round {
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for _, group := range groups {
		for _, member := range group.Members {
			if view.Nodes[member.Node].Up {
				RequestGroupReport(requests, member.Node, group.ID)
				requests[member.Node].IncludesTails = true
			}
		}
	}
	return m.Reports.CollectReports(ctx, requests)
}

// HasEqualTails reports whether DataCount voting members have one history, tails included, with every fragment.
// So few members cannot decide a tail. But one of them has stored each acknowledged write, so all of them have.
func (e *GroupEvidence) HasEqualTails() bool {
	type digests struct{ committed, tail uint64 }
	counts := map[digests]int{}
	for slot := range (cluster.AllSlots &^ e.FindIncompleteStaging()).All() {
		report := e.Members[slot]
		if report == nil || report.TailDigest == 0 || report.IsVolatile || report.Epoch != e.Group.Epoch || report.MissingFragments > 0 {
			continue
		}
		key := digests{report.Digest, report.TailDigest}
		if counts[key]++; counts[key] >= cluster.DataCount {
			return true
		}
	}
	return false
}
