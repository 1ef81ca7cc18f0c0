package performance

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

var absenceDuration = flag.Duration("absence", 20*time.Second, "time for which the stragglers miss writes")

// BenchmarkStragglersInQuorum reports the longest save after three members die, just after three others have resumed.
func BenchmarkStragglersInQuorum(b *testing.B) {
	for b.Loop() {
		c := startCluster(b, clustertest.Options{})
		waitForReport := startS3Load(b, c, fmt.Sprintf("--duration=%v", *absenceDuration+windowLength),
			"--mix=put=1 --allocations=2 --paths=5000 --zipf=0 --max-size=4KiB --concurrency=256 --warm-up=0s --window=1s")
		c.Pause("node-1", "node-2", "node-3")
		time.Sleep(*absenceDuration)
		c.Resume("node-1", "node-2", "node-3")
		time.Sleep(200 * time.Millisecond)
		c.Kill("node-4", "node-5", "node-6")
		report := waitForReport()
		var rates []float64
		for _, window := range report.Windows {
			rates = append(rates, getRate(window))
		}
		b.Logf("saves in each second: %.0f", rates)
		b.ReportMetric(report.Total.Operations["put"].Latency.GetMilliseconds(100), "save-max-ms")
		reportLatencies(b, report)
	}
}

// BenchmarkSingleFault prints the p99 of the studio mix in a healthy window, in one that begins with a fault, and in one after its end.
func BenchmarkSingleFault(b *testing.B) {
	for _, fault := range []struct {
		name, process string
		impair        impairment
	}{
		{"gateway-killed", "gateway-1", killProcess},
		{"gateway-paused", "gateway-1", pauseProcess},
		{"member-killed", "node-3", killProcess},
		{"member-paused", "node-3", pauseProcess},
		{"member-slow", "node-3", throttleProcess},
		{"member-emptied", "node-3", func(_ *testing.B, c *clustertest.Cluster, name string) func() {
			c.Wipe(name)
			return func() { c.Start(name) }
		}},
	} {
		b.Run(fault.name, func(b *testing.B) {
			for b.Loop() {
				c := startCluster(b, clustertest.Options{Gateways: 2})
				// The second gateway is only a home, because a load balancer would stop sending to it.
				waitForReport := startS3LoadAt(b, c, c.GetManifest().S3Endpoints[:1],
					fmt.Sprintf("--warm-up=%v --window=%v --duration=%v", scheduleWarmUp, stepLength, 3*stepLength),
					"--rate=1500 --allocations=200 --directory-size=10 --preload=5 --concurrency=1024")
				time.Sleep(scheduleWarmUp + stepLength + 100*time.Millisecond)
				endFault := fault.impair(b, c, fault.process)
				time.Sleep(stepLength)
				endFault()
				reportWindows(b, waitForReport())
			}
		})
	}
}
