package membership

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// slowDownNode stops the node for most of each period of 400 ms, until the test ends.
func slowDownNode(t *testing.T, c *clustertest.Cluster, name string) {
	process, stopped := c.GetProcess(name), make(chan struct{})
	go func() {
		defer close(stopped)
		for t.Context().Err() == nil {
			assert.NoError(t, process.Signal(syscall.SIGSTOP))
			time.Sleep(360 * time.Millisecond)
			assert.NoError(t, process.Signal(syscall.SIGCONT))
			time.Sleep(40 * time.Millisecond)
		}
	}()
	t.Cleanup(func() { <-stopped })
}

func TestSlowNodeIsNamedAndRetired(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 11, time.Hour)
	contents := harness.FillAllocations(t, c, 8)
	slowNode := harness.GetMembers(t, c.NewClient().Allocation("project-0"))[0]
	slowDownNode(t, c, slowNode)
	stopWrites := startContinuousWrites(t, c, contents, "project-0", "project-1")
	harness.WaitUntilTrue(t, "status names the slow node", func() bool {
		return slices.Contains(harness.GetClusterStatus(c).SlowNodes, slowNode)
	})

	c.MustRun("nodes", "drain", slowNode, "--wait")
	c.MustRun("nodes", "remove", slowNode)
	require.NoError(t, c.GetProcess(slowNode).WaitForExit(t.Context()))
	stopWrites()
	c.WaitHealthy()
	c.Kill(harness.GetMembers(t, c.NewClient().Allocation("project-0"))[1:5]...)
	contents.RequireReadable(t, c)
}

func TestForcedRemovalOfFiveEmptyNodesLeavesAUsableCluster(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 10, time.Hour)
	harness.FillAllocations(t, c, 1)
	lost := harness.GetMembers(t, c.NewClient().Allocation("project-0"))[:5]
	c.Wipe(lost...)
	c.Start(lost...)
	harness.WaitUntilTrue(t, "the status says what the five nodes wait for", func() bool {
		return strings.Count(strings.Join(harness.GetClusterStatus(c).Causes, "\n"), ": runs, but waits to register") == len(lost)
	})
	for _, name := range lost {
		// This node's previous disk could still return.
		harness.RequireExitCode(t, harness.ExitUnavailable, c.Run("allocation", "delete", "--force", "project-0"))
		require.Contains(t, c.Run("nodes", "remove", name).Stderr, "--force")
		c.MustRun("nodes", "remove", "--force", name)
		require.NoError(t, c.GetProcess(name).WaitForExit(t.Context()))
	}
	c.Wipe(lost...)
	c.Start(lost...)
	c.MustRun("allocation", "delete", "--force", "project-0")
	c.WaitHealthy()
	harness.FillAllocations(t, c, 1).RequireReadable(t, c)
}
