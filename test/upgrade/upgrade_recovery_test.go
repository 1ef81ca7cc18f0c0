package upgrade

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

var firstReleaseArchive = filepath.Join("testdata", "release-0.1.0.tar.gz")

func TestNodesOfTheFirstReleaseLearnTheNamesOfTheirAllocations(t *testing.T) {
	t.Parallel()
	c := startFixture(t, firstReleaseArchive)
	expected := c.MustRun("allocation", "list")
	harness.WaitUntilTrue(t, "every node has the catalog", func() bool {
		return harness.CountAllLogMatches(t, c, harness.ListNodeNames(10), "has a copy of the catalog") == 10
	})
	c.Wipe("controller-0")
	c.Start("controller-0")
	harness.WaitUntilTrue(t, "the controller has recovered", func() bool {
		return harness.CountLogMatches(t, c, "controller-0", harness.RecoveredMessage) > 0
	})
	require.Equal(t, expected, c.MustRun("allocation", "list"))
	requireFixtureListings(t, c)
	requireNoStateWasReplaced(t, c)
}

// Nodes of release 0.1.0 have no records of their groups, so empty controllers cannot learn those.
func TestNodesKeepUnknownGroupsUntilAnAdminDecides(t *testing.T) {
	t.Parallel()
	const erasedMessage = "erased the replicas of a group"
	waitForUnknownGroup := func(t *testing.T) (c *clustertest.Cluster, group string) {
		c = startFixture(t, firstReleaseArchive, "controller-0")
		harness.WaitUntilTrue(t, "the status names an unknown group", func() bool { return harness.FindFinding(c, "unknown_group") != nil })
		require.Zero(t, harness.CountAllLogMatches(t, c, harness.ListNodeNames(10), erasedMessage))
		return c, regexp.MustCompile(`discard-group (\d+)`).FindStringSubmatch(harness.FindFinding(c, "unknown_group").NextStep)[1]
	}
	t.Run("the controller's disk is found", func(t *testing.T) {
		t.Parallel()
		c, _ := waitForUnknownGroup(t)
		c.Wipe("controller-0")
		output, err := exec.Command("tar", "-xzf", firstReleaseArchive, "-C", c.Directory, "data/controller-0").CombinedOutput()
		require.NoError(t, err, "%s", output)
		c.Start("controller-0")
		harness.WaitUntilTrue(t, "the controller has recovered", func() bool {
			return harness.CountLogMatches(t, c, "controller-0", harness.RecoveredMessage) > 1
		})
		requireFixtureListings(t, c)
		harness.WaitUntilTrue(t, "no group is unknown", func() bool { return harness.FindFinding(c, "unknown_group") == nil })
	})
	t.Run("the group is discarded", func(t *testing.T) {
		t.Parallel()
		c, group := waitForUnknownGroup(t)
		harness.RequireExitCode(t, harness.ExitUsage, c.Run("cluster", "discard-group", group, "node-0"))
		harness.WaitUntilTrue(t, "every node reports the group", func() bool {
			return c.Run(append([]string{"cluster", "discard-group", "--force", group}, harness.ListNodeNames(10)...)...).ExitCode == 0
		})
		harness.WaitUntilTrue(t, "every node has erased that group", func() bool {
			return harness.CountAllLogMatches(t, c, harness.ListNodeNames(10), erasedMessage) == 10
		})
	})
}
