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

func TestHighestHomeWinsSplitPromisesAtOnce(t *testing.T) {
	c, client := startCluster(t)
	lower, higher := newTestHome(c, client.Allocation, 1), newTestHome(c, client.Allocation, 2)
	c.DropRequest = func(from *nodetest.Process, to cluster.NodeID, _ wire.Request) bool {
		return from == lower.Process && to > 5
	}
	lower.Coordinator.Submit(lower.MakePut("file", "content"), func(history.Result, error) {})
	c.Clock.Advance(time.Millisecond)
	_, err := higher.submitPut(t, c, wire.Home{})
	require.NoError(t, err)
}

func TestGoClientDoesNotPreemptHolderWithinSlowRound(t *testing.T) {
	const latency = 400 * time.Millisecond
	// The client's Prepare arrives between the holder's Prepare and Accept, or between its Accept and Commit.
	for _, delay := range []time.Duration{latency / 2, 3 * latency / 2} {
		c, client := startCluster(t)
		holder, goClient := newTestHome(c, client.Allocation, 1), newTestHome(c, client.Allocation, 0)
		c.ExtraLatency = latency
		holder.Coordinator.Submit(holder.MakePut("file", "first"), func(history.Result, error) {})
		c.Clock.Advance(delay)
		named, err := goClient.submitPut(t, c, wire.Home{})
		require.ErrorIs(t, err, wire.ErrContended, "delay=%v", delay)
		require.Equal(t, holder.home, named)

		prepareCount := c.RequestCounts[wire.KindPrepare]
		holder.Put("other", "second")
		require.Equal(t, prepareCount, c.RequestCounts[wire.KindPrepare], "the holder has lost its ballot")

		c.Clock.Advance(100 * time.Millisecond)
		_, err = goClient.submitPut(t, c, wire.Home{})
		require.NoError(t, err, "an idle holder is not named")
	}
}

func TestRoundOfDeadHolderDoesNotBlockTakeover(t *testing.T) {
	for name, contender := range map[string]struct {
		id        cluster.GatewayID
		displaced wire.Home
		delay     time.Duration
	}{
		"home":              {id: 2, delay: 40 * time.Millisecond},
		"displacing client": {displaced: wire.Home{Gateway: 3}, delay: 40 * time.Millisecond},
		"late client":       {delay: 2100 * time.Millisecond},
	} {
		c, client := startCluster(t)
		holder := newTestHome(c, client.Allocation, 1)
		c.DropRequest = func(from *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
			return from == holder.Process && request.GetKind() != wire.KindPrepare
		}
		holder.Coordinator.Submit(holder.MakePut("file", "content"), func(history.Result, error) {})
		c.Clock.Advance(5 * time.Millisecond)
		holder.Kill()
		c.Clock.Advance(contender.delay)
		_, err := newTestHome(c, client.Allocation, contender.id).submitPut(t, c, contender.displaced)
		require.NoError(t, err, name)
	}
}

func TestHomeDoesNotPreemptHolderWhoseRoundsAreUsuallySlow(t *testing.T) {
	const latency = 300 * time.Millisecond
	c, client := startCluster(t)
	holder, contender := newTestHome(c, client.Allocation, 1), newTestHome(c, client.Allocation, 2)
	c.ExtraLatency = latency
	holder.Put("file", "first")
	holder.Coordinator.Submit(holder.MakePut("other", "second"), func(history.Result, error) {})
	c.Clock.Advance(latency / 2)
	named, err := contender.submitPut(t, c, wire.Home{})
	require.ErrorIs(t, err, wire.ErrContended)
	require.Equal(t, holder.home, named)
}

func TestDisplacedHomeOfHigherRankDoesNotRetakeItsBallot(t *testing.T) {
	const latency = 300 * time.Millisecond
	c, client := startCluster(t)
	lower, higher := newTestHome(c, client.Allocation, 1), newTestHome(c, client.Allocation, 2)
	c.ExtraLatency = latency
	submission := lower.MakePut("file", "content")
	submission.Displaced = higher.home
	lower.Coordinator.Submit(submission, func(history.Result, error) {})
	c.Clock.Advance(latency / 2)
	named, err := higher.submitPut(t, c, wire.Home{})
	require.ErrorIs(t, err, wire.ErrContended)
	require.Equal(t, lower.home, named)
}

func TestMemberThatIsBehindNamesHolderWithinItsRound(t *testing.T) {
	const latency, laggingNode = 400 * time.Millisecond, 10
	c, client := startCluster(t)
	holder, goClient := newTestHome(c, client.Allocation, 1), newTestHome(c, client.Allocation, 0)
	isLagging := true
	c.DropRequest = func(from *nodetest.Process, to cluster.NodeID, _ wire.Request) bool {
		return from.ID == laggingNode || (to == laggingNode && isLagging)
	}
	holder.Put("file", "first")
	c.Clock.Advance(3 * time.Second)
	isLagging, c.ExtraLatency = false, latency
	holder.Coordinator.Submit(holder.MakePut("other", "second"), func(history.Result, error) {})
	c.Clock.Advance(latency / 2)
	reply := new(wire.PrepareReply)
	ballot := cluster.Ballot{Epoch: c.Group.Epoch, Counter: wire.GetClockCounter(c.Clock)}
	request := &wire.Prepare{Allocation: client.Allocation, Ballot: ballot, YieldsToHolder: true}
	goClient.Call(laggingNode, wire.ClassForeground, request, reply, func(error) {})
	c.Clock.Advance(2 * latency)
	require.Equal(t, wire.StatusHeld, reply.Status)
}

func TestHigherHomeDoesNotPreemptHolderThatRenewsItsBallot(t *testing.T) {
	const latency = 300 * time.Millisecond
	c, client := startCluster(t)
	lower, higher := newTestHome(c, client.Allocation, 1), newTestHome(c, client.Allocation, 2)
	c.ExtraLatency = latency
	lower.Put("file", "content")
	lower.Coordinator.Recover(func(error) {})
	c.Clock.Advance(latency / 2)
	named, err := higher.submitPut(t, c, wire.Home{})
	require.ErrorIs(t, err, wire.ErrContended)
	require.Equal(t, lower.home, named)
}

func TestHomesThatDisplaceEachOtherDoNotDuel(t *testing.T) {
	const latency = 300 * time.Millisecond
	c, client := startCluster(t)
	homes := []*testHome{newTestHome(c, client.Allocation, 1), newTestHome(c, client.Allocation, 2)}
	c.ExtraLatency = latency
	var results []error
	for index, h := range homes {
		submission := h.MakePut(h.home.String(), "content")
		submission.Displaced, submission.HasShortBackoff = homes[1-index].home, true
		h.Coordinator.Submit(submission, func(_ history.Result, err error) { results = append(results, err) })
		c.Clock.Advance(latency / 2)
	}
	c.Clock.Advance(6 * latency)
	require.ElementsMatch(t, []error{nil, wire.ErrContended}, results)
}
