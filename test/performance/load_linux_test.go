// Package performance measures clusters of real processes through S3. docs/performance.md has the commands and the results.
package performance

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/bench"
)

var (
	serverBinary = flag.String("server", "", "`path` of another build for the servers, so that one load generator measures both")
	nodeCount    = flag.Int("nodes", 0, "number of nodes, in place of the benchmark's own")
	gatewayCount = flag.Int("gateways", 0, "number of gateways, in place of the benchmark's own")
	extraFlags   = flag.String("load", "", "further `flags` of each ostraka bench, such as --rate=5000")
)

func startCluster(b *testing.B, options clustertest.Options) *clustertest.Cluster {
	options.Binary, options.Nodes, options.Gateways = *serverBinary, cmp.Or(*nodeCount, options.Nodes), cmp.Or(*gatewayCount, options.Gateways)
	return clustertest.Start(b, options)
}

// startS3Load runs `ostraka bench` against all gateways, and returns after its preload. The key is the admin's, unless flags has another.
// waitForReport fails the benchmark after a wrong answer.
func startS3Load(b *testing.B, c *clustertest.Cluster, flags ...string) (waitForReport func() *bench.Report) {
	return startS3LoadAt(b, c, c.GetManifest().S3Endpoints, flags...)
}

func startS3LoadAt(b *testing.B, c *clustertest.Cluster, endpoints []string, flags ...string) (waitForReport func() *bench.Report) {
	manifest := c.GetManifest()
	command := clustertest.NewCommand(b, slices.Concat([]string{
		"bench", "--json", "--endpoints=" + strings.Join(endpoints, ","),
		"--access-key=" + manifest.AccessKey, "--secret-key=" + manifest.SecretKey,
	}, strings.Fields(strings.Join(flags, " ")), strings.Fields(*extraFlags))...)
	var output, log bytes.Buffer
	command.Stdout, command.Env = &output, append(command.Environ(), "GOMAXPROCS=4")
	logPipe, err := command.StderrPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	for lines := bufio.NewScanner(io.TeeReader(logPipe, &log)); lines.Scan(); {
		if strings.Contains(lines.Text(), "preload finished") {
			break
		}
	}
	return func() *bench.Report {
		_, _ = log.ReadFrom(logPipe) // Wait reports a failure
		require.NoError(b, command.Wait(), "%s%s", &log, &output)
		report := new(bench.Report)
		require.NoError(b, json.Unmarshal(output.Bytes(), report))
		return report
	}
}

func getRate(interval bench.Interval) float64 { return interval.Operations["all"].OperationsPerSecond }

func getP99(statistics *bench.Statistics) (milliseconds float64) {
	return statistics.Latency.GetMilliseconds(99)
}

// operationLabels has the names of the operations whose latency is reported.
var operationLabels = map[string]string{"put": "save", "get": "open"}

func reportLatencies(b *testing.B, report *bench.Report) {
	for operation, label := range operationLabels {
		if statistics := report.Total.Operations[operation]; statistics != nil {
			b.ReportMetric(statistics.Latency.GetMilliseconds(50), label+"-p50-ms")
			b.ReportMetric(getP99(statistics), label+"-p99-ms")
		}
	}
	b.ReportMetric(float64(report.ErrorCount), "errors")
	b.ReportMetric(0, "ns/op")
}

func readText(b *testing.B, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(b, err)
	return string(content)
}
