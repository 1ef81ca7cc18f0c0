package space

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

const (
	collectionTimeout = 2 * time.Second
)

func waitUntilCollectorCommits(t *testing.T, allocation *client.Allocation, kind history.ChangeKind) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.Contains(collect, harness.ListCollectorChanges(t, allocation), kind.String())
	}, clustertest.ConvergenceTimeout, harness.PollInterval)
}

// TestCollection leaves each kind of garbage on one cluster, and then requires that the disks are nearly empty.
func TestCollection(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{Controllers: 1, Environment: []string{
		fmt.Sprint("OSTRAKA_STAGING_TIMEOUT=", collectionTimeout), fmt.Sprint("OSTRAKA_UPLOAD_TIMEOUT=", collectionTimeout),
	}})
	nodes := harness.GetMembers(t, harness.CreateAllocation(t, c, "members"))
	t.Run("a member is down", func(t *testing.T) { testCollectionWithMemberDown(t, c.ForSubtest(t), nodes[0]) })
	t.Run("all members are up", func(t *testing.T) {
		for name, test := range map[string]func(*testing.T, *clustertest.Cluster){
			"killed upload": testKilledUploadIsAborted, "stalled upload": testStalledUploadSurvives,
			"multipart upload": testMultipartUploadExpires, "interrupted deletion": testInterruptedDeletionIsFinished,
			"home gateway": testPruneUsesTheGatewayBallot, "rolled-back writes": testWritesAreRolledBack,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				test(t, c.ForSubtest(t))
			})
		}
	})
	harness.WaitUntilSegmentsAreFreed(t, c, nodes)
	harness.RequireFiles(t, c, "overwritten", map[string][]byte{"file": []byte("current")})
	c.WaitHealthy()
}

func testCollectionWithMemberDown(t *testing.T, c *clustertest.Cluster, node string) {
	overwritten, deleted := harness.CreateAllocation(t, c, "overwritten"), harness.CreateAllocation(t, c, "deleted")
	content := harness.MakeContent("large", harness.LargeFileSize)
	harness.PutFile(t, overwritten, "file", content)
	harness.WaitUntilConverged(t, deleted, harness.PutFile(t, deleted, "file", content).Version)

	c.Kill(node)
	harness.PutFile(t, overwritten, "file", []byte("current"))
	c.MustRun("allocation", "set", "overwritten", "--retention", "0s", "--force")
	require.NoError(t, c.NewClient().DeleteAllocation(t.Context(), "deleted", client.DeleteAllocationOptions{Force: true}))
	waitUntilCollectorCommits(t, overwritten, history.ChangePrune)
	c.Start(node)
}

func testPruneUsesTheGatewayBallot(t *testing.T, c *clustertest.Cluster) {
	allocation, gateway := harness.CreateAllocation(t, c, "forwarded"), harness.NewS3Frontend(t, c, "forwarded", 0)
	require.NoError(t, allocation.UpdateSettings(t.Context(), client.SettingsUpdate{Retention: new(time.Duration(0))}))
	for _, content := range []string{"old", "new"} {
		require.NoError(t, gateway.Put("file", []byte(content), false))
	}
	waitUntilCollectorCommits(t, allocation, history.ChangePrune)
	reader, done := harness.NewCrashingClient(t, c, "forwarded"), make(chan error, 1)
	var result *coordinator.ReadResult
	reader.Coordinator.Read(coordinator.ReadOptions{Query: history.Query{Kind: history.QueryLog, Descending: true}},
		func(read *coordinator.ReadResult, err error) {
			result = read
			done <- err
		})
	reader.RequireSuccess(done)
	prune, put := result.Answer.Log[0].Batch, result.Answer.Log[1].Batch
	require.Equal(t, put.Ballot.Coordinator, prune.Ballot.Coordinator)
}

func testKilledUploadIsAborted(t *testing.T, c *clustertest.Cluster) {
	allocation := harness.CreateAllocation(t, c, "killed")
	command := c.NewCommand("put", "-", "killed/file")
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = io.Copy(input, harness.NewContentReader("killed", 2*harness.LargeFileSize))
	require.NoError(t, err)
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	waitUntilCollectorCommits(t, allocation, history.ChangeAbortBlob)
}

// testWritesAreRolledBack sends 5 nodes more than twice MaxIdleSegmentBytes each, in fragments of writes that no recovery can complete.
func testWritesAreRolledBack(t *testing.T, c *clustertest.Cluster) {
	content := harness.MakeContent("rolled back", erasure.InlineLimit)
	allocations := make([]*client.Allocation, 2*harness.MaxIdleSegmentBytes*cluster.DataCount/len(content)+4)
	for i := range allocations {
		allocations[i] = harness.CreateAllocation(t, c, fmt.Sprint("rolled-back-", i))
		// The crashing client does not retry a member whose map lacks a new group.
		harness.WaitUntilConverged(t, allocations[i], 0)
		members := harness.GetMembers(t, allocations[i])
		var slots []int
		for _, node := range slices.Sorted(slices.Values(members))[:cluster.DataCount-1] {
			slots = append(slots, slices.Index(members, node))
		}
		harness.NewCrashingClient(t, c, allocations[i].GetName()).PutAndCrashAfterAccepts("file", content, slots)
	}
	for _, allocation := range allocations {
		harness.WaitUntilConverged(t, allocation, 1)
		require.Contains(t, c.MustRun("log", allocation.GetName()), "rollback")
	}
}

func testStalledUploadSurvives(t *testing.T, c *clustertest.Cluster) {
	allocation, content := harness.CreateAllocation(t, c, "stalled"), harness.MakeContent("stalled", harness.StagedSize)
	_, err := allocation.Put(t.Context(), "file",
		io.MultiReader(bytes.NewReader(content), harness.EOFHook(func() { time.Sleep(3 * collectionTimeout) })), client.PutOptions{})
	require.NoError(t, err)
	harness.RequireFiles(t, c, "stalled", map[string][]byte{"file": content})
	require.Empty(t, harness.ListCollectorChanges(t, allocation))
	// MaxIdleSegmentBytes leaves no room for a live file.
	require.NoError(t, allocation.UpdateSettings(t.Context(), client.SettingsUpdate{Retention: new(time.Duration(0))}))
	c.MustRun("rm", "stalled/file")
}

func testMultipartUploadExpires(t *testing.T, c *clustertest.Cluster) {
	allocation := harness.CreateAllocation(t, c, "multipart")
	upload, err := allocation.CreateUpload(t.Context(), "file", nil)
	require.NoError(t, err)
	_, err = upload.PutPart(t.Context(), 1, harness.NewContentReader("part", harness.LargeFileSize), client.PutOptions{})
	require.NoError(t, err)
	waitUntilCollectorCommits(t, allocation, history.ChangeAbortUpload)
	page, err := allocation.ListUploads(t.Context(), client.ListUploadsOptions{})
	require.NoError(t, err)
	require.Empty(t, page.Entries)
}

// testInterruptedDeletionIsFinished has a client crash with the final batch tentative and the catalog entry in place.
func testInterruptedDeletionIsFinished(t *testing.T, c *clustertest.Cluster) {
	harness.PutFile(t, harness.CreateAllocation(t, c, "interrupted"), "file", harness.MakeContent("interrupted", harness.LargeFileSize))
	crashing := harness.NewCrashingClient(t, c, "interrupted")
	crashing.DropCommits()
	crashing.RequireSuccess(crashing.StartChange(history.Change{Kind: history.ChangeDeleteAllocation}))
	crashing.Crash()
	connection := c.NewClient()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for allocation, err := range connection.ListAllocations(t.Context()) {
			require.NoError(collect, err)
			require.NotEqual(collect, "interrupted", allocation.Name)
		}
	}, clustertest.ConvergenceTimeout, harness.PollInterval)
}
