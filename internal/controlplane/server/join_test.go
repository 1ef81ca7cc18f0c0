package server

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestRunningProcessKeepsItsName(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startNodes(1)
	c.startGateway()
	for role, name := range map[security.Role]string{security.RoleNode: "node-0", security.RoleGateway: "gateway-0"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			// The first warning is that of a refusal, which LoadOrJoin would repeat.
			_, err := api.LoadOrJoin(ctx, api.JoinConfig{
				Controllers: c.addresses, DataDirectory: t.TempDir(), Role: role, Name: name, JoinToken: c.secrets.GetJoinToken(role).Encode(),
				Logger: slog.New(slog.NewTextHandler(cancelingWriter(cancel), nil)),
			})
			require.ErrorIs(t, err, context.Canceled)
		})
	}
}

func TestOnlyTheLatestCertificateOfANameIsValid(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	// No group connects the two nodes, and the gateway starts after the replacement.
	nodes, film := c.startNodes(2), api.Allocation{}.ID
	node, observer := nodes[0], nodes[1]
	first, err := c.joinCluster(security.RoleNode, node.name, node.directory)
	require.NoError(t, err)
	node.Close()
	requireReplaced := func(config api.Config) {
		require.ErrorIs(t, getError(api.Connect(t.Context(), config)), api.ErrCertificateReplaced)
		waitUntil(t, func() bool { return !observer.HasCachedGrant(config.Credentials.Self, film, api.AccessRead) })
	}

	second, err := c.joinCluster(security.RoleNode, node.name, t.TempDir())
	require.NoError(t, err)
	require.Equal(t, first.Credentials.Self.ID, second.Credentials.Self.ID)
	requireReplaced(first)
	require.True(t, observer.HasCachedGrant(second.Credentials.Self, film, api.AccessRead))

	require.NoError(t, c.startNode(t.Context(), node))
	require.False(t, node.LostState)
	requireReplaced(second)
	gateway := c.startGateway()
	require.True(t, gateway.IsRemoved(first.Credentials.Self) && gateway.IsRemoved(second.Credentials.Self))
}
