package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestOutdatedProbeOfAGatewayDoesNotMakeTheStatusUnavailable(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	putFile(t, createAllocation(t, c, "film"), "scene", []byte("content"))
	c.WaitHealthy()
	c.Kill("node-0", "node-1", "node-2", "node-3")
	stopNode := startNodeProcess(t, c, "node-3", "--advertise", fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1)))
	waitUntilTrue(t, "the gateway's heartbeat has the failed probe", func() bool {
		status := getClusterStatus(c)
		return status.Health == client.HealthUnavailable && strings.Contains(fmt.Sprint(status.Causes), "runs, but gateway gateway-0")
	})

	stopNode()
	startNodeProcess(t, c, "node-3")
	var status client.Status
	waitUntilTrue(t, "the node has verified its replicas, and its peers reach it", func() bool {
		status = getClusterStatus(c)
		return status.NodesUp == 7 && len(listSubjects(&status, "repair_pending"))+len(listSubjects(&status, "too_few_nodes")) == 0
	})
	require.Equal(t, client.HealthDegraded, status.Health, "%v", status.Causes)
}
