package server

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// The emptied node gets its own ID again, so that it keeps its store with the records of the empty controllers.
func TestNodeOfEmptyControllersRejoinsAfterTheirRestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	c.createAllocation("film")
	index := slices.IndexFunc(nodes, func(node *testNode) bool { return node.getID() == 1 })
	emptied, backupPath := nodes[index], c.writeBackup()
	c.wipeControllersWithout(nodes)
	emptied.disk, emptied.directory = memoryDisk{}, t.TempDir()
	c.restartNodes(emptied)()
	require.EqualValues(t, 1, emptied.getID())

	c.configs[0].RestoreFrom = backupPath
	c.wipeControllersWithout([]*testNode{emptied})
	c.restartNodes(slices.Delete(nodes, index, index+1)...)()
	waitUntil(t, c.isCurrent)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.ErrorContains(t, c.startNode(ctx, emptied), "certificate")
	require.NoError(t, ctx.Err(), "the node has waited instead of exiting")
	require.NoError(t, c.startNode(t.Context(), emptied))
	require.True(t, emptied.LostState)
}
