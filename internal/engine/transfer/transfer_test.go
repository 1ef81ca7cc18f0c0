package transfer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/bufferpool"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/clock"
)

const (
	serviceTime = time.Millisecond
	hungTime    = time.Hour
)

// fakeNode serves its requests one at a time.
type fakeNode struct {
	serviceTime time.Duration
	status      wire.Status
	callError   error

	busyUntil                time.Time
	fragments                map[wire.FragmentAddress][]byte
	fetchCount, renewalCount int
	backlog, peak            int
	requestedRuns            []wire.DiskRun
}

func (n *fakeNode) listHeldStripes(slot cluster.Slot, ranges []wire.StripeRange) (held []byte) {
	item := 0
	for _, stripes := range ranges {
		for stripe := stripes.First; stripe < stripes.First+stripes.Count; stripe, item = stripe+1, item+1 {
			if item%8 == 0 {
				held = append(held, 0)
			}
			if n.fragments[wire.FragmentAddress{Blob: stripes.Blob.ID, Stripe: stripe, Slot: slot}] != nil {
				held[item/8] |= 1 << (item % 8)
			}
		}
	}
	return held
}

// fakeGroup is the transport, directory and clock of a group whose node IDs start as the slots. It runs in a synctest bubble.
type fakeGroup struct {
	clock.Clock
	t         *testing.T
	start     time.Time
	env       *wire.Environment
	stager    *staging.Stager
	calls     sync.WaitGroup
	latencies coordinator.MemberLatencies

	mutex sync.Mutex
	group *cluster.Group
	// linkTime is how long each fetched fragment occupies the client's link, which all nodes share.
	linkTime      time.Duration
	linkBusyUntil time.Time
	nodes         [2 * cluster.MemberCount]fakeNode
}

func runFakeGroup(t *testing.T, test func(*testing.T, *fakeGroup)) {
	synctest.Test(t, func(t *testing.T) {
		g := &fakeGroup{t: t, start: time.Now(), group: &cluster.Group{Epoch: 1}}
		for id := range g.nodes {
			g.nodes[id] = fakeNode{serviceTime: serviceTime, fragments: map[wire.FragmentAddress][]byte{}}
		}
		for slot := range g.group.Members {
			g.group.Members[slot] = cluster.Member{Node: cluster.NodeID(slot), JoinEpoch: 1}
		}
		g.env = clock.NewEnvironment(g, g)
		g.env.Clock = g
		g.stager = staging.NewStager(g.env)
		test(t, g)
		g.stager.ForgetAllBlobs()
		g.calls.Wait()
	})
}

func (g *fakeGroup) GetElapsed() time.Duration                          { return time.Since(g.start) }
func (*fakeGroup) Send(cluster.NodeID, wire.TrafficClass, wire.Request) {}
func (*fakeGroup) GetHealth(cluster.NodeID) wire.Health                 { return wire.HealthUp }
func (*fakeGroup) HasRepairStalled(cluster.NodeID) bool                 { return false }
func (*fakeGroup) ShouldSendSpares() bool                               { return false }
func (*fakeGroup) GetHedgeDelay() time.Duration                         { return 5 * time.Millisecond }
func (*fakeGroup) GetRunID(cluster.NodeID) cluster.RunID                { return 0 }
func (*fakeGroup) RequestRefresh()                                      {}

func (g *fakeGroup) GetGroup(cluster.GroupID) *cluster.Group {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.group
}

func (g *fakeGroup) Call(id cluster.NodeID, _ wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	node := &g.nodes[id]
	switch request := request.(type) {
	case *wire.RenewStaging:
		node.renewalCount++
		return
	case *wire.CheckStripes:
		reply.(*wire.CheckStripesReply).Held = node.listHeldStripes(cluster.Slot(id%cluster.MemberCount), request.Ranges)
	case *wire.Stage:
		reply.(*wire.StatusReply).Status = node.status
		if node.status == wire.StatusOK && node.callError == nil {
			node.fragments[request.Address] = bytes.Clone(request.Fragment)
		}
	case *wire.FetchFragments:
		node.fetchCount, node.requestedRuns = node.fetchCount+1, append(node.requestedRuns, request.DiskRun)
		stored := node.fragments[request.Addresses[0]]
		payload := bufferpool.Acquire(len(stored))
		copy(payload, stored)
		reply.(wire.PayloadOwner).SetPayload(payload)
		reply.(*wire.FetchFragmentsReply).Fragments = [][]byte{payload}
	}
	delay := max(time.Until(node.busyUntil), 0) + node.serviceTime
	node.busyUntil = time.Now().Add(delay)
	node.backlog++
	node.peak = max(node.peak, node.backlog)
	g.calls.Go(func() {
		time.Sleep(delay)
		time.Sleep(g.reserveLink())
		g.mutex.Lock()
		node.backlog--
		err := node.callError
		g.mutex.Unlock()
		done(err)
	})
}

func (g *fakeGroup) reserveLink() (delay time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delay = max(time.Until(g.linkBusyUntil), 0) + g.linkTime
	g.linkBusyUntil = time.Now().Add(delay)
	return delay
}

func (g *fakeGroup) modifyNodes(count int, modify func(*fakeNode)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for id := range count {
		modify(&g.nodes[id])
	}
}

func (g *fakeGroup) replaceMembers(slots ...cluster.Slot) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	group := *g.group
	group.Epoch++
	for _, slot := range slots {
		group.Members[slot] = cluster.Member{Node: cluster.MemberCount + cluster.NodeID(slot), JoinEpoch: group.Epoch}
	}
	g.group = &group
}

func makeContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(content)
	return content
}

func (g *fakeGroup) uploadContent(content []byte) (*StagedBody, error) {
	return g.uploadBody(g.t.Context(), bytes.NewReader(content))
}

func (g *fakeGroup) uploadBody(ctx context.Context, body io.Reader) (*StagedBody, error) {
	blob := new(StagedBody)
	_, err := blob.Upload(ctx, UploadRequest{Stager: g.stager, Deadline: new(deadline.Deadline), Body: body})
	return blob, err
}

func (g *fakeGroup) downloadExtents(extents ...history.Extent) (content []byte, err error) {
	options := DownloadOptions{MayStopEarly: true, Latencies: &g.latencies}
	download := NewDownload(g.t.Context(), g.env, cluster.AllocationID{}, extents, options)
	defer download.Close()
	for {
		data, err := download.ReadSegment()
		if errors.Is(err, io.EOF) {
			return content, nil
		} else if err != nil {
			return content, err
		}
		content = append(content, data...)
	}
}

// isDurable reports whether a write quorum of the present members has each stripe.
func (g *fakeGroup) isDurable(blob *StagedBody) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for stripe := range erasure.CountStripes(blob.Size) {
		holderCount := 0
		for slot := range cluster.AllSlots.All() {
			if g.nodes[g.group.Members[slot].Node].fragments[wire.FragmentAddress{Blob: blob.Blobs[0].ID, Stripe: stripe, Slot: slot}] != nil {
				holderCount++
			}
		}
		if holderCount < cluster.WriteQuorum {
			return false
		}
	}
	return true
}

func TestSlowestThreeNeitherDelayTheUploadNorGrowItsMemory(t *testing.T) {
	runFakeGroup(t, func(t *testing.T, g *fakeGroup) {
		const stripeCount = 80
		g.nodes[0].serviceTime, g.nodes[1].serviceTime, g.nodes[2].serviceTime = hungTime, 20*serviceTime, serviceTime*3/2
		blob, err := g.uploadContent(make([]byte, stripeCount*erasure.StripeSize))
		require.NoError(t, err)
		require.Equal(t, stripeCount*serviceTime, g.GetElapsed())
		require.True(t, g.isDurable(blob))

		blob.ForgetBlobs(g.stager)
		g.calls.Wait()
		for id := range cluster.MemberCount {
			require.LessOrEqual(t, g.nodes[id].peak, staging.MinBacklogLimit+2*staging.MaxWindow)
			require.Equal(t, id >= 2, len(g.nodes[id].fragments) == stripeCount, "node %d", id)
		}
	})
}

func TestUploadWithoutAQuorumFailsInTime(t *testing.T) {
	for _, test := range []struct {
		modify      func(*fakeNode)
		expected    error
		maxDuration time.Duration
	}{
		{func(n *fakeNode) { n.serviceTime = hungTime }, wire.ErrUnavailable, 5 * time.Second},
		{func(n *fakeNode) { n.callError = wire.ErrNotSent }, wire.ErrUnavailable, 2 * time.Second},
		{func(n *fakeNode) { n.status = wire.StatusNoSpace }, wire.ErrNoSpace, time.Second},
		{func(n *fakeNode) { n.status = wire.StatusDenied }, wire.ErrPermission, time.Second},
	} {
		runFakeGroup(t, func(t *testing.T, g *fakeGroup) {
			g.modifyNodes(4, test.modify)
			_, err := g.uploadContent(makeContent(1000))
			require.ErrorIs(t, err, test.expected)
			require.Less(t, g.GetElapsed(), test.maxDuration)
		})
	}
}

func TestCanceledUploadEndsAtOnceAndHasReadOnlyItsWindow(t *testing.T) {
	runFakeGroup(t, func(t *testing.T, g *fakeGroup) {
		const timeout = 10 * time.Millisecond
		g.modifyNodes(cluster.MemberCount, func(n *fakeNode) { n.serviceTime = hungTime })
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		blob, err := g.uploadBody(ctx, rand.NewChaCha8([32]byte{1}))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, timeout, g.GetElapsed())
		require.EqualValues(t, (staging.MaxWindow+1)*erasure.StripeSize, blob.Size)
	})
}

func TestUploadOutlastsASlowLink(t *testing.T) {
	runFakeGroup(t, func(t *testing.T, g *fakeGroup) {
		g.modifyNodes(cluster.MemberCount, func(n *fakeNode) { n.serviceTime = deadline.Timeout / 2 })
		_, err := g.uploadContent(make([]byte, 4*erasure.StripeSize))
		require.NoError(t, err)
	})
}

func TestUploadFollowsANewerMap(t *testing.T) {
	runFakeGroup(t, func(t *testing.T, g *fakeGroup) {
		g.modifyNodes(4, func(n *fakeNode) { n.status = wire.StatusNotMember })
		time.AfterFunc(time.Second, func() { g.replaceMembers(0, 1, 2, 3) })
		blob, err := g.uploadContent(makeContent(1000))
		require.NoError(t, err)
		require.True(t, g.isDurable(blob))
	})
}

func TestConfirmationRebuildsTheFragmentsOfReplacedMembers(t *testing.T) {
	runFakeGroup(t, func(t *testing.T, g *fakeGroup) {
		blob, err := g.uploadContent(makeContent(erasure.StripeSize + 1000))
		require.NoError(t, err)
		g.calls.Wait()
		g.replaceMembers(0, 1, 2, 9)
		require.False(t, g.isDurable(blob))

		confirmed := make(chan cluster.Epoch, 1)
		request := coordinator.ConfirmationRequest{Staged: []history.Blob{blob.Blobs[0]}, Timeout: deadline.Timeout}
		coordinator.ConfirmDurability(g.env, request, func(epoch cluster.Epoch, err error) {
			assert.NoError(t, err)
			confirmed <- epoch
		})
		require.Equal(t, cluster.Epoch(2), <-confirmed)
		require.True(t, g.isDurable(blob))
		g.calls.Wait()
		for _, slot := range []int{0, 1, 2, 9} {
			require.Equal(t, g.nodes[slot].fragments, g.nodes[cluster.MemberCount+slot].fragments)
		}
	})
}

func TestStalledUploadBringsItsStripesToAllMembers(t *testing.T) {
	runFakeGroup(t, func(t *testing.T, g *fakeGroup) {
		const stripeCount = 3
		g.modifyNodes(3, func(n *fakeNode) { n.callError = wire.ErrNotSent })
		body, bodyWriter := io.Pipe()
		uploadErrors := make(chan error)
		go func() {
			_, err := g.uploadBody(t.Context(), body)
			uploadErrors <- err
		}()
		_, err := bodyWriter.Write(makeContent(stripeCount*erasure.StripeSize + 1))
		require.NoError(t, err)
		time.Sleep(time.Minute)
		g.modifyNodes(3, func(n *fakeNode) { n.callError = nil })
		time.Sleep(10 * time.Second)
		g.modifyNodes(cluster.MemberCount, func(n *fakeNode) { assert.Len(t, n.fragments, stripeCount) })
		require.NoError(t, bodyWriter.Close())
		require.NoError(t, <-uploadErrors)
	})
}

func TestBlobIsRenewedUntilItsCallerDropsIt(t *testing.T) {
	runFakeGroup(t, func(t *testing.T, g *fakeGroup) {
		countRenewals := func() (count int) {
			runtime.GC()
			g.modifyNodes(1, func(n *fakeNode) { n.renewalCount = 0 })
			time.Sleep(time.Second)
			g.modifyNodes(1, func(n *fakeNode) { count = n.renewalCount })
			return count
		}
		blob, err := g.uploadContent(makeContent(1000))
		require.NoError(t, err)
		for range 3 {
			require.Positive(t, countRenewals())
		}
		runtime.KeepAlive(blob)
		for countRenewals() > 0 {
			require.Less(t, g.GetElapsed(), hungTime, "the blob is still renewed")
		}
	})
}

func TestDownloadFetchesOnlyTheNeededFragmentsAndSurvivesFourLosses(t *testing.T) {
	runFakeGroup(t, func(t *testing.T, g *fakeGroup) {
		content := makeContent(2*erasure.StripeSize + 7)
		blob, err := g.uploadContent(content)
		require.NoError(t, err)
		requireRanges := func(ranges ...[2]int64) {
			var extents []history.Extent
			var expected []byte
			for _, bounds := range ranges {
				extents = append(extents, history.Extent{Blob: blob.Blobs[0], Offset: bounds[0], Length: bounds[1] - bounds[0]})
				expected = append(expected, content[bounds[0]:bounds[1]]...)
			}
			actual, err := g.downloadExtents(extents...)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual), "ranges %v", ranges)
		}
		requireRanges([2]int64{erasure.ShardSize, erasure.ShardSize + 10})
		for id := range cluster.MemberCount {
			require.Equal(t, id == 1, g.nodes[id].fetchCount > 0, "node %d", id)
		}

		for _, lostCount := range []int{0, 4} {
			g.modifyNodes(lostCount, func(n *fakeNode) { clear(n.fragments) })
			requireRanges([2]int64{0, blob.Size}, [2]int64{5, 6}, [2]int64{erasure.StripeSize - 1, blob.Size - 2})
		}
		g.modifyNodes(5, func(n *fakeNode) { clear(n.fragments) })
		_, err = g.downloadExtents(history.Extent{Blob: blob.Blobs[0], Length: 1})
		require.ErrorIs(t, err, wire.ErrUnavailable)
	})
}

func TestSlowReceiverHoldsFewStripesAndKeepsItsBytes(t *testing.T) {
	runFakeGroup(t, func(t *testing.T, g *fakeGroup) {
		const stripeCount = 3 * staging.MaxWindow
		content := makeContent(stripeCount * erasure.StripeSize)
		blob, err := g.uploadContent(content)
		require.NoError(t, err)
		extents := []history.Extent{{Blob: blob.Blobs[0], Length: blob.Size}}
		download := NewDownload(t.Context(), g.env, cluster.AllocationID{}, extents, DownloadOptions{})
		defer download.Close()
		for offset := 0; offset < len(content); {
			data, err := download.ReadSegment()
			require.NoError(t, err)
			time.Sleep(slowReceiverTime) // The read-ahead fills recycled buffers meanwhile.
			require.True(t, bytes.Equal(content[offset:offset+len(data)], data), "offset %d", offset)
			offset += len(data)
			if offset > len(content)/2 {
				require.Less(t, len(download.inFlight), minReadAhead)
			}
		}
	})
}

func (*fakeGroup) GetContactTime(cluster.NodeID) time.Duration { return 0 }

func (g *fakeGroup) GetProgressTime(cluster.NodeID, time.Duration) time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if time.Until(g.linkBusyUntil) > 0 {
		return g.GetElapsed()
	}
	return 0
}
