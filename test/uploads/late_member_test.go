package uploads

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// The sixth member completes the read that precedes an upload, but no write ever has a quorum.
func TestUploadSharesItsTimeoutWithAStalledRead(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation, content := harness.CreateAllocation(t, c, "film"), harness.MakeContent("content", erasure.InlineLimit+1)
	library, gateway := harness.NewGoFrontend(t, c, "film"), harness.NewS3Frontend(t, c, "film", 0)
	uploads := map[string]func() error{
		"Go": func() error { return library.Put("go", content, false) },
		"S3": func() error { return gateway.Put("s3", content, false) },
		"batch": func() error {
			batch := allocation.NewBatch()
			defer batch.Abort()
			return batch.Put(t.Context(), "batch", bytes.NewReader(content), client.PutOptions{})
		},
	}
	for name, upload := range uploads {
		require.NoError(t, upload(), name)
	}
	version := harness.WaitUntilConverged(t, allocation, uint64(len(uploads)))
	uploads["restore"] = func() error {
		_, err := allocation.Restore(t.Context(), "go", version)
		return err
	}

	uploads["copy"] = func() error {
		_, err := allocation.Copy(t.Context(), "go", "copy", client.CopyOptions{})
		return err
	}
	// The gateway serves each of these with one call that reads and another that writes.
	sdk, bucket := harness.NewS3Client(c, 0, c.GetManifest().AccessKey, c.GetManifest().SecretKey), new("film")
	created, err := allocation.CreateUpload(t.Context(), "parts", nil)
	require.NoError(t, err)
	uploads["S3 part"] = func() error {
		_, err := sdk.UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket: bucket, Key: new("parts"), UploadId: new(created.GetInfo().ID), PartNumber: new(int32(1)), Body: bytes.NewReader(content),
		})
		return harness.ConvertS3Error(err)
	}
	uploads["S3 conditional copy"] = func() error {
		input := &s3.CopyObjectInput{Bucket: bucket, Key: new("s3-copy"), CopySource: new("film/go"), CopySourceIfNoneMatch: new("other")}
		_, err := sdk.CopyObject(t.Context(), input)
		return harness.ConvertS3Error(err)
	}
	harness.WaitUntilConverged(t, allocation, version+1)

	members := harness.GetMembers(t, allocation)
	c.Pause(members[:5]...)
	defer c.Resume(members[:4]...)
	var group sync.WaitGroup
	for name, upload := range uploads {
		group.Go(func() {
			start := time.Now()
			assert.ErrorIs(t, upload(), client.ErrUnavailable, name)
			assert.Less(t, time.Since(start), 5*time.Second, name)
		})
	}
	time.Sleep(3 * time.Second)
	c.Resume(members[4])
	group.Wait()
}
