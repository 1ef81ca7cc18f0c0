package staging

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// frameSave is a save of one stripe whose staging has ended.
type frameSave struct {
	*nodetest.Cluster
	t       *testing.T
	client  *nodetest.Client
	stager  *Stager
	router  *router.Router
	content []byte
	blob    history.Blob
}

const saveRoundTrip = 20 * time.Millisecond

// stageFrame stages a frame on all members but unreached.
func stageFrame(t *testing.T, unreached ...cluster.NodeID) *frameSave {
	c := nodetest.NewCluster(t, 1)
	s := &frameSave{Cluster: c, t: t, client: c.NewClient(c.CreateAllocation()), content: bytes.Repeat([]byte("frame"), 200_000)}
	s.stager = NewStager(s.client.Environment)
	s.router = router.New(router.Config{
		Environment: s.client.Environment, ListGateways: func() []cluster.Gateway { return nil }, CoordinatorCapacity: 1,
	})
	_, err := s.commitChange(history.Change{Kind: history.ChangePut, Path: "frame"})
	require.NoError(t, err)
	c.ExtraLatency = saveRoundTrip
	c.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, _ wire.Request) bool {
		return slices.Contains(unreached, to)
	}
	upload := s.stager.StartUpload(s.client.Allocation, MaxBlobStripes, new(deadline.Deadline))
	upload.AddStripe(len(s.content), func(stripe *Stripe, err error) {
		require.NoError(t, err)
		stripe.Send(new(erasure.Encode(stripe.Blob, 0, s.content)), func() {})
	})
	upload.Finish(func(err error) {
		require.NoError(t, err)
		s.blob = upload.GetBlobs()[0]
	})
	require.True(t, c.Clock.AdvanceUntil(time.Second, func() bool { return s.blob.Size > 0 }))
	c.DropRequest = nil
	return s
}

func (s *frameSave) commitChange(change history.Change) (duration time.Duration, err error) {
	startedAt, hasEnded := s.Clock.GetElapsed(), false
	write := router.Write{Allocation: s.client.Allocation}
	write.Submission.Operation = history.Operation{Changes: []history.Change{change}, BaseVersion: history.NoBaseVersion}
	write.Submission.BaseVersionFixed = true
	s.stager.Commit(s.router, write, func(result history.Result, cause error) {
		duration, err, hasEnded = s.Clock.GetElapsed()-startedAt, getResultError(result, cause), true
	})
	require.True(s.t, s.Clock.AdvanceUntil(5*time.Second, func() bool { return hasEnded }))
	return duration, err
}

func (s *frameSave) commitFrame() (roundCount int, err error) {
	content := history.Content{Size: s.blob.Size, Staged: []history.Blob{s.blob}}
	duration, err := s.commitChange(history.Change{Kind: history.ChangePut, Path: "frame", Content: content})
	return int(duration / saveRoundTrip), err
}

func (s *frameSave) readFrameSize() int64 {
	return s.client.Read(history.Query{Kind: history.QueryFile, Path: "frame"}).Answer.File.Size
}

func TestCheckSharesTheRoundOfTheAttemptOnlyWithNineReceipts(t *testing.T) {
	for unreachedCount, expectedRoundCount := range []int{1, 1, 2} {
		roundCount, err := stageFrame(t, []cluster.NodeID{1, 2}[:unreachedCount]...).commitFrame()
		require.NoError(t, err)
		require.Equal(t, expectedRoundCount, roundCount, "%d unreached members", unreachedCount)
	}
}

func TestFrameWhoseHoldersStopBetweenItsRoundsIsRebuiltBeforeItsAcknowledgement(t *testing.T) {
	s := stageFrame(t, 1)
	s.Clock.Advance(saveRoundTrip)
	for id := cluster.NodeID(2); id <= 4; id++ {
		s.Nodes[id].Pause()
	}
	// Only the writer can then give node 1 its fragment.
	s.DropRequest = func(from *nodetest.Process, _ cluster.NodeID, _ wire.Request) bool { return from.ID != 0 }
	_, err := s.commitFrame()
	require.NoError(t, err)
	s.client.RequireFragments(0, s.blob, s.content)
}

func TestAppliedFrameWithoutItsFragmentsHasAnUnknownOutcome(t *testing.T) {
	s := stageFrame(t, 1)
	s.Clock.Advance(saveRoundTrip)
	for id := cluster.NodeID(2); id <= 4; id++ {
		s.Nodes[id].Pause()
	}
	s.DropRequest = func(from *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		return from.ID != 0 || (to == 1 && request.GetKind() == wire.KindStage)
	}
	_, err := s.commitFrame()
	require.ErrorIs(t, err, wire.ErrOutcomeUnknown)
	require.Equal(t, s.blob.Size, s.readFrameSize())
}

func TestFrameWhoseHoldersAreKnownToBeDownChangesNothing(t *testing.T) {
	s := stageFrame(t)
	s.Clock.Advance(saveRoundTrip)
	s.KillNodes(1, 2, 3, 4)
	_, err := s.commitFrame()
	require.ErrorIs(t, err, wire.ErrUnavailable)
	require.Zero(t, s.readFrameSize())
}

// distantTransport takes each member for slow.
type distantTransport struct{ *nodetest.Process }

func (distantTransport) GetHealth(cluster.NodeID) wire.Health { return wire.HealthSlow }

func TestMembersThatSeemSlowCostNoVerification(t *testing.T) {
	s := stageFrame(t)
	s.client.Environment.Transport = distantTransport{s.client.Process}
	clear(s.RequestCounts)
	_, err := s.commitFrame()
	require.NoError(t, err)
	require.Equal(t, cluster.MemberCount, s.RequestCounts[wire.KindCheckStripes])

	s = stageFrame(t)
	s.client.Environment.Transport = distantTransport{s.client.Process}
	for id := cluster.NodeID(1); id <= 3; id++ {
		s.Nodes[id].Pause()
	}
	roundCount, err := s.commitFrame()
	require.NoError(t, err)
	require.Equal(t, 2, roundCount, "members that are slow indeed add no round to the verification")
}
