package server

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func TestUserKeySeesOnlyItsAllocations(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startNodes(10)
	own := c.createAllocation("own")
	c.createAllocation("other")
	key := c.createKey(api.KeyOptions{Grants: map[string]api.Access{"own": api.AccessWrite}})
	user, ctx := c.connectKey(key, c.addresses...), t.Context()

	require.Equal(t, []string{"own"}, listNames(t, user, api.AllocationQuery{VisibleTo: c.secrets.AdminKey.ID}))
	require.Equal(t, []string{"own"}, listNames(t, c.startGateway(), api.AllocationQuery{VisibleTo: key.ID}))
	_, err := user.ResolveAllocation(ctx, "own")
	require.NoError(t, err)

	config := c.newKeyConfig(key, c.addresses...)
	for name, err := range map[string]error{
		"resolve other":    getError(user.ResolveAllocation(ctx, "other")),
		"resolve absent":   getError(user.ResolveAllocation(ctx, "absent")),
		"create":           getError(user.CreateAllocation(ctx, "new")),
		"delete":           user.DeleteAllocation(ctx, own),
		"create key":       getError(user.CreateKey(ctx, api.KeyOptions{}, nil)),
		"get other key":    getError(user.GetKey(ctx, c.secrets.AdminKey.ID)),
		"update grants":    getError(user.UpdateKey(ctx, api.GrantUpdate{KeyID: key.ID, Grants: nil})),
		"revoke":           user.RevokeKey(ctx, key.ID),
		"status":           getError(user.GetStatus(ctx)),
		"register gateway": getError(api.ConnectGateway(ctx, config, "gateway.invalid:1")),
		"register node":    getError(api.ConnectNode(ctx, config, api.NodeConfig{Disk: &memoryDisk{}})),
	} {
		require.ErrorIs(t, err, api.ErrPermission, name)
	}
}

func getError[Result any](_ Result, err error) error { return err }

func TestOnlyGatewaysReceiveSecrets(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node, key := c.startNodes(cluster.MemberCount)[0], c.createKey(api.KeyOptions{Name: "editor"})
	for client, expected := range map[*api.Client]security.Secret{c.startGateway(): key.Secret, node.Client: "", c.admin: ""} {
		record, err := client.GetKey(t.Context(), key.ID)
		require.NoError(t, err)
		require.Equal(t, expected, record.Secret)
	}
	keyCount := 0
	for record, err := range c.admin.ScanKeys(t.Context()) {
		require.NoError(t, err)
		require.Empty(t, record.Secret)
		keyCount++
	}
	require.Equal(t, 2, keyCount)
}

func TestNodeFollowsGrantsAndRevocation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node, ctx, film := c.startNodes(10)[0], t.Context(), c.createAllocation("film")
	key := c.createKey(api.KeyOptions{Grants: map[string]api.Access{"film": api.AccessRead}})
	peer := c.newKeyConfig(key).Credentials.Self

	require.False(t, node.HasCachedGrant(peer, film.ID, api.AccessRead))
	require.NoError(t, node.AuthorizePeer(ctx, peer, film.ID, api.AccessRead))
	require.True(t, node.HasCachedGrant(peer, film.ID, api.AccessRead))
	require.ErrorIs(t, node.AuthorizePeer(ctx, peer, film.ID, api.AccessWrite), api.ErrPermission)

	wrongSecret := c.newKeyConfig(security.AccessKey{ID: key.ID, Secret: security.GenerateAccessKey().Secret}, c.addresses...)
	require.ErrorIs(t, node.AuthorizePeer(ctx, wrongSecret.Credentials.Self, film.ID, api.AccessRead), api.ErrPermission)
	require.ErrorIs(t, getError(api.Connect(ctx, wrongSecret)), api.ErrPermission)

	require.NoError(
		t, getError(c.admin.UpdateKey(ctx, api.GrantUpdate{KeyID: key.ID, Grants: map[string]api.Access{"film": api.AccessWrite}})),
	)
	require.NoError(t, node.AuthorizePeer(ctx, peer, film.ID, api.AccessWrite))

	require.NoError(t, c.admin.DeleteAllocation(ctx, film))
	require.ErrorIs(t, node.AuthorizePeer(ctx, peer, c.createAllocation("film").ID, api.AccessRead), api.ErrPermission)

	require.NoError(t, c.admin.RevokeKey(ctx, key.ID))
	waitUntil(t, func() bool {
		return errors.Is(node.AuthorizePeer(ctx, peer, film.ID, api.AccessRead), api.ErrPermission)
	})
	require.ErrorIs(t, getError(api.Connect(ctx, c.newKeyConfig(key, c.addresses...))), api.ErrPermission)
}

func TestFirstAdminKeyStaysRevokedAfterRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	require.ErrorIs(t, c.admin.RevokeKey(t.Context(), c.secrets.AdminKey.ID), api.ErrInvalidArgument)
	successor := c.createKey(api.KeyOptions{Admin: true})
	require.NoError(t, c.admin.RevokeKey(t.Context(), c.secrets.AdminKey.ID))
	c.stopAllControllers()
	c.startAllControllers()
	c.connectKey(successor, c.addresses...)
	require.ErrorIs(t, getError(c.admin.GetStatus(t.Context())), api.ErrPermission)
}

func TestGrantUpdateFollowsDeletedAndRenamedAllocations(t *testing.T) {
	s := state.NewState()
	adopted := api.Allocation{Name: "adopted", ID: cluster.AllocationID{Group: 1}}
	s.AllocationsByGroup[1] = map[cluster.AllocationID]*state.AllocationRecord{adopted.ID: {Allocation: adopted}}
	s.ApplyKey(&state.KeyRecord{Key: api.Key{ID: "editor", Grants: []api.Grant{
		{Name: api.MakeProvisionalName(adopted.ID), Allocation: adopted.ID, Access: api.AccessRead},
		{Name: "deleted", Allocation: cluster.AllocationID{Group: 2}, Access: api.AccessWrite},
	}}})
	change := state.NewTransaction(s, nil)
	key, err := updateGrants(change, &api.GrantUpdate{KeyID: "editor"})
	require.NoError(t, err)
	require.Equal(t, []api.Grant{{Name: adopted.Name, Allocation: adopted.ID, Access: api.AccessRead}}, key.Grants)
	require.Zero(t, change.Keys.Get("editor").ReductionCount)
}
