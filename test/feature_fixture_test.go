package test

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// The values in this file describe what released versions stored. They never change.
const (
	// featureAllocation has the records that format 3 introduced.
	featureAllocation  = "spread"
	featureSpreadBytes = 2_700_000
)

var fixtureExpiry = time.Date(2120, 1, 1, 0, 0, 0, 0, time.UTC)

// makeFeatureFiles returns the files of the snapshot "delivery", and the current ones.
func makeFeatureFiles() (pinned, current map[string][]byte) {
	original := makePeriodicContent("edited", 2_000_000)
	pinned = map[string][]byte{
		"edited": original, "appended": []byte("first line\n"), "shots/plate": makePeriodicContent("plate", 400_000),
		"deleted": makePeriodicContent("deleted", 300_000),
	}
	current = map[string][]byte{
		"edited":   slices.Concat(original[:1000], []byte("header"), original[1006:], make([]byte, 1<<20)),
		"appended": []byte("first line\nsecond line\n"), "plates/plate": pinned["shots/plate"],
	}
	return pinned, current
}

func writeFeatureFiles(t *testing.T, c *clustertest.Cluster) {
	ctx, allocation := t.Context(), createAllocation(t, c, featureAllocation)
	requireCommitted := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	getSummary := func() client.Summary {
		summary, err := allocation.GetSummary(ctx)
		require.NoError(t, err)
		return summary
	}
	pinned, current := makeFeatureFiles()
	for path, content := range pinned {
		putFile(t, allocation, path, content)
	}
	c.MustRun("allocation", "set", featureAllocation, "--placement", "spread", "--total-quota", "1GiB", "--retention", "0", "--force")
	waitUntilTrue(t, "the large files are in data groups", func() bool { return getSummary().SpreadByteCount == featureSpreadBytes })
	requireCommitted(allocation.CreateSnapshot(ctx, "delivery", client.SnapshotOptions{LockedUntil: fixtureExpiry}))

	edit, err := allocation.Edit(ctx, "edited")
	require.NoError(t, err)
	requireCommitted(edit.WriteAt([]byte("header"), 1000))
	require.NoError(t, edit.Truncate(int64(len(current["edited"]))))
	requireCommitted(edit.Commit(client.Condition{}))
	requireCommitted(allocation.Append(ctx, "appended", strings.NewReader("second line\n"), client.Condition{}))
	requireCommitted(allocation.RenamePrefix(ctx, "shots/", "plates/", client.RenamePrefixOptions{}))
	version, err := allocation.Delete(ctx, "deleted", client.DeleteOptions{})
	require.NoError(t, err)
	waitUntilTrue(t, "only the snapshot keeps the superseded files", func() bool { return getSummary().OldestVersion >= version })
	require.NoError(t, allocation.UpdateSettings(ctx, client.SettingsUpdate{Retention: new(fixtureRetention)}))

	c.MustRun("role", "create", "vendors", "--write", featureAllocation+"/plates/")
	c.MustRun("key", "create", "vendor", "--role", "vendors", "--read", "documents/directory/",
		"--expires", fixtureExpiry.Format(time.RFC3339), "--output", filepath.Join(c.Directory, "credentials", "vendor.toml"))
}

func requireFeatureFiles(t *testing.T, c *clustertest.Cluster) {
	ctx, allocation := t.Context(), c.NewClient().Allocation(featureAllocation)
	pinned, current := makeFeatureFiles()
	requireFiles(t, c, featureAllocation, current)
	summary, err := allocation.GetSummary(ctx)
	require.NoError(t, err)
	require.Equal(t, []int64{3, featureSpreadBytes}, []int64{summary.FileCount, summary.SpreadByteCount})
	require.EqualValues(t, fixtureQuota, summary.Settings.TotalQuotaBytes)

	snapshot, err := allocation.AtSnapshot(ctx, "delivery")
	require.NoError(t, err)
	for path, expected := range pinned {
		content, _, err := snapshot.Get(ctx, path)
		require.NoError(t, err, path)
		requireContent(t, expected, content, path)
	}
	_, err = allocation.DeleteSnapshot(ctx, "delivery")
	require.ErrorIs(t, err, client.ErrSnapshotLocked)
}

func requireFeatureKeys(t *testing.T, c *clustertest.Cluster) {
	config, err := client.LoadConfig(filepath.Join(c.Directory, "credentials", "vendor.toml"))
	require.NoError(t, err)
	vendor := newS3Client(c, 0, config.AccessKey, string(config.SecretKey))
	putObject := func(path string) error {
		body := bytes.NewReader(makeContent(path, stagedSize))
		_, err := vendor.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(featureAllocation), Key: &path, Body: body})
		return err
	}
	require.NoError(t, putObject("plates/new"))
	require.ErrorContains(t, putObject("new"), "AccessDenied")
	_, err = vendor.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new("documents"), Key: new("directory/néw name")})
	require.NoError(t, err)
	require.Contains(t, c.MustRun("key", "list", "--json"), fixtureExpiry.Format(time.RFC3339))
}
