package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestEqualTailsNeedSixMembersWithOneHistoryAndAllFragments(t *testing.T) {
	for name, modify := range map[string]func(*api.GroupReport){
		"equal":          func(*api.GroupReport) {},
		"other tail":     func(r *api.GroupReport) { r.TailDigest = 2 },
		"other history":  func(r *api.GroupReport) { r.Digest = 2 },
		"missing":        func(r *api.GroupReport) { r.MissingFragments = 1 },
		"no digest":      func(r *api.GroupReport) { r.TailDigest = 0 },
		"volatile":       func(r *api.GroupReport) { r.IsVolatile = true },
		"other epoch":    func(r *api.GroupReport) { r.Epoch = 2 },
		"running upload": func(r *api.GroupReport) { r.IncompleteStaging.Add(5) },
	} {
		step, evidence := newStep()
		require.False(t, evidence.HasEqualTails(), "TailDigest=0 proves nothing")
		for _, report := range evidence.Members {
			report.Tentative, report.TailDigest = 1, 1
		}
		for slot := range cluster.Slot(4) {
			step.stopMember(slot, false)
		}
		modify(evidence.Members[9])
		require.Equal(t, name == "equal", evidence.HasEqualTails(), name)
	}
}

func TestEqualTailsHoldDuringComparisonsAndCatchUps(t *testing.T) {
	step, evidence := newStep()
	for _, report := range evidence.Members {
		report.Tentative, report.TailDigest, report.Lagging, report.Unverified = 1, 1, 1, true
	}
	for slot := range cluster.Slot(4) {
		step.stopMember(slot, false)
	}
	require.True(t, evidence.HasEqualTails())
}
