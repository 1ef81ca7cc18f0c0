package storage

import (
	"context"
	"maps"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

type standbyTest struct {
	*testing.T
	filesystem *crashableFS
	store      *Store
	model      kvtest.Model
	generator  *kvtest.Generator
}

const standbyDeviceSize = 2 << 20

// startStandbyTest returns once a migration with small and large fragments has called interceptBulkWrite.
func startStandbyTest(t *testing.T, interceptBulkWrite func(errorfs.Op) error) *standbyTest {
	test := &standbyTest{T: t, filesystem: newCrashableFS(), model: kvtest.Model{}, generator: kvtest.NewGenerator(1)}
	var isOpen atomic.Bool
	filesystem := &smallMainFS{size: standbyDeviceSize, FS: interceptWrites(test.filesystem, func(operation errorfs.Op) error {
		if isOpen.Load() && strings.HasPrefix(operation.Path, testBulkPath) {
			return interceptBulkWrite(operation)
		}
		return nil
	})}
	test.store = openTestStore(t, newBulkOptions(t, filesystem, smallLimits))
	filesystem.store.Store(test.store)
	isOpen.Store(true)
	for index := range 40 {
		test.writeFragment(index, smallLimits.minBulkFragmentSize-index%2)
	}
	time.Sleep(2 * bulkQueueLimits.stallTimeout)
	return test
}

func (s *standbyTest) writeFragment(index, size int) {
	for start := time.Now(); s.store.GetSpaceLevel() != kv.SpaceAvailable; time.Sleep(pollInterval) {
		require.Less(s, time.Since(start), time.Second, "the main device stays full")
	}
	mutations := []kv.Mutation{{Key: makeFragmentKey(index), Value: s.generator.GenerateBytes(size)}}
	s.model.Apply(mutations)
	kvtest.WaitForSync(s.store, s.store.Write(mutations))
}

// overwriteMainDevice writes half as much again as fits, and leaves a live fragment in each segment.
func (s *standbyTest) overwriteMainDevice() {
	const size = 8 << 10
	for count := range 3 * standbyDeviceSize / 2 / size {
		s.writeFragment(100, size)
		s.writeFragment(101+count, 100)
		if count%100 == 99 {
			s.requireContentAfterPowerCut()
		}
	}
}

func (s *standbyTest) requireContentAfterPowerCut() {
	runStore(s.T, newBulkOptions(s.T, s.filesystem.cutPower(50, 1), manualLimits), func(restarted *Store) {
		require.True(s, maps.Equal(s.model, kvtest.LoadModel(s.T, restarted)))
	})
}

func (s *standbyTest) requireMigration() {
	for index := range 20 {
		s.writeFragment(1000+index, 4*smallLimits.minBulkFragmentSize)
	}
	require.NoError(s, s.store.Compact())
	require.Positive(s, s.store.bulk.segmentBytes.Load())
	require.True(s, maps.Equal(s.model, kvtest.LoadModel(s.T, s.store)))
	s.requireContentAfterPowerCut()
}

func TestFlashIsCompactedWhileTheHardDiskHangs(t *testing.T) {
	for name, hangsInPack := range map[string]bool{"InAPack": true, "InTheSerial": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				hang, resume := context.WithCancel(t.Context())
				test := startStandbyTest(t, func(operation errorfs.Op) error {
					if hangsInPack || !strings.Contains(operation.Path, segmentDirectoryName) {
						<-hang.Done()
					}
					return nil
				})
				require.True(t, test.store.bulk.queue.isBackgroundStalled())
				test.overwriteMainDevice()
				resume()
				time.Sleep(time.Minute)
				test.requireMigration()
			})
		})
	}
}

func TestFlashIsCompactedWhileTheHardDiskFails(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isRepaired atomic.Bool
		test := startStandbyTest(t, func(errorfs.Op) error {
			if isRepaired.Load() {
				return nil
			}
			return syscall.ENOENT
		})
		require.ErrorIs(t, test.store.GetCompactionError(), syscall.ENOENT)
		test.overwriteMainDevice()
		isRepaired.Store(true)
		time.Sleep(time.Minute)
		test.requireMigration()
	})
}

// A migration and then a compaction of the bulk device. Their packs look like garbage until a checkpoint records them.
func TestStandbyAtEveryStepOfAMigrationLosesNothing(t *testing.T) {
	t.Parallel()
	test := &standbyTest{T: t, filesystem: newCrashableFS(), model: kvtest.Model{}, generator: kvtest.NewGenerator(1)}
	var standby atomic.Pointer[compactor]
	runCount := 0
	options := newBulkOptions(t, interceptWrites(test.filesystem, func(operation errorfs.Op) error {
		if c := standby.Load(); c != nil && strings.HasPrefix(operation.Path, testBulkPath) {
			runCount++
			require.NoError(t, test.store.compactSegments(c, func(*device) compactionPolicy { return aheadPolicy }))
			test.requireContentAfterPowerCut()
		}
		return nil
	}), manualLimits)
	options.Capacity = 1 << 20 // A round has several packs.
	test.store = openTestStore(t, options)
	for index := range 60 {
		test.writeFragment(index%40, manualLimits.minBulkFragmentSize-index%2)
	}
	standby.Store(newCompactor(test.store.devices[:1], func() bool { return true }))
	require.NoError(t, test.store.Compact())
	require.Greater(t, test.store.bulk.segmentBytes.Load(), 2*test.store.getMaxSegmentSize())
	migratedBytes := test.store.bulk.segmentBytes.Load()
	for index := 0; index < 40; index += 4 {
		test.writeFragment(index, 1)
	}
	require.NoError(t, test.store.Compact())
	require.Less(t, test.store.bulk.segmentBytes.Load(), migratedBytes*2/3)
	standby.Store(nil)
	require.Greater(t, runCount, 10)
	test.requireMigration()
	requireExactLiveBytes(t, test.store)
}
