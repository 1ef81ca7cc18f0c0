package server

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func (c *testCluster) startCurrentNodes() []*testNode {
	nodes := c.startNodes(cluster.MemberCount)
	waitUntil(c.t, func() bool { return c.getStatus().ClusterVersion == api.RolesVersion })
	return nodes
}

func (c *testCluster) createRole(name string) *api.Role {
	options := api.KeyOptions{Name: name, Grants: map[string]api.Access{"f*": api.AccessWrite}}
	role, err := c.admin.CreateRole(c.t.Context(), options, api.GrantVersions{"f*": 0, "film": 7})
	require.NoError(c.t, err)
	return role
}

func TestLostRightsStayLostThroughARestartAndARecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes, ctx := c.startCurrentNodes(), t.Context()
	film := c.createAllocation("film")
	nodes[0].catalog = []api.CatalogEntry{{Allocation: film}}
	roles, keys := map[string]*api.Role{}, map[string]security.AccessKey{}
	expected := map[string]api.Access{
		"kept": api.AccessWrite, "reduced": api.AccessRead, "deleted": api.AccessNone, "removed": api.AccessNone,
		"expired-role": api.AccessNone, "expired-key": api.AccessNone,
	}
	for name := range expected {
		roles[name] = c.createRole(name)
		keys[name] = c.createKey(api.KeyOptions{Roles: []string{name}, Admin: name == "expired-key"})
	}
	rollBack := c.copyOnlyController()

	reduction := api.GrantUpdate{KeyID: "reduced", Grants: map[string]api.Access{"f*": api.AccessRead}}
	require.NoError(t, getError(c.admin.UpdateRole(ctx, reduction)))
	require.NoError(t, c.admin.DeleteRole(ctx, roles["deleted"].ID))
	require.NoError(t, getError(c.admin.UpdateKey(ctx, api.GrantUpdate{KeyID: keys["removed"].ID, RemovedRoles: []string{"removed"}})))
	var expiry time.Time
	waitUntil(t, func() bool {
		expiry = time.Now().Add(time.Second)
		return errors.Join(getError(c.admin.UpdateRole(ctx, api.GrantUpdate{KeyID: "expired-role", ExpiresAt: &expiry})),
			getError(c.admin.UpdateKey(ctx, api.GrantUpdate{KeyID: keys["expired-key"].ID, ExpiresAt: &expiry}))) == nil
	})
	time.Sleep(time.Until(expiry))

	requireRights := func(stage string) {
		waitUntil(t, c.isCurrent)
		for name, granted := range expected {
			for _, access := range []api.Access{api.AccessRead, api.AccessWrite} {
				var err error
				waitUntil(t, func() bool {
					err = nodes[0].AuthorizeKey(ctx, &api.Key{ID: keys[name].ID}, api.Permission{Allocation: film.ID, Access: access})
					return !errors.Is(err, api.ErrUnavailable)
				})
				if granted != api.AccessNone && api.IncludesAccess(granted, access) {
					require.NoError(t, err, "%s: %s of key %s", stage, access, name)
				} else {
					require.ErrorIs(t, err, api.ErrPermission, "%s: %s of key %s", stage, access, name)
				}
			}
		}
		peer := security.Peer{Role: security.RoleAccessKey, Name: keys["kept"].ID}
		require.EqualValues(t, 7, nodes[0].GetCachedRights(peer, film.ID).OldestVersion, stage)
	}
	requireRights("before the faults")
	c.restartControllersWithout(nodes)
	c.restartNodes(nodes...)()
	requireRights("after a restart")
	rollBack(nodes...)
	c.restartNodes(nodes...)()
	requireRights("after a recovery from an old disk")
	c.wipeControllersWithout(nodes)
	c.restartNodes(nodes...)()
	requireRights("after a recovery from empty disks")
	c.requireEncryptedDirectory(keys["kept"])
}

// A node may have recorded that a record has lost access, and stopped before it stored the new record.
func TestReductionCountAloneWithdrawsEveryKindOfRight(t *testing.T) {
	s := state.NewState()
	s.Header.ClusterVersion = api.RolesVersion
	s.ApplyKey(&state.KeyRecord{Key: api.Key{ID: "admin", Admin: true}})
	s.ApplyKey(&state.KeyRecord{Key: api.Key{
		ID: "user", PrefixGrants: []api.Grant{{Name: "film", Prefix: "plates/", Access: api.AccessRead}},
		PatternGrants: []api.PatternGrant{{Pattern: "*", Access: api.AccessRead}}, Roles: []api.RoleReference{{Name: "editors"}},
	}})
	transaction := state.NewTransaction(s, nil)
	recovery.MergeRevocations(transaction, &api.Revocations{ReductionCounts: map[string]uint64{"admin": 1, "user": 1}})
	require.True(t, transaction.Keys.Get("admin").IsExpired())
	require.Empty(t, api.FormatGrants(&transaction.Keys.Get("user").Key))
	require.Equal(t, []string{"film/plates/:read", "*:read", "role=editors"}, transaction.Keys.Get("user").WithdrawnRights)
}

func TestPatternWithoutVersionsNeedsHistory(t *testing.T) {
	s := state.NewState()
	s.Header.ClusterVersion = api.RolesVersion
	s.ApplyKey(&state.KeyRecord{Key: api.Key{
		ID: "farm", History: true, PatternGrants: []api.PatternGrant{{Pattern: "*", Access: api.AccessWrite, NeedsHistory: true}},
	}})
	_, err := updateRecord(state.NewTransaction(s, nil), s.GetKeyRecord("farm"), &api.GrantUpdate{History: new(false)})
	require.ErrorContains(t, err, "needs --history")
}

func TestUpgradeEnablesRolesAndEncryptsTheSecrets(t *testing.T) {
	t.Parallel()
	c := startOutdatedCluster(t)
	key, vendor := c.createKey(api.KeyOptions{}), api.KeyOptions{Name: "vendor", ExpiresAt: time.Now().Add(time.Hour)}
	require.ErrorContains(t, getError(c.admin.CreateKey(t.Context(), vendor, nil)), "need cluster version 5")
	require.ErrorContains(t, getError(c.admin.CreateRole(t.Context(), api.KeyOptions{Name: "editors"}, nil)), "need cluster version 5")
	// A controller of release 0.2.0 must be able to read the state.
	earlier := decompressBackup(t, c.writeBackup())
	require.Contains(t, earlier, key.Secret.Reveal())
	require.NotContains(t, earlier, "sealed_secret_key")

	require.NoError(t, getError(c.admin.UpgradeCluster(t.Context(), api.UpgradeOptions{})))
	c.requireEncrypted(decompressBackup(t, c.writeBackup()), key)
	require.NoError(t, getError(c.admin.CreateKey(t.Context(), vendor, nil)))
	c.connectKey(key, c.addresses...)
}
