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

// TestRollingUpgradeFromARelease needs the binary of the previous release: docs/formats.md. The CLI keeps that release.
func TestRollingUpgradeFromARelease(t *testing.T) {
	release := os.Getenv("OSTRAKA_PREVIOUS_BINARY")
	if release == "" {
		t.Skip("OSTRAKA_PREVIOUS_BINARY is not set")
	}
	c := clustertest.Start(t, clustertest.Options{Gateways: 2, Binary: release, Environment: []string{"OSTRAKA_SHUTDOWN_DELAY=2s"}})
	load := startRestartLoad(t, c)
	defer load.stop()
	// Its prunes upgrade the allocation that only the earlier release writes.
	c.MustRun("allocation", "create", "alone")
	c.MustRun("allocation", "set", "--retention", "2s", "alone")
	startCommandWriter(load, c, "alone")
	startCommandWriter(load, c, restartedAllocation)
	restartProcess := func(binary, name string) {
		stopProcess(t, c, name)
		load.waitForProgress()
		require.Equal(t, wire.MinVersion, harness.GetClusterStatus(c).ClusterVersion)
		startWithBinary(t, c, binary, name)
		harness.WaitForReadiness(t, c.GetProcess(name), http.StatusOK)
		c.WaitHealthy()
		load.waitForProgress()
	}
	for _, name := range upgradeOrder {
		restartProcess(clustertest.GetBinary(t), name)
		if name == "node-1" || name == "controller-0" || name == "gateway-0" {
			restartProcess(release, name)
			restartProcess(clustertest.GetBinary(t), name)
		}
	}
	harness.WaitUntilTrue(t, "the cluster version rises", func() bool { return harness.GetClusterStatus(c).ClusterVersion == wire.MaxVersion })
	const stepCountAfterRaise = 100
	for range stepCountAfterRaise {
		load.waitForProgress()
	}
	load.stop()
	harness.RequireFiles(t, c, restartedAllocation, load.getFiles())
	for _, allocation := range []string{"alone", restartedAllocation} {
		c.MustRun("log", allocation)
		c.MustRun("allocation", "list", "--usage")
	}
	requireNoStateWasReplaced(t, c)

	c.Kill("node-3")
	c.Run("dev", "start", "--dir", c.Directory, "node-3")
	harness.WaitUntilTrue(t, "node-3 exits", func() bool { return !c.GetProcess("node-3").IsRunning() })
	require.Contains(t, c.GetProcess("node-3").ReadLogTail(1), fmt.Sprint("the cluster version is ", wire.MaxVersion))
}
