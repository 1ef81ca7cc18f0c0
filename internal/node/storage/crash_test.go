package storage

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

// crashableFS is a memory filesystem that can produce the image of a power cut.
type crashableFS struct {
	*vfs.MemFS
	// mutex avoids a deadlock in MemFS, whose Link takes the clone lock twice.
	mutex sync.Mutex
}

func newCrashableFS() *crashableFS { return &crashableFS{MemFS: vfs.NewCrashableMem()} }

func (f *crashableFS) Link(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.MemFS.Link(oldName, newName)
}

// Remove makes the removal of every other segment durable at once. MemFS would undo them all, which hides premature ones.
func (f *crashableFS) Remove(name string) error {
	if err := f.MemFS.Remove(name); err != nil {
		return err
	}
	if id, isSegment := parseSegmentFileName(f.PathBase(name)); isSegment && id%4 < 2 {
		return (&directory{fs: f}).syncDirectory(f.PathDir(name))
	}
	return nil
}

// cutPower returns an image with the given share of the unsynced blocks and directory entries. 100 is a process kill.
func (f *crashableFS) cutPower(unsyncedPercent int, seed uint64) *crashableFS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	config := vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(seed, 0))}
	return &crashableFS{MemFS: f.CrashClone(config)}
}

// interceptWrites calls intercept before each operation that changes the disk.
func interceptWrites(filesystem vfs.FS, intercept func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead || operation.Kind == errorfs.OpFileClose {
			return nil
		}
		return intercept(operation)
	}))
}

// crashWorkload is a fixed sequence of writes, syncs, checkpoints, compactions and restarts.
type crashWorkload struct {
	writes [][]kv.Mutation
	// states[i] is the content after i writes.
	states      []kvtest.Model
	syncedCount atomic.Int64
	openStore   storeOpener
}

// storeOpener has the signature of Open.
type storeOpener func(path string, options Options) (*Store, error)

func newCrashWorkload(seed uint64, writeCount int, openStore storeOpener) *crashWorkload {
	workload, generator := &crashWorkload{states: []kvtest.Model{{}}, openStore: openStore}, kvtest.NewGenerator(seed)
	generator.KeyCount, generator.MaxFragmentSize = 20, 6000
	for index := range writeCount {
		workload.writes = append(workload.writes, generator.GenerateWrite())
		workload.states = append(workload.states, maps.Clone(workload.states[index]))
		workload.states[index+1].Apply(workload.writes[index])
	}
	return workload
}

func (w *crashWorkload) run(options Options) error {
	store, err := w.openStore(testPath, options)
	for count := 1; err == nil && count <= len(w.writes); count++ {
		position := store.Write(w.writes[count-1])
		switch {
		case count%70 == 0:
			if err = store.Close(); err == nil {
				store, err = w.openStore(testPath, options)
			}
		case count%29 == 0:
			err = store.Compact()
		case count%11 == 0:
			err = store.Checkpoint()
		case count%3 == 0:
			kvtest.WaitForSync(store, position)
		default:
			continue
		}
		if err == nil {
			w.syncedCount.Store(int64(count))
		}
	}
	if err != nil {
		return err
	}
	return store.Close()
}

// reopenStore is Open, with the bulk device if the image has one.
func (*crashWorkload) reopenStore(path string, options Options) (*Store, error) {
	if _, err := options.FS.Stat(testBulkPath); err == nil {
		options.BulkDirectory = testBulkPath
	}
	return Open(path, options)
}

// requireRecovery checks that image opens with a prefix of the writes that includes the synced ones, and remains usable.
func (w *crashWorkload) requireRecovery(t *testing.T, image *crashableFS, syncedCount int64, label string) {
	store, err := w.reopenStore(testPath, newTestOptions(image, manualLimits))
	require.NoError(t, err, label)
	model := kvtest.LoadModel(t, store)
	isPrefix := slices.ContainsFunc(w.states[syncedCount:], func(state kvtest.Model) bool { return maps.Equal(state, model) })
	require.True(t, isPrefix, "%s: the content is not a prefix of at least %d writes", label, syncedCount)

	kvtest.WaitForSync(store, kvtest.ApplyWrites(store, model, kvtest.NewGenerator(0), 1))
	secondImage := image.cutPower(0, 0)
	require.NoError(t, store.Close(), label)

	store, err = w.reopenStore(testPath, newTestOptions(secondImage, manualLimits))
	require.NoError(t, err, label)
	require.NoError(t, store.Compact(), label)
	require.Equal(t, model, kvtest.LoadModel(t, store), label)
	requireExactLiveBytes(t, store)
	require.NoError(t, store.Close(), label)
}

func requireExactLiveBytes(t *testing.T, store *Store) {
	expected := map[segmentID]int64{}
	for key, encoded := range kv.ScanRange(store, fragmentLowerBound, fragmentUpperBound) {
		source := parseLocation(encoded)
		expected[source.address.getSegment()] += source.countLiveBytes(key)
	}
	store.checkpointer.stateMutex.Lock()
	defer store.checkpointer.stateMutex.Unlock()
	require.Equal(t, expected, store.checkpointer.liveBytes)
}

type crashImage struct {
	filesystem  *crashableFS
	syncedCount int64
	label       string
}

// collectCrashImages cuts the power before each write operation of run.
func collectCrashImages(filesystem *crashableFS, unsyncedPercent int, syncedCount *atomic.Int64, run func(vfs.FS)) (images []crashImage) {
	var mutex sync.Mutex
	var index uint64
	run(interceptWrites(filesystem, func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		index++
		if index%operationStride == 0 {
			image := crashImage{syncedCount: syncedCount.Load(), label: fmt.Sprintf("operation %d %+v", index, operation)}
			image.filesystem = filesystem.cutPower(unsyncedPercent, index)
			images = append(images, image)
		}
		return nil
	}))
	return images
}

func TestPowerCutAtEveryOperation(t *testing.T) {
	t.Parallel()
	checkPowerCutAtEveryOperation(t, Open)
}

func checkPowerCutAtEveryOperation(t *testing.T, openStore storeOpener) {
	for _, unsyncedPercent := range []int{0, 50, 100} {
		t.Run(fmt.Sprintf("UnsyncedPercent%d", unsyncedPercent), func(t *testing.T) {
			t.Parallel()
			workload := newCrashWorkload(uint64(unsyncedPercent), 90, openStore)
			images := collectCrashImages(newCrashableFS(), unsyncedPercent, &workload.syncedCount, func(filesystem vfs.FS) {
				require.NoError(t, workload.run(newTestOptions(filesystem, manualLimits)))
			})
			require.True(t, slices.ContainsFunc(images, func(image crashImage) bool { return strings.Contains(image.label, ".pack") }))
			for _, image := range images {
				workload.requireRecovery(t, image.filesystem, image.syncedCount, image.label)
			}
		})
	}
}

// With small limits, checkpoints and compactions run in the background, between the records of a frame.
func TestPowerCutDuringBackgroundWork(t *testing.T) {
	t.Parallel()
	workload := newCrashWorkload(1, 90, Open)
	images := collectCrashImages(newCrashableFS(), 50, &workload.syncedCount, func(filesystem vfs.FS) {
		require.NoError(t, workload.run(newTestOptions(filesystem, smallLimits)))
	})
	for _, image := range images {
		workload.requireRecovery(t, image.filesystem, image.syncedCount, image.label)
	}
}

func TestPowerCutDuringRecovery(t *testing.T) {
	t.Parallel()
	workload := newCrashWorkload(2, 10, Open)
	images := collectCrashImages(newCrashableFS(), 50, &workload.syncedCount, func(filesystem vfs.FS) {
		require.NoError(t, workload.run(newTestOptions(filesystem, manualLimits)))
	})
	for _, first := range images {
		if !strings.Contains(first.label, ".log") {
			continue
		}
		workload.syncedCount.Store(first.syncedCount)
		for _, second := range collectCrashImages(first.filesystem, 50, &workload.syncedCount, func(filesystem vfs.FS) {
			store, err := Open(testPath, newTestOptions(filesystem, manualLimits))
			require.NoError(t, err, first.label)
			require.NoError(t, store.Close())
		}) {
			workload.requireRecovery(t, second.filesystem, second.syncedCount, first.label+", then "+second.label)
		}
	}
}

func TestFailureOfEveryOperation(t *testing.T) { checkFailureOfEveryOperation(t, Open) }

// A failed operation may stop the store, but never loses a synced write or counts as lost state.
func checkFailureOfEveryOperation(t *testing.T, openStore storeOpener) {
	t.Parallel()
	template := newCrashWorkload(3, 30, openStore)
	for failedIndex, isReached := int64(1), true; isReached; failedIndex += operationStride {
		var count atomic.Int64
		workload := &crashWorkload{writes: template.writes, states: template.states, openStore: openStore}
		filesystem, result := newCrashableFS(), make(chan error, 2)
		options := newTestOptions(interceptWrites(filesystem, func(errorfs.Op) error {
			if count.Add(1) == failedIndex {
				return syscall.EIO
			}
			return nil
		}), manualLimits)
		options.OnFatal = func(err error) { result <- err }
		go func() {
			// Pebble panics if it cannot sync its directory.
			defer func() {
				if value := recover(); value != nil {
					err, _ := value.(error)
					assert.ErrorIs(t, err, syscall.EIO, "panic: %v", value)
					result <- err
				}
			}()
			result <- workload.run(options)
		}()

		label := fmt.Sprintf("failed operation %d", failedIndex)
		require.NotErrorIs(t, <-result, ErrLostState, label)
		isReached = count.Load() >= failedIndex
		syncedCount := workload.syncedCount.Load()
		workload.requireRecovery(t, filesystem.cutPower(50, uint64(failedIndex)), syncedCount, label)
	}
}

func TestFailedSyncIsFatalAndNeverAcknowledged(t *testing.T) { checkFailedSync(t, Open) }

func checkFailedSync(t *testing.T, openStore storeOpener) {
	var isFailing atomic.Bool
	fatalErrors := make(chan error)
	options := newTestOptions(interceptWrites(vfs.NewMem(), func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && isFailing.Swap(false) {
			return syscall.EIO
		}
		return nil
	}), manualLimits)
	options.OnFatal = func(err error) { fatalErrors <- err }
	store, err := openStore(testPath, options)
	require.NoError(t, err)

	isFailing.Store(true)
	position := store.Write(kvtest.NewGenerator(1).GenerateWrite())
	store.AfterSync(position, func() { t.Error("the write was acknowledged") })
	require.ErrorIs(t, <-fatalErrors, syscall.EIO)
	require.Less(t, store.GetSyncedPosition(), position)
}
