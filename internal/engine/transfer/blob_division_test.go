package transfer

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/history"
)

func TestLargestMultipartUploadFitsTheExtentLimit(t *testing.T) {
	const wholeBlobCount = history.MaxFileSize / (staging.MaxBlobStripes * erasure.StripeSize)
	require.LessOrEqual(t, wholeBlobCount+3*history.MaxParts, history.MaxExtents)
}

func TestUploadIsDividedIntoBlobs(t *testing.T) {
	const blobSize = 2 * erasure.StripeSize
	runFakeGroup(t, func(t *testing.T, g *fakeGroup) {
		upload := func(body io.Reader, stripesPerBlob uint32) (*StagedBody, history.ETag) {
			staged := new(StagedBody)
			request := UploadRequest{Stager: g.stager, Deadline: new(deadline.Deadline), Body: body, StripesPerBlob: stripesPerBlob}
			etag, err := staged.Upload(t.Context(), request)
			require.NoError(t, err)
			return staged, etag
		}
		for size, expectedBlobCount := range map[int]int{blobSize: 1, blobSize + 1: 2, 3 * blobSize: 3} {
			content := makeContent(size)
			whole, wholeETag := upload(bytes.NewReader(content), 0)
			divided, dividedETag := upload(bytes.NewReader(content), 2)
			require.Len(t, divided.Blobs, expectedBlobCount)
			require.Equal(t, wholeETag, dividedETag)
			require.Equal(t, whole.Digest, divided.Digest)
			var extents []history.Extent
			for _, blob := range divided.Blobs {
				extents = append(extents, history.Extent{Blob: blob, Length: blob.Size})
			}
			downloaded, err := g.downloadExtents(extents...)
			require.NoError(t, err)
			require.True(t, bytes.Equal(content, downloaded), "size %d", size)
		}
	})
}
