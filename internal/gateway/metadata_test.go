package gateway_test

import (
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

func testMetadataCopyKeepsHiddenAttributes(f *fixture) {
	allocation := f.cluster.NewClient().Allocation(*f.bucket)
	_, err := allocation.PutBytes(f.ctx, sourceKey, makeData(1), client.PutOptions{Attributes: map[string]string{
		"xattr-user.status": "b2s=", "pipeline": "comp", "Cache-Control": "no-cache", "x-amz-meta-mtime": "1", "x-amz-meta-owner": "a",
	}})
	require.NoError(f, err)
	input := s3.CopyObjectInput{MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"mtime": "2"}}
	_, err = f.copyFrom(f, sourceKey, input)
	require.NoError(f, err)
	info, err := allocation.Stat(f.ctx, sourceKey)
	require.NoError(f, err)
	require.Equal(f, map[string]string{"xattr-user.status": "b2s=", "pipeline": "comp", "x-amz-meta-mtime": "2"}, info.Attributes)
}
