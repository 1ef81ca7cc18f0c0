package test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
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
	c := startMembershipCluster(t, 11, time.Hour)
	contents := fillAllocations(t, c, 8)
	slowNode := getMembers(t, c.NewClient().Allocation("project-0"))[0]
	slowDownNode(t, c, slowNode)
	stopWrites := startContinuousWrites(t, c, contents, "project-0", "project-1")
	waitUntilTrue(t, "status names the slow node", func() bool { return slices.Contains(getClusterStatus(c).SlowNodes, slowNode) })

	c.MustRun("nodes", "drain", slowNode, "--wait")
	c.MustRun("nodes", "remove", slowNode)
	require.NoError(t, c.GetProcess(slowNode).WaitForExit(t.Context()))
	stopWrites()
	c.WaitHealthy()
	c.Kill(getMembers(t, c.NewClient().Allocation("project-0"))[1:5]...)
	contents.requireReadable(t, c)
}

func TestForcedRemovalOfFiveEmptyNodesLeavesAUsableCluster(t *testing.T) {
	t.Parallel()
	c := startMembershipCluster(t, 10, time.Hour)
	fillAllocations(t, c, 1)
	lost := getMembers(t, c.NewClient().Allocation("project-0"))[:5]
	c.Wipe(lost...)
	c.Start(lost...)
	waitUntilTrue(t, "the status says what the five nodes wait for", func() bool {
		return strings.Count(strings.Join(getClusterStatus(c).Causes, "\n"), ": runs, but waits to register") == len(lost)
	})
	for _, name := range lost {
		// This node's previous disk could still return.
		requireExitCode(t, exitUnavailable, c.Run("allocation", "delete", "--force", "project-0"))
		require.Contains(t, c.Run("nodes", "remove", name).Stderr, "--force")
		c.MustRun("nodes", "remove", "--force", name)
		require.NoError(t, c.GetProcess(name).WaitForExit(t.Context()))
	}
	c.Wipe(lost...)
	c.Start(lost...)
	c.MustRun("allocation", "delete", "--force", "project-0")
	c.WaitHealthy()
	fillAllocations(t, c, 1).requireReadable(t, c)
}
