package membership

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestAllocationSurvivesFourLostDisksWhenASlotChangesHands(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 11, time.Hour)
	contents := harness.FillAllocations(t, c, 1)
	members := harness.GetMembers(t, c.NewClient().Allocation("project-0"))
	c.MustRun("nodes", "drain", members[0])
	// The window of a joining successor lasts for a few hundred milliseconds after the new epoch.
	require.Eventually(t, func() bool { return harness.CountLogMatches(t, c, "controller-0", "moved a slot") > 0 },
		clustertest.ConvergenceTimeout, time.Millisecond)
	c.Wipe(members[1:5]...)
	contents.RequireReadable(t, c)

	c.Start(members[1:5]...)
	c.WaitHealthy()
	c.Kill(members[0], members[5], members[6], members[7], members[8])
	contents.RequireReadable(t, c)
}

func TestEveryDrainEndsAfterAnAllocationIsDeleted(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 11, time.Hour)
	allocation := harness.CreateAllocation(t, c, "old")
	members := harness.GetMembers(t, allocation)
	for index := range history.RetainedRecords + 10 {
		harness.PutFile(t, allocation, fmt.Sprint(index), []byte("content"))
	}
	c.MustRun("allocation", "delete", "--force", "old")
	for _, name := range members {
		c.MustRun("nodes", "drain", name)
		harness.WaitUntilDrained(t, c, name)
		c.MustRun("nodes", "drain", "--cancel", name)
	}
}

func TestReplacedNodeTakesTheSlotOfALostMember(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 11, harness.ReplaceAfter)
	contents := harness.FillAllocations(t, c, 1)
	members := harness.GetMembers(t, c.NewClient().Allocation("project-0"))
	c.Kill(members[:2]...)
	harness.WaitUntilTrue(t, "one member is replaced, and the other waits for a spare node", func() bool {
		isBlocked := slices.ContainsFunc(harness.GetClusterStatus(c).Findings, func(finding client.Finding) bool {
			return finding.Description == "leaves 1 group after a spare node is up"
		})
		nodes := harness.ListNodesByName(c)
		return isBlocked && nodes[members[0]].FormerGroups+nodes[members[1]].FormerGroups == 1
	})
	former, lost := members[0], members[1]
	if harness.ListNodesByName(c)[former].FormerGroups == 0 {
		former, lost = lost, former
	}
	c.Start(former)
	c.MustRun("nodes", "remove", lost)
	c.WaitHealthy()
	require.Contains(t, harness.GetMembers(t, c.NewClient().Allocation("project-0")), former)
	c.Kill(members[2:6]...)
	contents.RequireReadable(t, c)
}

func TestDrainSaysWhatItWaitsForAndCanBeCanceled(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 11, time.Hour)
	contents := harness.FillAllocations(t, c, 1)
	members := harness.GetMembers(t, c.NewClient().Allocation("project-0"))
	c.MustRun("repair", "pause")
	c.MustRun("nodes", "drain", members[0])
	harness.WaitUntilTrue(t, "the copy has started", func() bool { return harness.GetClusterStatus(c).MovingGroups == 1 })
	c.MustRun("nodes", "drain", "--cancel", members[0])
	require.Zero(t, harness.GetClusterStatus(c).MovingGroups)

	drain := c.NewCommand("nodes", "drain", "--wait", members[0])
	stderr, err := drain.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, drain.Start())
	line, err := bufio.NewReader(stderr).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "node "+members[0]+": leaves 1 group after repair is resumed; run `ostraka repair resume`", strings.TrimSpace(line))

	// A member that is down does not hold up the drain of another.
	c.Kill(members[1])
	c.MustRun("repair", "resume")
	_, err = io.Copy(io.Discard, stderr)
	require.NoError(t, err)
	require.NoError(t, drain.Wait())
	c.Kill(members[0], members[2], members[3], members[4])
	contents.RequireReadable(t, c)
}
