package controllers

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// Six members of the backup's group have left it, and then got new disks. After an outage they start before the present members.
func TestFormerMembersWithNewDisksDoNotConfirmTheGroupOfABackup(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	contents := harness.FillAllocations(t, c, 1)
	backupPath := filepath.Join(t.TempDir(), "controllers.backup")
	c.MustRun("cluster", "backup", backupPath)
	c.MustRun("dev", "up", "--detach", "--dir", c.Directory, "--nodes=16")
	all, drained := harness.ListNodeNames(16), harness.ListNodeNames(6)
	c.MustRun(append([]string{"nodes", "drain", "--wait"}, drained...)...)
	c.Wipe(drained...)
	c.Start(drained...)
	c.WaitHealthy()

	c.Kill(slices.Concat(harness.ControllerNames, all)...)
	c.Wipe(harness.ControllerNames...)
	c.Start(drained...)
	for _, name := range harness.ControllerNames {
		harness.StartWithVariable(t, c, name, "OSTRAKA_RESTORE_FROM="+backupPath)
	}
	harness.WaitUntilTrue(t, "the recovery has heard the drained nodes", func() bool {
		return harness.CountAllLogMatches(t, c, drained, "sending them this node's records") >= len(drained)
	})
	// The lookup is repeated for longer than the recovery's quiet period.
	listing := c.Run("ls", "project-0")
	require.Equal(t, 4, listing.ExitCode, "output: %q", listing.Stdout)

	c.Start(all[len(drained):]...)
	harness.WaitUntilRecovered(t, c)
	c.WaitHealthy()
	contents.RequireReadable(t, c)
}
