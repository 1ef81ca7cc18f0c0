package spreading

import (
	"bytes"
	"context"
	"crypto/md5"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/engine/transfer"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/clock"
)

const roundTrip = 10 * time.Millisecond

var (
	ownerID = cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: 1}
	dataID  = cluster.AllocationID{Group: 2, CreationEpoch: 1, Serial: 2}
)

// fakeCluster answers each call and each commit after roundTrip. Its members claim every stripe.
type fakeCluster struct {
	wire.Transport
	wire.Directory
	t      *testing.T
	placer *Placer
	// mutex guards the fields below.
	mutex sync.Mutex
	// dataStatuses has the refusals of the data allocation's members.
	dataStatuses map[wire.Kind]wire.Status
	storeDelay   time.Duration
	// stageDelays adds to the time in which a group's members store a fragment.
	stageDelays map[cluster.GroupID]time.Duration
	// isPartitioned makes all pings fail.
	isPartitioned bool
	committed     []history.ChangeKind
}

// bubbleClock has a positive elapsed time, although a synctest bubble begins years before the process.
type bubbleClock struct{ clock.Clock }

func (bubbleClock) GetElapsed() time.Duration { return time.Since(time.Unix(0, 0)) }

func runFakeCluster(t *testing.T, test func(*testing.T, *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &fakeCluster{t: t, dataStatuses: map[wire.Kind]wire.Status{}}
		env, startTask := clock.NewEnvironment(c, c), func(task func(context.Context)) { go task(t.Context()) }
		env.Clock = bubbleClock{}
		c.placer = NewPlacer(Config{Environment: env, Stager: staging.NewStager(env), Router: c, StartTask: startTask})
		test(t, c)
		c.placer.Stager.ForgetAllBlobs()
		time.Sleep(time.Hour)
	})
}

func (*fakeCluster) Send(cluster.NodeID, wire.TrafficClass, wire.Request)         {}
func (*fakeCluster) GetHealth(cluster.NodeID) wire.Health                         { return wire.HealthUp }
func (*fakeCluster) GetHedgeDelay() time.Duration                                 { return time.Second }
func (*fakeCluster) GetProgressTime(cluster.NodeID, time.Duration) time.Duration  { return 0 }
func (*fakeCluster) GetCoordinator(cluster.AllocationID) *coordinator.Coordinator { return nil }

func (c *fakeCluster) GetContactTime(cluster.NodeID) time.Duration {
	if c.isPartitioned {
		return 0
	}
	return c.placer.Environment.Clock.GetElapsed()
}

func (*fakeCluster) GetGroup(id cluster.GroupID) *cluster.Group {
	group := &cluster.Group{ID: id, Epoch: 1}
	for slot := range group.Members {
		group.Members[slot] = cluster.Member{Node: cluster.NodeID(int(id)*cluster.MemberCount + slot), JoinEpoch: 1}
	}
	return group
}

func (c *fakeCluster) Call(node cluster.NodeID, _ wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var status wire.Status
	if cluster.GroupID(node/cluster.MemberCount) == dataID.Group {
		status = c.dataStatuses[request.GetKind()]
	}
	switch reply := reply.(type) {
	case *wire.StatusReply:
		reply.Status = status
	case *wire.InspectReply:
		reply.Status, reply.Voting = status, true
	case *wire.CheckStripesReply:
		reply.Held = bytes.Repeat([]byte{0xff}, int(request.(*wire.CheckStripes).CountItems()+7)/8)
	}
	delay := roundTrip
	if request.GetKind() == wire.KindStage {
		delay += c.stageDelays[cluster.GroupID(node/cluster.MemberCount)]
	}
	time.AfterFunc(delay, func() { done(nil) })
}

func (c *fakeCluster) Commit(write router.Write, done func(history.Result, error)) (cancel func(error)) {
	submit := func(err error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		kind, delay := write.Submission.Operation.Changes[0].Kind, roundTrip
		if c.committed = append(c.committed, kind); kind == history.ChangeStoreBlobs {
			delay += c.storeDelay
		}
		time.AfterFunc(delay, func() { done(history.Result{}, err) })
	}
	if write.Confirm == nil {
		submit(nil)
	} else {
		write.Confirm(&write.Submission, deadline.Timeout, submit)
	}
	return func(error) {}
}

func (c *fakeCluster) requireCommitted(expected ...history.ChangeKind) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.Equal(c.t, expected, c.committed)
}

// uploadStripes uses blobs of two stripes.
func (c *fakeCluster) uploadStripes(stripeCount int) *transfer.StagedBody {
	content := make([]byte, stripeCount*erasure.StripeSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	target := Target{Owner: ownerID, Locations: []history.Location{{ID: dataID, Weight: 1}}}
	target.ReadLocations = func() ([]history.Location, error) { return target.Locations, nil }
	staged, etag, err := c.placer.Upload(c.t.Context(), target, transfer.UploadRequest{
		Stager: c.placer.Stager, Deadline: new(deadline.Deadline), Body: bytes.NewReader(content), StripesPerBlob: 2, ComputeMD5: true,
	})
	require.NoError(c.t, err)
	require.Equal(c.t, md5.Sum(content), etag.MD5)
	retainedBodies = append(retainedBodies, staged)
	return staged
}

// retainedBodies keeps the cleanups of the bodies from running outside their synctest bubbles.
var retainedBodies []*transfer.StagedBody

func (c *fakeCluster) measureCommit(staged *transfer.StagedBody) time.Duration {
	write, start := router.Write{Allocation: ownerID}, time.Now()
	content := history.Content{Size: staged.Size, Staged: staged.Blobs}
	write.Submission.Operation.Changes = []history.Change{{Kind: history.ChangePut, Content: content}}
	_, err := wait.ForCallback(c.t.Context(), func(done func(history.Result, error)) { c.placer.Stager.Commit(c, write, done) })
	require.NoError(c.t, err)
	return time.Since(start)
}

func TestRangeIsSharedAndSealedAfterItsLastWrite(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, c *fakeCluster) {
		first, second := c.uploadStripes(5), c.uploadStripes(1)
		require.Len(t, first.Blobs, 3)
		for index, blob := range append(first.Blobs, second.Blobs...) {
			require.Equal(t, dataID, blob.Location)
			require.Equal(t, first.Blobs[0].ID.Origin+uint64(index), blob.ID.Origin)
		}
		first.ForgetBlobs(c.placer.Stager)
		first.ForgetBlobs(c.placer.Stager)
		time.Sleep(2 * history.RangeLifetime)
		c.requireCommitted(history.ChangeReserveRange)
		second.ForgetBlobs(c.placer.Stager)
		time.Sleep(time.Second)
		c.requireCommitted(history.ChangeReserveRange, history.ChangeSealRange)
	})
}

func TestCloseSealsAnUnusedRangeAtOnce(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, c *fakeCluster) {
		c.uploadStripes(1).ForgetBlobs(c.placer.Stager)
		c.requireCommitted(history.ChangeReserveRange)
		c.placer.Close()
		time.Sleep(time.Second)
		c.requireCommitted(history.ChangeReserveRange, history.ChangeSealRange)
	})
}

func TestBodyFallsBackToTheOwnersGroup(t *testing.T) {
	for _, kind := range []wire.Kind{wire.KindInspect, wire.KindStage} {
		for _, status := range []wire.Status{wire.StatusNoSpace, wire.StatusNotReady} {
			runFakeCluster(t, func(t *testing.T, c *fakeCluster) {
				c.dataStatuses[kind] = status
				staged := c.uploadStripes(staging.MaxWindow + 3)
				require.Len(t, staged.Blobs, staging.MaxWindow/2+2)
				for _, blob := range staged.Blobs {
					require.False(t, blob.IsRemote(), "%v has %v", kind, status)
				}
			})
		}
	}
}

func TestFallbackSharesTheTimeoutWithoutAQuorum(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, c *fakeCluster) {
		c.stageDelays, c.isPartitioned = map[cluster.GroupID]time.Duration{dataID.Group: time.Minute, ownerID.Group: time.Minute}, true
		target, start := Target{Owner: ownerID, Locations: []history.Location{{ID: dataID, Weight: 1}}}, time.Now()
		staged, _, err := c.placer.Upload(t.Context(), target, transfer.UploadRequest{
			Stager: c.placer.Stager, Deadline: new(deadline.Deadline), Body: bytes.NewReader(make([]byte, erasure.StripeSize)),
		})
		retainedBodies = append(retainedBodies, staged)
		require.ErrorIs(t, err, wire.ErrUnavailable)
		require.Less(t, time.Since(start), 5*time.Second)
	})
}

func TestFallbackToAReachableGroupHasTheWholeTimeout(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, c *fakeCluster) {
		c.stageDelays = map[cluster.GroupID]time.Duration{dataID.Group: time.Minute, ownerID.Group: deadline.Timeout - time.Second}
		require.False(t, c.uploadStripes(1).Blobs[0].IsRemote())
	})
}

func TestSpreadCommitTakesOneMoreRoundUnlessItsStoreIsSlow(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, c *fakeCluster) {
		require.Equal(t, 3*roundTrip, c.measureCommit(c.uploadStripes(1)))
		c.storeDelay = time.Second
		require.Equal(t, time.Second+4*roundTrip, c.measureCommit(c.uploadStripes(1)), "the blob is confirmed again")
		c.placer.avoidLocation(dataID)
		require.Equal(t, roundTrip, c.measureCommit(c.uploadStripes(1)), "a local blob is checked beside its attempt")
	})
}
