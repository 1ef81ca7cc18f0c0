package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// Until a member that reaches only followers has asked one for the map, nothing shows that it has space and can look up a key.
func TestKnownBugMembersCutOffFromTheLeaderDoNotCountBeforeARefresh(t *testing.T) {
	s := newStatusScenario(t, 1, cluster.MemberCount, 1)
	s.stopNodes(1, 4)
	s.addGateway(true, 0)
	s.gatewayReports["g0"] = api.GatewayReport{Probes: []api.Probe{{Node: 1}, {Node: 2}, {Node: 3}, {Node: 4}}}
	require.Equal(t, api.HealthUnavailable, s.buildStatus().Health, "the bug is fixed: expect HealthDegraded, and update the README")
	t.Skip("known bug: the status is unavailable for the first seconds of a partition from the leader, although a gateway reaches all members")
}
