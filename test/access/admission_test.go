package access

import (
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/transport/rpc"
	"github.com/picoleta/ostraka/test/harness"
)

func TestJoinTokenAdmitsOnlyItsRole(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 10, time.Hour)
	for role, otherRole := range map[security.Role]security.Role{
		security.RoleNode: security.RoleGateway, security.RoleGateway: security.RoleNode,
	} {
		token, err := os.ReadFile(filepath.Join(filepath.Dir(c.GetManifest().Config), security.GetJoinTokenFileName(otherRole)))
		require.NoError(t, err)
		_, err = api.LoadOrJoin(t.Context(), api.JoinConfig{
			Controllers: c.GetClientConfig().Controllers, DataDirectory: t.TempDir(), Role: role, Name: "extra", JoinToken: security.Secret(token),
		})
		require.ErrorIs(t, err, api.ErrPermission)
		require.ErrorContains(t, err, "needs the "+security.GetJoinTokenFileName(role))
	}
}

func TestRemovedNodeCertificateStopsWorking(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 11, time.Hour)
	contents := harness.FillAllocations(t, c, 1)
	members, nodes := harness.GetMembers(t, c.NewClient().Allocation("project-0")), harness.ListNodesByName(c)
	removed, peer := nodes[members[0]], nodes[members[1]]
	credentials, err := security.LoadCredentials(filepath.Join(c.GetProcess(removed.Name).DataDirectory, api.IdentityFileName))
	require.NoError(t, err)
	newCaller := func() func() error {
		pool := rpc.NewPool(rpc.PoolConfig[cluster.NodeID]{Resolve: func(id cluster.NodeID) (string, *tls.Config, error) {
			return peer.Address, credentials.NewNodeClientConfig(id), nil
		}})
		t.Cleanup(pool.Close)
		return func() error {
			result := make(chan error, 1)
			pool.Call(peer.ID, wire.ClassRepair, &wire.Announce{}, &wire.StatusReply{}, func(err error) { result <- err })
			return <-result
		}
	}
	callOnOpenConnection := newCaller()
	require.NoError(t, callOnOpenConnection())

	c.Kill(removed.Name)
	c.MustRun("nodes", "remove", removed.Name)
	harness.WaitUntilTrue(t, "the open connection is refused", func() bool { return errors.Is(callOnOpenConnection(), wire.ErrPermission) })
	require.ErrorIs(t, newCaller()(), wire.ErrPermission)
	_, err = api.Connect(t.Context(), api.Config{Controllers: c.GetClientConfig().Controllers, Credentials: credentials})
	require.ErrorContains(t, err, "was removed")
	c.WaitHealthy()

	// The name is free for a node with an empty data directory, which gets a new ID.
	c.Wipe(removed.Name)
	c.Start(removed.Name)
	harness.WaitUntilTrue(t, "the name has joined again", func() bool { return harness.ListNodesByName(c)[removed.Name].Up })
	require.NotEqual(t, removed.ID, harness.ListNodesByName(c)[removed.Name].ID)
	c.WaitHealthy()
	contents.RequireReadable(t, c)
}

func TestRemovedGatewayCertificateStopsWorking(t *testing.T) {
	t.Parallel()
	const name = "gateway-0"
	c := clustertest.Start(t, clustertest.Options{Controllers: 1, Gateways: 1, Environment: []string{"OSTRAKA_SHUTDOWN_DELAY=0s"}})
	harness.PutFile(t, harness.CreateAllocation(t, c, "film"), "file", []byte("content"))
	credentials, err := security.LoadCredentials(filepath.Join(c.GetProcess(name).DataDirectory, api.IdentityFileName))
	require.NoError(t, err)
	config := api.Config{Controllers: c.GetClientConfig().Controllers, Credentials: credentials}
	connection, err := api.Connect(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	newReader := func() func() error {
		holder := (*client.Client)(engine.New(engine.Config{Control: connection, Credentials: credentials}))
		t.Cleanup(func() { _ = holder.Close() })
		return func() error {
			_, _, err := holder.Allocation("film").Get(t.Context(), "file")
			return err
		}
	}
	readOnOpenConnections := newReader()
	require.NoError(t, readOnOpenConnections())

	require.Contains(t, c.MustRun("gateways", "list"), name)
	c.MustRun("gateways", "remove", name)
	require.NotContains(t, c.MustRun("gateways", "list"), name)
	_, err = connection.GetKey(t.Context(), c.GetManifest().AccessKey)
	require.ErrorContains(t, err, "was removed")
	harness.WaitUntilTrue(t, "the nodes refuse the certificate", func() bool {
		return errors.Is(readOnOpenConnections(), client.ErrPermission)
	})
	require.ErrorIs(t, newReader()(), client.ErrPermission)
	harness.WaitUntilTrue(t, "the gateway exits", func() bool { return !c.GetProcess(name).IsRunning() })

	c.Wipe(name)
	c.Start(name)
	for _, frontend := range harness.NewFrontends(t, c, "film") {
		require.NoError(t, frontend.Put("after", []byte("content"), false), frontend.Name)
	}
	require.Equal(t, 1, harness.GetClusterStatus(c).GatewaysTotal)
}
