package deployment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestDevUpSkipsRemovedProcesses(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 11, Gateways: 2, Controllers: 1})
	c.Kill("node-10", "gateway-1")
	harness.WaitUntilTrue(t, "node-10 is removed", func() bool { return c.Run("nodes", "remove", "node-10", "--force").ExitCode == 0 })
	c.MustRun("gateways", "remove", "gateway-1")
	result := c.Run("dev", "up", "--detach", "--dir", c.Directory)
	harness.RequireExitCode(t, 0, result)
	require.Contains(t, result.Stderr, "node-10 was removed")
	require.Contains(t, result.Stderr, "gateway-1 was removed")
	harness.PutFile(t, harness.CreateAllocation(t, c, "film"), "file", nil)
}
