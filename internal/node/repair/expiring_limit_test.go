package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/rebuild"
)

// countExpiringAfterLoss loses fileCount files, overwrites them, and returns the number of fragments that the status leaves out.
func countExpiringAfterLoss(t *testing.T, fileCount int) int {
	c, client := startCluster(t)
	putFiles := func(content string) {
		for index := range fileCount {
			client.Put(fmt.Sprint("lost", index), content)
		}
	}
	c.KillNodes(1, 2, 3)
	putFiles("content")
	c.Clock.Advance(time.Second)
	c.KillNodes(4, 5)
	c.RestartNodes(1, 2, 3)
	c.RemovedNodes = []cluster.NodeID{4, 5}
	require.True(t, namesFileWithin(c, time.Minute))
	putFiles("new content")
	c.Clock.Advance(time.Minute)
	_, fragmentCount := getRepairer(c, 1).FindExpiring(client.Allocation.Group)
	return fragmentCount
}

// A full list of lost files may omit a current one, so the member cannot tell that only earlier versions are lost.
func TestKnownBugManyLostEarlierVersionsCountAsPendingRepair(t *testing.T) {
	require.Equal(t, rebuild.MaxUnrebuildableFiles-1, countExpiringAfterLoss(t, rebuild.MaxUnrebuildableFiles-1))
	require.Zero(t, countExpiringAfterLoss(t, rebuild.MaxUnrebuildableFiles), "the bug is fixed: expect all fragments, and update the README")
	t.Skip("known bug: 100 lost earlier versions in one allocation keep the status degraded")
}
