package saves

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestWritesWorkWithAnyThreeNodesDown(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	allocation := harness.CreateAllocation(t, c, "film")
	members, frontends := harness.GetMembers(t, allocation), harness.NewFrontends(t, c, "film")

	// Only data slots, only parity slots, and mixtures. Every slot is down at least once.
	for _, slots := range [][3]int{{0, 1, 2}, {7, 8, 9}, {3, 5, 6}, {0, 4, 9}} {
		down := []string{members[slots[0]], members[slots[1]], members[slots[2]]}
		c.Kill(down...)
		files := map[string][]byte{}
		harness.PutThroughEach(t, frontends, fmt.Sprint(slots), files)
		harness.RequireFiles(t, c, "film", files)
		c.Start(down...)
		c.WaitHealthy()
	}
}

func TestWritesWorkWithThreeNodesPaused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	allocation := harness.CreateAllocation(t, c, "film")
	paused, frontends := harness.GetMembers(t, allocation)[1:4], harness.NewFrontends(t, c, "film")
	files := map[string][]byte{}
	harness.PutThroughEach(t, frontends, "before", files)
	c.WaitHealthy()

	c.Pause(paused...)
	harness.PutThroughEach(t, frontends, "during", files)
	harness.RequireFiles(t, c, "film", files)
	c.Resume(paused...)
	harness.WaitUntilConverged(t, allocation, 1)
}

func TestFourNodesDownRefuseWritesAndServeRepairedFiles(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	allocation := harness.CreateAllocation(t, c, "film")
	members, frontends := harness.GetMembers(t, allocation), harness.NewFrontends(t, c, "film")

	// Slots 7 to 9 miss the writes, so the reads below depend on rebuilt fragments.
	c.Kill(members[7:]...)
	files := map[string][]byte{}
	harness.PutThroughEach(t, frontends, "repaired", files)
	c.Start(members[7:]...)
	c.WaitHealthy()
	c.Kill(members[:4]...)

	harness.RequireFiles(t, c, "film", files)
	for _, frontend := range frontends {
		for path, expected := range files {
			actual, err := frontend.Get(path)
			require.NoError(t, err, "%s through %s", path, frontend.Name)
			harness.RequireContent(t, expected, actual, path+" through "+frontend.Name)
		}
		for _, size := range []int64{harness.InlineSize, harness.StagedSize} {
			err := frontend.Put("refused", harness.MakeContent("refused", size), false)
			require.ErrorIs(t, err, client.ErrUnavailable, "%d bytes through %s", size, frontend.Name)
			require.ErrorContains(t, err, "7 of 10 nodes", "%d bytes through %s", size, frontend.Name)
		}
	}

	c.Start(members[:4]...)
	c.WaitHealthy()
	_, err := allocation.Stat(t.Context(), "refused")
	require.ErrorIs(t, err, client.ErrNotFound)
	harness.PutThroughEach(t, frontends, "after", files)
}

// The seven members that answer show four holders, exactly as after a client that crashed after four sends.
func TestAcknowledgedWriteSurvivesExchangeOfThreeNodes(t *testing.T) {
	t.Parallel()
	// The fragments of four holders rebuild a small file until its commit, but not a narrow one.
	const narrowSize = 200 << 10
	for name, test := range map[string]struct {
		size                    int64
		sendsCommit, isReadable bool
	}{
		"client sends Commit":                      {harness.InlineSize, true, false},
		"client dies before Commit":                {harness.InlineSize, false, true},
		"client dies before Commit of narrow file": {narrowSize, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, clustertest.Options{})
			allocation := harness.CreateAllocation(t, c, "film")
			members := harness.GetMembers(t, allocation)

			c.Kill(members[7:]...)
			content := harness.MakeContent("first", test.size)
			if test.sendsCommit {
				harness.PutFile(t, allocation, "first", content)
			} else {
				harness.NewCrashingClient(t, c, allocation.GetName()).PutAndCrashBeforeCommit("first", content)
			}
			c.Kill(members[:3]...)
			c.Start(members[7:]...)
			c.WaitReady(members[7:]...)

			files := map[string][]byte{"first": content}
			harness.PutThroughEach(t, harness.NewFrontends(t, c, "film"), "new", files)
			info, err := allocation.Stat(t.Context(), "first")
			require.NoError(t, err)
			require.EqualValues(t, len(content), info.Size)
			_, _, err = c.NewClient().Allocation("film").Get(t.Context(), "first")
			if test.isReadable {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, client.ErrUnavailable, "only 4 fragments are reachable")
			}

			c.Start(members[:3]...)
			harness.WaitUntilConverged(t, allocation, info.Version)
			require.NotContains(t, c.MustRun("log", "film"), "rollback")
			// Any six members suffice only if each of the ten has its fragment.
			c.WaitHealthy()
			c.Kill(members[3:7]...)
			harness.RequireFiles(t, c, "film", files)
		})
	}
}

// After its refusal, a forced deletion checks whether the allocation is lost. That may not wait for the members that are silent.
func TestForcedDeletionWithoutAQuorumFailsInTime(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	members, admin := harness.GetMembers(t, harness.CreateAllocation(t, c, "film")), c.NewClient()
	c.Pause(members[:4]...)
	defer c.Resume(members[:4]...)
	start := time.Now()
	require.ErrorIs(t, admin.DeleteAllocation(t.Context(), "film", client.DeleteAllocationOptions{Force: true}), client.ErrUnavailable)
	require.Less(t, time.Since(start), 5*time.Second)
}

func TestForcedDeletionWithUnknownOutcomeFailsInTime(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	members, admin := harness.GetMembers(t, harness.CreateAllocation(t, c, "film")), c.NewClient()
	// With the ballot of this write, the deletion is sent before the client knows that the members are silent.
	_, err := admin.Allocation("film").PutBytes(t.Context(), "file", nil, client.PutOptions{})
	require.NoError(t, err)
	c.Pause(members[:4]...)
	defer c.Resume(members[:4]...)
	start := time.Now()
	require.Error(t, admin.DeleteAllocation(t.Context(), "film", client.DeleteAllocationOptions{Force: true}))
	require.Less(t, time.Since(start), 5*time.Second)
}
