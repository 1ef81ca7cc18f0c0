package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// waitUntilPruned waits until the content of an allocation with a retention of 0 has expectedByteCount bytes.
func waitUntilPruned(t *testing.T, allocation *client.Allocation, expectedByteCount int64) {
	t.Helper()
	waitUntilTrue(t, "the earlier versions are pruned", func() bool {
		summary, err := allocation.GetSummary(t.Context())
		return err == nil && summary.StoredByteCount == expectedByteCount
	})
}

func listSnapshotNames(c *clustertest.Cluster, allocationName string) (names []string) {
	var snapshots []client.Snapshot
	c.MustRunJSON(&snapshots, "snapshot", "list", allocationName)
	for _, snapshot := range snapshots {
		names = append(names, snapshot.Name)
	}
	return names
}

func TestSnapshots(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	t.Run("rights and locks", func(t *testing.T) { testSnapshotRights(t, c.ForSubtest(t)) })
	t.Run("expiry and schedule", func(t *testing.T) { testSnapshotMaintenance(t, c.ForSubtest(t)) })
	t.Run("read-only allocation", func(t *testing.T) { testReadOnlyAllocation(t, c.ForSubtest(t)) })
	t.Run("prunes and lost disks", func(t *testing.T) { testSnapshotOutlivesRetention(t, c.ForSubtest(t)) })
}

func testSnapshotOutlivesRetention(t *testing.T, c *clustertest.Cluster) {
	allocation := createAllocation(t, c, "film")
	c.MustRun("allocation", "set", "film", "--retention", "0", "--force")
	expected := map[string][]byte{"shots/large": makeContent("large", stagedSize), "shots/small": makeContent("small", inlineSize)}
	for path, content := range expected {
		putFile(t, allocation, path, content)
	}
	c.MustRun("snapshot", "create", "film", "cut")
	requireExitCode(t, exitConflict, c.Run("snapshot", "create", "film", "cut"))
	requireExitCode(t, exitUsage, c.Run("snapshot", "create", "film", "a/b"))
	requireExitCode(t, exitNotFound, c.Run("ls", "film", "--at-snapshot", "cu"))
	_, err := allocation.Delete(t.Context(), "shots/large", client.DeleteOptions{})
	require.NoError(t, err)
	putFile(t, allocation, "shots/added", nil)
	putFile(t, allocation, "shots-other", nil)
	putFile(t, allocation, "shots/small", []byte("intermediate"))
	version := putFile(t, allocation, "shots/small", nil).Version
	waitUntilPruned(t, allocation, stagedSize+inlineSize)

	// Only 4 of the members that stored the snapshot's files remain.
	members := getMembers(t, allocation)
	waitUntilConverged(t, allocation, version)
	c.Kill(members[:3]...)
	c.Wipe(members[:3]...)
	c.Start(members[:3]...)
	waitUntilConverged(t, allocation, version)
	c.Kill(members[3:6]...)

	require.Equal(t, "added     shots/added\ndeleted   shots/large\nmodified  shots/small\n", c.MustRun("diff", "film/shots", "--from", "cut"))
	requireExitCode(t, exitNotFound, c.Run("diff", "film/shot", "--from", "cut"))
	requireExitCode(t, exitNotFound, c.Run("diff", "film", "--from", "1", "--to", "cut"))
	outputDirectory := t.TempDir()
	c.MustRun("get", "-r", "film", outputDirectory, "--at-snapshot", "cut")
	for path, content := range expected {
		actual, err := os.ReadFile(filepath.Join(outputDirectory, path))
		require.NoError(t, err)
		requireContent(t, content, actual, path)
	}
	c.MustRun("cp", "-r", "film/shots", "film/copy", "--at-snapshot", "cut")
	c.MustRun("restore", "film/shots", "--to-snapshot", "cut")
	expected["copy/large"], expected["copy/small"] = expected["shots/large"], expected["shots/small"]
	requireFiles(t, c, "film", expected)
	waitUntilPruned(t, allocation, stagedSize+inlineSize)

	_, err = allocation.DeletePrefix(t.Context(), "")
	require.NoError(t, err)
	require.ErrorIs(t, c.NewClient().DeleteAllocation(t.Context(), "film", client.DeleteAllocationOptions{}), client.ErrAllocationNotEmpty)
	c.MustRun("snapshot", "delete", "film", "cut")
	waitUntilPruned(t, allocation, 0)
}

func testSnapshotRights(t *testing.T, c *clustertest.Cluster) {
	ctx, allocation := t.Context(), createAllocation(t, c, "rights")
	putFile(t, allocation, "file", []byte("before the grant"))
	c.MustRun("snapshot", "create", "rights", "early")
	putFile(t, allocation, "file", nil)
	var key client.Key
	c.MustRunJSON(&key, "key", "create", "editor", "--write", "rights")
	config := c.GetClientConfig()
	config.AccessKey, config.SecretKey = key.ID, key.Secret
	connection, err := client.Open(ctx, config)
	require.NoError(t, err)
	defer connection.Close()
	editor := connection.Allocation("rights")

	created, err := editor.CreateSnapshot(ctx, "own", client.SnapshotOptions{Lifetime: time.Hour})
	require.NoError(t, err)
	deleted, err := editor.DeleteSnapshot(ctx, "own")
	require.NoError(t, err)
	require.Equal(t, created, deleted)
	_, err = editor.DeleteSnapshot(ctx, "early")
	require.ErrorIs(t, err, client.ErrPermission)
	_, err = editor.CreateSnapshot(ctx, "locked", client.SnapshotOptions{LockedUntil: time.Now().Add(time.Hour)})
	require.ErrorIs(t, err, client.ErrPermission)
	early, err := editor.AtSnapshot(ctx, "early")
	require.NoError(t, err)
	_, _, err = early.Get(ctx, "file")
	require.ErrorIs(t, err, client.ErrPermission)
	_, err = early.CreateSnapshot(ctx, "before-grant", client.SnapshotOptions{})
	require.ErrorIs(t, err, client.ErrPermission)

	requireExitCode(t, exitUsage, c.Run("snapshot", "create", "rights", "locked", "--locked-until", "2001-01-01"))
	c.MustRun("snapshot", "create", "rights", "locked", "--locked-until", time.Now().Add(time.Hour).Format(time.RFC3339))
	_, err = allocation.DeleteSnapshot(ctx, "locked")
	require.ErrorIs(t, err, client.ErrSnapshotLocked)
	require.ErrorIs(t, c.NewClient().DeleteAllocation(ctx, "rights", client.DeleteAllocationOptions{Force: true}), client.ErrSnapshotLocked)
	require.Equal(t, []string{"early", "locked"}, listSnapshotNames(c, "rights"))
}

func testSnapshotMaintenance(t *testing.T, c *clustertest.Cluster) {
	createAllocation(t, c, "scheduled")
	c.MustRun("snapshot", "create", "scheduled", "job", "--expires", "1s")
	waitUntilTrue(t, "the snapshot has expired", func() bool { return len(listSnapshotNames(c, "scheduled")) == 0 })
	requireExitCode(t, exitUsage, c.Run("allocation", "set", "scheduled", "--snapshot-schedule", "yearly=1"))
	require.Contains(t, c.MustRun("allocation", "set", "scheduled", "--snapshot-schedule", "daily=30"), "daily=30")
	waitUntilTrue(t, "the first scheduled snapshot exists", func() bool { return len(listSnapshotNames(c, "scheduled")) > 0 })
	require.Regexp(t, `^daily-\d{4}-\d\d-\d\d$`, listSnapshotNames(c, "scheduled")[0])
}

func testReadOnlyAllocation(t *testing.T, c *clustertest.Cluster) {
	putFile(t, createAllocation(t, c, "finished"), "file", []byte("final"))
	c.MustRun("allocation", "set", "finished", "--read-only")
	frontends := newFrontends(t, c, "finished")
	for _, f := range frontends {
		require.ErrorContains(t, f.put("file", []byte("changed"), false), "read-only", f.name)
	}
	requireExitCode(t, exitFailure, c.Run("rm", "finished/file"))
	requireExitCode(t, exitFailure, c.Run("allocation", "delete", "finished", "--force"))
	requireFiles(t, c, "finished", map[string][]byte{"file": []byte("final")})
	c.MustRun("allocation", "set", "finished", "--read-only=false")
	require.NoError(t, frontends[0].put("file", []byte("changed"), false))
}
