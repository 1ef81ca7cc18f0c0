package node_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// setInformedCount lets only the first count nodes know wire.MaxVersion as the cluster version.
func setInformedCount(c *nodetest.Cluster, count int) {
	c.ClusterVersions = map[cluster.NodeID]wire.Version{}
	for id := count + 1; id <= cluster.MemberCount; id++ {
		c.ClusterVersions[cluster.NodeID(id)] = wire.Version(history.BaseFormat)
	}
}

func setClusterVersion(c *nodetest.Cluster, version wire.Version) {
	c.ClusterVersions = map[cluster.NodeID]wire.Version{}
	for id := range cluster.NodeID(cluster.MemberCount) {
		c.ClusterVersions[id+1] = version
	}
}

func readFormat(client *nodetest.Client) history.Format {
	return client.Read(history.Query{Kind: history.QueryState}).Answer.State.Format
}

func TestBatchesUpgradeOnceSevenMembersKnowTheClusterVersion(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	setInformedCount(c, cluster.WriteQuorum-1)
	client := c.NewClient(c.CreateAllocation())
	putFiles := func(writer *nodetest.Client) {
		for _, content := range []string{"a", "b", "c"} {
			writer.Put("file", content)
		}
	}
	putFiles(client)
	require.Equal(t, history.BaseFormat, readFormat(client))

	// The client keeps its ballot, so only the replies to Accept can tell it.
	setInformedCount(c, cluster.WriteQuorum)
	putFiles(client)
	require.Equal(t, history.CurrentFormat, readFormat(client))
	setInformedCount(c, cluster.MemberCount)
	putFiles(c.NewClient(client.Allocation))
	formatCounts := map[history.Format]int{}
	for _, entry := range client.Read(history.Query{Kind: history.QueryLog}).Answer.Log {
		formatCounts[entry.Batch.Format]++
	}
	require.Equal(t, map[history.Format]int{history.BaseFormat: 4, history.CurrentFormat: 5}, formatCounts)

	created := c.NewClient(c.CreateAllocation())
	created.Put("file", "a")
	require.Equal(t, history.CurrentFormat, readFormat(created))
}

func TestFormatFollowsTheClusterVersion(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	client := c.NewClient(c.CreateAllocation())
	for version := wire.Version(history.BaseFormat); version <= wire.MaxVersion; version++ {
		setClusterVersion(c, version)
		for _, content := range []string{"a", "b", "c"} {
			client.Put("file", content)
		}
		require.Equal(t, history.Format(version), readFormat(client))
	}
	formatCounts := map[history.Format]int{}
	for _, entry := range client.Read(history.Query{Kind: history.QueryLog}).Answer.Log {
		formatCounts[entry.Batch.Format]++
		require.Equal(t, entry.Batch.Format == 5, entry.Batch.IsTriple)
	}
	require.Equal(t, 1, formatCounts[4], "only the batch that upgrades the allocation")
}

func TestClusterVersion5RefusesEarlierClients(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	setClusterVersion(c, 4)
	previous := c.NewClient(c.CreateAllocation())
	previous.WireVersion = 4
	previous.Put("file", "content")

	setClusterVersion(c, 5)
	for _, request := range []wire.Request{&wire.Prepare{Allocation: previous.Allocation}, &wire.Read{Allocation: previous.Allocation}} {
		err := previous.CallNode(1, request, wire.GetMessage(request.GetKind()).NewReply())
		require.ErrorIs(t, err, wire.ErrPermission)
		require.ErrorContains(t, err, "upgrade the client")
	}
	require.Equal(t, "content", c.NewClient(previous.Allocation).Get("file"))
}

func TestAnswerToThePreviousReleaseOmitsNewFields(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	setClusterVersion(c, 4)
	allocation := c.CreateAllocation()
	current, previous := c.NewClient(allocation), c.NewClient(allocation)
	previous.WireVersion = wire.MinVersion
	current.Put("file", "content")
	query := history.Query{Kind: history.QueryLog}
	// Only nodes that have not yet learned of version 5 answer an earlier client.
	setClusterVersion(c, 5)
	current.Put("file", "wide")
	current.Put("file", "triple")
	setClusterVersion(c, 4)
	isTriple := func(entry history.LogEntry) bool { return entry.Batch.IsTriple }
	require.True(t, slices.ContainsFunc(current.Read(query).Answer.Log, isTriple))
	require.False(t, slices.ContainsFunc(previous.Read(query).Answer.Log, isTriple))
}
