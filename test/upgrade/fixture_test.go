package upgrade

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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
	// fixturePortBase is above the ports of clustertest, so the addresses in a fixture's cluster map belong to no other test.
	fixturePortBase  = 32100
	fixtureQuota     = 1 << 30
	fixtureRetention = 100 * 365 * 24 * time.Hour
)

var fixtureReleases = []string{"0.1.0", "format-2", "format-2-fixes", "format-3", "0.2.0"}

var fixtureAttributes = map[string]string{"content-type": "text/plain", "x-amz-meta-owner": "Zoë"}

// makePeriodicContent repeats 31 bytes. Its fragments compress well, and the prime period makes the shards of a stripe differ.
func makePeriodicContent(seed string, size int) []byte {
	digest := sha256.Sum256([]byte(seed))
	return bytes.Repeat(digest[:31], size/31+1)[:size]
}

// makeFixtureFiles returns the current files by allocation and path.
func makeFixtureFiles() map[string]map[string][]byte {
	striped := makePeriodicContent("striped", 3_200_001)
	return map[string]map[string][]byte{
		"documents": {
			"empty": nil, "overwritten": []byte("second version"), "directory/néw name": []byte("renamed content"),
			"inline": makePeriodicContent("inline", 4099), "striped": striped, "copy": striped,
			"multipart": slices.Concat(makePeriodicContent("part", 5<<20), striped[1_500_000:1_600_000]),
		},
		"rolled-back": {"file": []byte("acknowledged")},
		"log-only": {
			"staged": makePeriodicContent("staged", 400_000), "committed": []byte("committed in the log"),
			"tentative": []byte("accepted by every member"),
		},
	}
}

func TestDataOfEachReleaseOpens(t *testing.T) {
	t.Parallel()
	for _, release := range fixtureReleases {
		t.Run(release, func(t *testing.T) {
			c := startFixture(t, filepath.Join("testdata", "release-"+release+".tar.gz"))
			requireNoStateWasReplaced(t, c)
			requireFixtureListings(t, c)
			require.NotNil(t, harness.FindFinding(c, "upgrade_possible"))
			c.MustRun("cluster", "upgrade")
			requireFixtureListings(t, c)
			requireFixtureHistory(t, c)
			requireFixtureFragments(t, c)
			requireFixtureKeys(t, c)
			requireFixtureAcceptsWrites(t, c)
			requireNoStateWasReplaced(t, c)
		})
	}
}

// startFixture runs the archive's cluster on free ports, without the data directories of wipedProcesses.
func startFixture(t *testing.T, archivePath string, wipedProcesses ...string) *clustertest.Cluster {
	return clustertest.Start(t, clustertest.Options{Controllers: 1, PrepareDirectory: func(directory string, settings devcluster.Settings) {
		extractFixture(t, archivePath, directory, settings)
		for _, name := range wipedProcesses {
			require.DirExists(t, filepath.Join(directory, "data", name))
			require.NoError(t, os.RemoveAll(filepath.Join(directory, "data", name)))
		}
		manifest, err := json.Marshal(devcluster.Manifest{FormatVersion: 1, Settings: settings})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "cluster.json"), manifest, 0o600))
	}})
}

// installFixture returns the archive's cluster with no process running.
func installFixture(t *testing.T, archivePath string, options clustertest.Options) *clustertest.Cluster {
	// `dev up` would start every node, so it only creates the manifest.
	c := clustertest.Start(t, options)
	manifest := c.GetManifest()
	c.Wipe(manifest.GetNames()...)
	for _, name := range []string{"credentials", "logs"} {
		require.NoError(t, os.RemoveAll(filepath.Join(c.Directory, name)))
	}
	extractFixture(t, archivePath, c.Directory, manifest.Settings)
	return c
}

// extractFixture gives the archive's client configurations the controller of settings.
func extractFixture(t *testing.T, archivePath, directory string, settings devcluster.Settings) {
	_, err := os.Stat(archivePath) // This also makes the archive an input of the test cache.
	require.NoError(t, err)
	output, err := exec.Command("tar", "-xzf", archivePath, "-C", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	paths, _ := filepath.Glob(filepath.Join(directory, "credentials", "*.toml")) // The pattern is valid.
	for _, path := range paths {
		config, err := os.ReadFile(path)
		require.NoError(t, err)
		config = regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllLiteral(config, []byte(settings.GetControllerAddresses()[0]))
		require.NoError(t, os.WriteFile(path, config, 0o600))
	}
}

func requireFixtureListings(t *testing.T, c *clustertest.Cluster) {
	connection := c.NewClient()
	var names []string
	for info, err := range connection.ListAllocations(t.Context()) {
		require.NoError(t, err)
		names = append(names, info.Name)
	}
	require.Equal(t, []string{"documents", "log-only", "rolled-back"}, names)
	for name, files := range makeFixtureFiles() {
		harness.RequireFiles(t, c, name, files)
		page, err := connection.Allocation(name).ListPage(t.Context(), client.ListOptions{WithAttributes: true})
		require.NoError(t, err)
		require.Len(t, page.Entries, len(files), name)
		for _, entry := range page.Entries {
			require.Contains(t, files, entry.Path)
			require.EqualValues(t, len(files[entry.Path]), entry.Size, entry.Path)
			if entry.Path == "inline" || entry.Path == "multipart" {
				require.Equal(t, fixtureAttributes, entry.Attributes, entry.Path)
			}
			if name == "documents" && entry.Path != "multipart" {
				require.Equal(t, fmt.Sprintf("%x", md5.Sum(files[entry.Path])), entry.ETag, entry.Path)
			}
		}
	}
}

func requireFixtureHistory(t *testing.T, c *clustertest.Cluster) {
	documents := c.NewClient().Allocation("documents")
	summary, err := documents.GetSummary(t.Context())
	require.NoError(t, err)
	require.Equal(t, client.Settings{LastWriterWins: true, QuotaBytes: fixtureQuota, Retention: fixtureRetention}, summary.Settings)
	require.Equal(t, []int64{7, 11_747_010}, []int64{summary.FileCount, summary.ByteCount})

	var kinds []string
	firstPutVersions := map[string]uint64{}
	var parentHash string
	for record, err := range documents.Log(t.Context()) {
		require.NoError(t, err)
		require.Contains(t, []string{"", record.Hash}, parentHash, "version %d", record.Version)
		parentHash = record.ParentHash
		for _, operation := range record.Operations {
			change := operation.Changes[0]
			kinds = slices.Insert(kinds, 0, change.Kind)
			if change.Kind == "put" {
				firstPutVersions[change.Path] = record.Version
			}
		}
	}
	require.Equal(t, []string{
		"settings", "put", "put", "put", "put", "delete", "put", "rename", "put", "put", "copy",
		"create-upload", "put-part", "copy-part", "complete-upload", "create-upload", "put-part",
	}, kinds)
	for path, expected := range map[string]string{
		"overwritten": "first version", "deleted": "deleted content", "old name": "renamed content",
	} {
		content, _, err := documents.AtVersion(firstPutVersions[path]).Get(t.Context(), path)
		require.NoError(t, err, path)
		require.Equal(t, expected, string(content))
	}
	require.Contains(t, c.MustRun("log", "rolled-back"), "rollback")
}

// requireFixtureFragments reads from exactly six members, first with all four parity slots and then with none.
// The fixture has repair paused, so these are the fragments that the release wrote.
func requireFixtureFragments(t *testing.T, c *clustertest.Cluster) {
	for name, files := range makeFixtureFiles() {
		allocation := c.NewClient().Allocation(name)
		harness.WaitUntilConverged(t, allocation, 1)
		members := harness.GetMembers(t, allocation)
		for _, stopped := range [][]string{members[:4], members[6:]} {
			c.Kill(stopped...)
			harness.RequireFiles(t, c, name, files)
			c.Up()
			harness.WaitUntilConverged(t, allocation, 1)
		}
	}
	status, err := c.NewClient().GetRepairStatus(t.Context())
	require.NoError(t, err)
	require.True(t, status.IsPaused)
}

func requireFixtureKeys(t *testing.T, c *clustertest.Cluster) {
	runWithKey := func(name string, arguments ...string) clustertest.Result {
		return c.RunWithInput("new content", append(arguments, "--config", filepath.Join(c.Directory, "credentials", name+".toml"))...)
	}
	require.Equal(t, "second version", runWithKey("granted", "get", "documents/overwritten", "-").Stdout)
	harness.RequireExitCode(t, 0, runWithKey("granted", "put", "-", "rolled-back/new"))
	require.Contains(t, runWithKey("granted", "put", "-", "documents/new").Stderr, "permission denied")
	require.Contains(t, runWithKey("granted", "get", "log-only/committed", "-").Stderr, "permission denied")
	require.Contains(t, runWithKey("revoked", "get", "documents/overwritten", "-").Stderr, "permission denied")
}

func requireFixtureAcceptsWrites(t *testing.T, c *clustertest.Cluster) {
	// A write may miss three members, which then need repair to converge.
	c.MustRun("repair", "resume")
	ctx, documents := t.Context(), c.NewClient().Allocation("documents")
	page, err := documents.ListUploads(ctx, client.ListUploadsOptions{})
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
	upload, err := documents.OpenUpload(ctx, "unfinished", page.Entries[0].ID)
	require.NoError(t, err)
	require.Equal(t, fixtureAttributes, upload.GetInfo().Attributes)
	part, content := makePeriodicContent("unfinished", 300_000), harness.MakeContent("new", harness.StagedSize)
	_, err = upload.Complete(ctx, []client.PartInfo{{Number: 3, ETag: fmt.Sprintf("%x", md5.Sum(part))}}, client.CompleteOptions{})
	require.NoError(t, err)
	harness.WaitUntilConverged(t, documents, harness.PutFile(t, documents, "striped", content).Version)
	harness.RequireFiles(t, c, "documents",
		map[string][]byte{"unfinished": part, "striped": content, "copy": makeFixtureFiles()["documents"]["copy"]})

	reused, err := harness.CreateAllocation(t, c, "removed").ListPage(ctx, client.ListOptions{})
	require.NoError(t, err)
	require.Empty(t, reused.Entries)
}

func requireNoStateWasReplaced(t *testing.T, c *clustertest.Cluster) {
	for _, name := range c.GetManifest().GetNames() {
		for _, message := range []string{"starting with an empty store", "the data directory is empty or old", "replacing credentials"} {
			require.Zero(t, harness.CountLogMatches(t, c, name, message), "%s logged %q", name, message)
		}
	}
	replaced, err := filepath.Glob(filepath.Join(c.Directory, "data", "*", "store.*"))
	require.NoError(t, err)
	require.Empty(t, replaced)
}
