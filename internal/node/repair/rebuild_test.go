package repair_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// observeFetches calls observe for each request for fragments that a rebuild sends.
func observeFetches(c *nodetest.Cluster, observe func(from, to cluster.NodeID, fetch *wire.FetchFragments)) {
	c.DropRequest = func(from *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		if batch, isBatch := request.(*wire.FetchBatch); isBatch {
			for i := range batch.Fragments {
				observe(from.ID, to, &batch.Fragments[i])
			}
		}
		return false
	}
}

func countFetches(c *nodetest.Cluster) *int {
	fetchCount := 0
	observeFetches(c, func(_, _ cluster.NodeID, _ *wire.FetchFragments) { fetchCount++ })
	return &fetchCount
}

const firstSevenSlots cluster.SlotSet = 1<<cluster.WriteQuorum - 1

func corruptFragment(t *testing.T, c *nodetest.Cluster, allocation cluster.AllocationID, address wire.FragmentAddress) {
	require.True(t, c.Nodes[c.Group.Members[address.Slot].Node].Store.CorruptFragment(replica.MakeFragmentKey(allocation, address)))
}

func makeContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func TestLargeBlobIsRebuiltInSteps(t *testing.T) {
	c, client := startCluster(t)
	content := makeContent(9*erasure.StripeSize + 1)
	blob := client.PutStaged("large", content, firstSevenSlots)
	c.RequireConverged(time.Second)
	for slot := range cluster.AllSlots.All() {
		client.RequireFragments(slot, blob, content)
	}
}

func TestLargeFragmentsAreRebuiltByPeersOrElseByTheNode(t *testing.T) {
	for _, isDelegationLost := range []bool{false, true} {
		c, client := startCluster(t)
		c.KillNodes(10)
		content := makeContent(9*erasure.StripeSize + 1)
		blob := client.PutStaged("large", content, cluster.AllSlots&^(1<<9))
		// The damaged fragment is a delegate's local input for one of the stripes, or that of its source.
		for slot := range cluster.Slot(9) {
			corruptFragment(t, c, client.Allocation, wire.FragmentAddress{Blob: blob.ID, Stripe: uint32(slot), Slot: slot})
		}
		c.RepairOptions.FixedShare = math.Inf(1)
		c.Clock.Advance(time.Second)
		hasFetched := false
		c.DropRequest = func(from *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
			batch, isBatch := request.(*wire.FetchBatch)
			hasFetched = hasFetched || (from.ID == 10 && isBatch && len(batch.Fragments) > 0)
			return isDelegationLost && request.GetKind() == wire.KindRebuildStripes
		}
		c.RestartNodes(10)
		require.True(t, c.Clock.AdvanceUntil(10*time.Second, func() bool { return c.GetStatus(10) == c.GetStatus(1) }))
		client.RequireFragments(9, blob, content)
		require.Equal(t, isDelegationLost, hasFetched)
	}
}

func TestRebuildBatchesRequests(t *testing.T) {
	c, client := startCluster(t)
	c.KillNodes(10)
	for i := range 600 {
		client.Put(fmt.Sprint("file", i), "content")
	}
	c.Clock.Advance(time.Second)
	fetchCount := countFetches(c)
	c.RestartNodes(10)
	c.RequireConverged(time.Second)
	require.Equal(t, 3*cluster.DataCount, *fetchCount)
}

func TestRebuildAvoidsPausedSources(t *testing.T) {
	c, client := startCluster(t)
	c.KillNodes(10)
	client.Put("file", "content")
	c.Clock.Advance(time.Millisecond)
	for _, id := range allNodes[:3] {
		c.Nodes[id].Pause()
	}
	c.RestartNodes(10)
	c.RequireConverged(8 * time.Second)
}

func TestFormerMemberIsCopiedFrom(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	fetchCount := countFetches(c)
	c.ReplaceMember(3, 11, memstore.New(memstore.SyncManual))
	c.RequireConverged(3 * time.Second)
	require.Equal(t, 1, *fetchCount)
}

func TestDamagedFragmentIsNeverServedAndIsReplaced(t *testing.T) {
	c, client := startCluster(t)
	content := makeContent(2 * erasure.StripeSize)
	blob := client.PutStaged("large", content, cluster.AllSlots)
	address := wire.FragmentAddress{Blob: blob.ID, Stripe: 1, Slot: 2}
	corruptFragment(t, c, client.Allocation, address)
	reply := &wire.FetchFragmentsReply{}
	require.NoError(t, client.CallNode(3, &wire.FetchFragments{
		Allocation: client.Allocation, Addresses: []wire.FragmentAddress{address},
	}, reply))
	require.Nil(t, reply.Fragments[0])
	require.Equal(t, 1, c.GetStatus(3).MissingFragmentCount)
	c.RequireConverged(time.Second)
	client.RequireFragments(2, blob, content)
}

func TestLostBlobBacksOffAndBlocksNoOther(t *testing.T) {
	c, client := startCluster(t)
	c.KillNodes(10)
	client.Put("lost", "content")
	lost := client.GetBlob("lost")
	for slot := range cluster.Slot(4) {
		corruptFragment(t, c, client.Allocation, wire.FragmentAddress{Blob: lost.ID, Slot: slot})
	}
	client.Put("intact", "content")
	c.RestartNodes(10)
	c.Clock.Advance(time.Minute)
	require.Equal(t, 1, c.GetStatus(10).MissingFragmentCount)

	attemptCount := 0
	observeFetches(c, func(from, to cluster.NodeID, fetch *wire.FetchFragments) {
		if from == 10 && to == 5 && fetch.Addresses[0].Blob == lost.ID {
			attemptCount++
		}
	})
	disconnectClients(c, 10)
	for i := range 20 {
		client.Put(fmt.Sprint("file", i), "content")
		c.Clock.Advance(500 * time.Millisecond)
		require.Equal(t, 1, c.GetStatus(10).MissingFragmentCount)
	}
	require.LessOrEqual(t, attemptCount, 3)
}

// Each seed runs one writer through kills, pauses and empty disks, with at most three members affected at a time.
func TestRandomFaultsConvergeDeterministically(t *testing.T) {
	runSchedule := func(seed uint64) history.Head {
		c, random := nodetest.NewCluster(t, seed), rand.New(rand.NewPCG(seed, 1))
		allocation, expected := c.CreateAllocation(), map[string]string{}
		for step := range 10 {
			client, victims := c.NewClient(allocation), random.Perm(cluster.MemberCount)[:3]
			c.KillNodes(allNodes[victims[0]], allNodes[victims[1]])
			c.Nodes[allNodes[victims[2]]].Pause()
			for i := range 5 {
				path := fmt.Sprint("file", random.IntN(8))
				expected[path] = fmt.Sprint(step, ".", i)
				client.Put(path, expected[path])
			}
			client.Kill()
			c.Clock.Advance(time.Duration(random.Int64N(int64(3 * time.Second))))
			c.RestartNodes(allNodes[victims[0]], allNodes[victims[1]])
			c.Nodes[allNodes[victims[2]]].Resume()
			if random.IntN(3) == 0 {
				c.ReplaceMember(cluster.Slot(victims[0]), allNodes[victims[0]], memstore.New(memstore.SyncManual))
				c.RequireConverged(time.Minute)
			}
			c.Clock.Advance(20 * time.Millisecond)
		}
		c.RequireConverged(time.Minute)
		c.KillNodes(1, 2, 3, 4)
		for path, content := range expected {
			require.Equal(t, content, c.NewClient(allocation).Get(path), "seed %d", seed)
		}
		return c.Inspect(10, allocation).Committed
	}
	for seed := range uint64(6) {
		// The head's hash covers the batches' times and random IDs.
		expected := runSchedule(seed)
		require.Equal(t, expected, runSchedule(seed), "seed %d", seed)
	}
}
