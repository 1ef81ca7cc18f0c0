package controllers

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// A supervisor restarts the controllers on empty disks, and the hourly backup runs before an operator has noticed.
func TestBackupAfterARecoveryKeepsTheLastOneWithTheKeys(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	harness.CreateAllocation(t, c, "film")
	path := filepath.Join(t.TempDir(), "controllers.backup")
	c.MustRun("cluster", "backup", path)
	c.MustRun("key", "create", "editor", "--write", "film")
	c.MustRun("cluster", "backup", path)
	expected, err := os.ReadFile(path)
	require.NoError(t, err)

	c.Wipe(harness.ControllerNames...)
	c.Start(harness.ControllerNames...)
	harness.WaitUntilRecovered(t, c)
	c.MustRun("cluster", "backup", path)
	c.MustRun("cluster", "backup", path)

	keptPaths, err := filepath.Glob(path + ".*")
	require.NoError(t, err)
	require.Len(t, keptPaths, 1)
	actual, err := os.ReadFile(keptPaths[0])
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
