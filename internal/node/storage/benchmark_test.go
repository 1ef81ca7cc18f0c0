package storage

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

const benchmarkAllocationCount = 1000

// saveWorkload imitates the writes of a replica that saves new 4 KiB files.
type saveWorkload struct {
	store  *Store
	random []byte
}

func newSaveWorkload(b *testing.B) *saveWorkload {
	store, err := Open(b.TempDir(), Options{})
	require.NoError(b, err)
	workload := &saveWorkload{store, kvtest.NewGenerator(1).GenerateBytes(4 << 20)}
	b.Cleanup(func() { require.NoError(b, workload.store.Close()) })
	return workload
}

func makeBenchmarkKey(space kv.Space, file int) []byte {
	allocation := uint64(file % benchmarkAllocationCount)
	key := kv.MakeKey(space, cluster.AllocationID{Group: cluster.GroupID(allocation % 30), Serial: allocation}, 32)
	switch space {
	case kv.SpaceReplica:
		return key
	case kv.SpaceFile:
		return fmt.Appendf(key, "shots/%08x.exr", uint32(file)*2654435761)
	case kv.SpaceFragment:
		return append(cluster.UniqueID{Origin: allocation, Sequence: uint64(file)}.AppendKey(key), 0, 0, 0, 0, 1)
	default:
		return binary.BigEndian.AppendUint64(key, uint64(file))
	}
}

func (w *saveWorkload) makeMutation(space kv.Space, file, size int) kv.Mutation {
	return kv.Mutation{Key: makeBenchmarkKey(space, file), Value: w.random[rand.IntN(len(w.random)-size):][:size]}
}

// saveFile returns the position that the save waits for.
func (w *saveWorkload) saveFile(file int) kv.Position {
	position := w.store.Write([]kv.Mutation{
		w.makeMutation(kv.SpaceReplica, file, 100), w.makeMutation(kv.SpaceHistory, file, 150), w.makeMutation(kv.SpaceFragment, file, 700),
	})
	w.store.Write([]kv.Mutation{
		w.makeMutation(kv.SpaceReplica, file, 100), w.makeMutation(kv.SpaceFile, file, 60), w.makeMutation(kv.SpaceOld, file, 10),
	})
	return position
}

// saveFiles keeps up to depth saves unsynced, and returns their latencies in ascending order.
func (w *saveWorkload) saveFiles(count, depth int) []time.Duration {
	slots, latencies := make(chan struct{}, depth), make([]time.Duration, count)
	for file := range count {
		slots <- struct{}{}
		start := time.Now()
		w.store.AfterSync(w.saveFile(file), func() {
			latencies[file] = time.Since(start)
			<-slots
		})
	}
	for range depth {
		slots <- struct{}{}
	}
	slices.Sort(latencies)
	return latencies
}

// measureCPU reports the CPU time of the whole process, which includes background work.
func measureCPU(b *testing.B, run func()) {
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	b.ResetTimer()
	run()
	b.StopTimer()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/float64(b.N), "cpu-ns/op")
}

func BenchmarkSave(b *testing.B) {
	for _, depth := range []int{1, 16, 128} {
		b.Run(fmt.Sprintf("depth=%d", depth), func(b *testing.B) {
			workload := newSaveWorkload(b)
			var latencies []time.Duration
			measureCPU(b, func() { latencies = workload.saveFiles(b.N, depth) })
			b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
		})
	}
}

func BenchmarkStream(b *testing.B) {
	const size = 256 << 10
	workload := newSaveWorkload(b)
	b.SetBytes(size)
	measureCPU(b, func() {
		for file := range b.N {
			workload.store.AfterSync(workload.store.Write([]kv.Mutation{workload.makeMutation(kv.SpaceFragment, file, size)}), func() {})
		}
		kvtest.WaitForSync(workload.store, workload.store.Write(nil))
	})
}

func BenchmarkCreate(b *testing.B) {
	for b.Loop() {
		store, err := Open(b.TempDir(), Options{})
		require.NoError(b, err)
		require.NoError(b, store.Close())
	}
}

func BenchmarkMillionFiles(b *testing.B) {
	const fileCount = 1_000_000
	workload := newSaveWorkload(b)
	workload.saveFiles(fileCount, 128)
	store, random := workload.store, rand.New(rand.NewPCG(1, 1))
	openFile := func(file int) {
		if _, err := store.ReadFragment(makeBenchmarkKey(kv.SpaceFragment, file)); err != nil ||
			store.Get(makeBenchmarkKey(kv.SpaceFile, file)) == nil {
			b.Fatalf("file %d is missing: %v", file, err)
		}
	}
	zipf := rand.NewZipf(random, 1.01, 1, fileCount-1)
	for _, benchmark := range []struct {
		name      string
		operation func()
	}{
		{"OpenZipf", func() { openFile(int(zipf.Uint64())) }},
		{"OpenUniform", func() { openFile(random.IntN(fileCount)) }},
		{"List20", func() {
			iterator := store.NewIterator([]byte{byte(kv.SpaceFile)}, []byte{byte(kv.SpaceFile) + 1})
			iterator.SeekGE(makeBenchmarkKey(kv.SpaceFile, int(zipf.Uint64())))
			for range 20 {
				iterator.Next()
			}
			iterator.Close()
		}},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			for b.Loop() {
				benchmark.operation()
			}
		})
	}
	b.Run("Compact", func(b *testing.B) {
		require.NoError(b, store.Compact())
		b.ReportMetric(float64(store.main.segmentBytes.Load())/fileCount, "segment-B/file")
		b.ReportMetric(float64(store.GetUsage().Used)/fileCount, "disk-B/file")
	})
}
