package harness

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/testing/apitest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// SpreadCluster has the allocation "film", whose placement may spread.
type SpreadCluster struct {
	*clustertest.Cluster
	t       *testing.T
	Film    *client.Allocation
	Control *api.Client
	Files   map[string][]byte
}

// StartSpreadCluster waits for the data groups if placement is "spread".
func StartSpreadCluster(t *testing.T, placement string, options clustertest.Options) *SpreadCluster {
	c := clustertest.Start(t, options)
	c.WaitHealthy()
	control, err := apitest.Connect(t.Context(), c.GetManifest().Config)
	require.NoError(t, err)
	t.Cleanup(control.Close)
	s := &SpreadCluster{Cluster: c, t: t, Film: CreateAllocation(t, c, "film"), Control: control, Files: map[string][]byte{}}
	c.MustRun("allocation", "set", "film", "--placement", placement)
	if placement == "spread" {
		s.WaitForDataGroups()
	}
	return s
}

// WaitForDataGroups returns the data groups once there are four.
func (s *SpreadCluster) WaitForDataGroups() (groups []client.DataGroupReport) {
	WaitUntilTrue(s.t, "the allocation has four data groups", func() bool {
		inspection, err := s.Film.Inspect(s.t.Context())
		groups = inspection.DataGroups
		return err == nil && len(groups) >= 4
	})
	return groups
}

// ListDataNames returns the names of the data allocations in groups.
func (s *SpreadCluster) ListDataNames(groups []client.DataGroupReport) (names []string) {
	for _, group := range groups {
		for entry, err := range s.Control.ScanAllocations(s.t.Context(), api.AllocationQuery{Group: cluster.GroupID(group.Group)}) {
			require.NoError(s.t, err)
			names = append(names, entry.Name)
		}
	}
	return names
}

// GetSummary returns the summary of Film.
func (s *SpreadCluster) GetSummary() client.Summary {
	summary, err := s.Film.GetSummary(s.t.Context())
	require.NoError(s.t, err)
	return summary
}

// PutRemoteFile repeats a save that fell back to the allocation's own group, as it does on a slow machine.
func (s *SpreadCluster) PutRemoteFile(path string, put func(path string, content []byte, ifAbsent bool) error) {
	s.Files[path] = MakeContent(path, StagedSize)
	WaitUntilTrue(s.t, "a save of "+path+" is spread", func() bool {
		before := s.GetSummary().SpreadByteCount
		require.NoError(s.t, put(path, s.Files[path], false))
		return s.GetSummary().SpreadByteCount > before
	})
}

// WaitUntilOnlyFilesAreStored sets a retention of 0, and waits until the usage is expectedBytes.
func (s *SpreadCluster) WaitUntilOnlyFilesAreStored(expectedBytes int64) {
	s.MustRun("allocation", "set", "film", "--retention", "0", "--force")
	WaitUntilTrue(s.t, "the groups store only the current files", func() bool {
		usage, err := s.Control.ListUsage(s.t.Context(), api.UsageQuery{})
		return err == nil && len(usage) == 1 && usage[0].StoredBytes == expectedBytes && usage[0].GroupCount > 4
	})
}

// RequireSmallFilesStayLocal uses its own batch, which stages the files beyond its limit of inline content.
func (s *SpreadCluster) RequireSmallFilesStayLocal() {
	batch := s.Film.NewBatch()
	for index := range 12 {
		path := fmt.Sprint("small/", index)
		require.NoError(s.t, batch.Put(s.t.Context(), path, bytes.NewReader(MakeContent(path, 250_000)), client.PutOptions{}))
	}
	_, err := batch.Commit(s.t.Context())
	require.NoError(s.t, err)
	require.Zero(s.t, s.GetSummary().SpreadByteCount)
	s.MustRun("rm", "-r", "film/small")
}

// CheckGrants requires that a grant on Film also reaches its spread content.
func (s *SpreadCluster) CheckGrants() {
	openFilm := func(target string, access client.Access) *client.Allocation {
		key, err := s.NewClient().CreateKey(s.t.Context(), client.KeyOptions{Grants: map[string]client.Access{target: access}})
		require.NoError(s.t, err)
		config := s.GetClientConfig()
		config.AccessKey, config.SecretKey = key.ID, key.Secret
		connection, err := client.Open(s.t.Context(), config)
		require.NoError(s.t, err)
		s.t.Cleanup(func() { _ = connection.Close() })
		return connection.Allocation("film")
	}
	const path = "user"
	for _, target := range []string{"film", "f*"} {
		_, err := s.Film.Delete(s.t.Context(), path, client.DeleteOptions{IgnoreMissing: true})
		require.NoError(s.t, err)
		writer := openFilm(target, client.AccessWrite)
		s.PutRemoteFile(path, func(path string, content []byte, _ bool) error {
			_, err := writer.PutBytes(s.t.Context(), path, content, client.PutOptions{})
			return err
		})
		content, _, err := openFilm(target, client.AccessRead).Get(s.t.Context(), path)
		require.NoError(s.t, err)
		RequireContent(s.t, s.Files[path], content, "the file of the user")
	}
}

// CopyRangeAsPart stores bytes from start to end of source, in the allocation "film", as the only part of target.
func CopyRangeAsPart(t *testing.T, c *clustertest.Cluster, source, target string, start, end int) {
	config, ctx, bucket, key := c.GetClientConfig(), t.Context(), aws.String("film"), aws.String(target)
	sdk := NewS3Client(c, 0, config.AccessKey, string(config.SecretKey))
	upload, err := sdk.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
	require.NoError(t, err)
	part, err := sdk.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: aws.Int32(1),
		CopySource: aws.String("film/" + source), CopySourceRange: aws.String(fmt.Sprintf("bytes=%d-%d", start, end-1)),
	})
	require.NoError(t, err)
	parts := []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: part.CopyPartResult.ETag}}
	_, err = sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.NoError(t, err)
}
