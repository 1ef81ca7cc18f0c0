package status

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestOutdatedProbeOfAGatewayDoesNotMakeTheStatusUnavailable(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	harness.PutFile(t, harness.CreateAllocation(t, c, "film"), "scene", []byte("content"))
	c.WaitHealthy()
	c.Kill("node-0", "node-1", "node-2", "node-3")
	stopNode := startNodeProcess(t, c, "node-3", "--advertise", fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1)))
	harness.WaitUntilTrue(t, "the gateway's heartbeat has the failed probe", func() bool {
		status := harness.GetClusterStatus(c)
		return status.Health == client.HealthUnavailable && strings.Contains(fmt.Sprint(status.Causes), "runs, but gateway gateway-0")
	})

	stopNode()
	startNodeProcess(t, c, "node-3")
	var status client.Status
	harness.WaitUntilTrue(t, "the node has verified its replicas, and its peers reach it", func() bool {
		status = harness.GetClusterStatus(c)
		return status.NodesUp == 7 && len(harness.ListSubjects(&status, "repair_pending"))+len(harness.ListSubjects(&status,
			"too_few_nodes")) == 0
	})
	require.Equal(t, client.HealthDegraded, status.Health, "%v", status.Causes)
}
