package access

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestGrantReachesOnlyTheVersionsSinceItWasGiven(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := harness.CreateAllocation(t, c, "film")
	harness.PutFile(t, allocation, "contract", []byte("confidential"))
	earlier, err := allocation.Stat(t.Context(), "contract")
	require.NoError(t, err)
	harness.PutFile(t, allocation, "script", []byte("first draft"))
	c.MustRun("rm", "film/contract")
	u := createUser(t, c, "film")
	grantedVersion := u.key.Grants[0].OldestVersion
	harness.PutFile(t, allocation, "script", []byte("second draft"))
	// Another access level does not move the boundary.
	c.MustRun("key", "grant", u.key.ID, "--write=film")

	content, _, err := u.allocation.AtVersion(grantedVersion).Get(t.Context(), "script")
	require.NoError(t, err)
	require.Equal(t, "first draft", string(content))
	_, err = u.allocation.Restore(t.Context(), "script", grantedVersion)
	require.NoError(t, err)
	summary, err := u.allocation.GetSummary(t.Context())
	require.NoError(t, err)
	require.Equal(t, grantedVersion, summary.OldestVersion)
	log := c.MustRun("log", "film", "--config", u.configPath)
	require.Contains(t, log, "put script")
	require.NotContains(t, log, "contract")

	refusal := c.Run("stat", "film/contract", fmt.Sprint("--at-version=", earlier.Version), "--config", u.configPath)
	require.Contains(t, refusal.Stderr, "--history")
	require.NotContains(t, refusal.Stderr, "retention")

	requireTimeForReadKey(t, c)

	past := u.allocation.AtVersion(earlier.Version)
	calls := map[string]func() error{
		"get":  func() error { _, _, err := past.Get(t.Context(), "contract"); return err },
		"list": func() error { _, err := past.ListPage(t.Context(), client.ListOptions{}); return err },
		"time": func() error { _, err := u.allocation.FindVersionAtTime(t.Context(), earlier.ModTime); return err },
		"copy": func() error {
			_, err := u.allocation.CopyFrom(t.Context(), past, "contract", "copy", client.CopyOptions{})
			return err
		},
		"restore":        func() error { _, err := u.allocation.Restore(t.Context(), "contract", earlier.Version); return err },
		"restore prefix": func() error { _, err := u.allocation.RestorePrefix(t.Context(), "", earlier.Version); return err },
	}
	for name, call := range calls {
		require.ErrorIs(t, call(), client.ErrPermission, name)
	}
	// Gateways and nodes refuse a restore too, when the client's own check is missing.
	restore := history.Change{Kind: history.ChangeRestore, Path: "contract", Version: earlier.Version}
	require.ErrorIs(t, u.forwardChange(t, "", restore), wire.ErrPermission)
	require.ErrorContains(t, <-harness.NewCrashingClientWithConfig(t, u.configPath, "film").StartChange(restore), wire.StatusInvalid.String())
	require.Equal(t, []string{"script"}, harness.ListPaths(c, "film"))

	require.Contains(t, c.MustRun("key", "grant", u.key.ID, "--history"), "with history")
	for name, call := range calls {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			require.NoError(collect, call(), name)
		}, clustertest.ConvergenceTimeout, harness.PollInterval)
	}
	require.Contains(t, c.MustRun("log", "film", "--config", u.configPath), "put contract")
}

func TestKeyListOmitsGrantsOnDeletedAllocations(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	harness.CreateAllocation(t, c, "kept")
	harness.CreateAllocation(t, c, "deleted")
	c.MustRun("key", "create", "--read=kept,deleted")
	c.MustRun("allocation", "delete", "deleted", "--force")
	harness.CreateAllocation(t, c, "deleted")
	keys := c.MustRun("key", "list")
	require.Contains(t, keys, "kept:read")
	require.NotContains(t, keys, "deleted:read")
}

// A user's recovery cannot deliver a node's undecided prune, so its writes must get past one in another way.
func TestUserWritesBesidePruning(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := harness.CreateAllocation(t, c, "film")
	require.NoError(t, allocation.UpdateSettings(t.Context(), client.SettingsUpdate{Retention: new(time.Millisecond)}))
	u := createUser(t, c, "film")
	var writers errgroup.Group
	for writerIndex := range 4 {
		writers.Go(func() error {
			for horizons := map[uint64]bool{}; len(horizons) < 4; {
				if _, err := u.allocation.Put(t.Context(), fmt.Sprint("file", writerIndex), strings.NewReader("content"),
					client.PutOptions{}); err != nil {
					return err
				}
				summary, err := u.allocation.GetSummary(t.Context())
				if err != nil {
					return err
				}
				horizons[summary.OldestVersion] = true
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
}

func requireTimeForReadKey(t *testing.T, c *clustertest.Cluster) {
	configPath := t.TempDir() + "/reader.toml"
	c.MustRun("key", "create", "reader", "--read=film", "--output", configPath)
	config, err := client.LoadConfig(configPath)
	require.NoError(t, err)
	reader, err := client.Open(t.Context(), config)
	require.NoError(t, err)
	defer reader.Close()
	now, err := reader.Allocation("film").GetTime(t.Context())
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), now, time.Minute)
}
