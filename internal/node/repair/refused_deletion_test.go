package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// A recovery that kept the deletion would make the full members store it beyond their budget, which blocks a real store.
func TestNoRecoveryKeepsADeletionThatFullMembersHaveRefused(t *testing.T) {
	for name, test := range map[string]struct {
		full, low, down []cluster.NodeID
		// unprepared gets no Prepare, so its space is unknown at the first batch.
		unprepared cluster.NodeID
		// keepsBallot uses the coordinator whose last replies precede the lack of space.
		keepsBallot bool
		expectedErr error
	}{
		"three full and three down":       {full: []cluster.NodeID{1, 2, 3}, down: []cluster.NodeID{4, 5, 6}, expectedErr: wire.ErrNoSpace},
		"three full and one down":         {full: []cluster.NodeID{1, 2, 3}, down: []cluster.NodeID{4}, expectedErr: wire.ErrNoSpace},
		"four full":                       {full: []cluster.NodeID{1, 2, 3, 4}, expectedErr: wire.ErrNoSpace},
		"four full, of which one is late": {full: []cluster.NodeID{1, 2, 3, 4}, unprepared: 4, expectedErr: wire.ErrNoSpace},
		"four full, after the last write": {full: []cluster.NodeID{1, 2, 3, 4}, keepsBallot: true, expectedErr: wire.ErrNoSpace},
		"two low members accept": {
			full: []cluster.NodeID{1}, low: []cluster.NodeID{2, 3}, down: []cluster.NodeID{4, 5, 6}, expectedErr: wire.ErrOutcomeUnknown,
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, client := startCluster(t)
			putFilesWithMetadata(client, 20)
			c.Clock.Advance(time.Second)
			for _, id := range test.full {
				c.Nodes[id].Store.SetSpaceLevel(kv.SpaceExhausted)
			}
			for _, id := range test.low {
				c.Nodes[id].Store.SetSpaceLevel(kv.SpaceLow)
			}
			c.KillNodes(test.down...)
			c.Clock.Advance(time.Second)

			c.DropRequest = func(_ *nodetest.Process, id cluster.NodeID, request wire.Request) bool {
				return id == test.unprepared && request.GetKind() == wire.KindPrepare
			}
			var err error
			if !test.keepsBallot {
				client = c.NewClient(client.Allocation)
			}
			deletion := client.MakeChange(history.Change{Kind: history.ChangeDeletePrefix, Path: "directory/"})
			client.Coordinator.Submit(deletion, func(_ history.Result, result error) { err = result })
			require.True(t, c.Clock.AdvanceUntil(time.Second, func() bool { return err != nil }))
			c.Clock.Advance(time.Minute)
			require.ErrorIs(t, err, test.expectedErr)
			require.ErrorContains(t, err, "does not fit")

			client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeDelete, Path: "directory/0"}))
			require.Equal(t, "content", client.Get("directory/1"))
		})
	}
}

func TestLargeDeletionNeedsOnlyOneOfFourLowMembers(t *testing.T) {
	c, client := startCluster(t)
	putFilesWithMetadata(client, 20)
	c.Clock.Advance(time.Second)
	for _, id := range []cluster.NodeID{1, 2, 3} {
		c.Nodes[id].Store.SetSpaceLevel(kv.SpaceExhausted)
	}
	c.Nodes[4].Store.SetSpaceLevel(kv.SpaceLow)
	client = c.NewClient(client.Allocation)
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeDeletePrefix, Path: "directory/"}))
}
