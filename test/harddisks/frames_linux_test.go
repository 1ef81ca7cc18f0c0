package harddisks

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/testing/diskcluster"
	"github.com/picoleta/ostraka/internal/testing/traffic"
)

// coldFrames are files of one allocation that are only on the hard disks.
type coldFrames struct {
	*diskcluster.Cluster
	allocation *client.Allocation
	checksums  []uint64
}

// storeColdFrames interleaves the fragments of 8 uploads.
func storeColdFrames(t testing.TB, frameCount, size int) *coldFrames {
	c := diskcluster.Start(t, diskcluster.Options{Options: clustertest.Options{Controllers: 1}})
	connection := c.NewClient()
	_, err := connection.CreateAllocation(t.Context(), "film")
	require.NoError(t, err)
	frames := &coldFrames{c, connection.Allocation("film"), make([]uint64, frameCount)}
	var uploads errgroup.Group
	uploads.SetLimit(8)
	// The further files displace the frames from the active log segment, which stays on flash.
	for index := range frameCount + max(frameCount/4, 4) {
		uploads.Go(func() error {
			content := clienttest.MakeContent(fmt.Sprint(index), size)
			if index < frameCount {
				frames.checksums[index] = xxh3.Hash(content)
			}
			_, err := frames.allocation.Put(t.Context(), fmt.Sprint(index), bytes.NewReader(content), client.PutOptions{})
			return err
		})
	}
	require.NoError(t, uploads.Wait())
	c.WaitHealthy()
	c.WaitForMigration()
	c.EvictCaches()
	return frames
}

func (f *coldFrames) checkFrame(t testing.TB, index int) {
	file, err := f.allocation.Open(t.Context(), fmt.Sprint(index))
	if assert.NoError(t, err) {
		defer file.Close()
		hasher := xxh3.New()
		_, err = io.Copy(hasher, file)
		assert.NoError(t, err)
		assert.Equal(t, f.checksums[index], hasher.Sum64(), "frame %d", index)
	}
}

func (f *coldFrames) reportDiskWork(b *testing.B, frameCount int, readFrames func()) {
	work := f.MeasureWork(readFrames).HardDisks
	b.ReportMetric(float64(work.ReadSeekCount)/float64(frameCount), "seeks/frame")
	b.ReportMetric(work.BusyTime.Seconds()*1000/float64(frameCount), "disk-ms/frame")
	b.ReportMetric(float64(work.ReadBytes)/1e6/float64(frameCount), "MB/frame")
	b.ReportMetric(0, "ns/op")
}

func TestColdFrameCostsEachMemberOneSeek(t *testing.T) {
	t.Parallel()
	const frameCount = 8
	frames := storeColdFrames(t, frameCount, frameSize)
	// A metered client sends no hedge on a loaded machine.
	connection := frames.NewClient()
	traffic.NewMeter(connection)
	frames.allocation = connection.Allocation("film")
	work := frames.MeasureWork(func() {
		var reads sync.WaitGroup
		for index := range frameCount {
			reads.Go(func() { frames.checkFrame(t, index) })
		}
		reads.Wait()
	}).HardDisks
	t.Logf("%+v", work)
	require.Greater(t, work.ReadBytes, int64(frameCount*frameSize/2), "the frames were not on the hard disks")
	require.LessOrEqual(t, work.ReadSeekCount, int64(frameCount*(cluster.DataCount+2)), "a frame may span two packs")
}

// BenchmarkColdOpens reports the disk time of one open after another. Run it with -benchtime 1x.
func BenchmarkColdOpens(b *testing.B) {
	for _, size := range []int{8 << 20, 48 << 20} {
		b.Run(fmt.Sprint(size>>20, "MiB"), func(b *testing.B) {
			frameCount := (240 << 20) / size
			frames := storeColdFrames(b, frameCount, size)
			frames.reportDiskWork(b, frameCount, func() {
				for index := range frameCount {
					frames.checkFrame(b, index*7%frameCount)
				}
			})
		})
	}
}

// BenchmarkColdPlayback plays streams of 8 MiB frames at 24 frames/s, in an open loop. Run it with -benchtime 1x.
func BenchmarkColdPlayback(b *testing.B) {
	const framesPerStream, maxStreamCount, frameInterval = 48, 8, time.Second / 24
	frames := storeColdFrames(b, maxStreamCount*framesPerStream, frameSize)
	for _, streamCount := range []int{1, 2, 3, 4, 5, maxStreamCount} {
		b.Run(fmt.Sprint(streamCount, "-streams"), func(b *testing.B) {
			frames.EvictCaches()
			latencies, startTime := make([]time.Duration, streamCount*framesPerStream), time.Now()
			frames.reportDiskWork(b, len(latencies), func() {
				var reads sync.WaitGroup
				for index := range latencies {
					dueTime := startTime.Add(time.Duration(index) * frameInterval / time.Duration(streamCount))
					time.Sleep(time.Until(dueTime))
					reads.Go(func() {
						frames.checkFrame(b, index%streamCount*framesPerStream+index/streamCount)
						latencies[index] = time.Since(dueTime)
					})
				}
				reads.Wait()
			})
			slices.Sort(latencies)
			b.ReportMetric(float64(len(latencies))/time.Since(startTime).Seconds(), "frames/s")
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
