package repair

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// countRebuilt returns the number of allocations of which node has every fragment.
func countRebuilt(t *testing.T, allocations []*client.Allocation, node string) (count int) {
	for _, allocation := range allocations {
		inspection, err := allocation.Inspect(t.Context())
		require.NoError(t, err)
		if slices.ContainsFunc(inspection.Members, func(member client.MemberReport) bool {
			return member.Node == node && member.State == "voting" && member.MissingFragments == 0
		}) {
			count++
		}
	}
	return count
}

// createAllocationsOf returns at least minCount allocations of node with otherNode as a member, and as many without.
func createAllocationsOf(
	t *testing.T, c *clustertest.Cluster, node string, minCount int,
) (otherNode string, with, without []*client.Allocation) {
	connection := c.NewClient()
	var allocations []*client.Allocation
	byMember := map[string][]*client.Allocation{}
	for index := range 20 * minCount {
		allocation := connection.Allocation(fmt.Sprint("project-", index))
		_, err := connection.CreateAllocation(t.Context(), allocation.GetName())
		require.NoError(t, err)
		members := harness.GetMembers(t, allocation)
		if !slices.Contains(members, node) {
			continue
		}
		allocations = append(allocations, allocation)
		for _, member := range members {
			byMember[member] = append(byMember[member], allocation)
			with = byMember[member]
			if len(with) >= minCount && len(allocations)-len(with) >= minCount {
				return member, with, slices.DeleteFunc(allocations, func(a *client.Allocation) bool { return slices.Contains(with, a) })
			}
		}
	}
	require.FailNow(t, "no node shares only some of the allocations of "+node)
	return "", nil, nil
}

func TestRepairBeginsWithTheFewestSurvivors(t *testing.T) {
	t.Parallel()
	// The backlog is long enough to be ranked. The size lets a throttled node rebuild only 4 files at a time.
	const straggler, minCount, fileSize = "node-0", 18, 512 << 10
	c := clustertest.Start(t, clustertest.Options{Nodes: 14, Controllers: 1})
	downNode, withEightSurvivors, withNineSurvivors := createAllocationsOf(t, c, straggler, minCount)
	// In order of arrival, those with 9 survivors would be first.
	allocations := slices.Concat(withNineSurvivors, withEightSurvivors)
	c.Kill(straggler)
	writer := c.NewClient()
	for _, allocation := range allocations {
		harness.PutFile(t, writer.Allocation(allocation.GetName()), "file", harness.MakeContent("file", fileSize))
	}
	require.NoError(t, writer.Close())
	waitForRepairStatus(t, c, func(status *client.RepairStatus) bool { return status.CountItems() == 0 })

	c.MustRun("repair", "pause")
	c.Kill(downNode)
	harness.StartWithVariable(t, c, straggler, "OSTRAKA_REPAIR_THROTTLE=0.01")
	for _, allocation := range allocations {
		copyHistoryTo(t, allocation, straggler)
	}
	waitForMissingFragments(t, c, straggler, len(allocations))

	c.MustRun("repair", "resume")
	// The first burst may take any allocation, because a rebuild waits for its allocation's queued catch-up.
	harness.WaitUntilTrue(t, "most allocations with 9 survivors are rebuilt", func() bool {
		return 3*countRebuilt(t, withNineSurvivors, straggler) >= 2*len(withNineSurvivors)
	})
	require.GreaterOrEqual(t, countRebuilt(t, withEightSurvivors, straggler), len(withEightSurvivors)-4)
}
