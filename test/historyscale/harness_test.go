package historyscale

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

const (
	saveSize = 4 << 10
	runCount = 3
)

var fileCount = flag.Int("files", 1_000_000, "number of files in the large allocation")

func createAllocation(b *testing.B, connection *client.Client, name string) *client.Allocation {
	_, err := connection.CreateAllocation(b.Context(), name)
	require.NoError(b, err)
	return connection.Allocation(name)
}

func startCluster(b *testing.B) *clustertest.Cluster {
	return clustertest.Start(b, clustertest.Options{Controllers: 1})
}

func makeContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.Read(content) // It never fails.
	return content
}

func makePath(index int) string { return fmt.Sprintf("shots/%04d/frame.%07d.exr", index/1000, index) }

// storeFiles writes count files of size bytes, 1,000 in each version.
func storeFiles(b *testing.B, allocation *client.Allocation, count, size int) {
	var writers errgroup.Group
	writers.SetLimit(4)
	for start := 0; start < count; start += 1000 {
		writers.Go(func() error {
			batch := allocation.NewBatch()
			for index := start; index < min(start+1000, count); index++ {
				// Commit reports the error.
				_ = batch.Put(b.Context(), makePath(index), bytes.NewReader(makeContent(size)), client.PutOptions{Size: int64(size)})
			}
			_, err := batch.Commit(b.Context())
			return err
		})
	}
	require.NoError(b, writers.Wait())
}

func saveFile(b *testing.B, allocation *client.Allocation, path string) {
	_, err := allocation.PutBytes(b.Context(), path, makeContent(saveSize), client.PutOptions{})
	assert.NoError(b, err)
}

func measureCall(call func()) time.Duration {
	start := time.Now()
	call()
	return time.Since(start).Round(10 * time.Microsecond)
}

type latencies struct {
	mutex   sync.Mutex
	samples []time.Duration
}

func (l *latencies) addSample(latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples, latency)
}

func (l *latencies) String() string {
	slices.Sort(l.samples)
	getMilliseconds := func(percent int) float64 { return l.samples[(len(l.samples)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("p50 %.1f p99 %.1f max %.1f ms", getMilliseconds(50), getMilliseconds(99), getMilliseconds(100))
}

// runOpenLoop starts a call in each interval until ctx ends, and measures from the intended start.
func runOpenLoop(ctx context.Context, interval time.Duration, call func(index int)) *latencies {
	var calls sync.WaitGroup
	results := new(latencies)
	for index, start := 0, time.Now(); ctx.Err() == nil; index++ {
		intendedAt := start.Add(time.Duration(index) * interval)
		time.Sleep(time.Until(intendedAt))
		calls.Go(func() {
			call(index)
			results.addSample(time.Since(intendedAt))
		})
	}
	calls.Wait()
	return results
}
