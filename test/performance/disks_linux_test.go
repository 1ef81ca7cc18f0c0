package performance

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/bench"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
)

var (
	nodeMebibytes = flag.Int("node-mib", 280, "fragments on each node before a benchmark of disks")
	phaseDuration = flag.Duration("phase", 20*time.Second, "length of each phase of a benchmark of disks")
)

var deviceLayouts = []struct{ name, flags string }{{"flash", ""}, {"hybrid", "--bulk-dirs --hard-disks"}}

// startFilledCluster writes files of 4 KiB to 64 MiB concurrently. Its nodes are small, so that their log segments close soon.
func startFilledCluster(b *testing.B, flags string) (c *clustertest.Cluster, nodes []string) {
	c = startCluster(b, clustertest.Options{
		Nodes: 15, Flags: strings.Fields(flags),
		Environment: []string{"OSTRAKA_CACHE_SIZE=0", fmt.Sprintf("OSTRAKA_CAPACITY=%dMiB", 16**nodeMebibytes)},
	})
	nodes = c.GetManifest().GetNames(devcluster.RoleNode)
	startS3Load(b, c, makeFillFlags(len(nodes), 0.5, 6.6), "--min-size=4KiB --median-size=512KiB --max-size=64MiB",
		"--mix=stat=1 --rate=1 --warm-up=0s --duration=1s --concurrency=8")()
	return c, nodes
}

// makeFillFlags preloads a fraction of -node-mib.
func makeFillFlags(nodeCount int, fraction, meanMebibytes float64) string {
	const allocationCount, storedFraction = 48, 0.6
	pathCount := fraction * storedFraction * float64(nodeCount**nodeMebibytes) / meanMebibytes / allocationCount
	return fmt.Sprintf("--allocations=%d --paths=%.0f --zipf=0 --unsigned-payload", allocationCount, max(pathCount, 1))
}

// diskLoad is the studio mix at 42 operations a second for each node, and 2% more that read and write 1 to 8 MiB.
// A further 1% open files of 1 MiB.
type diskLoad struct {
	startTime time.Time
	reports   map[string]func() *bench.Report
}

// startDiskLoad returns at the start of the measurement.
func startDiskLoad(b *testing.B, c *clustertest.Cluster, nodeCount int, duration time.Duration) *diskLoad {
	rate, preloadTime := 42*float64(nodeCount), 8*time.Second+time.Duration(nodeCount**nodeMebibytes)*2*time.Millisecond
	load := &diskLoad{time.Now().Add(preloadTime).Truncate(time.Second), map[string]func() *bench.Report{}}
	for name, flags := range map[string]string{
		"small": fmt.Sprint("--allocations=48 --paths=50 --rate=", rate),
		"large": fmt.Sprint(makeFillFlags(nodeCount, 0.4, 3.4), " --mix=get=1,put=1 --min-size=1MiB --median-size=2900KiB --max-size=8MiB",
			" --concurrency=16 --rate=", rate/50),
		"1MiB": fmt.Sprint(makeFillFlags(nodeCount, 0.1, 1), " --mix=get=1 --min-size=1MiB --max-size=1MiB --concurrency=16 --rate=", rate/100),
	} {
		load.reports[name] = startS3Load(b, c, flags, "--warm-up=0s --window=1s --duration", duration.String(),
			"--start-time", load.startTime.Format(time.RFC3339))
	}
	require.Positive(b, time.Until(load.startTime), "the preload has outlasted %v", preloadTime)
	time.Sleep(time.Until(load.startTime))
	return load
}

func sumMetric(b *testing.B, c *clustertest.Cluster, nodes []string, name string) (sum float64) {
	for _, node := range nodes {
		sum += readMetric(b, c, node, name)
	}
	return sum
}

// BenchmarkRebuild removes a fifth of the nodes under load. It reports the rate, and the latencies before and during the rebuild.
func BenchmarkRebuild(b *testing.B) {
	for _, layout := range deviceLayouts {
		b.Run(layout.name, func(b *testing.B) {
			for b.Loop() {
				measureRebuild(b, layout.flags)
			}
		})
	}
}

func measureRebuild(b *testing.B, flags string) {
	c, nodes := startFilledCluster(b, flags)
	lost, survivors := nodes[:len(nodes)/5], nodes[len(nodes)/5:]
	load := startDiskLoad(b, c, len(nodes), 2**phaseDuration)
	time.Sleep(*phaseDuration)
	c.Kill(lost...)
	initialBytes := sumMetric(b, c, survivors, "node_rebuilt_bytes_total")
	for _, node := range lost {
		c.MustRun("nodes", "remove", "--force", node)
	}
	var rebuiltBytes float64
	var timeline []string
	end := *phaseDuration
	// The last bytes are those of a few nodes, so they would understate the latency.
	for missingBytes := 0.0; end < 2**phaseDuration && (missingBytes >= rebuiltBytes/20 || end < *phaseDuration+3*time.Second); {
		end += time.Second
		time.Sleep(time.Until(load.startTime.Add(end)))
		rebuiltBytes = sumMetric(b, c, survivors, "node_rebuilt_bytes_total") - initialBytes
		missingBytes = sumMetric(b, c, survivors, "node_missing_bytes")
		timeline = append(timeline, fmt.Sprintf("%.0f/%.0f/%.2f", rebuiltBytes/1e6, missingBytes/1e6,
			sumMetric(b, c, survivors, "node_repair_throttle_ratio")/float64(len(survivors))))
	}
	b.Log("rebuilt MB/missing MB/mean share, each second:", timeline)
	b.ReportMetric(rebuiltBytes/1e6/(end-*phaseDuration).Seconds()/float64(len(survivors)), "MB/s/survivor")
	var lines []string
	var errorCount int64
	for name, waitForReport := range load.reports {
		report := waitForReport()
		errorCount += report.ErrorCount
		for operation, label := range operationLabels {
			if report.Total.Operations[operation] != nil {
				before, during := report.MergeLatencies(operation, time.Second, *phaseDuration), report.MergeLatencies(operation, *phaseDuration, end)
				lines = append(lines, fmt.Sprintf("%s %s: %.1f/%.1f, then %.1f/%.1f", name, label,
					before.GetMilliseconds(50), before.GetMilliseconds(99), during.GetMilliseconds(50), during.GetMilliseconds(99)))
			}
		}
	}
	slices.Sort(lines)
	b.Logf("p50/p99 in ms:\n%s", strings.Join(lines, "\n"))
	b.ReportMetric(float64(errorCount), "errors")
}
