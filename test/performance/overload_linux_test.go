package performance

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/bench"
)

func startUniformLoad(b *testing.B, c *clustertest.Cluster, flags ...string) (waitForReport func() *bench.Report) {
	return startS3Load(b, c, "--preload=0 --zipf=0", strings.Join(flags, " "))
}

// BenchmarkOverload offers three times its capacity to a gateway with one core, from clients that time out after 1 s and reconnect.
func BenchmarkOverload(b *testing.B) {
	c := startCluster(b, clustertest.Options{Environment: []string{"GOMAXPROCS=1"}})
	const workload = "--allocations=200 --paths=200"
	for b.Loop() {
		capacity := getRate(startUniformLoad(b, c, workload, "--warm-up=1s --duration=2s")().Total)
		startTime := time.Now().Add(time.Second)
		waitForOverload := startUniformLoad(b, c, workload, "--no-create --warm-up=3s --duration=5s --concurrency=8000 --timeout=1s",
			fmt.Sprint("--rate=", 3*capacity), formatStartFlag(startTime))
		// This load begins 1 s after the last arrival, and is measured from the next second.
		waitForRecovery := startUniformLoad(b, c, workload, "--no-create --warm-up=1s --duration=1s",
			formatStartFlag(startTime.Add(9*time.Second)))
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
	response, err := http.Get("http://" + c.GetProcess(process).MetricsAddress + "/metrics")
	require.NoError(b, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(b, err)
	_, remainder, _ := strings.Cut(string(metrics), "\nostraka_"+name+" ")
	_, err = fmt.Sscan(remainder, &value)
	require.NoError(b, err, "metric %s of %s", name, process)
	return value
}

// BenchmarkRenderBurst raises one allocation's 2,500 saves/s to 10,000 for 2 s, beside polling readers.
// It compares the saves of another key and of other allocations in that time with those of the preceding 2 s.
func BenchmarkRenderBurst(b *testing.B) {
	c := startCluster(b, clustertest.Options{Gateways: 2})
	c.MustRun("allocation", "create", "film-00000")
	var farm struct {
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
	}
	c.MustRunJSON(&farm, "key", "create", "farm", "--write=film-00000")
	startUniformLoad(b, c, "--preload=1 --warm-up=0 --duration=1ms")()
	const film = "--no-create --allocations=1 --allocation-prefix=film- --min-size=2KiB --median-size=8KiB --max-size=32KiB --mix=put=1"
	render := fmt.Sprint(film, " --paths=100000 --directory-size=1000 --access-key=", farm.AccessKey, " --secret-key=", farm.SecretKey)
	for _, burstRate := range []int{10_000, 30_000} {
		b.Run(fmt.Sprint(burstRate), func(b *testing.B) {
			for b.Loop() {
				startTime := time.Now().Add(time.Second)
				// The final listings of these loads must not coincide with the end of the burst.
				steady := formatStartFlag(startTime) + " --warm-up=1s --duration=4500ms --window=2s"
				waitForOthers := startUniformLoad(b, c, steady, "--no-create --rate=2000")
				waitForEditor := startUniformLoad(b, c, film, steady, "--rate=200 --paths=1000")
				waitForPolls := startUniformLoad(b, c, render, steady, "--rate=2000 --mix=stat=1")
				waitForSaves := startUniformLoad(b, c, render, steady, "--rate=2500 --concurrency=1000")
				burst := startUniformLoad(b, c, render, formatStartFlag(startTime.Add(3*time.Second)),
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
