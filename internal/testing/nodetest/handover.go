package nodetest

import (
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

// ChangeGroup publishes a changed copy of the group, and tells the running nodes.
func (c *Cluster) ChangeGroup(change func(*cluster.Group)) {
	group := *c.Group
	change(&group)
	c.Group = &group
	for _, id := range slices.Sorted(maps.Keys(c.Nodes)) {
		c.Nodes[id].AfterFunc(0, c.Nodes[id].Node.HandleMapChange)
	}
}

// StartCopy makes incoming the incoming node, and starts it on an empty store.
func (c *Cluster) StartCopy(incoming cluster.SlotHolder) {
	c.ChangeGroup(func(group *cluster.Group) { group.Incoming = incoming })
	c.StartNode(incoming.Node, memstore.New(memstore.SyncManual))
}

// WaitUntilCopyIsReady returns once a controller could begin the handover.
func (c *Cluster) WaitUntilCopyIsReady() {
	c.t.Helper()
	successor := c.Nodes[c.Group.Incoming.Node].Node
	isReady := c.Clock.AdvanceUntil(time.Minute, func() bool { return successor.GetCopyProgress(c.Group.ID).IsReady })
	require.True(c.t, isReady, "progress: %+v", successor.GetCopyProgress(c.Group.ID))
}

// WaitUntilStoppedStateIsSynced returns once a controller could complete the handover that has begun.
func (c *Cluster) WaitUntilStoppedStateIsSynced() {
	c.t.Helper()
	successor := c.Nodes[c.Group.Incoming.Node].Node
	isSynced := c.Clock.AdvanceUntil(time.Minute, func() bool {
		return successor.GetCopyProgress(c.Group.ID).SyncedStopEpoch == c.Group.StopEpoch
	})
	require.True(c.t, isSynced, "progress: %+v", successor.GetCopyProgress(c.Group.ID))
}

// HandOverSlot begins and completes the handover to the incoming node, whether or not its copy is ready.
func (c *Cluster) HandOverSlot() {
	c.t.Helper()
	c.ChangeGroup((*cluster.Group).BeginHandover)
	c.WaitUntilStoppedStateIsSynced()
	c.ChangeGroup((*cluster.Group).CompleteHandover)
}
