package space

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestSpaceIsFreedWhileTwoMembersAreDown(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := harness.CreateAllocation(t, c, "film")
	harness.PutFile(t, allocation, "deleted", harness.MakeContent("deleted", harness.LargeFileSize))
	harness.WaitUntilConverged(t, allocation,
		harness.PutFile(t, allocation, "replaced", harness.MakeContent("replaced", harness.LargeFileSize)).Version)
	// The member in slot 1 is the first to prune the first group.
	members := harness.GetMembers(t, allocation)
	c.Kill(members[:2]...)
	c.MustRun("rm", "film/deleted")
	contents := map[string][]byte{"replaced": []byte("current")}
	harness.PutFile(t, allocation, "replaced", contents["replaced"])
	c.MustRun("allocation", "set", "film", "--retention", "0", "--force")
	harness.WaitUntilSegmentsAreFreed(t, c, members[2:])

	c.Start(members[:2]...)
	harness.WaitUntilSegmentsAreFreed(t, c, members[:2])
	c.WaitHealthy()
	c.Kill(members[2:6]...)
	harness.RequireFiles(t, c, "film", contents)
}

func TestFileThatFullMembersCannotStoreKeepsOnlyItsOwnVersions(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := harness.CreateAllocation(t, c, "film")
	for _, name := range harness.GetMembers(t, allocation)[7:] {
		c.Kill(name)
		harness.StartWithVariable(t, c, name, "OSTRAKA_CAPACITY=16MiB")
	}
	c.WaitHealthy()
	keptVersion := fmt.Sprint(harness.PutFile(t, allocation, "large", []byte("first")).Version)
	harness.PutLargeFile(t, allocation, "large", 120<<20)
	deletedVersion := fmt.Sprint(harness.PutFile(t, allocation, "deleted", []byte("content")).Version)
	c.MustRun("rm", "film/deleted")
	c.MustRun("allocation", "set", "film", "--retention", "0", "--force")
	var result clustertest.Result
	harness.WaitUntilTrue(t, "the deleted file is pruned", func() bool {
		result = c.Run("get", "film/deleted", "-", "--at-version", deletedVersion)
		return result.ExitCode != 0
	})
	require.Contains(t, result.Stderr, "older than the retained history")

	require.Equal(t, "first", c.MustRun("get", "film/large", "-", "--at-version", keptVersion))
	c.MustRun("restore", "film/large", "--to-version", keptVersion)
	harness.RequireFiles(t, c, "film", map[string][]byte{"large": []byte("first")})
}
