package repair

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestLostFileIsNamedAfterItsHoldersAreRemoved(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := harness.CreateAllocation(t, c, "film")
	absent, holders := []string{"node-0", "node-1", "node-2"}, []string{"node-3", "node-4"}
	c.Kill(absent...)
	harness.PutFile(t, allocation, "shot", harness.MakeContent("shot", harness.StagedSize))
	c.Kill(holders...)
	c.Start(absent...)
	harness.WaitUntilTrue(t, "the holders are marked down", func() bool {
		nodes := harness.ListNodesByName(c)
		return !nodes[holders[0]].Up && !nodes[holders[1]].Up
	})
	c.MustRun(append([]string{"nodes", "remove", "--force"}, holders...)...)
	for _, name := range holders {
		require.NoError(t, os.RemoveAll(c.GetProcess(name).DataDirectory))
	}
	c.Start(holders...)

	result := c.Run("scrub", "--wait")
	harness.RequireExitCode(t, harness.ExitFailure, result)
	require.Contains(t, result.Stdout, "film/shot (current file)")
	require.Equal(t, client.HealthDegraded, harness.WaitForSubjects(t, c, "file_lost", "file film/shot").Health)
}

func TestStatusNamesStalledPruning(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := harness.CreateAllocation(t, c, "film")
	c.MustRun("allocation", "set", "film", "--retention", "1s")
	// The member in slot 1 prunes the first group.
	members := harness.GetMembers(t, allocation)
	c.Kill(members[0], members[8], members[9])
	harness.PutFile(t, allocation, "shot", []byte("earlier"))
	harness.PutFile(t, allocation, "shot", []byte("current"))
	harness.WaitForSubjects(t, c, "pruning_stalled", "allocation film on node "+members[1])
	c.MustRun("allocation", "delete", "film", "--force")
	harness.WaitForSubjects(t, c, "pruning_stalled")
}
