package engine

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/virtualtime"
)

// partitionedCluster is a mapSource without controllers, and the transport to members that have memberMap.
type partitionedCluster struct {
	wire.Transport
	clock                *virtualtime.Clock
	cachedMap, memberMap *cluster.Map
}

func (c *partitionedCluster) GetMap() *cluster.Map        { return c.cachedMap }
func (*partitionedCluster) Refresh(context.Context) error { return api.ErrUnavailable }

// Call gets no reply from node 1.
func (c *partitionedCluster) Call(node cluster.NodeID, _ wire.TrafficClass, _ wire.Request, reply codec.Value, done func(error)) {
	if node != 1 {
		c.clock.AfterFunc(time.Millisecond, func() { done(codec.Decode(codec.Encode(wire.DescribeGroup(c.memberMap, 1)), reply)) })
	}
}

func makeMap(epoch cluster.Epoch) *cluster.Map {
	group := &cluster.Group{ID: 1, Epoch: epoch}
	clusterMap := &cluster.Map{Groups: map[cluster.GroupID]*cluster.Group{1: group}, Nodes: map[cluster.NodeID]*cluster.Node{}}
	for slot := range group.Members {
		id := cluster.NodeID(slot + 1)
		group.Members[slot] = cluster.Member{Node: id, JoinEpoch: 1}
		clusterMap.Nodes[id] = &cluster.Node{ID: id, Address: fmt.Sprint("address-", id), Incarnation: 1}
	}
	return clusterMap
}

func TestDirectoryWithoutControllersTakesEpochFromMembers(t *testing.T) {
	c := &partitionedCluster{clock: virtualtime.NewClock(), cachedMap: makeMap(1), memberMap: makeMap(2)}
	c.memberMap.Nodes[1].Address = "moved"
	c.memberMap.Nodes[2].Incarnation++
	c.memberMap.Nodes[3].State = cluster.NodeRemoved
	c.memberMap.Groups[1].Members[3].JoinEpoch = 2
	d := &directory{source: c, env: &wire.Environment{Transport: c, Clock: c.clock}}
	pollGroup := func(duration time.Duration) *cluster.Group {
		for range duration / refreshInterval {
			d.GetGroup(1)
			c.clock.Advance(refreshInterval)
		}
		return d.GetGroup(1)
	}
	require.Same(t, c.cachedMap.Groups[1], pollGroup(time.Second))

	d.RequestRefresh()
	group := pollGroup(time.Second)
	require.EqualValues(t, 2, group.Epoch)
	require.Equal(t, []cluster.NodeID{0, 0, 0, 0, 5, 6, 7, 8, 9, 10}, group.GetNodes())

	c.cachedMap = c.memberMap
	require.Same(t, c.memberMap.Groups[1], pollGroup(time.Second))
}
