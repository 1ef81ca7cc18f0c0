//go:build linux

package mount

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/audit"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

type auditFixture struct {
	fixture
	secrets []string
}

// createKey returns the key, and the path of its configuration.
func (f *auditFixture) createKey(name, grantFlag string) (key client.Key, configPath string) {
	configPath = filepath.Join(f.T.TempDir(), "config.toml")
	f.Cluster.MustRunJSON(&key, "key", "create", name, grantFlag, f.GetName(), "--output", configPath)
	f.secrets = append(f.secrets, key.Secret.Reveal())
	return key, configPath
}

func (f *auditFixture) newS3Client(keyID, secret string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &f.Cluster.GetManifest().S3Endpoints[0], Region: "us-east-1", UsePathStyle: true,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: keyID, SecretAccessKey: secret}, nil
		}),
	})
}

func (f *auditFixture) listLogs() []string {
	paths, err := filepath.Glob(filepath.Join(f.Cluster.Directory, "logs", "*.audit"))
	require.NoError(f.T, err)
	return paths
}

// requireRecords waits until the search with flags finds exactly the expected "NAME ACTION RESULT" lines, apart from repetitions.
func (f *auditFixture) requireRecords(flags string, expected ...string) (records []audit.Record) {
	f.T.Helper()
	require.EventuallyWithT(f.T, func(collect *assert.CollectT) {
		records = nil
		f.Cluster.MustRunJSON(&records, slices.Concat([]string{"audit"}, strings.Fields(flags), f.listLogs())...)
		var actual []string
		for _, record := range records {
			actual = append(actual, fmt.Sprint(record.IdentityName+record.ClaimedIdentity, " ", record.Action, " ", record.Result))
		}
		slices.Sort(actual)
		assert.ElementsMatch(collect, expected, slices.Compact(actual))
	}, clustertest.ConvergenceTimeout, pollInterval)
	return records
}

func TestAuditLogCoversEachInterface(t *testing.T) {
	c := startCluster(t, "--audit-logs")
	f := &auditFixture{fixture: fixture{Fixture: clienttest.NewFixture(t, c, "film")}, secrets: []string{c.GetManifest().SecretKey}}
	vendor, _ := f.createKey("vendor", "--read")
	_, cliConfig := f.createKey("producer", "--write")
	_, mountConfig := f.createKey("editor", "--write")
	_, browserConfig := f.createKey("browser", "--read")
	gateway, m := f.newS3Client(vendor.ID, vendor.Secret.Reveal()), f.startMount("--config", mountConfig, "film")

	for name, size := range map[string]int{"cut.edl": 4096, "frame.exr": 1 << 20, "cut.mov": clienttest.StagedSize} {
		content := makeText(name, size)
		f.PutFile(name, []byte(content))
		c.MustRun("--config", browserConfig, "stat", "film/"+name)
		presigned, err := s3.NewPresignClient(gateway).PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: new("film"), Key: &name})
		require.NoError(t, err)
		_, signature, _ := strings.Cut(presigned.URL, "X-Amz-Signature=")
		f.secrets = append(f.secrets, signature[:64])
		require.Equal(t, content, downloadURL(t, presigned.URL))
		require.Equal(t, content, c.MustRun("--config", cliConfig, "get", "film/"+name, "-"))
		m.requireFile(name, content)
		f.requireRecords("--identity browser --result ok --path film/"+name, "browser inspect ok")
		f.requireRecords("--action read --result ok --path film/"+name, "vendor read ok", "producer read ok", "editor read ok")
	}

	m.writeFile("notes", "first")
	c.MustRun("--config", cliConfig, "rm", "film/notes")
	_, err := gateway.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("film"), Key: new("notes")})
	require.ErrorContains(t, err, "AccessDenied")
	waitUntil(t, func() bool { // The result of a native write depends on who coordinates it.
		output := c.MustRun(append([]string{"audit", "--path", "film/notes", "--action", "write"}, f.listLogs()...)...)
		return strings.Contains(output, "editor (") && strings.Contains(output, "producer (")
	})

	request := &s3.GetObjectInput{Bucket: new("film"), Key: new("notes")}
	_, err = f.newS3Client(vendor.ID, "wrong").GetObject(t.Context(), request)
	require.ErrorContains(t, err, "SignatureDoesNotMatch")
	_, err = f.newS3Client(vendor.Secret.Reveal(), vendor.ID).GetObject(t.Context(), request)
	require.ErrorContains(t, err, "InvalidAccessKeyId")
	f.requireRecords("--result denied --path film/notes", "vendor write denied", vendor.ID+" read denied", "[malformed ID] read denied")

	require.NotZero(t, c.Run("--config", browserConfig, "key", "revoke", vendor.ID).ExitCode)
	f.requireRecords("--action admin --identity browser", "browser admin denied")
	c.MustRun("key", "revoke", vendor.ID)
	waitUntil(t, func() bool {
		return slices.ContainsFunc(f.requireRecords("--action admin --result ok --identity admin", "admin admin ok"),
			func(record audit.Record) bool { return record.Parameters["subject"] == vendor.ID })
	})

	for _, path := range f.listLogs() {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(f.secrets, func(secret string) bool { return bytes.Contains(content, []byte(secret)) }), path)
	}
	t.Run("full disk", func(t *testing.T) { checkFullAuditDisk(t, f) })
}

func downloadURL(t *testing.T, url string) string {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(content)
}

// checkFullAuditDisk rotates the gateway's log onto a filesystem that has space for one block of it.
func checkFullAuditDisk(t *testing.T, f *auditFixture) {
	c, directory := f.Cluster.ForSubtest(t), t.TempDir()
	skipUnless(t, unix.Mount("tmpfs", directory, "tmpfs", 0, "size=1m"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	logPath, fillerPath := filepath.Join(c.Directory, "logs", "gateway-0.audit"), filepath.Join(directory, "filler")
	require.NoError(t, os.WriteFile(fillerPath, make([]byte, 1<<20-os.Getpagesize()), 0o600))
	require.NoError(t, os.Symlink(filepath.Join(directory, "log"), logPath+".new"))
	require.NoError(t, os.Rename(logPath+".new", logPath))

	gateway, requestCount := f.newS3Client(c.GetManifest().AccessKey, c.GetManifest().SecretKey), os.Getpagesize()/100
	for range requestCount {
		_, err := gateway.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new("film"), Key: new("cut.edl")})
		require.NoError(t, err)
	}
	waitUntil(t, func() bool { return strings.Contains(c.Run("status").Stdout, "no space left on device") })
	require.NoError(t, os.Remove(fillerPath))
	c.WaitHealthy()
	result, err := audit.Search([]string{logPath}, audit.Filter{Path: "cut.edl", Result: audit.ResultOK})
	require.NoError(t, err)
	require.Empty(t, result.Warnings)
	require.Len(t, result.Records, requestCount)
}
