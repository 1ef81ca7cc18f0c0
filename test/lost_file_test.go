package test

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/devcluster/clustertest"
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

// The short retention and the throttle make the members release blobs that the incoming node has yet to copy.
func TestSlotCopyWithAShortRetentionNamesNoFile(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 11, Controllers: 1, Environment: []string{"OSTRAKA_REPAIR_THROTTLE=0.01"}})
	allocation := createAllocation(t, c, "film")
	c.MustRun("allocation", "set", "film", "--retention", "1s")
	for index := range 40 {
		putFile(t, allocation, fmt.Sprint("static-", index), makeContent("static", 1_000_000))
	}
	var isFinished atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	defer isFinished.Store(true)
	writer.Go(func() {
		content := makeContent("shot", 300_000)
		for index := 0; !isFinished.Load(); index++ {
			_, err := allocation.PutBytes(t.Context(), fmt.Sprint("shot-", index%3), content, client.PutOptions{})
			assert.NoError(t, err)
			time.Sleep(pollInterval)
		}
	})

	drained := getMembers(t, allocation)[0]
	c.MustRun("nodes", "drain", drained)
	waitUntilTrue(t, "the slot has moved", func() bool {
		require.Empty(t, getClusterStatus(c).UnrebuildableFiles)
		return listNodesByName(c)[drained].Groups == 0
	})
	for name := range listNodesByName(c) {
		require.Zero(t, countLogMatches(t, c, name, "files cannot be rebuilt"), name)
	}
}

func TestStatusNamesStalledPruning(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := createAllocation(t, c, "film")
	c.MustRun("allocation", "set", "film", "--retention", "1s")
	// The member in slot 1 prunes the first group.
	members := getMembers(t, allocation)
	c.Kill(members[0])
	putFile(t, allocation, "shot", []byte("earlier"))
	putFile(t, allocation, "shot", []byte("current"))
	waitForSubjects(t, c, "pruning_stalled", "allocation film on node "+members[1])
	c.MustRun("allocation", "delete", "film", "--force")
	waitForSubjects(t, c, "pruning_stalled")
}
