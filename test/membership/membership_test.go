package membership

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// startContinuousWrites overwrites one path of each allocation until stop, which adds the last contents to contents.
func startContinuousWrites(t *testing.T, c *clustertest.Cluster, contents harness.AllocationContents, names ...string) (stop func()) {
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	connection := c.NewClient()
	for _, name := range names {
		files := contents[name]
		writers.Go(func() {
			for index := 0; !isStopped.Load(); index++ {
				files["busy"] = harness.MakeContent(fmt.Sprint(name, index), 100)
				if _, err := connection.Allocation(name).PutBytes(t.Context(), "busy", files["busy"], client.PutOptions{}); !assert.NoError(t, err) {
					return
				}
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	stop = func() {
		isStopped.Store(true)
		writers.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func TestNewNodeTakesItsShareAndDrainReturnsIt(t *testing.T) {
	t.Parallel()
	const allocationCount, newNode = 24, "node-10"
	c := harness.StartMembershipCluster(t, 10, harness.ReplaceAfter)
	contents := harness.FillAllocations(t, c, allocationCount)
	refusal := c.Run("nodes", "drain", "node-0")
	require.NotZero(t, refusal.ExitCode)
	require.Contains(t, refusal.Stderr, "add a node first")
	harness.RequireExitCode(t, harness.ExitNotFound, c.Run("nodes", "drain", "absent"))

	stopWrites := startContinuousWrites(t, c, contents, "project-0", "project-1")
	c.MustRun("dev", "up", "--detach", "--dir", c.Directory, "--nodes=11")
	harness.WaitUntilTrue(t, "the new node has 90% of its share", func() bool {
		return harness.ListNodesByName(c)[newNode].Allocations >= 20 && harness.GetClusterStatus(c).MovingGroups == 0
	})
	nodes := harness.ListNodesByName(c)
	require.Equal(t, nodes[newNode].Groups, harness.CountLogMatches(t, c, "controller-0", "moved a slot"), "only the new node takes slots")
	for _, node := range nodes {
		require.InDelta(t, allocationCount*10/11, node.Allocations, 2, node.Name)
	}

	// The command drains a running node first.
	c.MustRun("nodes", "remove", "node-3")
	require.NotContains(t, harness.ListNodesByName(c), "node-3")
	require.NoError(t, c.GetProcess("node-3").WaitForExit(t.Context()))
	require.Positive(t, harness.CountLogMatches(t, c, "node-3", "erased the replicas"))
	require.Zero(t, harness.CountLogMatches(t, c, "controller-0", "replaced a failed member"))
	stopWrites()
	c.WaitHealthy()
	require.Equal(t, 4, harness.GetClusterStatus(c).TolerableLosses)

	// Each read now needs the fragment that the new node copied.
	c.Kill("node-0", "node-1", "node-2", "node-4")
	contents.RequireReadable(t, c)
}

func TestPlacementFollowsFailureDomainsAndCapacity(t *testing.T) {
	t.Parallel()
	const nodeCount, domainCount, smallNode = 20, 5, "node-0"
	c := harness.StartMembershipCluster(t, nodeCount, time.Hour)
	for index := range nodeCount {
		name, capacity := fmt.Sprint("node-", index), "8GiB"
		if name == smallNode {
			capacity = "2GiB"
		}
		c.Kill(name)
		harness.StartWithVariable(t, c, name, fmt.Sprint("OSTRAKA_FAILURE_DOMAIN=rack-", index%domainCount), "OSTRAKA_CAPACITY="+capacity)
	}
	c.WaitHealthy()
	contents := harness.FillAllocations(t, c, 60)
	require.Equal(t, 2, harness.GetClusterStatus(c).MaxMembersPerDomain)
	nodes := harness.ListNodesByName(c)
	require.Less(t, 2*nodes[smallNode].Allocations, nodes["node-5"].Allocations)

	c.Kill("node-1", "node-6", "node-11", "node-16")
	connection := c.NewClient()
	for name := range contents {
		harness.PutFile(t, connection.Allocation(name), "empty", nil)
	}
}

func TestAllocationSurvivesTwoPermanentLossesOfFourNodes(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 14, harness.ReplaceAfter)
	contents := harness.FillAllocations(t, c, 1)
	allocation := c.NewClient().Allocation("project-0")
	members := harness.GetMembers(t, allocation)

	c.Wipe(members[:4]...)
	contents.RequireReadable(t, c)
	harness.WaitUntilTrue(t, "the lost nodes are replaced", func() bool {
		nodes := harness.ListNodesByName(c)
		return !slices.ContainsFunc(members[:4], func(name string) bool { node := nodes[name]; return !node.IsEmpty() })
	})
	harness.WaitUntilConverged(t, c.NewClient().Allocation("project-0"), 1)
	contents["project-0"]["new"] = harness.MakeContent("new", harness.InlineSize)
	harness.PutFile(t, allocation, "new", contents["project-0"]["new"])
	c.MustRun(append([]string{"nodes", "remove"}, members[:4]...)...)
	c.WaitHealthy()

	c.Wipe(members[4:8]...)
	contents.RequireReadable(t, c)
}

func TestFlapAndMassOutageMoveNothing(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 15, time.Hour)
	contents := harness.FillAllocations(t, c, 1)
	members := harness.GetMembers(t, c.NewClient().Allocation("project-0"))
	c.Kill(members[0])
	harness.WaitUntilTrue(t, "the node is marked down", func() bool { return !harness.ListNodesByName(c)[members[0]].Up })
	c.Start(members[0])
	c.WaitHealthy()
	require.Equal(t, members, harness.GetMembers(t, c.NewClient().Allocation("project-0")))

	c.Kill(members[:5]...)
	harness.WaitUntilTrue(t, "status names the mass outage", func() bool { return strings.Contains(c.MustRun("status"), "mass outage") })
	c.Kill("controller-0")
	harness.StartWithVariable(t, c, "controller-0", "OSTRAKA_REPLACE_AFTER=500ms")
	harness.WaitUntilTrue(t, "the controller answers", func() bool { return c.Run("nodes", "list").ExitCode == 0 })

	// With 5 members up, no removal is safe, and no slot may change.
	refusal := c.Run("nodes", "remove", members[0])
	require.NotZero(t, refusal.ExitCode)
	require.Contains(t, refusal.Stderr, "--force")
	time.Sleep(harness.ReplaceAfter)
	require.Zero(t, harness.CountLogMatches(t, c, "controller-0", "slot="))
	c.Start(members[:5]...)
	c.WaitReady(members[:5]...)
	contents.RequireReadable(t, c)
}

func TestStatusIsHealthyUnderWritesAndNamesFaults(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 10, time.Hour)
	contents := harness.FillAllocations(t, c, 8)
	var names []string
	for name := range contents {
		names = append(names, name)
	}
	defer startContinuousWrites(t, c, contents, names...)()
	for range 3 {
		var status client.Status
		c.MustRunJSON(&status, "status", "--wait-healthy", "--timeout", clustertest.ConvergenceTimeout.String())
		require.Equal(t, []int{4, 3, 8}, []int{status.TolerableLosses, status.TolerableWriteLosses, status.WorstDomain.UnreadableAllocations})
	}

	c.Pause("node-1")
	c.Kill("node-2")
	harness.WaitUntilTrue(t, "status names both nodes", func() bool {
		status := harness.GetClusterStatus(c)
		require.NotEqual(t, client.HealthHealthy, status.Health)
		require.LessOrEqual(t, status.TolerableLosses, 2)
		return slices.Equal(status.DownNodes, []string{"node-1", "node-2"}) && status.TolerableLosses == 2 && status.TolerableWriteLosses == 1
	})
	c.Resume("node-1")
	c.Start("node-2")
	c.WaitHealthy()
}
