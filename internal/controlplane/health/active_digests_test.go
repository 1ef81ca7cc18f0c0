package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestDivergenceOfAnActiveAllocationShowsIfVersionsAreEqual(t *testing.T) {
	for version, isDiverged := range map[uint64]bool{7: true, 8: false} {
		evidence, requests := &GroupEvidence{Group: &cluster.Group{}, Up: cluster.AllSlots}, map[cluster.NodeID]*api.ReportRequest{}
		for slot := range evidence.Members {
			evidence.Members[slot] = &api.GroupReport{Digest: 1, Active: api.Versions{1: 7}}
		}
		evidence.Members[3] = &api.GroupReport{Digest: 2, Active: api.Versions{1: version}}
		evidence.requestVerification(requests, 1)
		require.Equal(t, isDiverged, len(requests) == 0, "a second round omits the active allocation from the digests")
		if isDiverged {
			require.Equal(t, cluster.MemberCount-1, evidence.Summarize().Complete.Count())
		}
	}
}
