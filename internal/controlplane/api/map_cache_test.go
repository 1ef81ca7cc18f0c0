package api

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func TestClientKeepsItsNamesAndLaterGroupsUntilARecoveryEnds(t *testing.T) {
	failLookup := func(context.Context, string) (*Allocation, error) { return nil, ErrUnavailable }
	c := &Client{transport: &transport{}, allocations: newCache(t.Context(), failLookup), keys: newCache[Key](t.Context(), nil)}
	c.subscriber, c.owners = newSubscriber(true), newCache(t.Context(), failLookup)
	c.view.Store(&mapView{clusterMap: &cluster.Map{}, replaced: make(chan struct{})})
	c.applyDelta(&MapDelta{ChangeSerial: 1, IsFull: true, Groups: []*cluster.Group{{ID: 1, Epoch: 5}, {ID: 2, Epoch: 1}}})
	c.allocations.values.Store("film", &Allocation{Name: "film"})

	c.applyDelta(&MapDelta{ChangeSerial: 2, IsFull: true, ClearCaches: true, IsRecovering: true, Groups: []*cluster.Group{{ID: 1, Epoch: 3}}})
	require.Equal(t, cluster.Epoch(5), c.GetGroup(1).Epoch)
	require.NotNil(t, c.GetGroup(2))
	require.NotNil(t, c.allocations.getCached("film"))

	c.applyDelta(&MapDelta{ChangeSerial: 3, Groups: []*cluster.Group{{ID: 1, Epoch: 1005}}})
	require.Equal(t, cluster.Epoch(1005), c.GetGroup(1).Epoch)
	require.Nil(t, c.allocations.getCached("film"))
	_, err := c.ResolveAllocation(t.Context(), "film")
	require.NoError(t, err, "a later outage of the controllers does not affect a known name")
}
