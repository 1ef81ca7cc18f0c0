package gateway_test

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func (u *testUpload) appendCopy(source string) {
	u.f.Helper()
	input := &s3.UploadPartCopyInput{
		Bucket: u.f.bucket, Key: u.key, UploadId: u.id, PartNumber: aws.Int32(int32(len(u.parts) + 1)),
		CopySource: aws.String(*u.f.bucket + "/" + source),
	}
	output, err := u.f.s3.UploadPartCopy(u.f.ctx, input)
	require.NoError(u.f, err, "part %d of %s", *input.PartNumber, *u.key)
	u.parts = append(u.parts, types.CompletedPart{PartNumber: input.PartNumber, ETag: output.CopyPartResult.ETag})
}

func testPartCopiesLeaveExtentsForFurtherParts(f *fixture) {
	concatenateObjects := func(target string, sources ...string) {
		upload := f.createUpload(target, s3.CreateMultipartUploadInput{})
		for _, source := range sources {
			upload.appendCopy(source)
		}
		_, err := upload.complete(s3.CompleteMultipartUploadInput{}, upload.parts...)
		require.NoError(f, err)
	}
	// Each key is the number of its extents.
	piece := makeData(partSize)
	f.mustPut("1", piece)
	for _, step := range [][2]int{{1, 4}, {4, 6}, {24, 7}, {168, 7}, {1176, 7}} {
		concatenateObjects(fmt.Sprint(step[0]*step[1]), slices.Repeat([]string{fmt.Sprint(step[0])}, step[1])...)
	}
	concatenateObjects("8836", "8232", "168", "168", "168", "24", "24", "24", "24", "4")
	// The first six parts exceed 5 GiB, so they share their 49,996 extents. The other two would add 8, and the limit is 50,000.
	concatenateObjects("target", "8836", "8232", "8232", "8232", "8232", "8232", "4", "4")
	tail, _, err := f.get("target", s3.GetObjectInput{Range: aws.String(fmt.Sprintf("bytes=%d-", int64(49_999)*partSize))})
	require.NoError(f, err)
	require.True(f, bytes.Equal(bytes.Repeat(piece, 5), tail), "the last %d bytes differ from 5 pieces", len(tail))
}
