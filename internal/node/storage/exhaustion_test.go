package storage

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/base/resource"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

// fillableFS is a filesystem that another program can keep full: no file then gets a further byte, even after a removal.
type fillableFS struct {
	*crashableFS
	isFull atomic.Bool
	// allocatedEnds maps the name of a file to an *atomic.Int64.
	allocatedEnds sync.Map
}

func (f *fillableFS) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	end, _ := f.allocatedEnds.LoadOrStore(name, new(atomic.Int64))
	return &fillableFile{File: file, filesystem: f, allocatedEnd: end.(*atomic.Int64)}, nil
}

func (f *fillableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.allocatedEnds.Delete(name)
	file, err := f.crashableFS.Create(name, category)
	return f.wrapFile(name, file, err)
}

func (f *fillableFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.crashableFS.OpenReadWrite(name, category)
	return f.wrapFile(name, file, err)
}

func (f *fillableFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}

type fillableFile struct {
	vfs.File
	filesystem   *fillableFS
	allocatedEnd *atomic.Int64
	offset       int64
}

func (f *fillableFile) Preallocate(offset, length int64) error {
	if offset+length > f.allocatedEnd.Load() {
		if f.filesystem.isFull.Load() {
			return syscall.ENOSPC
		}
		f.allocatedEnd.Store(offset + length)
	}
	return nil
}

func (f *fillableFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.Preallocate(offset, int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *fillableFile) Write(data []byte) (int, error) {
	if err := f.Preallocate(f.offset, int64(len(data))); err != nil {
		return 0, err
	}
	f.offset += int64(len(data))
	return f.File.Write(data)
}

// writeUntilStalled applies the writes that are synced to model.
func writeUntilStalled(t *testing.T, store *Store, model kvtest.Model) {
	for index := 0; ; index++ {
		mutations := []kv.Mutation{{Key: []byte{byte(kv.SpaceReplica), byte(index)}, Value: make([]byte, 20<<10)}}
		position := store.Write(mutations)
		store.AfterSync(position, func() {})
		hasEnded := func() bool { return store.GetSyncedPosition() >= position || store.GetLogStall() != nil }
		require.Eventually(t, hasEnded, testTimeout, pollInterval)
		if store.GetSyncedPosition() < position {
			return
		}
		model.Apply(mutations)
	}
}

func TestStoreRestartsWhileAnotherProgramKeepsTheFilesystemFull(t *testing.T) {
	t.Parallel()
	filesystem, model := &fillableFS{crashableFS: newCrashableFS()}, kvtest.Model{}
	options, opened := newTestOptions(filesystem, manualLimits), make(chan error, 1)
	options.OnFatal = func(err error) { opened <- err }
	store, err := Open(testPath, options)
	require.NoError(t, err)
	writeFragments(store, model, 100, 700)
	require.NoError(t, store.Checkpoint())
	store.FinishStartup()
	filesystem.isFull.Store(true)
	store.GetUsage()
	require.ErrorIs(t, store.GetExhaustion(), syscall.ENOSPC)
	keyCount := len(model)
	require.False(t, store.isLogFull())
	writeUntilStalled(t, store, model)
	require.True(t, store.isLogFull())
	require.Greater(t, len(model), keyCount+10, "expected the headroom to take writes")

	for index := range 5 {
		require.NoError(t, store.Close())
		go func() {
			var err error
			store, err = Open(testPath, options)
			opened <- err
		}()
		require.NoError(t, <-opened)
		require.Equal(t, model, kvtest.LoadModel(t, store))
		registration := []kv.Mutation{{Key: []byte{byte(kv.SpaceNode), byte(index)}, Value: make([]byte, 4<<10)}}
		position := store.Write(registration)
		store.AfterSync(position, func() {})
		require.Eventually(t, func() bool { return store.GetSyncedPosition() >= position }, testTimeout/10, pollInterval)
		model.Apply(registration)
		require.Equal(t, model, kvtest.LoadModel(t, openTestStore(t, newTestOptions(filesystem.cutPower(50, 1), manualLimits))))
	}

	checkpointed := make(chan error)
	go func() { checkpointed <- store.Checkpoint() }()
	require.Eventually(t, func() bool { return store.indexStall.getCause() != nil }, testTimeout, pollInterval)
	filesystem.isFull.Store(false)
	require.NoError(t, <-checkpointed)
	require.NoError(t, store.Compact())
	store.GetUsage()
	require.False(t, store.isLogFull())
	require.Equal(t, model, kvtest.LoadModel(t, openTestStore(t, newTestOptions(filesystem.cutPower(0, 0), manualLimits))))
	require.Eventually(t, func() bool { return store.GetExhaustion() == nil }, testTimeout, pollInterval)
	require.NoError(t, store.Close())
}

// Only a failed sync may stop a store that is open.
func TestExhaustionAtEveryOperationStopsNothing(t *testing.T) {
	t.Parallel()
	template := newCrashWorkload(3, 30, Open)
	const shardCount = 32
	var shards sync.WaitGroup
	for shard := range int64(shardCount) {
		shards.Go(func() {
			for index := 1 + shard*operationStride; runWithExhaustion(t, template, index); index += shardCount * operationStride {
			}
		})
	}
	shards.Wait()
}

// runWithExhaustion fails one operation between Open and Close, and reports whether the workload has reached it.
func runWithExhaustion(t *testing.T, template *crashWorkload, failedIndex int64) bool {
	var count atomic.Int64
	var isServing atomic.Bool
	filesystem, result := newCrashableFS(), make(chan error, 2)
	options := newTestOptions(errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		causes := map[errorfs.OpKind]error{
			errorfs.OpCreate: syscall.EMFILE, errorfs.OpOpen: syscall.EMFILE, errorfs.OpOpenDir: syscall.ENFILE, errorfs.OpLink: syscall.ENOSPC,
			errorfs.OpFileWrite: syscall.ENOSPC, errorfs.OpFileWriteAt: syscall.EDQUOT, errorfs.OpFilePreallocate: syscall.ENOSPC,
		}
		if cause := causes[operation.Kind]; cause != nil && isServing.Load() && count.Add(1) == failedIndex {
			return cause
		}
		return nil
	})), manualLimits)
	options.OnFatal = func(err error) { result <- err }
	store, err := Open(testPath, options)
	require.NoError(t, err)
	isServing.Store(true)
	go func() {
		for index, mutations := range template.writes {
			kvtest.WaitForSync(store, store.Write(mutations))
			if index%10 != 9 {
				continue
			}
			// A compaction gives up, and the next one repeats its work.
			if err := store.Compact(); err != nil && !resource.IsExhausted(err) {
				result <- err
				return
			}
		}
		isServing.Store(false)
		result <- store.Close()
	}()
	require.NoError(t, <-result, "failed operation %d", failedIndex)
	template.requireRecovery(t, filesystem.cutPower(0, 0), int64(len(template.writes)), "after the exhaustion")
	return count.Load() >= failedIndex
}
