package uploads

import (
	"bytes"
	"fmt"
	"maps"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// sharingWrite stores content somewhere else, and returns the write that makes it the current content of target.
type sharingWrite func(target string, content []byte) (commit func() error)

func makeSharingWrites(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation) map[string]sharingWrite {
	ctx, manifest := t.Context(), c.GetManifest()
	sdk, bucket := harness.NewS3Client(c, 0, manifest.AccessKey, manifest.SecretKey), allocation.GetName()
	putSource := func(target string, content []byte) string {
		harness.PutFile(t, allocation, "source/"+target, content)
		return "source/" + target
	}
	createUpload := func(target string) *client.Upload {
		upload, err := allocation.CreateUpload(ctx, target, nil)
		require.NoError(t, err)
		return upload
	}
	return map[string]sharingWrite{
		"s3-copy": func(target string, content []byte) func() error {
			input := &s3.CopyObjectInput{Bucket: &bucket, Key: &target, CopySource: new(bucket + "/" + putSource(target, content))}
			return func() error {
				_, err := sdk.CopyObject(ctx, input)
				return harness.ConvertS3Error(err)
			}
		},
		"s3-completion": func(target string, content []byte) func() error {
			upload := createUpload(target)
			part, err := upload.PutPart(ctx, 1, bytes.NewReader(content), client.PutOptions{})
			require.NoError(t, err)
			uploadID := upload.GetInfo().ID
			parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: &part.ETag}}}
			input := &s3.CompleteMultipartUploadInput{Bucket: &bucket, Key: &target, UploadId: &uploadID, MultipartUpload: parts}
			return func() error {
				_, err := sdk.CompleteMultipartUpload(ctx, input)
				return harness.ConvertS3Error(err)
			}
		},
		"copied-part": func(target string, content []byte) func() error {
			source, upload := putSource(target, append([]byte("skipped"), content...)), createUpload(target)
			return func() error {
				part, err := upload.CopyPart(ctx, 1, allocation, source, client.CopyPartOptions{Offset: int64(len("skipped"))})
				if err == nil {
					_, err = upload.Complete(ctx, []client.PartInfo{part}, client.CompleteOptions{})
					require.NoError(t, err, "the part was acknowledged")
				}
				return err
			}
		},
		"batch": func(target string, content []byte) func() error {
			source := putSource(target, content)
			return func() error {
				batch := allocation.NewBatch()
				batch.Rename(source, "renamed/"+target, client.RenameOptions{})
				batch.Copy("renamed/"+target, target, client.CopyOptions{})
				_, err := batch.Commit(ctx)
				return err
			}
		},
	}
}

func TestCopiesAndCompletionsNeedAWriteQuorumOfHolders(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := harness.CreateAllocation(t, c, "film")
	type scenario struct {
		write  sharingWrite
		size   int64
		commit func() error
	}
	accepted, refused, healthy := map[string]*scenario{}, map[string]*scenario{}, harness.MakeContent("healthy", harness.InlineSize)
	for name, write := range makeSharingWrites(t, c, allocation) {
		for _, size := range []int64{harness.InlineSize, harness.StagedSize} {
			accepted[fmt.Sprint("accepted/", name, "/", size)] = &scenario{write: write, size: size}
			refused[fmt.Sprint("refused/", name, "/", size)] = &scenario{write: write, size: size}
		}
	}
	files, scenarios := map[string][]byte{}, maps.Clone(accepted)
	maps.Copy(scenarios, refused)
	for target := range scenarios {
		files[target] = healthy
		harness.PutFile(t, allocation, target, healthy)
	}
	c.WaitHealthy()

	// The pause stands for a backlog of repairs.
	c.MustRun("repair", "pause")
	c.Kill("node-0", "node-1", "node-2")
	for target, s := range scenarios {
		s.commit = s.write(target, harness.MakeContent(target, s.size))
	}
	c.Start("node-0", "node-1", "node-2")
	c.WaitReady("node-0", "node-1", "node-2")

	c.Kill("node-3")
	for target, s := range accepted {
		require.NoError(t, s.commit(), "%s with 6 fragments", target)
		files[target] = harness.MakeContent(target, s.size)
	}
	c.Kill("node-4")
	refusals := make(chan error)
	for _, s := range refused {
		go func() { refusals <- s.commit() }()
	}
	for range refused {
		require.ErrorIs(t, <-refusals, client.ErrUnavailable, "content with 5 fragments")
	}
	harness.RequireFiles(t, c, "film", files)

	_, err := allocation.Copy(t.Context(), "absent", "target", client.CopyOptions{})
	require.ErrorIs(t, err, client.ErrNotFound)
	require.NotErrorIs(t, err, client.ErrConditionFailed)
}
