package server

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// loseClusterVersion stops all nodes at wire.MaxVersion, and empties the controller.
// confirm sends the request that precedes the opening of the first node's store, as format4Build.
func (c *testCluster) loseClusterVersion(t *testing.T) (others []*testNode, confirm func() api.ErrorCode) {
	nodes := c.startNodes(cluster.MemberCount)
	waitUntil(t, func() bool { return c.getStatus().ClusterVersion == wire.MaxVersion })
	c.wipeControllersWithout(nodes)
	credentials, err := security.LoadCredentials(filepath.Join(nodes[0].directory, api.IdentityFileName))
	require.NoError(t, err)
	url := "https://" + c.addresses[0] + api.PathPrefix + api.ConfirmCertificateEndpoint.Path
	return nodes[1:], func() api.ErrorCode {
		return callAsBuild(t, format4Build, credentials.NewControllerClientConfig(), http.MethodPost, url, api.Empty{}).Code
	}
}

func TestEarlierReleaseWaitsForALostClusterVersion(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	others, confirm := c.loseClusterVersion(t)
	require.Equal(t, api.ErrUnavailable, confirm())
	c.restartNodes(others...)()
	waitUntil(t, func() bool { return confirm() == api.ErrIncompatible })
}

// The same admission lets a cluster start whose nodes all have the earlier release.
func TestKnownBugEarlierReleaseOpensItsStoreBeforeAnyNodeHasCalled(t *testing.T) {
	t.Parallel()
	_, confirm := startCluster(t, 1).loseClusterVersion(t)
	waitUntil(t, func() bool { return confirm() == "" })
	t.Skip("known bug: controllers that have lost the cluster version admit a node of an earlier release until a node shows it")
}
