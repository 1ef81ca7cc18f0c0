package test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// Six members of the backup's group have left it, and then got new disks. After an outage they start before the present members.
func TestFormerMembersWithNewDisksDoNotConfirmTheGroupOfABackup(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	contents := fillAllocations(t, c, 1)
	backupPath := filepath.Join(t.TempDir(), "controllers.backup")
	c.MustRun("cluster", "backup", backupPath)
	c.MustRun("dev", "up", "--detach", "--dir", c.Directory, "--nodes=16")
	all, drained := listNodeNames(16), listNodeNames(6)
	c.MustRun(append([]string{"nodes", "drain", "--wait"}, drained...)...)
	c.Wipe(drained...)
	c.Start(drained...)
	c.WaitHealthy()

	c.Kill(slices.Concat(controllerNames, all)...)
	c.Wipe(controllerNames...)
	c.Start(drained...)
	for _, name := range controllerNames {
		startWithVariable(t, c, name, "OSTRAKA_RESTORE_FROM="+backupPath)
	}
	waitUntilTrue(t, "the recovery has heard the drained nodes", func() bool {
		return countAllLogMatches(t, c, drained, "sending them this node's records") >= len(drained)
	})
	// The lookup is repeated for longer than the recovery's quiet period.
	listing := c.Run("ls", "project-0")
	require.Equal(t, 4, listing.ExitCode, "output: %q", listing.Stdout)

	c.Start(all[len(drained):]...)
	waitUntilRecovered(t, c)
	c.WaitHealthy()
	contents.requireReadable(t, c)
}
