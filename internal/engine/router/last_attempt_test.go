package router

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// startBusyClient returns a Go client of a busy allocation, whose two homes find no quorum.
func startBusyClient(t *testing.T) (*testbed, *nodetest.Cluster) {
	b, c := newTestbedWithGateways(t, 2), nodetest.NewCluster(t, 1)
	config := b.router.config
	config.Environment, config.Self = c.NewClient(testAllocation).Environment, wire.Home{}
	b.clock, b.router = c.Clock, New(config)
	for rank := range b.gateways {
		b.gateways[rank].replies = slices.Repeat([]wire.WriteReply{makeRefusal(wire.ErrUnavailable)}, 100)
	}
	c.Clock.Advance(idlePeriod)
	target := b.router.coordinators.getEntry(testAllocation)
	target.recordKnownVersion(c.Clock.GetElapsed())
	target.recordWriters(wire.HomeReport{IsBusy: true, Home: b.getHome(0)}, c.Clock.GetElapsed())
	return b, c
}

func TestClientOfABusyAllocationCoordinatesIfOnlyItReachesAQuorum(t *testing.T) {
	b, _ := startBusyClient(t)
	b.requireCommit()
	b.requireRequestCounts(1, 1)
}

func TestClientOfABusyAllocationSendsNoPrepareWithoutAQuorum(t *testing.T) {
	b, c := startBusyClient(t)
	c.KillNodes(1, 2, 3, 4)
	prepareCount := c.RequestCounts[wire.KindPrepare]
	_, err := b.commitWrite(makeTestWrite())
	require.ErrorIs(t, err, wire.ErrUnavailable)
	b.requireRequestCounts(1, 1)
	require.Equal(t, prepareCount, c.RequestCounts[wire.KindPrepare])
}
