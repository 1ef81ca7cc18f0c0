package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// scrubWithReadErrors makes nodes 1 to nodeCount fail every read of a fragment, and lets them find that out.
func scrubWithReadErrors(t *testing.T, c *nodetest.Cluster, nodeCount cluster.NodeID) {
	setReadErrors(c, nodeCount, kv.ErrFragmentUnreadable)
	for id := cluster.NodeID(1); id <= nodeCount; id++ {
		runScrub(t, c, id, 1)
		require.Positive(t, c.GetStatus(id).MissingFragmentCount)
	}
}

func setReadErrors(c *nodetest.Cluster, nodeCount cluster.NodeID, err error) {
	for id := cluster.NodeID(1); id <= nodeCount; id++ {
		c.Nodes[id].Store.SetReadError(err)
	}
}

func TestReadErrorsOnAllMembersLoseNothing(t *testing.T) {
	c, client := startCluster(t)
	content := makeContent(2*erasure.StripeSize + 1)
	blob := client.PutStaged("staged", content, cluster.AllSlots)
	client.Put("inline", "content")
	c.RequireConverged(time.Second)

	scrubWithReadErrors(t, c, cluster.MemberCount)
	c.Clock.Advance(time.Minute)
	for id := range c.Nodes {
		require.EqualValues(t, 4, c.Inspect(id, client.Allocation).MissingFragments)
		require.Empty(t, getRepairer(c, id).GetUnrebuildableFiles(), "a failed read proves no loss")
	}

	c.RestartNodes(1, 2)
	setReadErrors(c, cluster.MemberCount, nil)
	c.RequireConverged(time.Minute)
	require.Equal(t, "content", client.Get("inline"))
	for slot := range cluster.AllSlots.All() {
		client.RequireFragments(slot, blob, content)
	}
}

// Neither member can rebuild its fragment from the five others.
func TestFileWithSevenFragmentsSurvivesReadErrorsOnTwoMembers(t *testing.T) {
	c, client := startCluster(t)
	c.KillNodes(8, 9, 10)
	content := makeContent(erasure.StripeSize + 1)
	blob := client.PutStaged("staged", content, firstSevenSlots)
	c.Clock.Advance(time.Second)
	scrubWithReadErrors(t, c, 2)

	ranges := []wire.StripeRange{{Blob: blob, Count: 2}}
	check := &wire.CheckStripes{Allocation: client.Allocation, Epoch: c.Group.Epoch, Ranges: ranges}
	reply := &wire.CheckStripesReply{}
	require.NoError(t, client.CallNode(1, check, reply))
	require.Equal(t, &wire.CheckStripesReply{Held: []byte{0}}, reply, "an unreadable fragment confirms no write")

	setReadErrors(c, 2, nil)
	c.RestartNodes(8, 9, 10)
	c.RequireConverged(time.Minute)
	for slot := range cluster.AllSlots.All() {
		client.RequireFragments(slot, blob, content)
	}
}

// The other members have too few fragments for a rebuild.
func TestFragmentIsTakenBackOnceItIsReadable(t *testing.T) {
	c, client := startCluster(t)
	client.Put("inline", "content")
	c.RequireConverged(time.Second)
	for slot := cluster.Slot(cluster.DataCount - 1); slot < cluster.MemberCount; slot++ {
		corruptFragment(t, c, client.Allocation, wire.FragmentAddress{Blob: client.GetBlob("inline").ID, Slot: slot})
	}
	scrubWithReadErrors(t, c, 1)
	setReadErrors(c, 1, nil)
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return c.Inspect(1, client.Allocation).MissingFragments == 0 }))
}
