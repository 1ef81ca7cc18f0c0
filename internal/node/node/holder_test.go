package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// testHome is a coordinator that others can forward to.
type testHome struct {
	*nodetest.Client
	home wire.Home
}

func newTestHome(c *nodetest.Cluster, allocation cluster.AllocationID, id cluster.GatewayID) *testHome {
	h := &testHome{Client: c.NewClient(allocation), home: wire.Home{Gateway: id}}
	h.Coordinator = coordinator.NewCoordinator(h.Environment, allocation, coordinator.Options{Home: h.home, YieldsToHolder: true})
	return h
}

func (h *testHome) submitPut(t *testing.T, c *nodetest.Cluster, displaced wire.Home) (holder wire.Home, err error) {
	submission, isDone := h.MakePut(h.home.String(), "content"), false
	submission.Displaced = displaced
	h.Coordinator.Submit(submission, func(_ history.Result, result error) { isDone, err = true, result })
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return isDone }))
	return submission.Holder, err
}

func TestMembersNameAnActiveHolderInsteadOfPromising(t *testing.T) {
	c, client := startCluster(t)
	holder, contender := newTestHome(c, client.Allocation, 1), newTestHome(c, client.Allocation, 2)
	holder.Put("file", "first")
	prepareCount := c.RequestCounts[wire.KindPrepare]
	for range 5 {
		named, err := contender.submitPut(t, c, wire.Home{})
		require.ErrorIs(t, err, wire.ErrContended)
		require.Equal(t, holder.home, named)
		c.Clock.Advance(20 * time.Millisecond)
		holder.Put("file", "later")
	}
	require.Equal(t, prepareCount+5*cluster.MemberCount, c.RequestCounts[wire.KindPrepare], "the holder has lost its ballot")
}

func TestHoldEndsWithSilenceADisplacementOrARecovery(t *testing.T) {
	c, client := startCluster(t)
	holder, contender := newTestHome(c, client.Allocation, 1), newTestHome(c, client.Allocation, 2)
	holder.Put("file", "content")
	_, err := contender.submitPut(t, c, holder.home)
	require.NoError(t, err)

	c.Clock.Advance(40 * time.Millisecond)
	_, err = holder.submitPut(t, c, wire.Home{})
	require.NoError(t, err)

	var results []error
	contender.Coordinator.Recover(func(err error) { results = append(results, err) })
	c.Clock.Advance(10 * time.Millisecond)
	require.Equal(t, []error{nil}, results)
}

// splittingTransport makes the members promise remainingCount times, as they do if the holder's requests to them are late.
type splittingTransport struct {
	wire.Transport
	remainingCount int
}

func (s *splittingTransport) Call(to cluster.NodeID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	if prepare, isPrepare := request.(*wire.Prepare); isPrepare && s.remainingCount > 0 {
		s.remainingCount--
		insistent := *prepare
		insistent.YieldsToHolder = false
		request = &insistent
	}
	s.Transport.Call(to, class, request, reply, done)
}

// The contender has six promises, and needs one of the three members that still hear from the holder.
func TestContenderBesideADownMemberLearnsThatTheHolderHasWon(t *testing.T) {
	c, client := startCluster(t)
	holder, contender := newTestHome(c, client.Allocation, 1), newTestHome(c, client.Allocation, 2)
	c.KillNodes(10)
	holder.Put("file", "content")
	contender.Environment.Transport = &splittingTransport{Transport: contender.Environment.Transport, remainingCount: cluster.DataCount}
	var results []error
	submission := contender.MakePut("other", "content")
	contender.Coordinator.Submit(submission, func(_ history.Result, err error) { results = append(results, err) })
	for range 20 {
		c.Clock.Advance(5 * time.Millisecond)
		_, err := holder.submitPut(t, c, contender.home)
		require.NoError(t, err)
	}
	require.Equal(t, []error{wire.ErrContended}, results)
	require.Equal(t, holder.home, submission.Holder)
}
