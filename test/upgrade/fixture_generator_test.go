package upgrade

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
	"github.com/picoleta/ostraka/test/harness"
)

const fixtureNotice = "Test fixture of Ostraka. Every key, token and certificate here is a public throw-away: " +
	"never use one in a real cluster.\n"

// TestGenerateFixture writes the archive of a new release: docs/formats.md.
func TestGenerateFixture(t *testing.T) {
	outputPath := os.Getenv("OSTRAKA_FIXTURE_OUTPUT")
	if outputPath == "" {
		t.Skip("OSTRAKA_FIXTURE_OUTPUT is not set")
	}
	require.NoFileExists(t, outputPath, "the fixture of a release is never replaced")
	c := clustertest.Start(t, clustertest.Options{Controllers: 1, PortBase: fixturePortBase})
	documents := harness.CreateAllocation(t, c, "documents")
	writeFixtureFiles(t, documents)
	writeFixtureUploads(t, documents)
	writeFixtureRollback(t, c)
	writeFixtureKeys(t, c)
	writeFixturePacks(t, c)
	// A shutdown moves all of the above into the index.
	c.MustRun("dev", "down", "--dir", c.Directory)
	c.Up()
	c.WaitHealthy()
	writeFixtureLogTail(t, c)
	c.MustRun("dev", "down", "--dir", c.Directory)
	writeArchive(t, c, outputPath)
}

// writeArchive takes a stopped cluster.
func writeArchive(t *testing.T, c *clustertest.Cluster, outputPath string) {
	require.NoError(t, os.WriteFile(filepath.Join(c.Directory, "THROW-AWAY-CREDENTIALS.txt"), []byte(fixtureNotice), 0o600))
	output, err := exec.Command("tar", "-czf", outputPath, "-C", c.Directory,
		"THROW-AWAY-CREDENTIALS.txt", "credentials", "data").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func writeFixtureFiles(t *testing.T, allocation *client.Allocation) {
	ctx := t.Context()
	requireCommitted := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	require.NoError(t, allocation.UpdateSettings(ctx, client.SettingsUpdate{
		LastWriterWins: new(true), QuotaBytes: new(int64(fixtureQuota)), Retention: new(fixtureRetention),
	}))
	harness.PutFile(t, allocation, "empty", nil)
	harness.PutFile(t, allocation, "overwritten", []byte("first version"))
	harness.PutFile(t, allocation, "overwritten", []byte("second version"))
	harness.PutFile(t, allocation, "deleted", []byte("deleted content"))
	requireCommitted(allocation.Delete(ctx, "deleted", client.DeleteOptions{}))
	harness.PutFile(t, allocation, "old name", []byte("renamed content"))
	requireCommitted(allocation.Rename(ctx, "old name", "directory/néw name", client.RenameOptions{}))
	requireCommitted(allocation.PutBytes(ctx, "inline", makePeriodicContent("inline", 4099), client.PutOptions{Attributes: fixtureAttributes}))
	requireCommitted(allocation.PutBytes(ctx, "striped", makePeriodicContent("striped", 3_200_001), client.PutOptions{ComputeMD5: true}))
	requireCommitted(allocation.Copy(ctx, "striped", "copy", client.CopyOptions{}))
}

func writeFixtureUploads(t *testing.T, allocation *client.Allocation) {
	ctx := t.Context()
	upload, err := allocation.CreateUpload(ctx, "multipart", fixtureAttributes)
	require.NoError(t, err)
	first, err := upload.PutPart(ctx, 1, bytes.NewReader(makePeriodicContent("part", 5<<20)), client.PutOptions{ComputeMD5: true})
	require.NoError(t, err)
	second, err := upload.CopyPart(ctx, 2, allocation, "striped", client.CopyPartOptions{Offset: 1_500_000, Length: 100_000})
	require.NoError(t, err)
	_, err = upload.Complete(ctx, []client.PartInfo{first, second}, client.CompleteOptions{})
	require.NoError(t, err)

	upload, err = allocation.CreateUpload(ctx, "unfinished", fixtureAttributes)
	require.NoError(t, err)
	_, err = upload.PutPart(ctx, 3, bytes.NewReader(makePeriodicContent("unfinished", 300_000)), client.PutOptions{ComputeMD5: true})
	require.NoError(t, err)
}

func writeFixtureRollback(t *testing.T, c *clustertest.Cluster) {
	allocation := harness.CreateAllocation(t, c, "rolled-back")
	writer := harness.NewCrashingClient(t, c, "rolled-back")
	writer.Put("file", []byte("acknowledged"))
	version := harness.WaitUntilConverged(t, allocation, 1)
	writer.PutAndCrashAfterAccepts("file", []byte("never acknowledged"), []int{0, 4, 9})
	harness.WaitUntilConverged(t, allocation, version+1)
}

func writeFixtureKeys(t *testing.T, c *clustertest.Cluster) {
	connection, config := c.NewClient(), c.GetClientConfig()
	for _, name := range []string{"granted", "revoked"} {
		key, err := connection.CreateKey(t.Context(), client.KeyOptions{
			Name: name, Grants: map[string]client.Access{"documents": client.AccessRead, "rolled-back": client.AccessWrite},
		})
		require.NoError(t, err)
		file := security.ClientConfig{
			Controllers: config.Controllers, AccessKey: key.ID, SecretKey: key.Secret, CertificateAuthority: config.CertificateAuthority,
		}
		require.NoError(t, file.Save(filepath.Join(c.Directory, "credentials", name+".toml")))
		if name == "revoked" {
			require.NoError(t, connection.RevokeKey(t.Context(), key.ID))
		}
	}
}

// writeFixturePacks deletes an allocation that is large enough to make every node compact its log.
func writeFixturePacks(t *testing.T, c *clustertest.Cluster) {
	harness.PutFile(t, harness.CreateAllocation(t, c, "removed"), "file", makePeriodicContent("removed", 9<<20))
	require.NoError(t, c.NewClient().DeleteAllocation(t.Context(), "removed", client.DeleteAllocationOptions{Force: true}))
	for _, name := range c.GetManifest().GetNames(devcluster.RoleNode) {
		harness.WaitUntilTrue(t, name+" has a pack and has removed its first log segment", func() bool {
			segments := filepath.Join(c.GetProcess(name).DataDirectory, "store", "segments")
			packs, _ := filepath.Glob(filepath.Join(segments, "*.pack")) // The pattern is valid.
			_, err := os.Stat(filepath.Join(segments, "00000002.log"))
			return len(packs) > 0 && os.IsNotExist(err)
		})
	}
}

// writeFixtureLogTail kills every node before its next checkpoint, so the allocation is in no index, and its last batch is tentative.
func writeFixtureLogTail(t *testing.T, c *clustertest.Cluster) {
	allocation := harness.CreateAllocation(t, c, "log-only")
	harness.PutFile(t, allocation, "staged", makePeriodicContent("staged", 400_000))
	writer := harness.NewCrashingClient(t, c, "log-only")
	writer.Put("committed", []byte("committed in the log"))
	harness.WaitUntilConverged(t, allocation, 2)
	require.NoError(t, c.NewClient().SetRepairPaused(t.Context(), true))
	writer.PutAndCrashAfterAccepts("tentative", []byte("accepted by every member"), []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
	c.Kill(c.GetManifest().GetNames(devcluster.RoleNode)...)
}
