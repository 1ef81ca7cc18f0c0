package test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

func TestDeletionWithoutQuorumFreesTheSpace(t *testing.T) {
	t.Parallel()
	c := startMembershipCluster(t, 10, replaceAfter)
	lost := createAllocation(t, c, "lost")
	waitUntilConverged(t, lost, putFile(t, lost, "file", makeContent("lost", largeFileSize)).Version)
	members := getMembers(t, lost)
	removed, holders, absent := members[:5], members[5:], members[9]
	for _, name := range holders {
		require.Greater(t, measureSegments(c, name), int64(maxIdleSegmentBytes), name)
	}
	c.Wipe(removed...)
	c.MustRun(append([]string{"nodes", "remove", "--force"}, removed...)...)
	c.Start(removed...)

	c.Kill(absent)
	c.MustRun("allocation", "delete", "--force", "lost")
	// No member answers "deleted", so a client with the cached ID learns it from the controllers.
	waitUntilTrue(t, "the client's cache is invalidated", func() bool {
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
	waitUntilSegmentsAreFreed(t, c, holders)

	// The status covers only groups with allocations, so their count exceeds that of the groups.
	fillAllocations(t, c, 40).requireReadable(t, c)
}

func TestLostAllocationWithALockedSnapshotIsNotDeleted(t *testing.T) {
	t.Parallel()
	c := startMembershipCluster(t, 10, replaceAfter)
	lost := createAllocation(t, c, "lost")
	putFile(t, lost, "delivery", makeContent("delivery", 1000))
	_, err := lost.CreateSnapshot(t.Context(), "locked", client.SnapshotOptions{LockedUntil: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	members := getMembers(t, lost)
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
