package performance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
)

// BenchmarkSmallFiles reports the rate, the latency and the servers' CPU time for each operation, without any fault.
func BenchmarkSmallFiles(b *testing.B) {
	const (
		size = " --min-size=4KiB --max-size=4KiB"
		put  = "--mix=put=1 --paths=10000 --preload=0 --directory-size=1000" + size
	)
	for _, workload := range []struct {
		name                    string
		nodeCount, gatewayCount int
		flags                   string
	}{
		{"studio-10", 10, 1, "--rate=10000 --concurrency=512"},
		{"studio-30", 30, 3, "--rate=6000 --concurrency=512 --allocations=300 --preload=20"},
		{"studio-120", 120, 6, "--rate=2000 --concurrency=512 --allocations=1000 --preload=5 --directory-size=10"},
		{"peak-studio", 10, 1, "--concurrency=512"},
		{"peak-put", 10, 1, put},
		{"peak-get", 10, 1, "--mix=get=1 --paths=10" + size},
		{"peak-bucket", 10, 1, put + " --allocations=1 --paths=100000 --zipf=0 --concurrency=500"},
	} {
		b.Run(workload.name, func(b *testing.B) {
			c := startCluster(b, clustertest.Options{Nodes: workload.nodeCount, Gateways: workload.gatewayCount})
			for b.Loop() {
				measureCPUTime(b, c, workload.flags)
			}
		})
	}
}

func measureCPUTime(b *testing.B, c *clustertest.Cluster, flags string) {
	const warmUp, duration = time.Second, 3 * time.Second
	waitForReport := startS3Load(b, c, flags, "--warm-up", warmUp.String(), "--duration", duration.String())
	time.Sleep(warmUp)
	before := readCPUTimes(b, c)
	time.Sleep(duration)
	after := readCPUTimes(b, c)
	report := waitForReport()
	rate := getRate(report.Total)
	b.ReportMetric(rate, "op/s")
	for _, role := range []devcluster.Role{devcluster.RoleGateway, devcluster.RoleNode} {
		b.ReportMetric(float64((after[role]-before[role]).Microseconds())/duration.Seconds()/rate, string(role)+"-µs/op")
	}
	reportLatencies(b, report)
}

func readCPUTimes(b *testing.B, c *clustertest.Cluster) map[devcluster.Role]time.Duration {
	totals := map[devcluster.Role]time.Duration{}
	for _, process := range c.GetManifest().Processes {
		var used unix.Timespec
		// This is the result of clock_getcpuclockid(3).
		require.NoError(b, unix.ClockGettime(int32(^process.PID<<3|2), &used))
		totals[process.Role] += time.Duration(used.Nano())
	}
	return totals
}
