package node_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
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

const rangeSize = 64 << 10

// stripeFixture has a file of one full stripe.
type stripeFixture struct {
	*nodetest.Cluster
	t       *testing.T
	client  *nodetest.Client
	blob    history.Blob
	content []byte
	latency coordinator.FetchLatency
}

func newStripeFixture(t *testing.T) *stripeFixture {
	f := &stripeFixture{Cluster: nodetest.NewCluster(t, 1), t: t, content: make([]byte, erasure.StripeSize)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.content)
	f.client = f.NewClient(f.CreateAllocation())
	f.blob = f.client.PutStaged("frame", f.content, cluster.AllSlots)
	f.Clock.Advance(time.Second)
	return f
}

func (f *stripeFixture) requireContent(content *erasure.Range, offset, length int) {
	parts, err := content.Decode()
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(f.content[offset:][:length], slices.Concat(parts...)), "%d bytes at offset %d", length, offset)
}

func (f *stripeFixture) fetchRange(offset, length int, firstSlot cluster.Slot) *erasure.Range {
	content, isDone := erasure.NewRange(f.blob.ID, 0, erasure.StripeSize, offset, offset+length), false
	request := coordinator.StripeRequest{
		Allocation: f.client.Allocation, Range: content, Class: wire.ClassBulk, FirstSlot: firstSlot, Latency: &f.latency,
	}
	coordinator.FetchStripe(f.client.Environment, request, func(err error) { isDone = err == nil })
	require.True(f.t, f.Clock.AdvanceUntil(10*time.Millisecond, func() bool { return isDone }))
	f.requireContent(content, offset, length)
	return content
}

// openRange requires that the quorum read alone supplies the range.
func (f *stripeFixture) openRange(offset, length int, firstSlot cluster.Slot) (content *erasure.Range) {
	options := coordinator.ReadOptions{WithData: true, WithStripe: true, FirstSlot: firstSlot, Query: history.Query{
		Kind: history.QueryFile, Path: "frame", HasRange: length < len(f.content), Offset: int64(offset), Length: int64(length),
	}}
	f.client.Coordinator.Read(options, func(result *coordinator.ReadResult, err error) {
		require.NoError(f.t, err)
		content = result.Stripe
	})
	require.True(f.t, f.Clock.AdvanceUntil(10*time.Millisecond, func() bool { return content != nil }))
	f.requireContent(content, offset, length)
	return content
}

func runWithEachReader(t *testing.T, test func(*testing.T, *stripeFixture, func(int, int, cluster.Slot) *erasure.Range)) {
	t.Run("fetch", func(t *testing.T) {
		f := newStripeFixture(t)
		test(t, f, f.fetchRange)
	})
	t.Run("open", func(t *testing.T) {
		f := newStripeFixture(t)
		test(t, f, f.openRange)
	})
}

func TestRangeMovesOnlyItsPieces(t *testing.T) {
	runWithEachReader(t, func(t *testing.T, f *stripeFixture, readRange func(int, int, cluster.Slot) *erasure.Range) {
		measureAmplification := func() float64 {
			movedBytes, usefulBytes := 0, 0
			for offset := 1; offset+rangeSize <= len(f.content); offset += 20_011 {
				movedBytes, usefulBytes = movedBytes+wire.CountBytes(readRange(offset, rangeSize, 3).Fragments[:]), usefulBytes+rangeSize
			}
			t.Logf("%.2f bytes for each byte", float64(movedBytes)/float64(usefulBytes))
			return float64(movedBytes) / float64(usefulBytes)
		}
		require.Less(t, measureAmplification(), 1.15)
		f.KillNodes(2, 3, 5)
		require.Less(t, measureAmplification(), 4.5)
	})
}

func TestReadersOfOneStripeUseAllMembersEqually(t *testing.T) {
	runWithEachReader(t, func(t *testing.T, f *stripeFixture, readRange func(int, int, cluster.Slot) *erasure.Range) {
		counts := make([]int, cluster.MemberCount)
		for firstSlot := range cluster.AllSlots.All() {
			for slot := range readRange(0, len(f.content), firstSlot).FindHolders(erasure.AllPieces).All() {
				counts[slot]++
			}
		}
		require.Equal(t, slices.Repeat([]int{cluster.DataCount}, cluster.MemberCount), counts)
	})
}

// The transport reports the paused members as up, and each read has 10 ms.
func TestPausedMembersAreNotAwaited(t *testing.T) {
	f := newStripeFixture(t)
	f.fetchRange(0, rangeSize, 0)
	for id := cluster.NodeID(1); id <= 3; id++ {
		f.Nodes[id].Pause()
		f.fetchRange(0, len(f.content), 0)
		f.fetchRange(0, rangeSize, 0)
		f.openRange(0, len(f.content), 0)
	}
}

func TestDamagedPieceIsRebuiltForTheReaderAndReplaced(t *testing.T) {
	f := newStripeFixture(t)
	key := replica.MakeFragmentKey(f.client.Allocation, wire.FragmentAddress{Blob: f.blob.ID})
	fragment, err := f.Nodes[1].Store.ReadFragment(key)
	require.NoError(t, err)
	fragment[rangeSize] ^= 1
	f.Nodes[1].Store.Write([]kv.Mutation{{Key: key, Value: fragment}})
	require.Zero(t, f.fetchRange(0, rangeSize, 0).FindMissingSlots())
	require.EqualValues(t, 1, f.fetchRange(1, rangeSize, 0).FindMissingSlots())
	f.RequireConverged(10 * time.Second)
	f.client.RequireFragments(0, f.blob, f.content)
}

func TestInvalidSelectionGetsTheWholeFragment(t *testing.T) {
	f := newStripeFixture(t)
	for _, stripeSize := range []uint32{0, 1, erasure.InlineLimit + 1, erasure.StripeSize - 6} {
		request, reply := &wire.FetchFragments{
			Allocation: f.client.Allocation, Addresses: []wire.FragmentAddress{{Blob: f.blob.ID}},
			Selection: wire.PieceSelection{Pieces: 0x80000005, StripeSize: stripeSize},
		}, new(wire.FetchFragmentsReply)
		require.NoError(t, f.client.CallNode(1, request, reply))
		require.True(t, erasure.Verify(f.blob.ID, 0, 0, reply.Fragments[0]))
	}
}
