package uploads

import (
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
	contents := map[string][]byte{"file": harness.MakeContent("file", staging.MaxBlobStripes*erasure.StripeSize+1000)}
	harness.WaitUntilConverged(t, allocation, harness.PutFile(t, allocation, "file", contents["file"]).Version)
	c.MustRun("cp", "film/file", "film/copy")
	c.MustRun("rm", "film/copy")
	var summary client.Summary
	c.MustRunJSON(&summary, "stat", "film")
	require.EqualValues(t, len(contents["file"]), summary.StoredByteCount)
	require.EqualValues(t, len(contents["file"]), summary.RetainedByteCount)
	boundary := len(contents["file"]) - 1000
	harness.CopyRangeAsPart(t, c, "file", "boundary", boundary-500, boundary+500)
	contents["boundary"] = contents["file"][boundary-500 : boundary+500]
	c.Kill(harness.GetMembers(t, allocation)[:4]...)
	harness.RequireFiles(t, c, "film", contents)
}
