package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestFileOfSeveralBlobsSurvivesFourLosses(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := createAllocation(t, c, "film")
	contents := map[string][]byte{"file": makeContent("file", staging.MaxBlobStripes*erasure.StripeSize+1000)}
	waitUntilConverged(t, allocation, putFile(t, allocation, "file", contents["file"]).Version)
	c.MustRun("cp", "film/file", "film/copy")
	c.MustRun("rm", "film/copy")
	var summary client.Summary
	c.MustRunJSON(&summary, "stat", "film")
	require.EqualValues(t, len(contents["file"]), summary.StoredByteCount)
	require.EqualValues(t, len(contents["file"]), summary.RetainedByteCount)
	boundary := len(contents["file"]) - 1000
	copyRangeAsPart(t, c, "file", "boundary", boundary-500, boundary+500)
	contents["boundary"] = contents["file"][boundary-500 : boundary+500]
	c.Kill(getMembers(t, allocation)[:4]...)
	requireFiles(t, c, "film", contents)
}
