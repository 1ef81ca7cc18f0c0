package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
	"github.com/picoleta/ostraka/test/harness"
)

// TestGenerateFeatureFixture writes the archive of a new release that TestFeaturesOfEachReleaseOpen reads: docs/formats.md.
func TestGenerateFeatureFixture(t *testing.T) {
	outputPath := os.Getenv("OSTRAKA_FIXTURE_OUTPUT")
	if outputPath == "" {
		t.Skip("OSTRAKA_FIXTURE_OUTPUT is not set")
	}
	require.NoFileExists(t, outputPath, "the fixture of a release is never replaced")
	options := makeFeatureFixtureOptions()
	options.PortBase = fixturePortBase
	s := harness.StartSpreadCluster(t, "spread", options)
	devices := &harness.TwoDeviceCluster{Cluster: s.Cluster, T: t}
	nodeNames := s.GetManifest().GetNames(devcluster.RoleNode)
	s.Kill(nodeNames...)
	for _, name := range nodeNames {
		require.NoError(t, os.MkdirAll(devices.GetBulkPath(name), 0o700))
	}
	devices.StartNodes(nodeNames...)
	s.WaitHealthy()

	writeFixtureSnapshots(t, s.Film)
	writeFixtureRanges(t, s.Film)
	require.Positive(t, s.GetSummary().SpreadByteCount)
	delivery := harness.CreateAllocation(t, s.Cluster, "delivery")
	for index := range featureFixtureDeliveryCount {
		harness.PutFile(t, delivery, fmt.Sprint(index), makeDeliveredContent(index))
	}
	require.NoError(t, delivery.UpdateSettings(t.Context(), client.SettingsUpdate{ReadOnly: new(true)}))
	harness.WaitUntilConverged(t, delivery, 1)
	devices.WaitForMigration(harness.GetMembers(t, delivery)...)

	for _, name := range []string{"edited here", "edited there", "unchanged"} {
		harness.PutFile(t, s.Film, "scripts/"+name, []byte("first version"))
	}
	s.MustRun("get", "-r", "film/scripts", filepath.Join(s.Directory, featureFixtureWorkingCopyPath))
	s.MustRun("cluster", "backup", filepath.Join(s.Directory, featureFixtureBackupPath))
	_, err := s.Film.Lock(t.Context(), "appended", client.LockOptions{Range: &client.ByteRange{Offset: 4, Length: 8}})
	require.NoError(t, err)
	harness.WaitUntilConverged(t, s.Film, 1)
	s.WaitHealthy()
	s.MustRun("repair", "pause")
	s.Kill(s.GetManifest().GetNames()...)
	writeArchive(t, s.Cluster, outputPath)
}

// writeFixtureSnapshots leaves a file that only a snapshot keeps, in a version below the oldest one.
func writeFixtureSnapshots(t *testing.T, film *client.Allocation) {
	ctx := t.Context()
	require.NoError(t, film.UpdateSettings(ctx, client.SettingsUpdate{Retention: new(time.Second)}))
	for path, content := range makeFixtureSnapshotFiles() {
		harness.PutFile(t, film, path, content)
	}
	_, err := film.CreateSnapshot(ctx, "final-cut", client.SnapshotOptions{LockedUntil: featureFixtureLockedUntil})
	require.NoError(t, err)
	_, err = film.Delete(ctx, "deleted", client.DeleteOptions{})
	require.NoError(t, err)
	version := harness.PutFile(t, film, "spread", makeFeatureFixtureFiles()["spread"]).Version
	require.Eventually(t, func() bool {
		summary, err := film.GetSummary(ctx)
		return err == nil && summary.OldestVersion >= version
	}, clustertest.ConvergenceTimeout, harness.PollInterval)
	require.NoError(t, film.UpdateSettings(ctx, client.SettingsUpdate{Retention: new(fixtureRetention)}))
}

func writeFixtureRanges(t *testing.T, film *client.Allocation) {
	ctx := t.Context()
	harness.PutFile(t, film, "edited", makePeriodicContent("edited", 2_000_000))
	edit, err := film.Edit(ctx, "edited")
	require.NoError(t, err)
	for offset, content := range makeFixtureRanges() {
		_, err := edit.WriteAt(content, offset)
		require.NoError(t, err)
	}
	_, err = edit.Commit(client.Condition{})
	require.NoError(t, err)

	harness.PutFile(t, film, "appended", []byte("first line\n"))
	for _, content := range [][]byte{[]byte("second line\n"), makePeriodicContent("appended", 300_000)} {
		_, err := film.Append(ctx, "appended", bytes.NewReader(content), client.Condition{})
		require.NoError(t, err)
	}
}
