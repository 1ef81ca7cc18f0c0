package harddisks

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/testing/diskcluster"
	"github.com/picoleta/ostraka/internal/testing/harddisk"
	"github.com/picoleta/ostraka/test/harness"
)

var (
	serverBinary = flag.String("binary", "", "path of another build for the cluster")
	fileCount    = flag.Int("files", 1600, "number of stored files, whose mean size is 1 MB")
	nodeRate     = flag.Float64("rate", 42, "operations each second for each node, or 0 to omit the phases under load")
	loadDuration = flag.Duration("duration", 30*time.Second, "length of a phase under load; below 20 s it has no migration")
	lostCount    = flag.Int("lost", 1, "number of nodes that are rebuilt under load, at most 3")
	throttle     = flag.String("throttle", "adaptive", "the nodes' --repair-throttle; a fixed share stands in for the deadline of a full disk")
)

// BenchmarkDiskTime prints what each kind of work costs ten hard disks. Run it with -benchtime 1x. docs/disks.md has the method.
func BenchmarkDiskTime(b *testing.B) {
	c := startCluster(b, 0)
	files := newFileSet(b, c, 8)
	work := c.MeasureWork(func() {
		files.storeFiles(*fileCount)
		c.WaitForMigration()
	}).HardDisks
	printWork("migration", work.WrittenBytes, work)

	for _, class := range sizeClasses[1:] {
		c.EvictCaches()
		var count int
		work := c.MeasureWork(func() { count = files.openFiles(class.size, 10) }).HardDisks
		fmt.Printf("cold open of %d KiB: %.1f seeks, %.0f ms of disk time\n",
			class.size>>10, float64(work.ReadSeekCount)/float64(count), work.BusyTime.Seconds()*1000/float64(count))
	}

	c.EvictCaches()
	work = c.MeasureWork(func() { c.MustRun("scrub", "--wait") }).HardDisks
	printWork("scrub", work.ReadBytes, work)

	target := c.Nodes[0]
	storedBytes := int64(readMetric(c, target, "node_used_bytes"))
	c.EvictCaches()
	work = c.MeasureWork(func() {
		start := replaceDisks(b, c, target)
		c.WaitHealthy()
		fmt.Printf("idle rebuild: %.0f MB/s at the target\n", float64(storedBytes)/1e6/time.Since(start).Seconds())
		c.WaitForMigration()
	}).HardDisks
	printWork("idle rebuild, with the target's writes", storedBytes, work)
	if *nodeRate == 0 {
		return
	}

	measureLoadedPhases(b, c, files)
}

// startCluster limits each node to capacity bytes, unless that is 0.
func startCluster(b *testing.B, capacity int64) *diskcluster.Cluster {
	options := clustertest.Options{Controllers: 1, Binary: *serverBinary}
	options.Environment = []string{"OSTRAKA_REPLACE_AFTER=1h", "OSTRAKA_REPAIR_THROTTLE=" + *throttle}
	if capacity > 0 {
		options.Environment = append(options.Environment, fmt.Sprint("OSTRAKA_CAPACITY=", capacity))
	}
	// ext4 needs some space beside the store.
	return diskcluster.Start(b, diskcluster.Options{Options: options, DeviceSize: capacity + capacity/8})
}

// measureLoadedPhases runs the mix on the healthy cluster, and then while nodes are rebuilt.
func measureLoadedPhases(b *testing.B, c *diskcluster.Cluster, files *fileSet) {
	measureLoad(c, files, "healthy", func() { time.Sleep(*loadDuration) })
	for _, node := range c.Nodes[:*lostCount] {
		replaceDisks(b, c, node)
	}
	measureLoad(c, files, "rebuild", func() {
		target := c.Nodes[0]
		initialBytes := readMetric(c, target, "node_used_bytes") - files.getSavedBytes()
		time.Sleep(*loadDuration)
		// The target also stores the new files.
		restoredBytes := readMetric(c, target, "node_used_bytes") - files.getSavedBytes() - initialBytes
		fmt.Printf("loaded rebuild: about %.1f MB/s at each target; %.0f fragments remain\n",
			restoredBytes/1e6/loadDuration.Seconds(), readMetric(c, target, "node_missing_fragments"))
	})
}

func printWork(name string, usefulBytes int64, work harddisk.Counters) {
	fmt.Printf("%s: %.1f MB for each second of disk time (%d MB read, %d MB written, %d seeks, %d syncs)\n", name,
		float64(usefulBytes)/1e6/work.BusyTime.Seconds(), work.ReadBytes/1e6, work.WrittenBytes/1e6,
		work.ReadSeekCount+work.WriteSeekCount, work.SyncCount)
}

// replaceDisks empties both devices of node, and returns the time of its start.
func replaceDisks(b *testing.B, c *diskcluster.Cluster, node string) time.Time {
	c.Wipe(node)
	paths, err := filepath.Glob(filepath.Join(c.GetBulkDirectory(node), "*"))
	require.NoError(b, err)
	for _, path := range paths {
		require.NoError(b, os.RemoveAll(path))
	}
	c.Start(node)
	c.WaitReady(node)
	return time.Now()
}

// readMetric returns 0 for a series that the node lacks.
func readMetric(c *diskcluster.Cluster, node, series string) float64 {
	_, page := harness.FetchMonitoring(c.GetProcess(node), "/metrics")
	_, rest, _ := strings.Cut(page, "\nostraka_"+series+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(text, 64)
	return value
}

// measureLoad prints the latencies of the mix during phase, and the use of the disks that the nodes report.
func measureLoad(c *diskcluster.Cluster, files *fileSet, name string, phase func()) {
	priorities, peers := []string{"foreground", "repair", "compaction", "scrub"}, c.Nodes[*lostCount:]
	readDiskTimes := func() (seconds [4]float64) {
		for index, priority := range priorities {
			for _, node := range peers {
				seconds[index] += readMetric(c, node, fmt.Sprintf(`node_disk_seconds_total{device="bulk",priority="%s"}`, priority))
			}
		}
		return seconds
	}
	initialTimes, initialWork, start := readDiskTimes(), c.GetWork(peers...).HardDisks, time.Now()
	initialBytes := files.getSavedBytes()
	latencies := files.runMix(*nodeRate*float64(len(c.Nodes)), phase)
	work, percentScale := c.GetWork(peers...).HardDisks.Subtract(initialWork), 100/time.Since(start).Seconds()/float64(len(peers))
	fmt.Printf("%s: disks %.0f%% busy, %.0f%% seeking:", name, work.BusyTime.Seconds()*percentScale,
		float64(work.ReadSeekCount+work.WriteSeekCount)*harddisk.SeekTime.Seconds()*percentScale)
	for index, seconds := range readDiskTimes() {
		fmt.Printf(" %s %.0f%%", priorities[index], (seconds-initialTimes[index])*percentScale)
	}
	savedBytes := files.getSavedBytes() - initialBytes
	fmt.Printf("; MB/s of a node: %.1f saved, %.1f written, %.1f read\n%s\n", savedBytes/1e6/time.Since(start).Seconds(),
		float64(work.WrittenBytes)/1e8*percentScale, float64(work.ReadBytes)/1e8*percentScale, latencies)
}
