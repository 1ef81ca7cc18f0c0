package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/rebuild"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func TestLostFragmentsExpireOnceTheirFileIsReplaced(t *testing.T) {
	c, client := startCluster(t)
	c.KillNodes(1, 2, 3)
	client.Put("lost", "content")
	c.Clock.Advance(time.Second)
	c.KillNodes(4, 5)
	c.RestartNodes(1, 2, 3)
	c.RemovedNodes = []cluster.NodeID{4, 5}
	require.True(t, namesFileWithin(c, time.Minute))
	versions, _ := getRepairer(c, 1).FindExpiring(client.Allocation.Group)
	require.Empty(t, versions)

	client.Put("lost", "new content")
	c.Clock.Advance(time.Minute)
	versions, fragmentCount := getRepairer(c, 1).FindExpiring(client.Allocation.Group)
	require.Contains(t, versions, client.Allocation.Serial)
	require.Equal(t, 1, fragmentCount)
}

// loseWrites runs write on seven members, removes two of them, and waits until the loss is named.
func loseWrites(t *testing.T, c *nodetest.Cluster, write func()) {
	c.KillNodes(1, 2, 3)
	write()
	c.Clock.Advance(time.Second)
	c.KillNodes(4, 5)
	c.RestartNodes(1, 2, 3)
	c.RemovedNodes = []cluster.NodeID{4, 5}
	require.True(t, namesFileWithin(c, time.Minute))
	c.Clock.Advance(time.Minute)
}

func TestLostFilesAndEarlierVersionsAreCountedWithoutLimit(t *testing.T) {
	const fileCount = rebuild.MaxUnrebuildableFiles + 20
	c, client := startCluster(t)
	putFiles := func(count int) {
		for index := range count {
			client.Put(fmt.Sprintf("%03d", index), "content")
		}
	}
	requireCounts := func(expected rebuild.LossCounts, expectedExpiringCount int) {
		c.Clock.Advance(time.Minute)
		require.Equal(t, expected, getRepairer(c, 1).CountLosses()[client.Allocation])
		_, fragmentCount := getRepairer(c, 1).FindExpiring(client.Allocation.Group)
		require.Equal(t, expectedExpiringCount, fragmentCount)
	}
	loseWrites(t, c, func() { putFiles(fileCount) })
	requireCounts(rebuild.LossCounts{NeededCount: fileCount}, 0)
	putFiles(fileCount - 1)
	requireCounts(rebuild.LossCounts{NeededCount: 1, EarlierVersionCount: fileCount - 1}, 0)
	lastPath := fmt.Sprint(fileCount - 1)
	require.Equal(t, lastPath, getRepairer(c, 1).GetUnrebuildableFiles()[0].Path)
	client.Put(lastPath, "content")
	requireCounts(rebuild.LossCounts{EarlierVersionCount: fileCount}, fileCount)
}

func TestLostPartIsNotNamedAfterItsUploadIsAborted(t *testing.T) {
	c, client := startCluster(t)
	upload := client.Environment.IDs.NewID()
	loseWrites(t, c, func() {
		client.Put("file", "content")
		for _, change := range []history.Change{
			{Kind: history.ChangeCreateUpload, Path: "upload", Upload: upload},
			{Kind: history.ChangeCopyPart, Path: "upload", Upload: upload, PartNumber: 1, Source: "file", Length: 7},
			{Kind: history.ChangeDelete, Path: "file"},
		} {
			client.RequireApplied(client.MakeChange(change))
		}
	})
	require.Equal(t, history.ReferencePart, getRepairer(c, 1).GetUnrebuildableFiles()[0].Kind)
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeAbortUpload, Path: "upload", Upload: upload}))
	c.Clock.Advance(time.Second)
	expected := []rebuild.UnrebuildableFile{{Allocation: client.Allocation, Path: "file", Kind: history.ReferenceSuperseded}}
	for id := cluster.NodeID(1); id <= 3; id++ {
		require.Equal(t, expected, getRepairer(c, id).GetUnrebuildableFiles())
		_, fragmentCount := getRepairer(c, id).FindExpiring(client.Allocation.Group)
		require.Equal(t, 1, fragmentCount)
	}
}
