package performance

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
)

// countedDevices are loop devices with ext4, one for each node, because a shared one merges flushes.
// A process's own write_bytes overstate, because the kernel charges a whole folio for each write to it.
type countedDevices struct {
	mountPoint string
	names      []string
}

type deviceCounts struct{ readCount, writeCount, writtenBytes float64 }

func runProgram(b *testing.B, arguments ...string) string {
	output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput()
	require.NoError(b, err, "%s", output)
	return strings.TrimSpace(string(output))
}

func startOnCountedDevice(b *testing.B, environment ...string) (*clustertest.Cluster, *countedDevices) {
	if os.Geteuid() != 0 {
		b.Skip("mounting a loop device needs root")
	}
	device := &countedDevices{mountPoint: b.TempDir()}
	return startCluster(b, clustertest.Options{
		Environment: append(environment, "OSTRAKA_CACHE_SIZE=0"),
		PrepareDirectory: func(directory string, settings devcluster.Settings) {
			require.NoError(b, os.Symlink(device.mountPoint, filepath.Join(directory, "data")))
			for index := range settings.NodeCount {
				image, path := filepath.Join(b.TempDir(), "image"), filepath.Join(device.mountPoint, fmt.Sprint("node-", index))
				runProgram(b, "mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", image, fmt.Sprint(512+*nodeMebibytes, "M"))
				runProgram(b, "mount", "-o", "loop,X-mount.mkdir", image, path)
				b.Cleanup(func() { runProgram(b, "umount", "--lazy", path) })
				device.names = append(device.names, filepath.Base(runProgram(b, "findmnt", "--noheadings", "--output=SOURCE", path)))
			}
		},
	}), device
}

// readCounts subtracts the flushes, which the kernel counts as writes too.
func (d *countedDevices) readCounts(b *testing.B) deviceCounts {
	var sums [16]float64
	for _, name := range d.names {
		for index, text := range strings.Fields(readText(b, "/sys/block/"+name+"/stat"))[:len(sums)] {
			value, err := strconv.ParseFloat(text, 64)
			require.NoError(b, err)
			sums[index] += value
		}
	}
	return deviceCounts{readCount: sums[0], writeCount: sums[4] - sums[15], writtenBytes: 512 * sums[6]}
}

func (d *countedDevices) evictCachedPages(b *testing.B) {
	require.NoError(b, filepath.WalkDir(d.mountPoint, func(path string, _ fs.DirEntry, _ error) error {
		if file, err := os.Open(path); err == nil { // Compaction may have deleted it.
			require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			return file.Close()
		}
		return nil
	}))
}

// BenchmarkDeviceOperations counts those of 4 KiB files on all nodes together. The nodes' own caches keep the index.
func BenchmarkDeviceOperations(b *testing.B) {
	const flags = "--min-size=4KiB --max-size=4KiB --allocations=1 --paths=20000 --zipf=0 --warm-up=0s --duration=10s"
	c, device := startOnCountedDevice(b)
	for b.Loop() {
		startTime := time.Now().Add(20 * time.Second).Truncate(time.Second)
		waitForReport := startS3Load(b, c, flags, "--mix=get=1 --rate=20 --start-time", startTime.Format(time.RFC3339))
		time.Sleep(time.Until(startTime) - time.Second)
		device.evictCachedPages(b)
		before := device.readCounts(b)
		openCount := float64(waitForReport().Total.Operations["get"].Count)
		b.ReportMetric((device.readCounts(b).readCount-before.readCount)/openCount, "reads/open")
		for _, rate := range []int{2, 50} {
			before = device.readCounts(b)
			report := startS3Load(b, c, flags, fmt.Sprint("--mix=put=1 --preload=0 --rate=", rate))()
			after, saveCount := device.readCounts(b), float64(report.Total.Operations["put"].Count)
			b.ReportMetric((after.writeCount-before.writeCount)/saveCount, fmt.Sprint("writes/save@", rate))
			b.ReportMetric((after.writtenBytes-before.writtenBytes)/1024/saveCount, fmt.Sprint("KiB/save@", rate))
		}
	}
}

// BenchmarkOverwrites replaces files of 256 KiB on nodes of -node-mib that are 85% full, at 100 saves a second.
// It reports the device's written bytes over those of the fragments, for the second phase.
func BenchmarkOverwrites(b *testing.B) {
	const fragmentSize, allocationCount = 256 << 10 / cluster.DataCount, 10
	capacity := *nodeMebibytes << 20
	usableBytes := capacity - 2*max(capacity/64, 8<<20)
	c, device := startOnCountedDevice(b, fmt.Sprint("OSTRAKA_CAPACITY=", capacity))
	for b.Loop() {
		waitForReport := startS3Load(b, c, "--mix=put=1 --min-size=256KiB --max-size=256KiB --rate=100 --retention=1s --unsigned-payload",
			fmt.Sprintf("--allocations=%d --paths=%d", allocationCount, usableBytes*85/100/fragmentSize/allocationCount),
			"--config", c.GetManifest().Config, "--warm-up", phaseDuration.String(), "--duration", phaseDuration.String())
		time.Sleep(*phaseDuration)
		before := device.readCounts(b)
		report := waitForReport()
		saves := report.Total.Operations["put"]
		fragmentBytes := float64(saves.Count-saves.ErrorCount-saves.ConflictCount) * fragmentSize * cluster.MemberCount
		b.ReportMetric((device.readCounts(b).writtenBytes-before.writtenBytes)/fragmentBytes, "amplification")
		b.ReportMetric(float64(saves.RetryCount), "retries")
		reportLatencies(b, report)
		b.Log(report.ErrorExamples)
	}
}
