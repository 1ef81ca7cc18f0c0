package storage

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/emulateddisk"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

func TestDeviceQueueServesInOrderOfPriority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &deviceQueue{depths: queueDepths{foreground: 1, background: 1}}
		first, served := queue.acquireLease(priorityForeground), make(chan ioPriority)
		for index := range priorityCount {
			go func() {
				lease := queue.acquireLease(priorityScrub - index)
				served <- lease.priority
				lease.release()
			}()
			synctest.Wait()
		}
		first.release()
		for expected := range priorityCount {
			require.Equal(t, expected, <-served)
		}
	})
}

func TestSaturatedDeviceStarvesNoPriority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, end := &deviceQueue{depths: hardDiskDepths}, time.Now().Add(10*time.Second)
		var operationCounts [priorityCount]int
		var workers sync.WaitGroup
		for priority := range priorityCount {
			workers.Go(func() {
				lease := queue.acquireLease(priority)
				for ; time.Now().Before(end); lease.yield() {
					time.Sleep(time.Millisecond)
					operationCounts[priority]++
				}
				lease.release()
			})
		}
		workers.Wait()
		require.InEpsilonSlice(t, []int{10000, 2000, 1100, 230}, operationCounts[:], 0.15)
	})
}

const runFragmentSize = 250_000

// openWithInterleavedRuns returns a store on an emulated hard disk, and the keys of one of 8 uploads that it received concurrently.
func openWithInterleavedRuns(t *testing.T) (store *Store, model kvtest.Model, keys [][]byte) {
	const runCount, runLength = 8, 16
	limits := defaultLimits
	limits.minSegmentSize = runCount * runLength * runFragmentSize
	store = openTestStore(t, newBulkOptions(t, emulateddisk.Wrap(vfs.NewMem(), testBulkPath, emulateddisk.HardDisk), limits))
	model, generator := kvtest.Model{}, kvtest.NewGenerator(1)
	for index := range runCount * runLength {
		key := makeFragmentKey(1000 + index%runCount*runLength + index/runCount)
		mutations := []kv.Mutation{{Key: key, Value: generator.GenerateBytes(runFragmentSize)}}
		model.Apply(mutations)
		store.Write(mutations)
		if index%runCount == 0 {
			keys = append(keys, key)
		}
	}
	require.NoError(t, store.Compact())
	return store, model, keys
}

func TestRepairReadsAnUploadWithOneSeek(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, model, keys := openWithInterleavedRuns(t)
		keys[0], keys[9] = keys[9], keys[0]
		start := time.Now()
		view, usesHardDisk := kv.PreloadForRepair(store, append(keys, makeFragmentKey(0)))
		require.True(t, usesHardDisk)
		require.InDelta(t, 8+16*1.25, time.Since(start).Seconds()*1000, 0.1)
		require.Equal(t, model, kvtest.LoadModel(t, view))
		_, err := view.ReadFragment(makeFragmentKey(0))
		require.ErrorIs(t, err, kv.ErrFragmentAbsent)
	})
}

func TestForegroundReadWaitsForOneFragmentOfARepairRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _, keys := openWithInterleavedRuns(t)
		var repair sync.WaitGroup
		repair.Go(func() { store.ReadForRepair(keys) })
		time.Sleep(10 * time.Millisecond)
		assert.False(t, kv.IsOnBusyHardDisk(store, keys[0]))
		time.AfterFunc(time.Millisecond, func() { assert.True(t, kv.IsOnBusyHardDisk(store, keys[0])) })
		start := time.Now()
		_, err := store.ReadFragment(makeFragmentKey(1100))
		assert.NoError(t, err)
		assert.Less(t, time.Since(start).Seconds()*1000, 1.25+8+1.25)
		repair.Wait()
	})
}

func TestStalledHardDiskRefusesReadsWithoutReportingDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, model, keys := openWithInterleavedRuns(t)
		hungLeases := []deviceLease{store.bulk.queue.acquireLease(priorityCompaction)}
		start := time.Now()
		fragments, _ := store.ReadForRepair(keys)
		require.Equal(t, make([][]byte, len(keys)), fragments)
		require.Equal(t, hardDiskStallTimeout, time.Since(start))
		require.ErrorIs(t, store.CheckFiles(), ErrBulkStalled)
		require.Equal(t, model, kvtest.LoadModel(t, store), "a hung write must not stop foreground reads")

		for range hardDiskDepths.foreground {
			hungLeases = append(hungLeases, store.bulk.queue.acquireLease(priorityForeground))
		}
		for _, expectedWait := range []time.Duration{hardDiskStallTimeout, 0} {
			start = time.Now()
			_, err := store.ReadFragment(keys[0])
			require.ErrorIs(t, err, ErrBulkStalled)
			require.False(t, kv.NeedsReplacement(err))
			require.Equal(t, expectedWait, time.Since(start))
		}

		for _, lease := range hungLeases {
			lease.release()
		}
		require.NoError(t, store.CheckFiles())
		require.Equal(t, model, kvtest.LoadModel(t, store))
	})
}
