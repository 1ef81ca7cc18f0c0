package saturation

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/bench"
	"github.com/picoleta/ostraka/test/harness"
)

// serverBinaryVariable names another build for the servers, so that one load generator measures both.
const serverBinaryVariable = "OSTRAKA_BENCHMARK_BINARY"

// startS3Load runs `ostraka bench` against all gateways. The key is the admin's, unless flags has another.
func startS3Load(b *testing.B, c *clustertest.Cluster, flags ...string) (waitForReport func() *bench.Report) {
	manifest := c.GetManifest()
	command := clustertest.NewCommand(b, slices.Concat([]string{
		"bench", "--json", "--preload=0", "--zipf=0", "--endpoints=" + strings.Join(manifest.S3Endpoints, ","),
		"--access-key=" + manifest.AccessKey, "--secret-key=" + manifest.SecretKey,
	}, strings.Fields(strings.Join(flags, " ")))...)
	var output, log bytes.Buffer
	command.Stdout, command.Stderr, command.Env = &output, &log, append(command.Environ(), "GOMAXPROCS=4")
	require.NoError(b, command.Start())
	return func() *bench.Report {
		require.NoError(b, command.Wait(), "%s%s", &log, &output)
		report := new(bench.Report)
		require.NoError(b, json.Unmarshal(output.Bytes(), report))
		return report
	}
}

func getRate(interval bench.Interval) float64 { return interval.Operations["all"].OperationsPerSecond }

// BenchmarkOverload offers three times its capacity to a gateway with one core, from clients that time out after 1 s and reconnect.
func BenchmarkOverload(b *testing.B) {
	c := clustertest.Start(b, clustertest.Options{Binary: os.Getenv(serverBinaryVariable), Environment: []string{"GOMAXPROCS=1"}})
	const workload = "--allocations=200 --paths=200"
	for b.Loop() {
		capacity := getRate(startS3Load(b, c, workload, "--warm-up=1s --duration=2s")().Total)
		startTime := time.Now().Add(time.Second)
		waitForOverload := startS3Load(b, c, workload, "--no-create --warm-up=3s --duration=5s --concurrency=8000 --timeout=1s",
			fmt.Sprint("--rate=", 3*capacity), formatStartFlag(startTime))
		// This load begins 1 s after the last arrival, and is measured from the next second.
		waitForRecovery := startS3Load(b, c, workload, "--no-create --warm-up=1s --duration=1s", formatStartFlag(startTime.Add(9*time.Second)))
		b.ReportMetric(capacity, "capacity-op/s")
		b.ReportMetric(100*getRate(waitForOverload().Total)/capacity, "goodput-%")
		b.ReportMetric(100*getRate(waitForRecovery().Total)/capacity, "recovered-%")
		b.ReportMetric(readMetric(b, c, "gateway-0", `gateway_errors_total{status="500"}`), "unknown-outcomes")
		b.ReportMetric(readMetric(b, c, "node-0", `node_requests_total{kind="prepare"}`)/200, "prepares/allocation")
	}
}

func formatStartFlag(startTime time.Time) string {
	return "--start-time=" + startTime.Format(time.RFC3339Nano)
}

func readMetric(b *testing.B, c *clustertest.Cluster, process, name string) (value float64) {
	_, metrics := harness.FetchMonitoring(c.GetProcess(process), "/metrics")
	_, remainder, _ := strings.Cut(metrics, "\nostraka_"+name+" ")
	_, err := fmt.Sscan(remainder, &value)
	require.NoError(b, err, "metric %s of %s", name, process)
	return value
}

// BenchmarkRenderBurst raises one allocation's 2,500 saves/s to 10,000 for 2 s, beside polling readers.
// It compares the saves of another key and of other allocations in that time with those of the preceding 2 s.
func BenchmarkRenderBurst(b *testing.B) {
	c := clustertest.Start(b, clustertest.Options{Binary: os.Getenv(serverBinaryVariable), Gateways: 2})
	c.MustRun("allocation", "create", "film-00000")
	var farm struct {
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
	}
	c.MustRunJSON(&farm, "key", "create", "farm", "--write=film-00000")
	startS3Load(b, c, "--preload=1 --warm-up=0 --duration=1ms")()
	const film = "--no-create --allocations=1 --allocation-prefix=film- --min-size=2KiB --median-size=8KiB --max-size=32KiB --mix=put=1"
	render := fmt.Sprint(film, " --paths=100000 --directory-size=1000 --access-key=", farm.AccessKey, " --secret-key=", farm.SecretKey)
	for _, burstRate := range []int{10_000, 30_000} {
		b.Run(fmt.Sprint(burstRate), func(b *testing.B) {
			for b.Loop() {
				startTime := time.Now().Add(time.Second)
				steady := formatStartFlag(startTime) + " --warm-up=1s --duration=4s --window=2s"
				waitForOthers := startS3Load(b, c, steady, "--no-create --rate=2000")
				waitForEditor := startS3Load(b, c, film, steady, "--rate=200 --paths=1000")
				waitForPolls := startS3Load(b, c, render, steady, "--rate=2000 --mix=stat=1")
				waitForSaves := startS3Load(b, c, render, steady, "--rate=2500 --concurrency=1000")
				burst := startS3Load(b, c, render, formatStartFlag(startTime.Add(3*time.Second)),
					"--warm-up=0 --duration=2s --concurrency=6000", fmt.Sprint("--rate=", burstRate-2500))().Total.Operations["put"]
				saves := waitForSaves().Windows[1].Operations["put"]
				require.Zero(b, waitForPolls().ErrorCount)
				b.ReportMetric(float64(burst.RetryCount+burst.ErrorCount+saves.RetryCount+saves.ErrorCount), "refusals")
				b.ReportMetric(getP99(burst), "burst-p99-ms")
				for name, report := range map[string]*bench.Report{"key": waitForEditor(), "others": waitForOthers()} {
					b.ReportMetric(getP99(report.Windows[0].Operations["put"]), name+"-before-ms")
					b.ReportMetric(getP99(report.Windows[1].Operations["put"]), name+"-during-ms")
				}
			}
		})
	}
}

func getP99(statistics *bench.Statistics) (milliseconds float64) {
	return statistics.Latency.GetMilliseconds(99)
}
