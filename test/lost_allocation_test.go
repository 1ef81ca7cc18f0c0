package test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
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
	// A client with the cached ID learns of the deletion from a member that has purged its replica, or from the controllers.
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
	waitUntilConverged(t, lost, putFile(t, lost, "later", makeContent("later", 1000)).Version)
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

func TestLostAllocationIsPurgedBesideAnotherOfItsGroup(t *testing.T) {
	t.Parallel()
	c := startMembershipCluster(t, 10, replaceAfter)
	lost := createAllocation(t, c, "lost")
	reader, connection := newCrashingClient(t, c, "lost"), c.NewClient()
	findGroup := func(name string) cluster.GroupID {
		entry, err := (*engine.Engine)(connection).ResolveName(t.Context(), name)
		require.NoError(t, err)
		return entry.ID.Group
	}
	for index, isShared := 0, false; !isShared; index++ {
		name := fmt.Sprint("other-", index)
		_, err := connection.CreateAllocation(t.Context(), name)
		require.NoError(t, err)
		isShared = findGroup(name) == findGroup("lost")
	}
	waitUntilConverged(t, lost, putFile(t, lost, "file", makeContent("lost", largeFileSize)).Version)
	members := getMembers(t, lost)
	removed, holders := members[:5], members[5:]
	c.Wipe(removed...)
	c.MustRun(append([]string{"nodes", "remove", "--force"}, removed...)...)
	c.Kill(holders[0])
	c.MustRun("allocation", "delete", "--force", "lost")
	c.Start(holders[0])
	// The names of the other allocations remain in the log.
	waitUntilTrue(t, "the holders have freed the file", func() bool {
		return !slices.ContainsFunc(holders, func(node string) bool { return measureSegments(c, node) >= largeFileSize/cluster.DataCount })
	})

	_, err := wait.ForCallback(t.Context(), func(done func(*coordinator.ReadResult, error)) {
		reader.Coordinator.Read(coordinator.ReadOptions{Query: history.Query{Kind: history.QueryState}}, done)
	})
	require.ErrorIs(t, engine.TranslateError(err), client.ErrAllocationNotFound)
}

func TestGatewayWithoutControllersReportsAPurgedAllocationAsAbsent(t *testing.T) {
	t.Parallel()
	c := startMembershipCluster(t, 10, replaceAfter)
	lost, gateway := createAllocation(t, c, "lost"), newS3Frontend(t, c, "lost", 0)
	require.NoError(t, gateway.put("file", []byte("content"), false))
	waitUntilConverged(t, lost, 1)
	members := getMembers(t, lost)
	removed, holders := members[:5], members[5:]
	c.Pause("gateway-0")
	c.Kill(removed...)
	c.MustRun(append([]string{"nodes", "remove", "--force"}, removed...)...)
	c.MustRun("allocation", "delete", "--force", "lost")
	for _, name := range holders {
		waitUntilTrue(t, "the member has purged its replica", func() bool {
			return countLogMatches(t, c, name, "erased the replicas")+countLogMatches(t, c, name, "purged the replica") > 0
		})
	}
	c.Kill("controller-0")
	c.Resume("gateway-0")
	waitUntilTrue(t, "the gateway reports the bucket as absent", func() bool {
		_, err := gateway.get("file")
		require.Error(t, err)
		return strings.Contains(err.Error(), "NoSuchBucket")
	})
}

// Nobody is admitted to a deleted allocation, so it loses its quorum with the fifth new disk.
func TestClusterIsHealthyAfterFiveNewDisksBesideDeletedAllocations(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	// The status covers only groups with allocations, so their count exceeds that of the groups.
	contents, connection := fillAllocations(t, c, 40), c.NewClient()
	for index := range 10 {
		name := fmt.Sprint("project-", index)
		require.NoError(t, connection.DeleteAllocation(t.Context(), name, client.DeleteAllocationOptions{Force: true}))
		delete(contents, name)
	}
	for _, names := range [][]string{listNodeNames(4), {"node-4"}} {
		c.WaitHealthy()
		c.Wipe(names...)
		c.Start(names...)
		c.WaitReady(names...)
	}
	waitUntilTrue(t, "an original member has purged", func() bool { return countLogMatches(t, c, "node-9", "purged the replica") > 0 })
	c.WaitHealthy()
	contents.requireReadable(t, c)
}
