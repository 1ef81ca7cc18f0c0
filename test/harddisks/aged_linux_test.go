package harddisks

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

var (
	capacityMiB = flag.Int64("capacity", 4096, "MiB of each aged node; the benchmark needs 12 times that in memory")
	fillPercent = flag.Int64("fill", 85, "percentage of the capacity that current files take")
	hotShare    = flag.Float64("hot", 0.9, "share of the overwrites that go to a tenth of the files; 0.1 is uniform")
)

const (
	// With packs of 16 MiB, an allocation has as much in each as one of a studio's 1,300 has in 256 MiB.
	agedAllocationCount = 64
	agingWriterCount    = 16
	// agingFraction of the files is overwritten before the measurement, which uses up the free space several times.
	agingFraction = 0.5
)

// BenchmarkAgedStore runs the mix on nearly full disks, whose saves are overwrites. Run it with -benchtime 1x.
func BenchmarkAgedStore(b *testing.B) {
	capacity, start := *capacityMiB<<20, time.Now()
	c := startCluster(b, capacity)
	files, random := newFileSet(b, c, agedAllocationCount), rand.New(rand.NewPCG(3, 4))
	for liveBytes := int64(0); liveBytes < capacity**fillPercent/100; files.storedCount++ {
		liveBytes += int64(getFileSize(files.storedCount) / cluster.DataCount)
	}
	// Each 100 consecutive saves have the exact mix of sizes.
	saveCount, blockCount := 0, files.storedCount/100
	files.selectSavedFile = func() int {
		block := random.IntN(blockCount / 10)
		if saveCount++; random.Float64() >= *hotShare {
			block = blockCount/10 + random.IntN(blockCount-blockCount/10)
		}
		return block*100 + saveCount%100
	}
	order := random.Perm(files.storedCount)
	for range int(agingFraction * float64(files.storedCount)) {
		order = append(order, files.selectSavedFile())
	}
	resume := c.AccelerateHardDisks()
	files.saveUntilAccepted(order)
	resume()
	c.WaitHealthy()
	fmt.Printf("aged in %.0f s: %d files, %.0f%% used\n", time.Since(start).Seconds(), files.storedCount,
		100*readMetric(c, c.Nodes[0], "node_used_bytes")/float64(capacity))
	measureLoadedPhases(b, c, files)
}

// saveUntilAccepted repeats refused saves, because its writers outrun the retention.
func (s *fileSet) saveUntilAccepted(indexes []int) {
	var writers errgroup.Group
	writers.SetLimit(agingWriterCount)
	for _, index := range indexes {
		writers.Go(func() (err error) {
			for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				if err = s.saveFile(index); err == nil {
					break
				}
			}
			return err
		})
	}
	require.NoError(s.b, writers.Wait())
}
