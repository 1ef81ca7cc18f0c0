package coordinator_test

import (
	"math/rand/v2"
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
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// lastSeven has slots 3 to 9, whose node IDs are 4 to 10.
const lastSeven = cluster.AllSlots &^ 0b111

// lastEight has a spare holder, so that a confirmation reads no fragment.
const lastEight = cluster.AllSlots &^ 0b11

// stagingFixture is a group whose repair is paused, and one client.
type stagingFixture struct {
	*nodetest.Cluster
	t      *testing.T
	client *nodetest.Client
}

func newStagingFixture(t *testing.T) *stagingFixture {
	c := nodetest.NewCluster(t, 1)
	f := &stagingFixture{Cluster: c, t: t, client: c.NewClient(c.CreateAllocation())}
	f.client.Put("first", "content")
	for _, n := range c.Nodes {
		n.Node.GetRepairer().SetMaintenance(cluster.Maintenance{IsRepairPaused: true})
	}
	return f
}

func makeContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(content)
	return content
}

// loseDisk gives the member of slot an empty store, under a new epoch.
func (f *stagingFixture) loseDisk(slot cluster.Slot) {
	id := f.Group.Members[slot].Node
	f.ReplaceMember(slot, id, memstore.New(memstore.SyncManual))
	f.Clock.Advance(2 * time.Second)
}

func (f *stagingFixture) confirmContent(request coordinator.ConfirmationRequest) (epoch cluster.Epoch, err error) {
	request.Allocation, request.Timeout = f.client.Allocation, 4*time.Second
	isDone := false
	coordinator.ConfirmDurability(f.client.Environment, request, func(confirmedEpoch cluster.Epoch, result error) {
		isDone, epoch, err = true, confirmedEpoch, result
	})
	require.True(f.t, f.Clock.AdvanceUntil(time.Minute, func() bool { return isDone }))
	return epoch, err
}

func (f *stagingFixture) confirmStaged(blobs ...history.Blob) (cluster.Epoch, error) {
	return f.confirmContent(coordinator.ConfirmationRequest{Staged: blobs})
}

// countHolders returns the lowest number of present members that have a stripe of blob.
func (f *stagingFixture) countHolders(blob history.Blob) int {
	minCount := cluster.MemberCount
	for stripe := range erasure.CountStripes(blob.Size) {
		holderCount := 0
		for slot := range cluster.AllSlots.All() {
			address := wire.FragmentAddress{Blob: blob.ID, Stripe: stripe, Slot: slot}
			if _, err := replica.ReadFragment(f.Nodes[f.Group.Members[slot].Node].Store, f.client.Allocation, address); err == nil {
				holderCount++
			}
		}
		minCount = min(minCount, holderCount)
	}
	return minCount
}

func TestConfirmationOfDurableContentIsOneRound(t *testing.T) {
	f := newStagingFixture(t)
	blobs := []history.Blob{f.client.StageBlob(makeContent(2*erasure.StripeSize+1), lastEight), f.client.StageBlob([]byte("x"), lastEight)}
	f.Nodes[1].Pause()
	clear(f.RequestCounts)
	startedAt := f.Clock.GetElapsed()
	epoch, err := f.confirmStaged(blobs...)
	require.NoError(t, err)
	require.Equal(t, f.Group.Epoch, epoch)
	require.Less(t, f.Clock.GetElapsed()-startedAt, time.Millisecond)
	require.Equal(t, cluster.MemberCount, f.RequestCounts[wire.KindCheckStripes])
	require.Zero(t, f.RequestCounts[wire.KindFetchFragments]+f.RequestCounts[wire.KindStage])
}

func TestConfirmationBySevenIntactHoldersIsTwoRounds(t *testing.T) {
	for isMemberPaused, maxDuration := range map[bool]time.Duration{false: time.Millisecond, true: 151 * time.Millisecond} {
		f := newStagingFixture(t)
		blobs := []history.Blob{f.client.StageBlob(makeContent(2*erasure.StripeSize+1), lastSeven), f.client.StageBlob([]byte("x"), lastSeven)}
		if isMemberPaused {
			f.Nodes[1].Pause()
		}
		clear(f.RequestCounts)
		startedAt := f.Clock.GetElapsed()
		_, err := f.confirmStaged(blobs...)
		require.NoError(t, err)
		require.Less(t, f.Clock.GetElapsed()-startedAt, maxDuration)
		require.Equal(t, 2*cluster.MemberCount, f.RequestCounts[wire.KindCheckStripes])
		require.Zero(t, f.RequestCounts[wire.KindFetchFragments]+f.RequestCounts[wire.KindStage])
	}
}

func TestConfirmationRebuildsFromSixFragments(t *testing.T) {
	f := newStagingFixture(t)
	content := makeContent(2*erasure.StripeSize + 1)
	blob := f.client.StageBlob(content, lastSeven)
	f.KillNodes(4)
	_, err := f.confirmStaged(blob)
	require.NoError(t, err)
	f.client.RequireFragments(0, blob, content)
}

func TestConfirmationFailsBelowSixFragments(t *testing.T) {
	f := newStagingFixture(t)
	blob := f.client.StageBlob([]byte("content"), lastSeven)
	f.loseDisk(3)
	f.loseDisk(4)
	_, err := f.confirmStaged(blob)
	require.ErrorIs(t, err, wire.ErrUnavailable)
	require.ErrorContains(t, err, "needs 6 of 10 nodes and has 5")
}

func TestConfirmationWithoutAQuorumFailsInTime(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*stagingFixture, cluster.NodeID)
		expected    error
		maxDuration time.Duration
	}{
		"killed": {func(f *stagingFixture, id cluster.NodeID) { f.KillNodes(id) }, wire.ErrUnavailable, 2 * time.Second},
		"paused": {func(f *stagingFixture, id cluster.NodeID) { f.Nodes[id].Pause() }, wire.ErrUnavailable, 5 * time.Second},
		"full": {
			func(f *stagingFixture, id cluster.NodeID) { f.Nodes[id].Store.SetSpaceLevel(kv.SpaceLow) },
			wire.ErrNoSpace, 2 * time.Second,
		},
		"denied": {
			func(f *stagingFixture, _ cluster.NodeID) { f.client.Grants[wire.AccessWrite] = false },
			wire.ErrPermission, time.Second,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStagingFixture(t)
			blob := f.client.StageBlob([]byte("content"), cluster.AllSlots&^0b1111)
			for id := range cluster.NodeID(4) {
				test.injectFault(f, id+1)
			}
			startedAt := f.Clock.GetElapsed()
			_, err := f.confirmStaged(blob)
			require.ErrorIs(t, err, test.expected)
			require.Less(t, f.Clock.GetElapsed()-startedAt, test.maxDuration)
		})
	}
}

// A holder of the first blob answers, and then dies while the second blob is rebuilt.
func TestConfirmationChecksAgainAfterARebuild(t *testing.T) {
	f := newStagingFixture(t)
	first, second := f.client.StageBlob([]byte("first"), lastEight), f.client.StageBlob([]byte("second"), 0b111111)
	f.DropRequest = func(_ *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
		if request.GetKind() == wire.KindStage {
			f.KillNodes(9, 10)
		}
		return false
	}
	_, err := f.confirmStaged(first, second)
	require.NoError(t, err)
	f.client.RequireFragments(0, first, []byte("first"))
}

func TestConfirmationCountsOnlySyncedFragments(t *testing.T) {
	f := newStagingFixture(t)
	blob := f.client.StageBlob([]byte("content"), lastSeven&^(1<<3))
	f.KillNodes(1, 2, 3)
	f.Nodes[4].Store.SetWriteHook(func() {})
	address := wire.FragmentAddress{Blob: blob.ID, Slot: 3}
	fragment := erasure.Encode(blob.ID, 0, []byte("content"))[3]
	f.client.Send(4, wire.ClassBulk, &wire.Stage{Allocation: f.client.Allocation, Epoch: 1, Address: address, Fragment: fragment})
	f.Clock.Advance(time.Millisecond)
	_, err := f.confirmStaged(blob)
	require.ErrorIs(t, err, wire.ErrUnavailable)
}

func TestMemberRefusesACheckOfAnOlderEpoch(t *testing.T) {
	f := newStagingFixture(t)
	f.loseDisk(0)
	reply := new(wire.CheckStripesReply)
	require.NoError(t, f.client.CallNode(2, &wire.CheckStripes{Allocation: f.client.Allocation, Epoch: 1}, reply))
	require.Equal(t, wire.StatusNotMember, reply.Status)
}

// A holder of the first page is replaced while the second page is checked.
func TestConfirmationCountsOneEpoch(t *testing.T) {
	f := newStagingFixture(t)
	blobs := []history.Blob{f.client.StageBlob([]byte("first"), lastEight)}
	for complete := f.client.StageBlob([]byte("second"), cluster.AllSlots); len(blobs) < 2000; {
		blobs = append(blobs, complete)
	}
	clear(f.RequestCounts)
	f.DropRequest = func(_ *nodetest.Process, _ cluster.NodeID, _ wire.Request) bool {
		if f.RequestCounts[wire.KindCheckStripes] == cluster.MemberCount+1 && f.Group.Epoch == 1 {
			f.ReplaceMember(8, 9, memstore.New(memstore.SyncManual))
			f.ReplaceMember(9, 10, memstore.New(memstore.SyncManual))
		}
		return false
	}
	epoch, err := f.confirmStaged(blobs...)
	require.NoError(t, err)
	require.Equal(t, cluster.Epoch(3), epoch)
	require.GreaterOrEqual(t, f.countHolders(blobs[0]), cluster.WriteQuorum)
}

func TestConfirmationFindsOneAbsentStripeOfAHugeBlob(t *testing.T) {
	f := newStagingFixture(t)
	const stripeCount, absentStripe = 20_000, 16_385
	blob := history.Blob{ID: f.client.Environment.IDs.NewBlobID(), Size: stripeCount * erasure.StripeSize}
	fragments := erasure.Encode(blob.ID, absentStripe, makeContent(erasure.StripeSize))
	for slot := range lastEight.All() {
		var mutations []kv.Mutation
		for stripe := range uint32(stripeCount) {
			key := replica.MakeFragmentKey(f.client.Allocation, wire.FragmentAddress{Blob: blob.ID, Stripe: stripe, Slot: slot})
			if stripe != absentStripe {
				mutations = append(mutations, kv.Mutation{Key: key, Value: []byte("never read")})
			} else if slot < 8 {
				mutations = append(mutations, kv.Mutation{Key: key, Value: fragments[slot]})
			}
		}
		f.Nodes[f.Group.Members[slot].Node].Store.Write(mutations)
	}
	clear(f.RequestCounts)
	_, err := f.confirmStaged(blob)
	require.NoError(t, err)
	require.Equal(t, 4, f.RequestCounts[wire.KindStage])
	require.Equal(t, 2*3*cluster.MemberCount, f.RequestCounts[wire.KindCheckStripes], "two passes of three pages")
}

func TestConfirmationOfSharedContent(t *testing.T) {
	f := newStagingFixture(t)
	confirmAllContent := func() error {
		state := f.client.Read(history.Query{Kind: history.QueryState}).Answer.State
		_, err := f.confirmContent(coordinator.ConfirmationRequest{Decided: &state.Head})
		return err
	}
	content := makeContent(erasure.StripeSize + 1)
	blob := f.client.PutStaged("file", content, lastSeven)
	require.NoError(t, confirmAllContent())

	f.KillNodes(4)
	require.ErrorIs(t, confirmAllContent(), coordinator.ErrContentIncomplete)
	_, err := f.confirmContent(coordinator.ConfirmationRequest{Shared: []history.Extent{{Blob: blob, Offset: 1, Length: blob.Size - 1}}})
	require.NoError(t, err)
	f.client.RequireFragments(0, blob, content)
	require.NoError(t, confirmAllContent())
}

func TestLaggingMemberDoesNotConfirmAllContent(t *testing.T) {
	f := newStagingFixture(t)
	f.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		return to <= 3 && request.GetKind() != wire.KindCheckStripes
	}
	f.client.Put("file", "content")
	state := f.client.Read(history.Query{Kind: history.QueryState}).Answer.State
	f.KillNodes(4)
	_, err := f.confirmContent(coordinator.ConfirmationRequest{Decided: &state.Head})
	require.ErrorIs(t, err, coordinator.ErrContentIncomplete)
}

func TestAbortedBlobIsNotRebuilt(t *testing.T) {
	f := newStagingFixture(t)
	blob := f.client.StageBlob([]byte("content"), lastSeven)
	f.client.RequireApplied(f.client.MakeChange(history.Change{Kind: history.ChangeAbortBlob, Blob: blob.ID}))
	f.Clock.Advance(time.Second)
	_, err := f.confirmStaged(blob)
	require.NoError(t, err, "the commit reports the abort")
	require.Zero(t, f.countHolders(blob))
}
