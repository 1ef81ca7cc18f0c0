package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// waitUntilPruned waits until the content of an allocation with a retention of 0 has expectedByteCount bytes.
func waitUntilPruned(t *testing.T, allocation *client.Allocation, expectedByteCount int64) {
	t.Helper()
	harness.WaitUntilTrue(t, "the earlier versions are pruned", func() bool {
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
	allocation := harness.CreateAllocation(t, c, "film")
	c.MustRun("allocation", "set", "film", "--retention", "0", "--force")
	expected := map[string][]byte{"shots/large": harness.MakeContent("large", harness.StagedSize),
		"shots/small": harness.MakeContent("small", harness.InlineSize)}
	for path, content := range expected {
		harness.PutFile(t, allocation, path, content)
	}
	c.MustRun("snapshot", "create", "film", "cut")
	harness.RequireExitCode(t, harness.ExitConflict, c.Run("snapshot", "create", "film", "cut"))
	harness.RequireExitCode(t, harness.ExitUsage, c.Run("snapshot", "create", "film", "a/b"))
	harness.RequireExitCode(t, harness.ExitNotFound, c.Run("ls", "film", "--at-snapshot", "cu"))
	_, err := allocation.Delete(t.Context(), "shots/large", client.DeleteOptions{})
	require.NoError(t, err)
	harness.PutFile(t, allocation, "shots/added", nil)
	harness.PutFile(t, allocation, "shots-other", nil)
	harness.PutFile(t, allocation, "shots/small", []byte("intermediate"))
	version := harness.PutFile(t, allocation, "shots/small", nil).Version
	waitUntilPruned(t, allocation, harness.StagedSize+harness.InlineSize)

	// Only 4 of the members that stored the snapshot's files remain.
	members := harness.GetMembers(t, allocation)
	harness.WaitUntilConverged(t, allocation, version)
	c.Kill(members[:3]...)
	c.Wipe(members[:3]...)
	c.Start(members[:3]...)
	harness.WaitUntilConverged(t, allocation, version)
	c.Kill(members[3:6]...)

	require.Equal(t, "added     shots/added\ndeleted   shots/large\nmodified  shots/small\n", c.MustRun("diff", "film/shots", "--from", "cut"))
	harness.RequireExitCode(t, harness.ExitNotFound, c.Run("diff", "film/shot", "--from", "cut"))
	harness.RequireExitCode(t, harness.ExitNotFound, c.Run("diff", "film", "--from", "1", "--to", "cut"))
	outputDirectory := t.TempDir()
	c.MustRun("get", "-r", "film", outputDirectory, "--at-snapshot", "cut")
	for path, content := range expected {
		actual, err := os.ReadFile(filepath.Join(outputDirectory, path))
		require.NoError(t, err)
		harness.RequireContent(t, content, actual, path)
	}
	c.MustRun("cp", "-r", "film/shots", "film/copy", "--at-snapshot", "cut")
	c.MustRun("restore", "film/shots", "--to-snapshot", "cut")
	expected["copy/large"], expected["copy/small"] = expected["shots/large"], expected["shots/small"]
	harness.RequireFiles(t, c, "film", expected)
	waitUntilPruned(t, allocation, harness.StagedSize+harness.InlineSize)

	_, err = allocation.DeletePrefix(t.Context(), "")
	require.NoError(t, err)
	require.ErrorIs(t, c.NewClient().DeleteAllocation(t.Context(), "film", client.DeleteAllocationOptions{}), client.ErrAllocationNotEmpty)
	c.MustRun("snapshot", "delete", "film", "cut")
	waitUntilPruned(t, allocation, 0)
}

func testSnapshotRights(t *testing.T, c *clustertest.Cluster) {
	ctx, allocation := t.Context(), harness.CreateAllocation(t, c, "rights")
	harness.PutFile(t, allocation, "file", []byte("before the grant"))
	c.MustRun("snapshot", "create", "rights", "early")
	harness.PutFile(t, allocation, "file", nil)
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

	harness.RequireExitCode(t, harness.ExitUsage, c.Run("snapshot", "create", "rights", "locked", "--locked-until", "2001-01-01"))
	c.MustRun("snapshot", "create", "rights", "locked", "--locked-until", time.Now().Add(time.Hour).Format(time.RFC3339))
	_, err = allocation.DeleteSnapshot(ctx, "locked")
	require.ErrorIs(t, err, client.ErrSnapshotLocked)
	require.ErrorIs(t, c.NewClient().DeleteAllocation(ctx, "rights", client.DeleteAllocationOptions{Force: true}), client.ErrSnapshotLocked)
	require.Equal(t, []string{"early", "locked"}, listSnapshotNames(c, "rights"))
}

func testSnapshotMaintenance(t *testing.T, c *clustertest.Cluster) {
	harness.CreateAllocation(t, c, "scheduled")
	c.MustRun("snapshot", "create", "scheduled", "job", "--expires", "1s")
	harness.WaitUntilTrue(t, "the snapshot has expired", func() bool { return len(listSnapshotNames(c, "scheduled")) == 0 })
	harness.RequireExitCode(t, harness.ExitUsage, c.Run("allocation", "set", "scheduled", "--snapshot-schedule", "yearly=1"))
	require.Contains(t, c.MustRun("allocation", "set", "scheduled", "--snapshot-schedule", "daily=30"), "daily=30")
	harness.WaitUntilTrue(t, "the first scheduled snapshot exists", func() bool { return len(listSnapshotNames(c, "scheduled")) > 0 })
	require.Regexp(t, `^daily-\d{4}-\d\d-\d\d$`, listSnapshotNames(c, "scheduled")[0])
}

func testReadOnlyAllocation(t *testing.T, c *clustertest.Cluster) {
	harness.PutFile(t, harness.CreateAllocation(t, c, "finished"), "file", []byte("final"))
	c.MustRun("allocation", "set", "finished", "--read-only")
	frontends := harness.NewFrontends(t, c, "finished")
	for _, f := range frontends {
		require.ErrorContains(t, f.Put("file", []byte("changed"), false), "read-only", f.Name)
	}
	harness.RequireExitCode(t, harness.ExitFailure, c.Run("rm", "finished/file"))
	harness.RequireExitCode(t, harness.ExitFailure, c.Run("allocation", "delete", "finished", "--force"))
	harness.RequireFiles(t, c, "finished", map[string][]byte{"file": []byte("final")})
	c.MustRun("allocation", "set", "finished", "--read-only=false")
	require.NoError(t, frontends[0].Put("file", []byte("changed"), false))
}
