package performance

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// impairment starts a fault of one process.
type impairment func(b *testing.B, c *clustertest.Cluster, name string) (endFault func())

func killProcess(_ *testing.B, c *clustertest.Cluster, name string) func() {
	c.Kill(name)
	return func() { c.Start(name) }
}

func pauseProcess(_ *testing.B, c *clustertest.Cluster, name string) func() {
	c.Pause(name)
	return func() { c.Resume(name) }
}

// throttleProcess stops a process for 50 ms in each 60.
func throttleProcess(b *testing.B, c *clustertest.Cluster, name string) func() {
	ctx, cancel := context.WithCancel(b.Context())
	process, isResumed := c.GetProcess(name), make(chan struct{})
	go func() {
		defer close(isResumed)
		for ctx.Err() == nil {
			assert.NoError(b, process.Signal(syscall.SIGSTOP))
			time.Sleep(50 * time.Millisecond)
			assert.NoError(b, process.Signal(syscall.SIGCONT))
			time.Sleep(10 * time.Millisecond)
		}
	}()
	endFault := func() {
		cancel()
		<-isResumed
	}
	b.Cleanup(endFault)
	return endFault
}

// runWithImpairedMembers calls prepare and then its result for each state of a new cluster of 10 nodes.
func runWithImpairedMembers(b *testing.B, prepare func(*testing.B, *clustertest.Cluster) (measure func())) {
	for _, state := range []struct {
		name   string
		impair impairment
		nodes  []string
	}{
		{"healthy", nil, nil},
		{"one-slow", throttleProcess, []string{"node-3"}},
		{"one-down", killProcess, []string{"node-3"}},
		{"three-down", killProcess, []string{"node-1", "node-3", "node-5"}},
	} {
		b.Run(state.name, func(b *testing.B) {
			for b.Loop() {
				c := startCluster(b, clustertest.Options{Environment: []string{"OSTRAKA_CACHE_SIZE=0"}})
				measure := prepare(b, c)
				for _, name := range state.nodes {
					state.impair(b, c, name)
				}
				measure()
			}
		})
	}
}

// BenchmarkImpairedMembers reports the latencies of saves and uncached opens at a low load.
// With a round trip of 100 ms, a median shows the number of rounds, of which the S3 request is one.
func BenchmarkImpairedMembers(b *testing.B) {
	for _, workload := range [][2]string{
		{"small", "--rate=500 --allocations=20 --paths=100"},
		{"frames", "--rate=40 --allocations=8 --paths=8 --min-size=1MiB --median-size=3MiB --max-size=8MiB --unsigned-payload --concurrency=64"},
	} {
		b.Run(workload[0], func(b *testing.B) {
			runWithImpairedMembers(b, func(b *testing.B, c *clustertest.Cluster) func() {
				waitForReport := startS3Load(b, c, workload[1], "--mix=put=1,get=1 --zipf=0 --warm-up=1s --duration=5s")
				return func() { reportLatencies(b, waitForReport()) }
			})
		})
	}
}
