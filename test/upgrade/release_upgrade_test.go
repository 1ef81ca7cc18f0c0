package upgrade

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// startCommandWriter saves and reads with the cluster's CLI, which coordinates its own writes until it meets another writer.
func startCommandWriter(load *restartLoad, c *clustertest.Cluster, allocation string) {
	load.startWorker("cli-"+allocation, requestInterval, func(index int64) error {
		path, content := fmt.Sprint(allocation, "/cli/", index%4), fmt.Sprint("content ", index)
		put := c.NewCommand("put", "-", path)
		put.Stdin = strings.NewReader(content)
		if output, err := put.CombinedOutput(); err != nil {
			return fmt.Errorf("put %s: %w: %s", path, err, output)
		}
		if output, err := c.NewCommand("get", path, "-").CombinedOutput(); err != nil || string(output) != content {
			return fmt.Errorf("get %s returned %q and error %w, expected %q", path, output, err, content)
		}
		return nil
	})
}

// TestRollingUpgradeFromARelease needs the binary of the previous release: docs/formats.md. The CLI keeps that release until the upgrade.
func TestRollingUpgradeFromARelease(t *testing.T) {
	release := os.Getenv("OSTRAKA_PREVIOUS_BINARY")
	if release == "" {
		t.Skip("OSTRAKA_PREVIOUS_BINARY is not set")
	}
	c := clustertest.Start(t, clustertest.Options{Gateways: 2, Binary: release, Environment: []string{"OSTRAKA_SHUTDOWN_DELAY=2s"}})
	load, oldLoad := startRestartLoad(t, c), newRestartLoad(t)
	defer load.stop()
	defer oldLoad.stop()
	// Its prunes upgrade the allocation that only the earlier release writes.
	c.MustRun("allocation", "create", "alone")
	c.MustRun("allocation", "set", "--retention", "2s", "alone")
	startCommandWriter(oldLoad, c, "alone")
	startCommandWriter(oldLoad, c, restartedAllocation)
	previousVersion := harness.GetClusterStatus(c).ClusterVersion
	waitForProgress := func() {
		load.waitForProgress()
		oldLoad.waitForProgress()
	}
	// Every process returns to the previous release after all have run this one.
	for _, binary := range []string{clustertest.GetBinary(t), release, clustertest.GetBinary(t)} {
		for _, name := range upgradeOrder {
			stopProcess(t, c, name)
			waitForProgress()
			startWithBinary(t, c, binary, name)
			harness.WaitForReadiness(t, c.GetProcess(name), http.StatusOK)
			c.WaitHealthy()
			waitForProgress()
		}
		require.Equal(t, previousVersion, harness.GetClusterStatus(c).ClusterVersion)
		require.Equal(t, binary != release, harness.FindFinding(c, "upgrade_possible") != nil)
		if binary == release {
			require.Contains(t, runCurrentRelease(t, c, "cluster", "upgrade").Stderr, "start it with release "+wire.Release)
		}
	}
	oldLoad.stop()
	upgradeBesideOldClient(t, c)
	const stepCountAfterRaise = 100
	for range stepCountAfterRaise {
		load.waitForProgress()
	}
	load.stop()
	harness.RequireFiles(t, c, restartedAllocation, load.getFiles())
	for _, allocation := range []string{"alone", restartedAllocation} {
		harness.RequireExitCode(t, 0, runCurrentRelease(t, c, "log", allocation))
		harness.RequireExitCode(t, 0, runCurrentRelease(t, c, "allocation", "list", "--usage"))
	}
	requireNoStateWasReplaced(t, c)

	c.Kill("node-3")
	c.Run("dev", "start", "--dir", c.Directory, "node-3")
	harness.WaitUntilTrue(t, "node-3 exits", func() bool { return !c.GetProcess("node-3").IsRunning() })
	require.Contains(t, c.GetProcess("node-3").ReadLogTail(1), fmt.Sprint("the cluster version is ", wire.MaxVersion))
}

// runCurrentRelease is Cluster.Run for a cluster of another release.
func runCurrentRelease(t *testing.T, c *clustertest.Cluster, arguments ...string) clustertest.Result {
	command := c.NewCommand(arguments...)
	command.Path = clustertest.GetBinary(t)
	return clustertest.RunCommand(t, command)
}

// upgradeBesideOldClient raises the cluster version while the cluster's own release runs `ostraka watch`.
func upgradeBesideOldClient(t *testing.T, c *clustertest.Cluster) {
	watcher := c.NewCommand("watch", "alone")
	output, err := watcher.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, watcher.Start())
	defer func() {
		_ = watcher.Process.Kill() // It may have exited after its refusal.
		_ = watcher.Wait()
	}()
	hasOutput := make(chan error, 1)
	go func() {
		_, err := output.Read(make([]byte, 1))
		hasOutput <- err
	}()
	harness.WaitUntilTrue(t, "the watcher reports a save", func() bool {
		harness.RequireExitCode(t, 0, c.RunWithInput("content", "put", "-", "alone/watched"))
		return len(hasOutput) > 0
	})
	require.NoError(t, <-hasOutput)

	refusal := runCurrentRelease(t, c, "cluster", "upgrade")
	harness.RequireExitCode(t, harness.ExitUsage, refusal)
	require.Regexp(t, `connected: 127\.0\.0\.1:\d+ has release 0\.2\.0 and key OSK\w+ \("admin"\)`, refusal.Stderr)
	harness.RequireExitCode(t, 0, runCurrentRelease(t, c, "cluster", "upgrade", "--force"))
	refusal = c.Run("ls", "alone")
	harness.RequireExitCode(t, 1, refusal)
	require.Contains(t, refusal.Stderr, fmt.Sprintf("the cluster version is %d: it is too old, so upgrade it", wire.MaxVersion))
}
