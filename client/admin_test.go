package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
)

func testSettings(t *testing.T, f *clienttest.Fixture) {
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{QuotaBytes: new(int64(100)), Retention: new(time.Hour)}))
	written := f.PutFile("file", make([]byte, 60))
	summary, err := f.GetSummary(t.Context())
	require.NoError(t, err)
	require.GreaterOrEqual(t, summary.Version, written.Version)
	require.Equal(t, client.Summary{
		Version: summary.Version, FileCount: 1, ByteCount: 60, StoredByteCount: 60,
		Settings: client.Settings{QuotaBytes: 100, Retention: time.Hour},
	}, summary)

	_, err = f.PutBytes(t.Context(), "other", make([]byte, 60), client.PutOptions{})
	require.ErrorIs(t, err, client.ErrQuotaExceeded)
	require.ErrorIs(t, err, client.ErrNoSpace)
}

func testRecreatedAllocation(t *testing.T, f *clienttest.Fixture) {
	admin, name := f.Cluster.NewClient(), f.GetName()
	_, err := admin.CreateAllocation(t.Context(), name)
	require.ErrorIs(t, err, client.ErrAllocationExists)
	for _, size := range []int{100, clienttest.StagedSize} {
		f.PutFile("old", nil)
		require.ErrorIs(t, admin.DeleteAllocation(t.Context(), name, client.DeleteAllocationOptions{}), client.ErrAllocationNotEmpty)
		require.NoError(t, admin.DeleteAllocation(t.Context(), name, client.DeleteAllocationOptions{Force: true}))
		_, err = admin.CreateAllocation(t.Context(), name)
		require.NoError(t, err)

		f.PutFile("new", clienttest.MakeContent("new", size))
		f.RequireFile("new", clienttest.MakeContent("new", size))
		f.RequireAbsent("old")
	}
	require.NoError(t, admin.DeleteAllocation(t.Context(), name, client.DeleteAllocationOptions{Force: true}))
	_, err = f.PutBytes(t.Context(), "file", nil, client.PutOptions{})
	require.ErrorIs(t, err, client.ErrAllocationNotFound)
	require.ErrorIs(t, admin.DeleteAllocation(t.Context(), name, client.DeleteAllocationOptions{}), client.ErrAllocationNotFound)
}

func testGrants(t *testing.T, f *clienttest.Fixture) {
	name := f.GetName()
	f.PutFile("file", clienttest.MakeContent("file", clienttest.StagedSize))
	key, err := f.Client.CreateKey(t.Context(), client.KeyOptions{Name: "editor", Grants: map[string]client.Access{name: client.AccessRead}})
	require.NoError(t, err)
	config := f.Cluster.GetClientConfig()
	config.AccessKey, config.SecretKey = key.ID, key.Secret
	user, err := client.Open(t.Context(), config)
	require.NoError(t, err)
	defer user.Close()

	allocation := user.Allocation(name)
	_, _, err = allocation.Get(t.Context(), "file")
	require.NoError(t, err)
	for _, size := range []int{100, clienttest.StagedSize} {
		_, err = allocation.PutBytes(t.Context(), "denied", make([]byte, size), client.PutOptions{})
		require.ErrorIs(t, err, client.ErrPermission)
	}
	f.RequireAbsent("denied")

	_, err = f.Client.UpdateGrants(t.Context(), key.ID, map[string]client.Access{name: client.AccessWrite})
	require.NoError(t, err)
	_, err = allocation.Delete(t.Context(), "file", client.DeleteOptions{})
	require.NoError(t, err)
	require.ErrorIs(t, user.DeleteAllocation(t.Context(), name, client.DeleteAllocationOptions{}), client.ErrPermission)
	f.PutFile("still-writable", nil)

	require.NoError(t, f.Client.RevokeKey(t.Context(), key.ID))
	_, err = client.Open(t.Context(), config)
	require.ErrorIs(t, err, client.ErrPermission)
}
