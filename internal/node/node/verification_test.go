package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func TestConfirmationBySevenMembersReplacesDamagedFragment(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	client, content := c.NewClient(c.CreateAllocation()), []byte("content")
	c.KillNodes(8, 9, 10)
	blob := client.StageBlob(content, 0b1111111)
	key := replica.MakeFragmentKey(client.Allocation, wire.FragmentAddress{Blob: blob.ID})
	c.Nodes[1].Store.Write([]kv.Mutation{{Key: key, Value: make([]byte, erasure.GetFragmentSize(len(content)))}})

	isConfirmed := false
	request := coordinator.ConfirmationRequest{Allocation: client.Allocation, Staged: []history.Blob{blob}, Timeout: time.Second}
	coordinator.ConfirmDurability(client.Environment, request, func(_ cluster.Epoch, err error) { isConfirmed = err == nil })
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return isConfirmed }))
	client.RequireFragments(0, blob, content)
}

func corruptFirstSlot(t *testing.T, c *nodetest.Cluster, client *nodetest.Client, blob history.Blob) {
	require.True(t, c.Nodes[1].Store.CorruptFragment(replica.MakeFragmentKey(client.Allocation, wire.FragmentAddress{Blob: blob.ID})))
}

func confirmContent(t *testing.T, c *nodetest.Cluster, client *nodetest.Client, request coordinator.ConfirmationRequest) (err error) {
	isFinished := false
	request.Allocation, request.Timeout = client.Allocation, time.Second
	coordinator.ConfirmDurability(client.Environment, request, func(_ cluster.Epoch, result error) { isFinished, err = true, result })
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return isFinished }))
	return err
}

func TestStripeWithSevenHoldersIsVerifiedWhileAllMembersAnswer(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	client, content := c.NewClient(c.CreateAllocation()), []byte("content")
	blob := client.StageBlob(content, 0b1111111)
	corruptFirstSlot(t, c, client, blob)
	require.NoError(t, confirmContent(t, c, client, coordinator.ConfirmationRequest{Staged: []history.Blob{blob}}))
	client.RequireFragments(0, blob, content)
}

func TestStripeWithEightHoldersIsConfirmedInOneRound(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	client := c.NewClient(c.CreateAllocation())
	blob := client.StageBlob([]byte("content"), 0b11111111)
	require.NoError(t, confirmContent(t, c, client, coordinator.ConfirmationRequest{Staged: []history.Blob{blob}}))
	require.EqualValues(t, cluster.MemberCount, c.RequestCounts[wire.KindCheckStripes])
}

func TestSharedStripeWithSevenHoldersIsVerified(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	client := c.NewClient(c.CreateAllocation())
	c.KillNodes(8, 9, 10)
	client.Put("source", "content")
	blob := client.GetBlob("source")
	c.Clock.Advance(time.Second)
	corruptFirstSlot(t, c, client, blob)

	request := coordinator.ConfirmationRequest{Decided: &c.Inspect(1, client.Allocation).Committed, PrefersShared: true}
	require.ErrorIs(t, confirmContent(t, c, client, request), coordinator.ErrContentIncomplete)
	request = coordinator.ConfirmationRequest{Shared: []history.Extent{{Blob: blob, Length: blob.Size}}}
	require.NoError(t, confirmContent(t, c, client, request))
	client.RequireFragments(0, blob, []byte("content"))
}

func TestCopyVerifiesAtMostFourStripes(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	client := c.NewClient(c.CreateAllocation())
	c.KillNodes(8, 9, 10)
	blob := client.PutStaged("source", make([]byte, 4*erasure.StripeSize+1), 0b1111111)
	var verifiedCount uint64
	c.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		if check, isCheck := request.(*wire.CheckStripes); isCheck && check.VerifiesChecksums && to == 1 {
			verifiedCount += check.CountItems()
		}
		return false
	}
	request := coordinator.ConfirmationRequest{Shared: []history.Extent{{Blob: blob, Length: blob.Size}}}
	require.NoError(t, confirmContent(t, c, client, request))
	require.EqualValues(t, 4, verifiedCount)
}

// A completion, the restore of a prefix and a large batch of copies are confirmed like this.
func TestKnownBugBulkConfirmationCountsUnreadDamage(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	client := c.NewClient(c.CreateAllocation())
	c.KillNodes(8, 9, 10)
	client.Put("source", "content")
	blob := client.GetBlob("source")
	c.Clock.Advance(time.Second)
	corruptFirstSlot(t, c, client, blob)

	err := confirmContent(t, c, client, coordinator.ConfirmationRequest{Decided: &c.Inspect(1, client.Allocation).Committed})
	_, readErr := replica.ReadFragment(c.Nodes[1].Store, client.Allocation, wire.FragmentAddress{Blob: blob.ID})
	require.True(t, err == nil && readErr != nil, "the bug no longer shows: delete this test and its known issue")
	t.Skip("known bug: all content of an allocation is confirmed with 6 intact fragments of a file")
}
