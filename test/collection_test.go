package test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

const (
	// largeFileSize gives each node 4 MiB, which is well above maxIdleSegmentBytes.
	largeFileSize = 24 << 20
	// maxIdleSegmentBytes covers the dead bytes that a store does not compact: 1 MiB in its active segment, and 1 MiB in the others.
	maxIdleSegmentBytes = 2 << 20
	collectionTimeout   = 2 * time.Second
)

// measureSegments omits the zeros with which a store preallocates its log.
func measureSegments(c *clustertest.Cluster, node string) (byteCount int64) {
	directory := filepath.Join(c.GetProcess(node).DataDirectory, "store", "segments")
	// A segment may be removed during the walk.
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if content, err := os.ReadFile(path); err == nil {
			byteCount += int64(len(bytes.TrimRight(content, "\x00")))
		}
		return nil
	})
	return byteCount
}

func waitUntilSegmentsAreFreed(t *testing.T, c *clustertest.Cluster, nodes []string) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for _, node := range nodes {
			require.Less(collect, measureSegments(c, node), int64(maxIdleSegmentBytes), node)
		}
	}, clustertest.ConvergenceTimeout, pollInterval)
}

// listCollectorChanges returns the kinds of the collector's changes in the retained history.
func listCollectorChanges(t *testing.T, allocation *client.Allocation) (kinds []string) {
	t.Helper()
	for record, err := range allocation.Log(t.Context()) {
		require.NoError(t, err)
		for _, operation := range record.Operations {
			if operation.Author == gc.Author {
				kinds = append(kinds, operation.Changes[0].Kind)
			}
		}
	}
	return kinds
}

func waitUntilCollectorCommits(t *testing.T, allocation *client.Allocation, kind history.ChangeKind) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.Contains(collect, listCollectorChanges(t, allocation), kind.String())
	}, clustertest.ConvergenceTimeout, pollInterval)
}

// TestCollection leaves each kind of garbage on one cluster, and then requires that the disks are nearly empty.
func TestCollection(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{Controllers: 1, Environment: []string{
		fmt.Sprint("OSTRAKA_STAGING_TIMEOUT=", collectionTimeout), fmt.Sprint("OSTRAKA_UPLOAD_TIMEOUT=", collectionTimeout),
	}})
	nodes := getMembers(t, createAllocation(t, c, "members"))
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
	waitUntilSegmentsAreFreed(t, c, nodes)
	requireFiles(t, c, "overwritten", map[string][]byte{"file": []byte("current")})
	c.WaitHealthy()
}

func testCollectionWithMemberDown(t *testing.T, c *clustertest.Cluster, node string) {
	overwritten, deleted := createAllocation(t, c, "overwritten"), createAllocation(t, c, "deleted")
	content := makeContent("large", largeFileSize)
	putFile(t, overwritten, "file", content)
	waitUntilConverged(t, deleted, putFile(t, deleted, "file", content).Version)

	c.Kill(node)
	putFile(t, overwritten, "file", []byte("current"))
	c.MustRun("allocation", "set", "overwritten", "--retention", "0s", "--force")
	require.NoError(t, c.NewClient().DeleteAllocation(t.Context(), "deleted", client.DeleteAllocationOptions{Force: true}))
	waitUntilCollectorCommits(t, overwritten, history.ChangePrune)
	c.Start(node)
}

func testPruneUsesTheGatewayBallot(t *testing.T, c *clustertest.Cluster) {
	allocation, gateway := createAllocation(t, c, "forwarded"), newS3Frontend(t, c, "forwarded", 0)
	require.NoError(t, allocation.UpdateSettings(t.Context(), client.SettingsUpdate{Retention: new(time.Duration(0))}))
	for _, content := range []string{"old", "new"} {
		require.NoError(t, gateway.put("file", []byte(content), false))
	}
	waitUntilCollectorCommits(t, allocation, history.ChangePrune)
	reader, done := newCrashingClient(t, c, "forwarded"), make(chan error, 1)
	var result *coordinator.ReadResult
	reader.Coordinator.Read(coordinator.ReadOptions{Query: history.Query{Kind: history.QueryLog, Descending: true}},
		func(read *coordinator.ReadResult, err error) {
			result = read
			done <- err
		})
	reader.requireSuccess(done)
	prune, put := result.Answer.Log[0].Batch, result.Answer.Log[1].Batch
	require.Equal(t, put.Ballot.Coordinator, prune.Ballot.Coordinator)
}

func testKilledUploadIsAborted(t *testing.T, c *clustertest.Cluster) {
	allocation := createAllocation(t, c, "killed")
	command := c.NewCommand("put", "-", "killed/file")
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = io.Copy(input, newContentReader("killed", 2*largeFileSize))
	require.NoError(t, err)
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	waitUntilCollectorCommits(t, allocation, history.ChangeAbortBlob)
}

// testWritesAreRolledBack sends 5 nodes more than twice maxIdleSegmentBytes each, in fragments of writes that no recovery can complete.
func testWritesAreRolledBack(t *testing.T, c *clustertest.Cluster) {
	content := makeContent("rolled back", erasure.InlineLimit)
	allocations := make([]*client.Allocation, 2*maxIdleSegmentBytes*cluster.DataCount/len(content)+4)
	for i := range allocations {
		allocations[i] = createAllocation(t, c, fmt.Sprint("rolled-back-", i))
		// The crashing client does not retry a member whose map lacks a new group.
		waitUntilConverged(t, allocations[i], 0)
		members := getMembers(t, allocations[i])
		var slots []int
		for _, node := range slices.Sorted(slices.Values(members))[:cluster.DataCount-1] {
			slots = append(slots, slices.Index(members, node))
		}
		newCrashingClient(t, c, allocations[i].GetName()).putAndCrashAfterAccepts("file", content, slots)
	}
	for _, allocation := range allocations {
		waitUntilConverged(t, allocation, 1)
		require.Contains(t, c.MustRun("log", allocation.GetName()), "rollback")
	}
}

func testStalledUploadSurvives(t *testing.T, c *clustertest.Cluster) {
	allocation, content := createAllocation(t, c, "stalled"), makeContent("stalled", stagedSize)
	_, err := allocation.Put(t.Context(), "file",
		io.MultiReader(bytes.NewReader(content), eofHook(func() { time.Sleep(3 * collectionTimeout) })), client.PutOptions{})
	require.NoError(t, err)
	requireFiles(t, c, "stalled", map[string][]byte{"file": content})
	require.Empty(t, listCollectorChanges(t, allocation))
	// maxIdleSegmentBytes leaves no room for a live file.
	require.NoError(t, allocation.UpdateSettings(t.Context(), client.SettingsUpdate{Retention: new(time.Duration(0))}))
	c.MustRun("rm", "stalled/file")
}

func testMultipartUploadExpires(t *testing.T, c *clustertest.Cluster) {
	allocation := createAllocation(t, c, "multipart")
	upload, err := allocation.CreateUpload(t.Context(), "file", nil)
	require.NoError(t, err)
	_, err = upload.PutPart(t.Context(), 1, newContentReader("part", largeFileSize), client.PutOptions{})
	require.NoError(t, err)
	waitUntilCollectorCommits(t, allocation, history.ChangeAbortUpload)
	page, err := allocation.ListUploads(t.Context(), client.ListUploadsOptions{})
	require.NoError(t, err)
	require.Empty(t, page.Entries)
}

// testInterruptedDeletionIsFinished has a client crash with the final batch tentative and the catalog entry in place.
func testInterruptedDeletionIsFinished(t *testing.T, c *clustertest.Cluster) {
	putFile(t, createAllocation(t, c, "interrupted"), "file", makeContent("interrupted", largeFileSize))
	crashing := newCrashingClient(t, c, "interrupted")
	crashing.DropCommits()
	crashing.requireSuccess(crashing.StartChange(history.Change{Kind: history.ChangeDeleteAllocation}))
	crashing.Crash()
	connection := c.NewClient()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for allocation, err := range connection.ListAllocations(t.Context()) {
			require.NoError(collect, err)
			require.NotEqual(collect, "interrupted", allocation.Name)
		}
	}, clustertest.ConvergenceTimeout, pollInterval)
}
