package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
	"github.com/picoleta/ostraka/test/harness"
)

// The values in this file describe what released versions stored. They never change.
const (
	featureFixtureDeliveryCount   = 42
	featureFixtureWorkingCopyPath = "data/working-copy"
	featureFixtureBackupPath      = "data/backup.gz"
)

var (
	featureFixtureReleases    = []string{"format-3", "0.2.0"}
	featureFixtureLockedUntil = time.Date(2120, time.January, 1, 0, 0, 0, 0, time.UTC)
)

// makeFeatureFixtureOptions has small nodes, so that a few files close their segments and move to the bulk device.
func makeFeatureFixtureOptions() clustertest.Options {
	return clustertest.Options{Nodes: 14, Controllers: 1, Environment: []string{"OSTRAKA_CAPACITY=32MiB"}}
}

func makeDeliveredContent(index int) []byte {
	if index < 2 {
		return makePeriodicContent(fmt.Sprint(index), 4<<20)
	}
	return makePeriodicContent(fmt.Sprint(index), 96<<10)
}

func makeFixtureSnapshotFiles() map[string][]byte {
	return map[string][]byte{"spread": makePeriodicContent("earlier", 1_000_003), "deleted": []byte("only in the snapshot")}
}

// makeFixtureRanges returns the writes of one edit by offset: a small one, a spread one, and one after a hole.
func makeFixtureRanges() map[int64][]byte {
	return map[int64][]byte{100: []byte("small range"), 700_000: makePeriodicContent("range", 400_000), 3_000_000: []byte("after a hole")}
}

func makeFeatureFixtureFiles() map[string][]byte {
	edited := append(makePeriodicContent("edited", 2_000_000), make([]byte, 1_000_012)...)
	for offset, content := range makeFixtureRanges() {
		copy(edited[offset:], content)
	}
	return map[string][]byte{
		"spread": makePeriodicContent("spread", 3_200_001), "edited": edited,
		"appended": slices.Concat([]byte("first line\nsecond line\n"), makePeriodicContent("appended", 300_000)),
	}
}

// TestFeaturesOfEachReleaseOpen starts a killed cluster of nodes with two devices. It has snapshots, a lock, range writes,
// spread content, a working copy and a backup.
func TestFeaturesOfEachReleaseOpen(t *testing.T) {
	t.Parallel()
	for _, release := range featureFixtureReleases {
		t.Run(release, func(t *testing.T) {
			c := installFixture(t, filepath.Join("testdata", "release-"+release+"-features.tar.gz"), makeFeatureFixtureOptions())
			devices := &harness.TwoDeviceCluster{Cluster: c, T: t}
			nodeNames := c.GetManifest().GetNames(devcluster.RoleNode)
			c.Start("controller-0")
			devices.StartNodes(nodeNames...)
			c.Start("gateway-0")
			// Repair is paused, so these reads use the fragments that the release wrote. Each node is absent from one of them.
			for stopped := range slices.Chunk(nodeNames, 4) {
				c.WaitReady(nodeNames...)
				c.Kill(stopped...)
				requireFeatureFixtureFiles(t, c)
				devices.StartNodes(stopped...)
			}
			c.MustRun("repair", "resume")
			c.WaitHealthy()
			c.MustRun("cluster", "upgrade")
			requireFeatureFixtureProtections(t, c)
			requireFeatureFixtureWorkingCopy(t, c)
			requireFeatureFixtureAcceptsEdits(t, c)
			requireNoStateWasReplaced(t, c)

			c.Wipe("controller-0")
			harness.StartWithVariable(t, c, "controller-0", "OSTRAKA_RESTORE_FROM="+filepath.Join(c.Directory, featureFixtureBackupPath))
			c.WaitHealthy()
			requireFeatureFixtureFiles(t, c)
		})
	}
}

func requireFeatureFixtureFiles(t *testing.T, c *clustertest.Cluster) {
	harness.RequireFiles(t, c, "film", makeFeatureFixtureFiles())
	delivered := map[string][]byte{}
	for index := range featureFixtureDeliveryCount {
		delivered[fmt.Sprint(index)] = makeDeliveredContent(index)
	}
	harness.RequireFiles(t, c, "delivery", delivered)
	snapshot, err := c.NewClient().Allocation("film").AtSnapshot(t.Context(), "final-cut")
	require.NoError(t, err)
	for path, expected := range makeFixtureSnapshotFiles() {
		content, _, err := snapshot.Get(t.Context(), path)
		require.NoError(t, err, path)
		harness.RequireContent(t, expected, content, path)
	}
}

func requireFeatureFixtureProtections(t *testing.T, c *clustertest.Cluster) {
	ctx, connection := t.Context(), c.NewClient()
	_, err := connection.Allocation("delivery").PutBytes(ctx, "new", nil, client.PutOptions{})
	require.ErrorIs(t, err, client.ErrReadOnly)

	film := connection.Allocation("film")
	snapshot, err := film.GetSnapshot(ctx, "final-cut")
	require.NoError(t, err)
	require.True(t, featureFixtureLockedUntil.Equal(snapshot.LockedUntil), "LockedUntil is %s", snapshot.LockedUntil)
	_, err = film.DeleteSnapshot(ctx, "final-cut")
	require.ErrorIs(t, err, client.ErrSnapshotLocked)

	var locks []client.LockInfo
	for lock, err := range film.ListLocks(ctx) {
		require.NoError(t, err)
		locks = append(locks, lock)
	}
	require.Len(t, locks, 1)
	require.Equal(t, "appended", locks[0].Path)
	require.Equal(t, &client.ByteRange{Offset: 4, Length: 8}, locks[0].Range)
}

// requireFeatureFixtureWorkingCopy needs the release's record: without it, both edits would be conflicts.
func requireFeatureFixtureWorkingCopy(t *testing.T, c *clustertest.Cluster) {
	directory := filepath.Join(c.Directory, featureFixtureWorkingCopyPath)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "edited here"), []byte("local edit"), 0o600))
	harness.PutFile(t, c.NewClient().Allocation("film"), "scripts/edited there", []byte("remote edit"))
	c.MustRun("put", "-r", directory, "film/scripts")
	c.MustRun("get", "-r", "film/scripts", directory)
	for name, expected := range map[string]string{"edited here": "local edit", "edited there": "remote edit", "unchanged": "first version"} {
		harness.RequireFiles(t, c, "film", map[string][]byte{"scripts/" + name: []byte(expected)})
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, expected, string(content), name)
	}
}

// requireFeatureFixtureAcceptsEdits changes copies, which share the release's extents with the files.
func requireFeatureFixtureAcceptsEdits(t *testing.T, c *clustertest.Cluster) {
	ctx, film := t.Context(), c.NewClient().Allocation("film")
	suffix := harness.MakeContent("suffix", harness.StagedSize)
	for path, content := range makeFeatureFixtureFiles() {
		_, err := film.Copy(ctx, path, "copy of "+path, client.CopyOptions{})
		require.NoError(t, err)
		_, err = film.Append(ctx, "copy of "+path, bytes.NewReader(suffix), client.Condition{})
		require.NoError(t, err)
		harness.RequireFiles(t, c, "film", map[string][]byte{"copy of " + path: slices.Concat(content, suffix)})
	}
}
