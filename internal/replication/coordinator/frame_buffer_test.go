package coordinator_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// frameReader opens one frame, as the engine does.
type frameReader struct {
	*nodetest.Cluster
	t       *testing.T
	client  *nodetest.Client
	frames  *coordinator.FrameBuffer
	content []byte
	blob    history.Blob
}

func newFrameReader(t *testing.T, holders cluster.SlotSet) *frameReader {
	c := nodetest.NewCluster(t, 1)
	writer := c.NewClient(c.CreateAllocation())
	r := &frameReader{Cluster: c, t: t, client: c.NewClient(writer.Allocation), content: bytes.Repeat([]byte("frame"), 200_000)}
	r.frames = &coordinator.FrameBuffer{Latencies: new(coordinator.MemberLatencies)}
	c.DropRequest = func(from *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
		return from.ID != 0 && request.GetKind() != wire.KindProbe
	}
	r.blob = writer.PutStaged("frame", r.content, holders)
	c.Clock.Advance(time.Millisecond)
	clear(c.RequestCounts)
	return r
}

func (r *frameReader) lookUpFrame(cachedBlob cluster.UniqueID) (result *coordinator.ReadResult) {
	query := history.Query{Kind: history.QueryFile, Path: "frame"}
	options := coordinator.ReadOptions{Query: query, WithData: true, WithFrame: true, Frames: r.frames, CachedBlob: cachedBlob}
	r.client.Coordinator.Read(options, func(read *coordinator.ReadResult, err error) {
		require.NoError(r.t, err)
		result = read
	})
	require.True(r.t, r.Clock.AdvanceUntil(time.Second, func() bool { return result != nil }))
	return result
}

// requireFrame returns the number of requests that followed the lookup.
func (r *frameReader) requireFrame() (fetchCount int) {
	r.lookUpFrame(cluster.UniqueID{})
	clear(r.RequestCounts)
	var actual []byte
	request := coordinator.StripeRequest{
		Allocation: r.client.Allocation, Blob: r.blob.ID, Class: wire.ClassBulk, Latencies: r.frames.Latencies, Frames: r.frames,
	}
	coordinator.FetchStripe(r.client.Environment, request, func(fragments *erasure.Fragments, err error) {
		require.NoError(r.t, err)
		actual, err = erasure.Decode(nil, new(erasure.OrderByShard(r.blob.ID, fragments)), len(r.content))
		require.NoError(r.t, err)
	})
	require.True(r.t, r.Clock.AdvanceUntil(time.Second, func() bool { return actual != nil }))
	require.True(r.t, bytes.Equal(r.content, actual))
	return r.RequestCounts[wire.KindFetchFragments]
}

// earlierMembers do not receive wire.Read.WithFrame, like those of release 0.2.0.
type earlierMembers struct{ *nodetest.Process }

func (m earlierMembers) Call(node cluster.NodeID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	if read, isRead := request.(*wire.Read); isRead {
		read.WithFrame = false
	}
	m.Process.Call(node, class, request, reply, done)
}

func TestFrameNeedsNoRequestAfterItsLookup(t *testing.T) {
	r := newFrameReader(t, cluster.AllSlots)
	require.Zero(t, r.requireFrame())
	r.KillNodes(1, 3, 5)
	require.Zero(t, r.requireFrame())
}

func TestFrameFetchesOnlyTheFragmentsThatItsLookupLacks(t *testing.T) {
	paused := newFrameReader(t, cluster.AllSlots)
	paused.Nodes[2].Pause()
	require.Equal(t, 1, paused.requireFrame())
	require.Zero(t, paused.requireFrame(), "the next lookup avoids the late member")

	require.Equal(t, 2, newFrameReader(t, cluster.AllSlots&^1).requireFrame(), "slot 0 is asked again, and then replaced")

	earlier := newFrameReader(t, cluster.AllSlots)
	earlier.client.Environment.Transport = earlierMembers{earlier.client.Process}
	require.Equal(t, cluster.DataCount, earlier.requireFrame())
}

func TestFramesThatNobodyFetchesAreBoundedAndExpire(t *testing.T) {
	r := newFrameReader(t, cluster.AllSlots)
	require.False(t, r.lookUpFrame(r.blob.ID).HasFrame, "the caller has that blob")
	bufferedCount := 0
	for range 20 {
		if r.lookUpFrame(cluster.UniqueID{}).HasFrame {
			bufferedCount++
		}
	}
	require.Equal(t, 16, bufferedCount)
	r.Clock.Advance(time.Second)
	require.True(t, r.lookUpFrame(cluster.UniqueID{}).HasFrame)
}

func TestManyFramesInAShortTimeUseTheBulkConnections(t *testing.T) {
	r := newFrameReader(t, cluster.AllSlots)
	for range 32 {
		require.Zero(t, r.requireFrame())
	}
	require.Equal(t, cluster.DataCount, r.requireFrame())
	r.Clock.Advance(50 * time.Millisecond)
	require.Zero(t, r.requireFrame())
}
