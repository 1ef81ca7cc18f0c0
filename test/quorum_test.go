package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// putThroughEach writes an inline and a staged file through each frontend, and adds them to files.
func putThroughEach(t *testing.T, frontends []frontend, directory string, files map[string][]byte) {
	t.Helper()
	for _, writer := range frontends {
		for _, size := range []int64{inlineSize, stagedSize} {
			path := fmt.Sprintf("%s/%s/%d", directory, writer.name, size)
			files[path] = makeContent(path, size)
			require.NoError(t, writer.put(path, files[path], false), path)
		}
	}
}

func TestWritesWorkWithAnyThreeNodesDown(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	allocation := createAllocation(t, c, "film")
	members, frontends := getMembers(t, allocation), newFrontends(t, c, "film")

	// Only data slots, only parity slots, and mixtures. Every slot is down at least once.
	for _, slots := range [][3]int{{0, 1, 2}, {7, 8, 9}, {3, 5, 6}, {0, 4, 9}} {
		down := []string{members[slots[0]], members[slots[1]], members[slots[2]]}
		c.Kill(down...)
		files := map[string][]byte{}
		putThroughEach(t, frontends, fmt.Sprint(slots), files)
		requireFiles(t, c, "film", files)
		c.Start(down...)
		c.WaitHealthy()
	}
}

func TestWritesWorkWithThreeNodesPaused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	allocation := createAllocation(t, c, "film")
	paused, frontends := getMembers(t, allocation)[1:4], newFrontends(t, c, "film")
	files := map[string][]byte{}
	putThroughEach(t, frontends, "before", files)
	c.WaitHealthy()

	c.Pause(paused...)
	putThroughEach(t, frontends, "during", files)
	requireFiles(t, c, "film", files)
	c.Resume(paused...)
	waitUntilConverged(t, allocation, 1)
}

func TestFourNodesDownRefuseWritesAndServeRepairedFiles(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	allocation := createAllocation(t, c, "film")
	members, frontends := getMembers(t, allocation), newFrontends(t, c, "film")

	// Slots 7 to 9 miss the writes, so the reads below depend on rebuilt fragments.
	c.Kill(members[7:]...)
	files := map[string][]byte{}
	putThroughEach(t, frontends, "repaired", files)
	c.Start(members[7:]...)
	c.WaitHealthy()
	c.Kill(members[:4]...)

	requireFiles(t, c, "film", files)
	for _, frontend := range frontends {
		for path, expected := range files {
			actual, err := frontend.get(path)
			require.NoError(t, err, "%s through %s", path, frontend.name)
			requireContent(t, expected, actual, path+" through "+frontend.name)
		}
		for _, size := range []int64{inlineSize, stagedSize} {
			err := frontend.put("refused", makeContent("refused", size), false)
			require.ErrorIs(t, err, client.ErrUnavailable, "%d bytes through %s", size, frontend.name)
			require.ErrorContains(t, err, "7 of 10 nodes", "%d bytes through %s", size, frontend.name)
		}
	}

	c.Start(members[:4]...)
	c.WaitHealthy()
	_, err := allocation.Stat(t.Context(), "refused")
	require.ErrorIs(t, err, client.ErrNotFound)
	putThroughEach(t, frontends, "after", files)
}

// The seven members that answer show four holders, exactly as after a client that crashed after four sends.
func TestAcknowledgedWriteSurvivesExchangeOfThreeNodes(t *testing.T) {
	t.Parallel()
	content := makeContent("first", inlineSize)
	writers := map[string]func(*testing.T, *clustertest.Cluster, *client.Allocation){
		"client sends Commit": func(t *testing.T, _ *clustertest.Cluster, allocation *client.Allocation) {
			putFile(t, allocation, "first", content)
		},
		"client dies before Commit": func(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation) {
			writer := newCrashingClient(t, c, allocation.GetName())
			// Until then, the batch would be wide, and a recovery could rebuild it from its 4 remaining holders.
			waitUntilTrue(t, "the writer knows that 3 members are down", func() bool { return writer.CountDownMembers() == 3 })
			writer.putAndCrashBeforeCommit("first", content)
		},
	}
	for name, writeFirst := range writers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, clustertest.Options{})
			allocation := createAllocation(t, c, "film")
			members := getMembers(t, allocation)

			c.Kill(members[7:]...)
			writeFirst(t, c, allocation)
			c.Kill(members[:3]...)
			c.Start(members[7:]...)
			c.WaitReady(members[7:]...)

			files := map[string][]byte{"first": content}
			putThroughEach(t, newFrontends(t, c, "film"), "new", files)
			info, err := allocation.Stat(t.Context(), "first")
			require.NoError(t, err)
			require.EqualValues(t, len(content), info.Size)
			_, _, err = c.NewClient().Allocation("film").Get(t.Context(), "first")
			require.ErrorIs(t, err, client.ErrUnavailable, "only 4 fragments are reachable")

			c.Start(members[:3]...)
			waitUntilConverged(t, allocation, info.Version)
			require.NotContains(t, c.MustRun("log", "film"), "rollback")
			// Any six members suffice only if each of the ten has its fragment.
			c.WaitHealthy()
			c.Kill(members[3:7]...)
			requireFiles(t, c, "film", files)
		})
	}
}

// After its refusal, a forced deletion checks whether the allocation is lost. That may not wait for the members that are silent.
func TestForcedDeletionWithoutAQuorumFailsInTime(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	members, admin := getMembers(t, createAllocation(t, c, "film")), c.NewClient()
	c.Pause(members[:4]...)
	defer c.Resume(members[:4]...)
	start := time.Now()
	require.ErrorIs(t, admin.DeleteAllocation(t.Context(), "film", client.DeleteAllocationOptions{Force: true}), client.ErrUnavailable)
	require.Less(t, time.Since(start), 5*time.Second)
}

func TestForcedDeletionWithUnknownOutcomeFailsInTime(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	members, admin := getMembers(t, createAllocation(t, c, "film")), c.NewClient()
	// With the ballot of this write, the deletion is sent before the client knows that the members are silent.
	_, err := admin.Allocation("film").PutBytes(t.Context(), "file", nil, client.PutOptions{})
	require.NoError(t, err)
	c.Pause(members[:4]...)
	defer c.Resume(members[:4]...)
	start := time.Now()
	require.Error(t, admin.DeleteAllocation(t.Context(), "film", client.DeleteAllocationOptions{Force: true}))
	require.Less(t, time.Since(start), 5*time.Second)
}
