package rpc

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runCallers makes b.N calls from goroutines that each wait for their reply, and reports the CPU time of both ends.
func runCallers(b *testing.B, handler Handler, class wire.TrafficClass, peerCount, callerCount, size int) {
	// Without a live heap like that of a real process, the collector runs every 4 MiB and dominates the result.
	defer runtime.KeepAlive(make([]byte, 128<<20))
	f := startFixture(b, handler)
	request := &testMessage{kind: wire.KindRead, data: make([]byte, size)}
	var callers sync.WaitGroup
	var callCount atomic.Int64
	b.SetBytes(int64(size))
	b.ReportAllocs()
	b.ResetTimer()
	start := getProcessCPUTime(b)
	for caller := range callerCount {
		callers.Go(func() {
			result, reply, peer := make(chan error, 1), &testMessage{}, fmt.Sprint(caller%peerCount)
			done := func(err error) { result <- err }
			for callCount.Add(1) <= int64(b.N) {
				f.pool.Call(peer, class, request, reply, done)
				if err := <-result; err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	callers.Wait()
	b.ReportMetric(float64(getProcessCPUTime(b)-start)/float64(b.N), "cpu-ns/op")
}

func BenchmarkEcho(b *testing.B) {
	for _, shape := range [][2]int{{1, 1}, {1, 64}, {10, 640}} {
		b.Run(fmt.Sprintf("peers=%d/inflight=%d", shape[0], shape[1]), func(b *testing.B) {
			runCallers(b, serveEcho, wire.ClassForeground, shape[0], shape[1], 1<<10)
		})
	}
}

func BenchmarkUploadFragments(b *testing.B) {
	reply := &testMessage{}
	runCallers(b, func(_ wire.Kind, _ []byte, responder Responder) { responder.Reply(reply) }, wire.ClassBulk, 1, 8, 256<<10)
}

// BenchmarkIdleConnection times a dial with one echo, and reports the memory that both ends keep afterwards.
func BenchmarkIdleConnection(b *testing.B) {
	getLiveBytes := func() float64 {
		var statistics runtime.MemStats
		for range 3 { // Pools empty, and stacks shrink, over several cycles.
			runtime.GC()
		}
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc + statistics.StackInuse)
	}
	for _, size := range []int{100, 256 << 10} {
		b.Run(fmt.Sprintf("size=%d", size), func(b *testing.B) {
			f, result := startFixture(b, serveEcho), make(chan error)
			before := getLiveBytes()
			for index := 0; b.Loop(); index++ {
				f.pool.Call(fmt.Sprint(index), wire.ClassRepair, &testMessage{data: make([]byte, size)}, &testMessage{}, func(err error) {
					result <- err
				})
				require.NoError(b, <-result)
			}
			b.ReportMetric((getLiveBytes()-before)/float64(b.N), "B/connection")
		})
	}
}
