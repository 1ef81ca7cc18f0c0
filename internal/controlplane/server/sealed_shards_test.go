package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func closeNodes(nodes []*testNode) {
	for _, node := range nodes {
		node.Client.Close()
	}
}

func TestOldStateRegainsLaterKeysGrantsAndPause(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	c.createAllocation("film")
	c.createAllocation("sequel")
	changed := c.createKey(api.KeyOptions{Grants: map[string]api.Access{"film": api.AccessWrite}})
	rollBack := c.copyOnlyController()
	created := c.createKey(api.KeyOptions{Grants: map[string]api.Access{"sequel": api.AccessRead}})
	update := api.GrantUpdate{KeyID: changed.ID, Grants: map[string]api.Access{"film": api.AccessNone, "sequel": api.AccessRead}}
	require.NoError(t, getError(c.admin.UpdateKey(t.Context(), update)))
	require.NoError(t, c.admin.SetRepairPaused(t.Context(), true))
	closeNodes(nodes)
	rollBack()
	c.restartNodes(nodes...)()

	for _, key := range []security.AccessKey{created, changed} {
		stored, err := c.connectKey(key, c.addresses...).GetKey(t.Context(), key.ID)
		require.NoError(t, err)
		require.Len(t, stored.Grants, 1)
		require.Equal(t, "sequel", stored.Grants[0].Name)
	}
	waitUntil(t, func() bool { return nodes[0].GetMap().Maintenance.IsRepairPaused })
}

func TestRevokedAdminKeyStaysRevokedAndItsSuccessorValid(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	successor := c.createKey(api.KeyOptions{Admin: true})
	require.NoError(t, c.connectKey(successor, c.addresses...).RevokeKey(t.Context(), c.secrets.AdminKey.ID))
	c.wipeControllersWithout(nodes)
	c.restartNodes(nodes...)()
	require.ErrorIs(t, getError(c.connectKey(successor, c.addresses...).GetKey(t.Context(), c.secrets.AdminKey.ID)), api.ErrNotFound)
}

func TestNodeCanNeitherReadNorForgeAKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes, key := c.startNodes(cluster.DataCount), c.createKey(api.KeyOptions{})
	c.wipeControllersWithout(nodes)
	var stored []byte
	for index := range api.ShardCount {
		stored = append(stored, nodes[0].disk.LoadRecoveryRecord(fmt.Sprint("shard-", index))...)
	}
	require.NotEmpty(t, stored)
	require.NotContains(t, string(stored), key.Secret.Reveal())

	authority, err := security.GenerateAuthority()
	require.NoError(t, err)
	cipher, err := authority.NewRecordCipher()
	require.NoError(t, err)
	forged, digests := state.NewKeyRecord(security.GenerateAccessKey(), api.KeyOptions{Admin: true}), api.NewShardDigests()
	digests.SetDigest(1, 1)
	data := cipher.Seal(nil, nil, []byte(state.EncodeRecord(state.Shard{Keys: []*state.KeyRecord{&forged}})), nil)
	nodes[0].disk.WriteRecoveryRecords(map[string][]byte{"shard-1": data, "shard-digests": digests})
	c.restartNodes(nodes...)()
	require.NoError(t, getError(c.admin.GetKey(t.Context(), key.ID)))
	require.ErrorIs(t, getError(c.admin.GetKey(t.Context(), forged.ID)), api.ErrNotFound)
}
