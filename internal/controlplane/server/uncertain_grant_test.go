package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// The end of a verification changes no key, and so invalidates none.
func TestAuthorizationRenewsAKeyThatMayLackGrants(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes, key := c.startNodes(cluster.DataCount+cluster.WriteQuorum), c.createKeyForAllocations("film")
	film, err := c.admin.ResolveAllocation(t.Context(), "film")
	require.NoError(t, err)
	c.restartControllersWithout(nodes[cluster.DataCount:])
	peer := security.Peer{Role: security.RoleAccessKey, Name: key.ID, PublicKey: [32]byte(key.DerivePublicKey())}
	authorize := func() bool { return c.admin.AuthorizePeer(t.Context(), peer, film.ID, api.AccessRead) == nil }
	waitUntil(t, authorize)
	require.True(t, c.admin.GetCachedRights(peer, film.ID).MayLackHistory)

	c.restartNodes(nodes[cluster.DataCount:]...)()
	waitUntil(t, func() bool { return authorize() && !c.admin.GetCachedRights(peer, film.ID).MayLackHistory })
}
