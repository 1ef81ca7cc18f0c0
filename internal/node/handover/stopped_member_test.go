package handover_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// Only the controllers know whether the successor has the slot. Their outage is modelled by publishing no further map.
func TestKnownBugStoppedMemberNeedsTheControllersToResume(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	client := c.NewClient(c.CreateAllocation())
	c.StartCopy(cluster.SlotHolder{Node: 11, Slot: 0})
	c.ChangeGroup((*cluster.Group).BeginHandover)
	c.WaitUntilStoppedStateIsSynced()
	c.KillNodes(9, 10)
	client.Put("file", "first")

	c.KillNodes(8)
	c.Clock.Advance(time.Minute)
	var err error
	client.Coordinator.Submit(client.MakePut("file", "second"), func(_ history.Result, result error) { err = result })
	c.Clock.Advance(time.Minute)
	require.Error(t, err, "the bug no longer shows: require the write, and remove the known issue")
	t.Skip("known bug: writes fail with 7 running members, of which one has stopped for a handover that no controller ends")
}
