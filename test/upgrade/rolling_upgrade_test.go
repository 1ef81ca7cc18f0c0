package upgrade

import (
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// revertedProcesses return to the old release once, which they may until the cluster version has risen.
var revertedProcesses = []string{"node-1", "controller-0"}

// upgradeOrder mixes the roles, so that each talks to an older and a newer release of the others.
var upgradeOrder = []string{
	"gateway-0", "node-0", "node-1", "controller-0", "node-2", "node-3", "node-4", "controller-1",
	"node-5", "node-6", "node-7", "controller-2", "node-8", "gateway-1", "node-9",
}

func stopProcess(t *testing.T, c *clustertest.Cluster, name string) {
	process := c.GetProcess(name)
	require.NoError(t, process.Signal(syscall.SIGTERM))
	require.NoError(t, process.WaitForExit(t.Context()))
	require.Contains(t, process.ReadLogTail(1), "process stopped")
}

// TestRollingUpgradeFailsNoRequest follows the procedure of docs/deployment.md. The Go clients and the CLI keep the old release.
func TestRollingUpgradeFailsNoRequest(t *testing.T) {
	t.Parallel()
	nextBinary := buildNextRelease(t)
	c := clustertest.Start(t, clustertest.Options{Gateways: 2, Environment: []string{"OSTRAKA_SHUTDOWN_DELAY=2s"}})
	require.ElementsMatch(t, c.GetManifest().GetNames(), upgradeOrder)
	load := startRestartLoad(t, c)
	defer load.stop()
	startProcess := func(binary, name string) {
		startWithBinary(t, c, binary, name)
		harness.WaitForReadiness(t, c.GetProcess(name), http.StatusOK)
		c.WaitHealthy()
		load.waitForProgress()
	}

	for index, name := range upgradeOrder {
		t.Log("upgrading", name)
		stopProcess(t, c, name)
		load.waitForProgress()
		if index == len(upgradeOrder)-1 {
			requireUpgradeWaitsFor(t, c, name)
		}
		require.Equal(t, wire.MaxVersion, harness.GetClusterStatus(c).ClusterVersion)
		startProcess(nextBinary, name)
		if slices.Contains(revertedProcesses, name) {
			for _, binary := range []string{clustertest.GetBinary(t), nextBinary} {
				stopProcess(t, c, name)
				startProcess(binary, name)
			}
		}
	}
	require.NotNil(t, harness.FindFinding(c, "upgrade_possible"))
	require.Equal(t, fmt.Sprintf("raised the cluster version from %d to %d\n", wire.MaxVersion, nextVersion), c.MustRun("cluster", "upgrade"))
	require.Nil(t, harness.FindFinding(c, "upgrade_possible"))
	load.waitForProgress()
	load.stop()
	requireAllRunNextRelease(t, c)

	for _, name := range []string{"node-3", "gateway-0", "controller-1"} {
		requireOldReleaseIsRefused(t, c, name)
		startWithBinary(t, c, nextBinary, name)
		c.WaitHealthy()
	}
	require.Nil(t, harness.FindFinding(c, "incompatible_version"))

	// The controllers must get the version from the nodes.
	c.Wipe(harness.ControllerNames...)
	startWithBinary(t, c, nextBinary, harness.ControllerNames...)
	harness.WaitUntilRecovered(t, c)
	require.Equal(t, nextVersion, harness.GetClusterStatus(c).ClusterVersion)
	harness.RequireFiles(t, c, restartedAllocation, load.getFiles())
}

func requireUpgradeWaitsFor(t *testing.T, c *clustertest.Cluster, downNode string) {
	refusal := c.Run("cluster", "upgrade", "--force")
	harness.RequireExitCode(t, harness.ExitUsage, refusal)
	require.Contains(t, refusal.Stderr, fmt.Sprintf("but node %s last ran release %s.", downNode, wire.GetBuild()))
	require.Nil(t, harness.FindFinding(c, "upgrade_possible"))
	finding := harness.FindFinding(c, "upgrade_pending")
	require.NotNil(t, finding)
	require.Equal(t, "node "+downNode, finding.Subject)
	require.Equal(t, wire.GetBuild(), harness.ListNodesByName(c)[downNode].Build)
}

func requireAllRunNextRelease(t *testing.T, c *clustertest.Cluster) {
	status, build := harness.GetClusterStatus(c), client.Build{Release: nextRelease, MinVersion: wire.MinVersion, MaxVersion: nextVersion}
	require.Equal(t, []client.BuildCount{{Build: build, Controllers: 3, Nodes: 10, Gateways: 2}}, status.Builds)
	require.Equal(t, build, status.Controllers[0].Build)
	require.Nil(t, harness.FindFinding(c, "upgrade_pending"))
	require.Contains(t, c.MustRun("status"), build.String()+" on 3 controllers, 10 nodes and 2 gateways")
	for _, role := range []string{"nodes", "gateways"} {
		require.Regexp(t, fmt.Sprintf("%s +%d-%d\n", nextRelease, build.MinVersion, build.MaxVersion), c.MustRun(role, "list"))
	}
	for _, message := range []string{"Accept", "AcceptReply", "Read", "ReadReply", "WriteRequest", "WriteReply"} {
		require.Positive(t, harness.CountAllLogMatches(t, c, upgradeOrder, "received the added field of "+message+"\n"), message)
	}
}

func requireOldReleaseIsRefused(t *testing.T, c *clustertest.Cluster, name string) {
	c.Kill(name)
	process := c.GetProcess(name)
	expected := harness.HashFiles(t, process.DataDirectory)
	// The exit code of `dev start` does not matter: a process may listen before it asks the controllers.
	c.Run("dev", "start", "--dir", c.Directory, name)
	harness.WaitUntilTrue(t, name+" exits", func() bool { return !c.GetProcess(name).IsRunning() })
	require.Contains(t, process.ReadLogTail(1), fmt.Sprintf("is release %s, and the cluster version is %d", wire.GetBuild(), nextVersion))
	require.Equal(t, expected, harness.HashFiles(t, process.DataDirectory), name)
	harness.WaitUntilTrue(t, "the status shows the refusal of "+name, func() bool {
		finding := harness.FindFinding(c, "incompatible_version")
		return finding != nil && finding.Subject == fmt.Sprint(process.Role, " ", name)
	})
}
