package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// lostTree is a working copy of the allocation "film". Each stored file has 5 fragments, and the content of MakeContent for its name.
type lostTree struct {
	*testing.T
	cluster   *clustertest.Cluster
	directory string
}

func TestCommandsOnLostFiles(t *testing.T) {
	t.Parallel()
	c, directory, nodes := clustertest.Start(t, clustertest.Options{Controllers: 1}), t.TempDir(), harness.ListNodeNames(10)
	for _, name := range []string{"touched", "moved", "unchanged", "atomic"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), harness.MakeContent(name, harness.StagedSize), 0o600))
	}
	c.MustRun("allocation", "create", "film")
	c.WaitHealthy()
	c.Kill(nodes[:3]...)
	c.MustRun("put", "-r", directory, "film")
	// Only a download can compare this file, which has no digest.
	allocation, half := c.NewClient().Allocation("film"), harness.MakeContent("appended", harness.StagedSize)
	_, err := allocation.PutBytes(t.Context(), "appended", half, client.PutOptions{})
	require.NoError(t, err)
	_, err = allocation.Append(t.Context(), "appended", bytes.NewReader(half), client.Condition{})
	require.NoError(t, err)
	c.MustRun("snapshot", "create", "film", "delivery")
	c.Wipe(nodes[3:5]...)
	c.Start(nodes[:5]...)
	harness.WaitUntilTrue(t, "the status names the lost files", func() bool { return harness.GetClusterStatus(c).LostFiles == 5 })
	harness.WaitUntilTrue(t, "a write succeeds", func() bool { return c.RunWithInput("probe", "put", "-", "film/probe").ExitCode == 0 })
	c.MustRun("rm", "film/probe")
	runSubtest := func(name string, test func(lostTree)) {
		t.Run(name, func(t *testing.T) { test(lostTree{t, c.ForSubtest(t), directory}) })
	}
	runSubtest("upload", testUploadSendsTheContentOfALostSource)
	runSubtest("atomic", testKnownBugAtomicUploadFailsForATouchedLostFile)
	runSubtest("forced", testForcedUploadWithChecksumStoresLostFiles)
	runSubtest("preview", testKnownBugDryRunOfARestoreIgnoresLostContent)
}

func testUploadSendsTheContentOfALostSource(l lostTree) {
	require.NoError(l, os.Chtimes(filepath.Join(l.directory, "touched"), time.Time{}, time.Now().Add(time.Hour)))
	require.NoError(l, os.Rename(filepath.Join(l.directory, "moved"), filepath.Join(l.directory, "target")))
	l.cluster.MustRun("put", "-r", "--delete", l.directory, "film")
	harness.RequireFiles(l.T, l.cluster, "film", map[string][]byte{
		"touched": harness.MakeContent("touched", harness.StagedSize), "target": harness.MakeContent("moved", harness.StagedSize),
	})
	harness.RequireExitCode(l.T, harness.ExitNotFound, l.cluster.Run("stat", "film/moved"))
}

func testKnownBugAtomicUploadFailsForATouchedLostFile(l lostTree) {
	require.NoError(l, os.Chtimes(filepath.Join(l.directory, "atomic"), time.Time{}, time.Now().Add(time.Hour)))
	harness.RequireExitCode(l.T, harness.ExitUnavailable, l.cluster.Run("put", "-r", "--atomic", l.directory, "film"))
}

func testForcedUploadWithChecksumStoresLostFiles(l lostTree) {
	appended := bytes.Repeat(harness.MakeContent("appended", harness.StagedSize), 2)
	require.NoError(l, os.WriteFile(filepath.Join(l.directory, "appended"), appended, 0o600))
	for _, expectedCount := range []int{3, 0} {
		var summary struct{ Files int }
		l.cluster.MustRunJSON(&summary, "put", "-r", "--force", "--checksum", "--atomic", l.directory, "film")
		require.Equal(l, expectedCount, summary.Files)
	}
	harness.RequireFiles(l.T, l.cluster, "film", map[string][]byte{
		"unchanged": harness.MakeContent("unchanged", harness.StagedSize), "atomic": harness.MakeContent("atomic", harness.StagedSize),
		"appended": appended,
	})
}

func testKnownBugDryRunOfARestoreIgnoresLostContent(l lostTree) {
	l.cluster.MustRun("restore", "film/touched", "--to-snapshot", "delivery", "--dry-run")
	harness.RequireExitCode(l.T, harness.ExitUnavailable, l.cluster.Run("restore", "film/touched", "--to-snapshot", "delivery"))
}
