package server

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
)

func (c *testCluster) writeBackup() (path string) {
	content, err := c.admin.FetchBackup(c.t.Context())
	require.NoError(c.t, err)
	path = filepath.Join(c.t.TempDir(), "backup")
	require.NoError(c.t, os.WriteFile(path, content, 0o600))
	return path
}

func (c *testCluster) wipeAllControllers() {
	c.stopAllControllers()
	for _, config := range c.configs {
		require.NoError(c.t, os.RemoveAll(config.DataDirectory))
	}
}

func TestUnusableBackupIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	c, foreign := startCluster(t, 1), startCluster(t, 1)
	valid, truncated, text := c.writeBackup(), c.writeBackup(), filepath.Join(t.TempDir(), "text")
	require.NoError(t, os.Truncate(truncated, 100))
	require.NoError(t, os.WriteFile(text, []byte("controllers = []\n"), 0o600))
	user := c.connectKey(c.createKey(api.KeyOptions{}), c.addresses...)
	require.ErrorIs(t, getError(user.FetchBackup(t.Context())), api.ErrPermission)
	runWithBackup := func(path string) error {
		config := c.configs[0]
		config.RestoreFrom = path
		return Run(t.Context(), config)
	}
	c.stopAllControllers()
	require.ErrorContains(t, runWithBackup(valid), "needs an empty data directory")

	c.wipeAllControllers()
	for path, expected := range map[string]string{
		truncated: "is damaged", text: "is not a file of", foreign.writeBackup(): "is a backup of cluster", text + "-absent": "no such file",
	} {
		require.ErrorContains(t, runWithBackup(path), expected)
		require.False(t, etcdmember.HasEtcdLog(&c.configs[0].Config))
	}
}

func TestControllersDoNotMixTwoBackups(t *testing.T) {
	t.Parallel()
	c, log := startCluster(t, 3), new(logBuffer)
	first := c.writeBackup()
	c.createKey(api.KeyOptions{})
	second := c.writeBackup()
	c.wipeAllControllers()
	c.configs[0].RestoreFrom, c.configs[1].RestoreFrom, c.configs[0].Logger = first, second, log.newLogger()
	c.startAllControllers()
	waitUntil(t, func() bool { return len(log.findLines("restores another backup")) > 0 })
	require.False(t, etcdmember.HasEtcdLog(&c.configs[0].Config) || etcdmember.HasEtcdLog(&c.configs[1].Config))
}

// The backup needs several transactions.
func TestLargeBackupIsRestoredWhole(t *testing.T) {
	t.Parallel()
	const allocationCount = 12_000
	c := startCluster(t, 1)
	c.startNodes(10)
	startTime := time.Now()
	var creations errgroup.Group
	creations.SetLimit(128)
	for index := range allocationCount {
		creations.Go(func() error {
			return getError(c.admin.CreateAllocation(t.Context(), fmt.Sprint(strings.Repeat("a", 55), index)))
		})
	}
	require.NoError(t, creations.Wait())
	// The restore is CPU-bound, and takes about half as long as the creations. So its timeout must follow the machine's speed.
	restoreTimeout := time.Minute + 2*time.Since(startTime)
	c.configs[0].RestoreFrom = c.writeBackup()
	c.wipeAllControllers()
	c.startAllControllers()
	// The same client goes on, although the revisions have begun again.
	require.Eventually(t, func() bool {
		return errors.Is(getError(c.admin.ResolveAllocation(t.Context(), "absent")), api.ErrNotFound)
	}, restoreTimeout, 20*time.Millisecond)
	require.Equal(t, allocationCount, c.getStatus().Allocations)
	created := c.createAllocation("later")
	require.NoError(t, getError(c.admin.ResolveAllocation(t.Context(), "later")))
	require.GreaterOrEqual(t, c.admin.GetGroup(created.ID.Group).Epoch, created.ID.CreationEpoch)
}
