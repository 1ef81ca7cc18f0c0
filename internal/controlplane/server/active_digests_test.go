package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestDivergenceOfAnActiveAllocationShowsIfVersionsAreEqual(t *testing.T) {
	for version, isDiverged := range map[uint64]bool{7: true, 8: false} {
		evidence, requests := &groupEvidence{group: &cluster.Group{}, up: cluster.AllSlots}, map[cluster.NodeID]*api.ReportRequest{}
		for slot := range evidence.members {
			evidence.members[slot] = &api.GroupReport{Digest: 1, Active: api.Versions{1: 7}}
		}
		evidence.members[3] = &api.GroupReport{Digest: 2, Active: api.Versions{1: version}}
		evidence.requestVerification(requests, 1)
		require.Equal(t, isDiverged, len(requests) == 0, "a second round omits the active allocation from the digests")
		if isDiverged {
			require.Equal(t, cluster.MemberCount-1, evidence.summarize().complete.Count())
		}
	}
}
