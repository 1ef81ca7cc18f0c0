package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestSpaceIsFreedWhileTwoMembersAreDown(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := createAllocation(t, c, "film")
	putFile(t, allocation, "deleted", makeContent("deleted", largeFileSize))
	waitUntilConverged(t, allocation, putFile(t, allocation, "replaced", makeContent("replaced", largeFileSize)).Version)
	// The member in slot 1 is the first to prune the first group.
	members := getMembers(t, allocation)
	c.Kill(members[:2]...)
	c.MustRun("rm", "film/deleted")
	contents := map[string][]byte{"replaced": []byte("current")}
	putFile(t, allocation, "replaced", contents["replaced"])
	c.MustRun("allocation", "set", "film", "--retention", "0", "--force")
	waitUntilSegmentsAreFreed(t, c, members[2:])

	c.Start(members[:2]...)
	waitUntilSegmentsAreFreed(t, c, members[:2])
	c.WaitHealthy()
	c.Kill(members[2:6]...)
	requireFiles(t, c, "film", contents)
}

func TestFileThatFullMembersCannotStoreKeepsOnlyItsOwnVersions(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := createAllocation(t, c, "film")
	for _, name := range getMembers(t, allocation)[7:] {
		c.Kill(name)
		startWithVariable(t, c, name, "OSTRAKA_CAPACITY=16MiB")
	}
	c.WaitHealthy()
	keptVersion := fmt.Sprint(putFile(t, allocation, "large", []byte("first")).Version)
	putFile(t, allocation, "large", makeContent("large", 120<<20))
	deletedVersion := fmt.Sprint(putFile(t, allocation, "deleted", []byte("content")).Version)
	c.MustRun("rm", "film/deleted")
	c.MustRun("allocation", "set", "film", "--retention", "0", "--force")
	var result clustertest.Result
	waitUntilTrue(t, "the deleted file is pruned", func() bool {
		result = c.Run("get", "film/deleted", "-", "--at-version", deletedVersion)
		return result.ExitCode != 0
	})
	require.Contains(t, result.Stderr, "older than the retained history")

	require.Equal(t, "first", c.MustRun("get", "film/large", "-", "--at-version", keptVersion))
	c.MustRun("restore", "film/large", "--to-version", keptVersion)
	requireFiles(t, c, "film", map[string][]byte{"large": []byte("first")})
}
