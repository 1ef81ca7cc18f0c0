package repair_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/rebuild"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// checkRelease asks the present members about the data that node 1 has of slot 0.
func checkRelease(t *testing.T, c *nodetest.Cluster, allocation cluster.AllocationID, head history.Head) error {
	node := c.Nodes[1]
	return runRelease(t, c, &rebuild.Release{
		Transport: node.Process, Group: c.Group, Allocation: allocation, Committed: head, Store: node.Store,
	})
}

func runRelease(t *testing.T, c *nodetest.Cluster, release *rebuild.Release) (err error) {
	isDone := false
	release.Check(func(result error) { err, isDone = result, true })
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return isDone }))
	return err
}

func TestLeftNodeSuppliesTheLastFragmentBeforeItsRelease(t *testing.T) {
	c, client := startCluster(t)
	dropKinds(c, wire.KindFetchBatch)
	content := []byte("content")
	blob := client.PutStaged("file", content, 0b111111)
	c.Clock.Advance(time.Second)
	head := c.Inspect(1, client.Allocation).Committed
	c.ReplaceMember(0, 11, memstore.New(memstore.SyncManual))
	c.ChangeGroup(func(group *cluster.Group) { group.Former = nil })
	require.Error(t, checkRelease(t, c, client.Allocation, head), "the successor has no history yet")

	c.DropRequest = nil
	c.Clock.Advance(time.Minute)
	require.NotEmpty(t, c.Nodes[11].Node.GetRepairer().GetUnrebuildableFiles())
	require.NoError(t, checkRelease(t, c, client.Allocation, head))
	client.RequireFragments(0, blob, content)
	c.RequireConverged(time.Minute)
}

func TestSuccessorStoresOnlyTheSalvagedFragmentsThatItNeeds(t *testing.T) {
	c, client := startCluster(t)
	dropKinds(c, wire.KindFetchBatch)
	content := []byte("content")
	blob := client.PutStaged("file", content, 0b111111)
	c.Clock.Advance(time.Second)
	c.ReplaceMember(0, 11, memstore.New(memstore.SyncManual))
	c.StartNode(1, memstore.New(memstore.SyncManual))
	c.DropRequest = nil
	c.Clock.Advance(time.Minute)
	require.NotEmpty(t, c.Nodes[11].Node.GetRepairer().GetUnrebuildableFiles())

	// The history names none of these further blobs. They exceed one CheckStripes.
	fragments := map[wire.FragmentAddress][]byte{{Blob: blob.ID}: erasure.Encode(blob.ID, 0, content)[0]}
	for range wire.MaxCheckedRanges {
		id := client.Environment.IDs.NewBlobID()
		fragments[wire.FragmentAddress{Blob: id}] = erasure.Encode(id, 0, content)[0]
	}
	offerFragments := func() {
		release := rebuild.Release{Transport: c.Nodes[1].Process, Group: c.Group, Allocation: client.Allocation}
		var results []error
		release.OfferSalvaged(fragments, func(err error) { results = append(results, err) })
		require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return len(results) > 0 }))
		require.Equal(t, []error{nil}, results)
	}
	offerFragments()
	for address := range fragments {
		require.Equal(t, address.Blob == blob.ID, c.Nodes[11].Store.Get(replica.MakeFragmentKey(client.Allocation, address)) != nil)
	}
	c.RequireConverged(time.Minute)
	client.RequireFragments(0, blob, content)

	stageCount := c.RequestCounts[wire.KindStage]
	offerFragments()
	require.Equal(t, stageCount, c.RequestCounts[wire.KindStage], "a complete successor gets no fragment")
}

func TestMembersWithAnotherHistoryReleaseNothing(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	c.Clock.Advance(time.Second)
	head := history.Head{Version: 3, Hash: history.Hash{1}}
	require.ErrorIs(t, checkRelease(t, c, client.Allocation, head), rebuild.ErrHistoryUnknown, "the members are behind")
	for range 3 {
		client.Put("file", "other")
	}
	require.ErrorIs(t, checkRelease(t, c, client.Allocation, head), rebuild.ErrHistoryUnknown, "the members have another batch")
	pruneWithoutNode(c, client)
	require.ErrorIs(t, checkRelease(t, c, client.Allocation, head), rebuild.ErrHistoryUnknown, "the members have pruned that batch")
}

// The members of a reissued group ID have never heard of the allocation.
func TestMembersWithoutTheAllocationReleaseNoTentativeFirstBatch(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	node, allocation := c.Nodes[1], client.Allocation
	allocation.Serial++
	release := &rebuild.Release{Transport: node.Process, Group: c.Group, Allocation: allocation, HasTail: true, Store: node.Store}
	require.ErrorContains(t, runRelease(t, c, release), "only the slots 0000000000 confirm")
}

func TestChangeOfEverySlotKeepsFiles(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	blob := client.GetBlob("file")
	c.RequireConverged(time.Second)
	// Controllers with an outdated state can issue the group's ID again, with the nodes in another order.
	c.ChangeGroup(func(group *cluster.Group) { slices.Reverse(group.Members[:]) })
	for id := cluster.NodeID(1); id <= cluster.MemberCount; id++ {
		c.Inspect(id, client.Allocation)
	}
	c.RequireConverged(time.Minute)
	require.Equal(t, "content", c.NewClient(client.Allocation).Get("file"))
	require.Nil(t, c.Nodes[1].Store.Get(replica.MakeFragmentKey(client.Allocation, wire.FragmentAddress{Blob: blob.ID})))
}

func TestNoFileIsNamedAsLostDuringSalvage(t *testing.T) {
	c, client := startCluster(t)
	resume := c.Nodes[10].Node.GetRepairer().SuspendLossProofs()
	client.PutStaged("file", []byte("content"), 0b11111)
	c.Clock.Advance(time.Minute)
	for id, node := range c.Nodes {
		require.Empty(t, node.Node.GetRepairer().GetUnrebuildableFiles(), "node ID %d", id)
	}
	resume()
	c.Clock.Advance(time.Minute)
	require.Len(t, c.Nodes[9].Node.GetRepairer().GetUnrebuildableFiles(), 1)
}

func TestSalvagedFragmentOfRunningUploadIsStaged(t *testing.T) {
	c, client := startCluster(t)
	content := []byte("content")
	blob := client.StageBlob(content, 0b111110)
	address := wire.FragmentAddress{Blob: blob.ID}
	c.Nodes[1].Node.WithReplica(client.Allocation, func(locked *replica.Replica) {
		require.True(t, locked.LacksStagedFragment(address))
		locked.StoreSalvagedAsStaged(address, erasure.Encode(blob.ID, 0, content)[0])
	})
	require.True(t, replica.IsBlobStaged(c.Nodes[1].Store, client.Allocation, blob.ID))
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeAbortBlob, Blob: blob.ID}))
	c.Clock.Advance(time.Second)
	require.Nil(t, c.Nodes[1].Store.Get(replica.MakeFragmentKey(client.Allocation, address)))
	c.Nodes[1].Node.WithReplica(client.Allocation, func(locked *replica.Replica) { require.False(t, locked.LacksStagedFragment(address)) })
}

func TestAdmissionOfTheSuccessorDecidesTheTailOfALeftNode(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	c.Clock.Advance(time.Second)
	release := rebuild.Release{
		Transport: c.Nodes[1].Process, Group: c.Group, Allocation: client.Allocation, Store: c.Nodes[1].Store,
		Committed: c.Inspect(1, client.Allocation).Committed, HasTail: true,
	}
	var results []error
	recordResult := func(err error) { results = append(results, err) }
	release.Check(recordResult)
	c.Clock.Advance(time.Second)
	require.Error(t, results[0])

	c.ReplaceMember(0, 11, memstore.New(memstore.SyncManual))
	c.RequireConverged(time.Minute)
	release.Group = c.Group
	release.Check(recordResult)
	c.Clock.Advance(time.Second)
	require.NoError(t, results[1])
}

func TestMembersWithAnotherPrunedHistoryReleaseNothing(t *testing.T) {
	c, client := startCluster(t)
	pruneWithoutNode(c, client)
	c.Clock.Advance(time.Second)
	err := checkRelease(t, c, client.Allocation, history.Head{Version: 3, Hash: history.Hash{1}})
	require.ErrorIs(t, err, rebuild.ErrHistoryUnknown)
}

// copyStore returns an image of the store's keys.
func copyStore(store *memstore.Store) *memstore.Store {
	image := memstore.New(memstore.SyncManual)
	for key, value := range kv.ScanRange(store, []byte{0}, []byte{0xff}) {
		if kv.IsFragmentKey(key) {
			value, _ = store.ReadFragment(key)
		}
		image.Write([]kv.Mutation{{Key: slices.Clone(key), Value: slices.Clone(value)}})
	}
	image.Sync()
	return image
}

// The members return to earlier images within one epoch, so only the ballots distinguish the two histories.
func TestPrunedHistoryReleasesOnlyItsOwnLineage(t *testing.T) {
	c, client := startCluster(t)
	saveAndCopy := func(writer *nodetest.Client) *rebuild.Release {
		writer.Put("file", "content")
		c.RequireConverged(time.Minute)
		return &rebuild.Release{
			Group: c.Group, Allocation: client.Allocation, Committed: c.Inspect(1, client.Allocation).Committed, Store: copyStore(c.Nodes[1].Store),
		}
	}
	ancestors := []*rebuild.Release{saveAndCopy(client), saveAndCopy(client)}
	var images []*memstore.Store
	for _, member := range c.Group.Members {
		images = append(images, copyStore(c.Nodes[member.Node].Store))
	}
	forked := saveAndCopy(client)
	for slot, member := range c.Group.Members {
		c.StartNode(member.Node, images[slot])
	}
	client = c.NewClient(client.Allocation)
	ancestors = append(ancestors, saveAndCopy(client))
	pruneWithoutNode(c, client)
	c.Clock.Advance(time.Second)
	for _, release := range append(ancestors, forked) {
		_, isRetained := history.LoadRecord(c.Nodes[1].Store, client.Allocation, release.Committed.Version)
		require.False(t, isRetained)
		release.Transport = c.Nodes[1].Process
		if err := runRelease(t, c, release); release == forked {
			require.ErrorIs(t, err, rebuild.ErrHistoryUnknown)
		} else {
			require.NoError(t, err, "version %d", release.Committed.Version)
		}
	}
}

func TestPendingOfferSuspendsOnlyTheVerdictOfItsAllocation(t *testing.T) {
	c, client := startCluster(t)
	other := c.NewClient(c.CreateAllocation())
	resume := getRepairer(c, 10).SuspendLossProofsOf(client.Allocation)
	client.PutStaged("file", []byte("content"), 0b11111)
	other.PutStaged("file", []byte("content"), 0b11111)
	c.Clock.Advance(time.Minute)
	require.Equal(t, []rebuild.UnrebuildableFile{{Allocation: other.Allocation, Path: "file"}}, getRepairer(c, 9).GetUnrebuildableFiles())
	resume()
	c.Clock.Advance(time.Minute)
	require.Len(t, getRepairer(c, 9).GetUnrebuildableFiles(), 2)
}

// makeTailRelease copies the disk of node 1, which must have one tentative batch.
func makeTailRelease(t *testing.T, c *nodetest.Cluster, allocation cluster.AllocationID) *rebuild.Release {
	inspection, store := c.Inspect(1, allocation), copyStore(c.Nodes[1].Store)
	require.EqualValues(t, 1, inspection.TentativeBatches)
	return &rebuild.Release{
		Group: c.Group, Allocation: allocation, Committed: inspection.Committed, HasTail: true, Store: store,
		CertifiedVersion: maps.Collect(replica.ScanReplicas(store, allocation.Group))[allocation].Certificate.Version,
	}
}

// certifiedContent is too large for a wide batch.
var certifiedContent = strings.Repeat("c", erasure.InlineLimit)

// loseAcknowledgedTail returns the release of a node that has left with an acknowledged batch. The members return to earlier images.
func loseAcknowledgedTail(t *testing.T, isCertified bool) (*nodetest.Cluster, *nodetest.Client, *rebuild.Release) {
	c, client := startCluster(t)
	client.Put("file", "common")
	c.RequireConverged(time.Minute)
	var images []*memstore.Store
	for _, member := range c.Group.Members {
		images = append(images, copyStore(c.Nodes[member.Node].Store))
	}
	c.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		return request.GetKind() == wire.KindCommit || (isCertified && to == cluster.MemberCount)
	}
	client.Put("file", map[bool]string{false: "acknowledged", true: certifiedContent}[isCertified])
	client.Kill()
	release := makeTailRelease(t, c, client.Allocation)
	for slot, member := range c.Group.Members {
		c.StartNode(member.Node, images[slot])
	}
	c.DropRequest = nil
	client = c.NewClient(client.Allocation)
	client.Put("other", "content")
	c.RequireConverged(time.Minute)
	require.Equal(t, "common", client.Get("file"))
	release.Transport = c.Nodes[1].Process
	return c, client, release
}

func TestTentativeBatchOfAnotherLineageIsKept(t *testing.T) {
	c, _, release := loseAcknowledgedTail(t, true)
	require.ErrorIs(t, runRelease(t, c, release), rebuild.ErrHistoryUnknown)
}

func TestUncertifiedBatchOfAnotherLineageIsKept(t *testing.T) {
	c, _, release := loseAcknowledgedTail(t, false)
	require.ErrorIs(t, runRelease(t, c, release), rebuild.ErrHistoryUnknown)
}

func TestKnownBugUncertifiedBatchOfAnotherLineageIsReleased(t *testing.T) {
	c, _, release := loseAcknowledgedTail(t, false)
	release.AcceptsUnprovenRollback = true
	require.NoError(t, runRelease(t, c, release), "the bug no longer shows")

	// A node that returns to the group does not wait for that day.
	c, client, release := loseAcknowledgedTail(t, false)
	c.StartNode(1, release.Store.(*memstore.Store))
	c.RequireConverged(time.Minute)
	require.Zero(t, c.Inspect(1, client.Allocation).TentativeBatches, "the bug no longer shows")
	t.Skip("known bug: a node erases its copy of a batch of the fast path a day after members with old disks have decided another")
}

func TestTentativeBatchOfAnotherPrunedLineageIsKept(t *testing.T) {
	c, client, release := loseAcknowledgedTail(t, true)
	pruneWithoutNode(c, client)
	c.Clock.Advance(time.Second)
	require.ErrorIs(t, runRelease(t, c, release), rebuild.ErrHistoryUnknown)
}

func TestCertifiedBatchThatTheMembersHavePrunedIsReleased(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "common")
	c.RequireConverged(time.Minute)
	c.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		return request.GetKind() == wire.KindCommit || to == cluster.MemberCount
	}
	client.Put("file", certifiedContent)
	client.Kill()
	release := makeTailRelease(t, c, client.Allocation)
	c.DropRequest = nil
	c.RequireConverged(time.Minute)
	pruneWithoutNode(c, c.NewClient(client.Allocation))
	c.Clock.Advance(time.Second)
	_, isRetained := history.LoadRecord(c.Nodes[1].Store, client.Allocation, release.CertifiedVersion)
	require.False(t, isRetained)
	release.Transport = c.Nodes[1].Process
	require.NoError(t, runRelease(t, c, release))
}

func TestRolledBackTentativeBatchIsReleased(t *testing.T) {
	allOthers := []cluster.NodeID{2, 3, 4, 5, 6, 7, 8, 9, 10}
	for name, test := range map[string]struct {
		isSeen, isEmpty bool
		restarted       []cluster.NodeID
	}{
		"named by the rollback record":       {true, false, allOthers[1:]},
		"three changed witnesses":            {false, false, []cluster.NodeID{9, 10}},
		"power cut":                          {false, false, allOthers},
		"power cut without inline fragments": {false, true, allOthers},
	} {
		c, client := startCluster(t)
		client.Put("file", "common")
		c.RequireConverged(time.Minute)
		c.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
			return request.GetKind() == wire.KindAccept && to != 1 && (to != 2 || !test.isSeen)
		}
		content := "interrupted"
		if test.isEmpty {
			content = ""
		}
		client.Coordinator.Submit(client.MakePut("file", content), func(history.Result, error) {})
		c.Clock.Advance(10 * time.Millisecond)
		client.Kill()
		release := makeTailRelease(t, c, client.Allocation)
		require.Equal(t, test.isEmpty, release.CertifiedVersion > release.Committed.Version, name)
		c.KillNodes(1)
		c.RestartNodes(test.restarted...)
		c.DropRequest = nil
		c.ReplaceMember(0, 11, memstore.New(memstore.SyncManual))
		c.RequireConverged(time.Minute)
		c.NewClient(client.Allocation).Put("other", "content")
		c.RequireConverged(time.Minute)
		release.Group, release.Transport = c.Group, c.Nodes[2].Process
		if len(test.restarted) == len(allOthers) {
			require.ErrorIs(t, runRelease(t, c, release), rebuild.ErrRollbackUnproven, name)
			release.AcceptsUnprovenRollback = true
		}
		require.NoError(t, runRelease(t, c, release), name)
	}
}
