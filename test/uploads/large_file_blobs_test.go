package uploads

import (
	"crypto/sha256"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestFileOfSeveralBlobsSurvivesFourLosses(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := harness.CreateAllocation(t, c, "film")
	const boundary = staging.MaxBlobStripes * erasure.StripeSize
	const size = boundary + 1000
	harness.WaitUntilConverged(t, allocation, harness.PutLargeFile(t, allocation, "file", size).Version)
	c.MustRun("cp", "film/file", "film/copy")
	c.MustRun("rm", "film/copy")
	var summary client.Summary
	c.MustRunJSON(&summary, "stat", "film")
	require.EqualValues(t, size, summary.StoredByteCount)
	require.EqualValues(t, size, summary.RetainedByteCount)
	harness.CopyRangeAsPart(t, c, "file", "boundary", boundary-500, boundary+500)
	c.Kill(harness.GetMembers(t, allocation)[:4]...)

	content, expectedDigest, actualDigest := harness.NewContentReader("file", size), sha256.New(), sha256.New()
	_, err := io.CopyN(expectedDigest, content, boundary-500)
	require.NoError(t, err)
	tail, err := io.ReadAll(io.TeeReader(content, expectedDigest))
	require.NoError(t, err)
	harness.RequireFiles(t, c, "film", map[string][]byte{"boundary": tail[:1000]})
	file, err := c.NewClient().Allocation("film").Open(t.Context(), "file")
	require.NoError(t, err)
	_, err = file.WriteTo(actualDigest)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.Equal(t, expectedDigest.Sum(nil), actualDigest.Sum(nil))
}
