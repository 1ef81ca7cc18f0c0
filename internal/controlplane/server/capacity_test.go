package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestCapacityFollowsTheReports(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	config, err := c.joinCluster(security.RoleNode, "grown", t.TempDir())
	require.NoError(t, err)
	node, err := api.ConnectNode(t.Context(), config, api.NodeConfig{
		Address: "grown.invalid:1", FailureDomain: "host", CapacityBytes: 1 << 30, Disk: &memoryDisk{},
	})
	require.NoError(t, err)
	t.Cleanup(node.Client.Close)
	node.StartReporting(func(*api.ReportRequest) api.NodeReport { return api.NodeReport{CapacityBytes: 4 << 30} })
	waitUntil(t, func() bool {
		c.getStatus()
		nodes, err := c.admin.ListNodes(t.Context())
		return err == nil && nodes[0].CapacityBytes == 4<<30
	})
}
