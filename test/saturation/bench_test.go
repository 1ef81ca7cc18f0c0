package saturation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/bench"
	"github.com/picoleta/ostraka/test/harness"
)

// The test is not parallel: it saturates the machine, which would make other tests' writes time out.
func TestBenchFindsNoWrongAnswerOn30Nodes(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{Nodes: 30})
	manifest := c.GetManifest()
	workload := []string{"bench", "--allocations=1000", "--duration=3s", "--warm-up=0", "--paths=10", "--preload=1", "--concurrency=32"}
	if harness.IsLongRun() {
		workload = []string{"bench", "--allocations=1000", "--duration=60s"}
	}

	for _, target := range [][]string{
		nil, {"--endpoints", manifest.S3Endpoints[0], "--access-key", manifest.AccessKey, "--secret-key", manifest.SecretKey},
	} {
		var report bench.Report
		c.MustRunJSON(&report, append(workload, target...)...)
		require.NoError(t, report.WriteText(t.Output()))
		require.Zero(t, report.WrongAnswerCount, report.WrongAnswerExamples)
		require.Zero(t, report.ErrorCount, report.ErrorExamples)
	}
	c.WaitHealthy()
}
