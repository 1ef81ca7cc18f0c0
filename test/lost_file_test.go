package test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestLostFileIsNamedAfterItsHoldersAreRemoved(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := createAllocation(t, c, "film")
	absent, holders := []string{"node-0", "node-1", "node-2"}, []string{"node-3", "node-4"}
	c.Kill(absent...)
	putFile(t, allocation, "shot", makeContent("shot", stagedSize))
	c.Kill(holders...)
	c.Start(absent...)
	waitUntilTrue(t, "the holders are marked down", func() bool {
		nodes := listNodesByName(c)
		return !nodes[holders[0]].Up && !nodes[holders[1]].Up
	})
	c.MustRun(append([]string{"nodes", "remove", "--force"}, holders...)...)
	for _, name := range holders {
		require.NoError(t, os.RemoveAll(c.GetProcess(name).DataDirectory))
	}
	c.Start(holders...)

	result := c.Run("scrub", "--wait")
	requireExitCode(t, exitFailure, result)
	require.Contains(t, result.Stdout, "film/shot (current file)")
	require.Equal(t, client.HealthDegraded, waitForSubjects(t, c, "file_lost", "file film/shot").Health)
}

func TestStatusNamesStalledPruning(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := createAllocation(t, c, "film")
	c.MustRun("allocation", "set", "film", "--retention", "1s")
	// The member in slot 1 prunes the first group.
	members := getMembers(t, allocation)
	c.Kill(members[0], members[8], members[9])
	putFile(t, allocation, "shot", []byte("earlier"))
	putFile(t, allocation, "shot", []byte("current"))
	waitForSubjects(t, c, "pruning_stalled", "allocation film on node "+members[1])
	c.MustRun("allocation", "delete", "film", "--force")
	waitForSubjects(t, c, "pruning_stalled")
}
