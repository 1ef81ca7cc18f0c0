package uploads

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// stalledUploads has one upload to the allocation "film" through each interface. Their inputs stall until finish.
type stalledUploads struct {
	t       *testing.T
	files   map[string][]byte
	resumed chan struct{}
	workers errgroup.Group
}

// startStalledUploads returns once each upload has taken over two stripes from its input.
func startStalledUploads(t *testing.T, c *clustertest.Cluster) *stalledUploads {
	const stallOffset, size = 3 * erasure.StripeSize, 4*erasure.StripeSize + 12345
	allocation, manifest := c.NewClient().Allocation("film"), c.GetManifest()
	presigner := s3.NewPresignClient(harness.NewS3Client(c, 0, manifest.AccessKey, manifest.SecretKey))
	presigned, err := presigner.PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: new("film"), Key: new("s3")})
	require.NoError(t, err)
	u := &stalledUploads{t: t, files: map[string][]byte{}, resumed: make(chan struct{})}
	var stalls sync.WaitGroup
	for path, upload := range map[string]func(io.Reader) error{
		"go": func(body io.Reader) error {
			_, err := allocation.Put(t.Context(), "go", body, client.PutOptions{})
			return err
		},
		"cli": func(body io.Reader) error {
			command := c.NewCommand("put", "-", "film/cli")
			command.Stdin = body
			return harness.ConvertExitCode(clustertest.RunCommand(t, command))
		},
		"s3": func(body io.Reader) error { return sendPresignedPut(t, presigned.URL, body, size) },
	} {
		content := harness.MakeContent(path, size)
		u.files[path] = content
		stalls.Add(1)
		markStalled := sync.OnceFunc(stalls.Done)
		stall := harness.EOFHook(func() {
			markStalled()
			select {
			case <-u.resumed:
			case <-t.Context().Done():
			}
		})
		u.workers.Go(func() error {
			defer markStalled()
			err := upload(io.MultiReader(bytes.NewReader(content[:stallOffset]), stall, bytes.NewReader(content[stallOffset:])))
			select {
			case <-u.resumed:
				return err
			default:
				return fmt.Errorf("the upload %q ended at %s, before its input resumed: %w", path, time.Now().Format(time.StampMilli), err)
			}
		})
	}
	stalls.Wait()
	return u
}

func sendPresignedPut(t *testing.T, url string, body io.Reader, size int64) error {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, body)
	if err != nil {
		return err
	}
	request.ContentLength = size
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("PutObject returned status %d", response.StatusCode)
	}
	return nil
}

func (u *stalledUploads) finish() {
	u.t.Helper()
	close(u.resumed)
	require.NoError(u.t, u.workers.Wait())
}

func waitForIncompleteUpload(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	harness.WaitUntilTrue(t, "the status names an incomplete upload", func() bool {
		findings := harness.GetClusterStatus(c).Findings
		return slices.ContainsFunc(findings, func(finding client.Finding) bool { return finding.Kind == "upload_incomplete" })
	})
}

func TestStalledUploadSurvivesTheRemovalOfItsFirstHolders(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	harness.CreateAllocation(t, c, "film")
	c.Kill("node-0", "node-1", "node-2")
	uploads := startStalledUploads(t, c)
	waitForIncompleteUpload(t, c)
	c.Start("node-0", "node-1", "node-2")
	c.WaitHealthy()

	c.Kill("node-3", "node-4")
	c.MustRun("nodes", "remove", "node-3", "node-4")
	uploads.finish()
	c.Kill("node-5")
	harness.RequireFiles(t, c, "film", uploads.files)
}

func TestStalledUploadSurvivesTheDrainOfFiveMembers(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1, Nodes: 15})
	allocation := harness.CreateAllocation(t, c, "film")
	harness.PutFile(t, allocation, "first", []byte("content"))
	drained := harness.GetMembers(t, allocation)[:5]
	uploads := startStalledUploads(t, c)
	c.MustRun(append([]string{"nodes", "drain", "--wait"}, drained...)...)
	c.Kill(drained...)
	uploads.finish()
	harness.RequireFiles(t, c, "film", uploads.files)
}

func TestUploadWithFiveReachableFragmentsIsRefusedAndProtectsItsHolders(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := harness.CreateAllocation(t, c, "film")
	files := map[string][]byte{"render": harness.MakeContent("healthy", harness.StagedSize)}
	harness.PutFile(t, allocation, "render", files["render"])
	c.WaitHealthy()
	c.Kill("node-0", "node-1", "node-2")

	loseHolders := func(*client.Content) error {
		waitForIncompleteUpload(t, c)
		c.Kill("node-3", "node-4")
		c.Start("node-0", "node-1", "node-2")
		harness.WaitUntilTrue(t, "the nodes that returned are up to date", func() bool {
			return harness.GetClusterStatus(c).TolerableLosses == 2
		})
		removal := c.Run("nodes", "remove", "node-3")
		require.NotZero(t, removal.ExitCode)
		require.Contains(t, removal.Stderr, "may have the last copies")
		return nil
	}
	_, err := allocation.PutBytes(t.Context(), "render", harness.MakeContent("lost", harness.StagedSize),
		client.PutOptions{BeforeCommit: loseHolders})
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "needs 6 of 10 nodes and has 5")
	harness.RequireFiles(t, c, "film", files)
}
