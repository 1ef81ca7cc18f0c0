package performance

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/bench"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
)

const (
	scheduleWarmUp = 2 * time.Second
	windowLength   = 10 * time.Second
	stepLength     = 5 * time.Second
	// ratePerNode is the studio's 25,000 op/s on 600 nodes.
	ratePerNode = 42
)

var (
	faultDuration     = flag.Duration("fault-duration", 30*time.Second, "length of the fault schedule, which follows one healthy window")
	crashWriterBinary = flag.String("crashwriter", "", "`path` of test/crashwriter, built from the commit of -server")
)

// BenchmarkFaultSchedule prints the p99 of saves and opens of the studio mix in each window, in an open loop.
func BenchmarkFaultSchedule(b *testing.B) {
	crashWriter := *crashWriterBinary
	if crashWriter == "" {
		require.Empty(b, *serverBinary, "-server requires -crashwriter")
		crashWriter = filepath.Join(b.TempDir(), "crashwriter")
		require.NoError(b, clustertest.BuildCommand("./test/crashwriter", crashWriter))
	}
	for b.Loop() {
		c := startCluster(b, clustertest.Options{Nodes: 60, Gateways: 4})
		count := c.GetManifest().Settings.NodeCount
		waitForReport := startS3Load(b, c, fmt.Sprintf("--rate=%d --allocations=%d --warm-up=%v --window=%v --duration=%v",
			ratePerNode*count, 20*count, scheduleWarmUp, windowLength, windowLength+*faultDuration),
			"--directory-size=10 --preload=5 --concurrency=1024")
		time.Sleep(scheduleWarmUp + windowLength)
		crashes := exec.CommandContext(b.Context(), crashWriter, "-config", c.GetManifest().Config, "-duration", faultDuration.String())
		crashes.Stderr = b.Output()
		require.NoError(b, crashes.Start())
		applyFaults(b, c)
		reportWindows(b, waitForReport())
		require.NoError(b, crashes.Wait())
	}
}

// applyFaults keeps 1% of the nodes down and 1% paused or slow, but at least one of each kind, and changes one of them in each step.
// A gateway is killed in each minute. Once each, a machine with a sixtieth of the nodes is lost, and a node returns with an empty disk.
func applyFaults(b *testing.B, c *clustertest.Cluster) {
	startTime, stepCount := time.Now(), int(*faultDuration/stepLength)
	healthy, gateways := c.GetManifest().GetNames(devcluster.RoleNode), c.GetManifest().GetNames(devcluster.RoleGateway)
	machineSize, random := len(healthy)/60, rand.New(rand.NewPCG(1, 1))
	impairments := slices.Repeat([]impairment{killProcess, pauseProcess, throttleProcess, killProcess}, len(healthy))[:max(3, len(healthy)/50)]
	drawNode := func() string {
		index := random.IntN(len(healthy))
		name := healthy[index]
		healthy = slices.Delete(healthy, index, index+1)
		return name
	}
	impaired, endFaults := make([]string, len(impairments)), make([]func(), len(impairments))
	for index, impair := range impairments {
		impaired[index] = drawNode()
		endFaults[index] = impair(b, c, impaired[index])
	}
	const stepsPerMinute = int(time.Minute / stepLength)
	for step := 1; step < stepCount; step++ {
		time.Sleep(time.Until(startTime.Add(time.Duration(step) * stepLength)))
		index, next := step%len(impairments), drawNode()
		endFaults[index]()
		healthy = append(healthy, impaired[index])
		impaired[index], endFaults[index] = next, impairments[index](b, c, next)
		if step == stepCount/3 {
			for range machineSize {
				c.Kill(drawNode())
			}
		}
		if step == 2*stepCount/3 {
			emptied := drawNode()
			c.Wipe(emptied)
			c.Start(emptied)
		}
		switch gateway := gateways[step/stepsPerMinute%len(gateways)]; step % stepsPerMinute {
		case 1:
			c.Kill(gateway)
		case 3:
			c.Start(gateway)
		}
	}
}

func reportWindows(b *testing.B, report *bench.Report) {
	for operation, label := range operationLabels {
		var latencies []float64
		for _, window := range report.Windows {
			latencies = append(latencies, getP99(window.Operations[operation]))
		}
		b.Logf("%s p99 in each window, ms: %.1f", label, latencies)
		b.ReportMetric(latencies[0], label+"-healthy-ms")
		b.ReportMetric(slices.Max(latencies), label+"-worst-ms")
	}
	b.ReportMetric(float64(report.ErrorCount), "errors")
	b.ReportMetric(0, "ns/op")
}
