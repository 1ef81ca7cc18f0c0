package membership

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/test/harness"
)

func TestDeletionWithoutQuorumFreesTheSpace(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 10, harness.ReplaceAfter)
	lost := harness.CreateAllocation(t, c, "lost")
	harness.WaitUntilConverged(t, lost, harness.PutFile(t, lost, "file", harness.MakeContent("lost", harness.LargeFileSize)).Version)
	members := harness.GetMembers(t, lost)
	removed, holders, absent := members[:5], members[5:], members[9]
	for _, name := range holders {
		require.Greater(t, harness.MeasureSegments(c, name), int64(harness.MaxIdleSegmentBytes), name)
	}
	c.Wipe(removed...)
	c.MustRun(append([]string{"nodes", "remove", "--force"}, removed...)...)
	c.Start(removed...)

	c.Kill(absent)
	c.MustRun("allocation", "delete", "--force", "lost")
	// No member answers "deleted", so a client with the cached ID learns it from the controllers.
	harness.WaitUntilTrue(t, "the client's cache is invalidated", func() bool {
		_, _, err := lost.Get(t.Context(), "file")
		if errors.Is(err, client.ErrAllocationNotFound) {
			return true
		}
		require.ErrorIs(t, err, client.ErrUnavailable)
		return false
	})
	c.Kill("controller-0")
	c.Start("controller-0")
	c.Start(absent)
	harness.WaitUntilSegmentsAreFreed(t, c, holders)

	// The status covers only groups with allocations, so their count exceeds that of the groups.
	harness.FillAllocations(t, c, 40).RequireReadable(t, c)
}

func TestLostAllocationWithALockedSnapshotIsNotDeleted(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 10, harness.ReplaceAfter)
	lost := harness.CreateAllocation(t, c, "lost")
	harness.PutFile(t, lost, "delivery", harness.MakeContent("delivery", 1000))
	_, err := lost.CreateSnapshot(t.Context(), "locked", client.SnapshotOptions{LockedUntil: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	members := harness.GetMembers(t, lost)
	removed, holders := members[:5], members[5:]
	c.Wipe(removed...)
	c.MustRun(append([]string{"nodes", "remove", "--force"}, removed...)...)
	c.Start(removed...)
	force := client.DeleteAllocationOptions{Force: true}
	require.ErrorIs(t, c.NewClient().DeleteAllocation(t.Context(), "lost", force), client.ErrSnapshotLocked)

	c.Kill(holders...)
	require.ErrorContains(t, c.NewClient().DeleteAllocation(t.Context(), "lost", force), "may have a locked snapshot")
	_, err = c.NewClient().StatAllocation(t.Context(), "lost")
	require.NoError(t, err)
}
