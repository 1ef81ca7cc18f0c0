package membership

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/test/harness"
)

func TestMaintenanceKeepsSlotsAndAReplacedNodeGetsItsSlotBack(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 11, time.Hour)
	contents := harness.FillAllocations(t, c, 1)
	allocation := c.NewClient().Allocation("project-0")
	members := harness.GetMembers(t, allocation)
	var spare string
	for name := range harness.ListNodesByName(c) {
		if !slices.Contains(members, name) {
			spare = name
		}
	}
	saveFiles := func(stage string) {
		for _, size := range []int64{harness.InlineSize, harness.StagedSize} {
			path := fmt.Sprint(stage, size)
			contents["project-0"][path] = harness.MakeContent(path, size)
			harness.PutFile(t, allocation, path, contents["project-0"][path])
		}
	}
	// A late report makes a member count as incomplete, so only a refusal is certain at once.
	runUntilAccepted := func(arguments ...string) {
		harness.WaitUntilTrue(t, fmt.Sprint(arguments), func() bool { return c.Run(arguments...).ExitCode == 0 })
	}
	domain := harness.ListNodesByName(c)[members[0]].FailureDomain
	require.Contains(t, c.Run("nodes", "ok-to-stop", "--failure-domain=absent").Stderr, "has no node")
	require.Contains(t, c.Run("nodes", "ok-to-stop", members[0], members[1], members[2]).Stderr, "fewer than 8 complete members")
	runUntilAccepted("nodes", "ok-to-stop", members[0], members[1])
	runUntilAccepted("nodes", "maintenance", members[0], "--for=4h")
	require.Contains(t, c.Run("nodes", "maintenance", members[1], members[2], "--for=4h").Stderr, members[0])
	require.Equal(t, "failure domain "+domain, harness.FindFinding(c, "maintenance").Subject)

	c.Kill(members[0], "controller-0")
	harness.StartWithVariable(t, c, "controller-0", "OSTRAKA_REPLACE_AFTER=500ms")
	harness.WaitUntilTrue(t, "the node is down", func() bool { return strings.Contains(c.Run("nodes", "list").Stdout, "down,maintenance") })
	saveFiles("during the maintenance")
	time.Sleep(harness.ReplaceAfter)
	require.Zero(t, harness.ListNodesByName(c)[spare].Groups)

	// The pause keeps the replacement from rebuilding the slot before the node is back.
	runUntilAccepted("repair", "pause")
	runUntilAccepted("nodes", "maintenance", "--end", members[0])
	harness.WaitUntilTrue(t, "the node is replaced", func() bool { return harness.ListNodesByName(c)[spare].Groups == 1 })
	saveFiles("after the replacement")
	c.Start(members[0])
	harness.WaitUntilTrue(t, "the node copies its slot", func() bool { return harness.ListNodesByName(c)[members[0]].IncomingGroups == 1 })
	runUntilAccepted("repair", "resume")
	harness.WaitUntilDrained(t, c, spare)
	c.WaitHealthy()
	require.Equal(t, members, harness.GetMembers(t, allocation))
	c.Kill(members[1:5]...)
	contents.RequireReadable(t, c)
}
