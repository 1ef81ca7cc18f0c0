package storage

import (
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

func overwriteBytes(t *testing.T, filesystem vfs.FS, path string, offset int64, length int, change func([]byte)) {
	file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	data := make([]byte, length)
	_, err = file.ReadAt(data, offset)
	require.NoError(t, err)
	change(data)
	_, err = file.WriteAt(data, offset)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
}

func flipBit(t *testing.T, filesystem vfs.FS, path string, offset int64) {
	overwriteBytes(t, filesystem, path, offset, 1, func(data []byte) { data[0] ^= 4 })
}

func requireLostState(t *testing.T, filesystem vfs.FS, label any) {
	t.Helper()
	_, err := Inspect(testPath, newTestOptions(filesystem, manualLimits), nil)
	require.ErrorIs(t, err, ErrLostState, label)
	_, err = Open(testPath, newTestOptions(filesystem, manualLimits))
	require.ErrorIs(t, err, ErrLostState, label)
}

func TestDamagedSyncedFrameIsLostState(t *testing.T) {
	filesystem := newCrashableFS()
	store := openTestStore(t, newTestOptions(filesystem, manualLimits))
	writeFragments(store, kvtest.Model{}, 3, 100)
	end := store.log.getSynced().getOffset()
	// The offsets include every field of every header, and the last frame, which only its seal proves to be synced.
	for offset := int64(0); offset < end; offset += 4 {
		if offset%(end/3) > frameHeaderSize && offset%100 != 0 {
			continue
		}
		image := filesystem.cutPower(100, 0)
		flipBit(t, image, store.directory.getSegmentPath(firstLogSegment), offset)
		requireLostState(t, image, offset)
	}
}

func TestTornLastFrameIsDiscarded(t *testing.T) {
	const sectorSize = 512
	filesystem, model := newCrashableFS(), kvtest.Model{}
	store := openTestStore(t, newTestOptions(filesystem, manualLimits))
	writeFragments(store, model, 2, 700)
	start := store.log.getSynced().getOffset()
	// The fragment holds a copy of the log, whose headers must not count as later frames.
	path := store.directory.getSegmentPath(firstLogSegment)
	content, err := filesystem.UnsafeGetFileDataBuffer(path)
	require.NoError(t, err)
	kvtest.WaitForSync(store, store.Write([]kv.Mutation{{Key: makeFragmentKey(9), Value: slices.Clone(content)}}))
	end := store.log.getSynced().getOffset()

	for sector := start / sectorSize * sectorSize; sector < end; sector += sectorSize {
		image, offset := filesystem.cutPower(0, 0), max(sector, start)
		overwriteBytes(t, image, path, offset, int(min(sector+sectorSize, end)-offset), func(data []byte) { clear(data) })
		require.Equal(t, model, kvtest.LoadModel(t, openTestStore(t, newTestOptions(image, manualLimits))))
	}
}

func TestMissingOrDamagedFileIsLostState(t *testing.T) {
	filesystem := newCrashableFS()
	store := openTestStore(t, newTestOptions(filesystem, manualLimits))
	writeFragments(store, kvtest.Model{}, 5, 700)
	require.NoError(t, store.Checkpoint())
	writeFragments(store, kvtest.Model{}, 80, 700)
	d := store.directory
	middleSegment := d.getSegmentPath(firstLogSegment.getNext())
	paths := []string{d.getPath(formatFileName), d.getSegmentPath(firstLogSegment), middleSegment, findIndexTable(t, d)}

	for _, path := range append(paths, d.getPath(indexDirectoryName), d.getPath(segmentDirectoryName)) {
		image := filesystem.cutPower(0, 0)
		require.NoError(t, image.RemoveAll(path))
		requireLostState(t, image, path)
	}
	for _, path := range paths {
		image := filesystem.cutPower(0, 0)
		require.NoError(t, (&directory{fs: image}).writeFile(path, ""))
		requireLostState(t, image, path)
	}
	for _, path := range []string{d.getPath(formatFileName), middleSegment, findIndexTable(t, d)} {
		image := filesystem.cutPower(0, 0)
		flipBit(t, image, path, 29)
		requireLostState(t, image, path)
	}
}

func findIndexTable(t *testing.T, d *directory) string {
	names, err := d.fs.List(d.getPath(indexDirectoryName))
	require.NoError(t, err)
	return d.getPath(indexDirectoryName, names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })])
}

// Pebble reads a damaged manifest as a shorter one. That must end in lost state or in the full content.
func TestDamagedManifestNeverHidesWrites(t *testing.T) {
	filesystem, model := newCrashableFS(), kvtest.Model{}
	store := openTestStore(t, newTestOptions(filesystem, manualLimits))
	for count := range 4 {
		writeFragments(store, model, 40-count*10, 700)
		require.NoError(t, store.Compact())
	}
	names, err := filesystem.List(store.directory.getPath(indexDirectoryName))
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") })
	path := store.directory.getPath(indexDirectoryName, slices.Max(names))
	info, err := filesystem.Stat(path)
	require.NoError(t, err)
	for offset := int64(0); offset < info.Size(); offset += 13 {
		image := filesystem.cutPower(0, 0)
		flipBit(t, image, path, offset)
		reopened, err := Open(testPath, newTestOptions(image, manualLimits))
		if err != nil {
			require.ErrorIs(t, err, ErrLostState, offset)
			continue
		}
		require.Equal(t, model, kvtest.LoadModel(t, reopened), offset)
		require.NoError(t, reopened.Close())
	}
}

func TestDamagedIndexAtRunTimeIsFatalAndMarked(t *testing.T) {
	filesystem := newCrashableFS()
	store := openTestStore(t, newTestOptions(filesystem, manualLimits))
	// There are no deletions, because Pebble would replace a table with tombstones in the background.
	writeFragments(store, kvtest.Model{}, 2000, 10)
	require.NoError(t, store.Checkpoint())
	image, table := filesystem.cutPower(0, 0), findIndexTable(t, store.directory)
	info, err := image.Stat(table)
	require.NoError(t, err)
	flipBit(t, image, table, info.Size()/2)

	options, fatalErrors := newTestOptions(image, manualLimits), make(chan error)
	options.OnFatal = func(err error) { fatalErrors <- err }
	damaged, err := Open(testPath, options)
	require.NoError(t, err)
	go func() {
		kvtest.LoadModel(t, damaged)
		fatalErrors <- nil
	}()
	require.ErrorIs(t, <-fatalErrors, ErrLostState)

	_, err = Inspect(testPath, newTestOptions(image.cutPower(0, 0), manualLimits), nil)
	require.ErrorIs(t, err, ErrLostState, "the marker makes the next start find the damage")
}

func TestLaterFormatIsRefused(t *testing.T) {
	d, err := lockDirectory(vfs.NewMem(), testPath)
	require.NoError(t, err)
	require.NoError(t, d.writeFile(formatFileName, encodeFormat(formatVersion+1, 0)))
	require.NoError(t, d.lock.Close())
	_, err = Open(testPath, Options{FS: d.fs})
	require.ErrorIs(t, err, ErrUnsupportedFormat)
	require.NotErrorIs(t, err, ErrLostState)
}

func TestFlippedBitAffectsOneCheckpointedFragment(t *testing.T) {
	filesystem, model := newCrashableFS(), kvtest.Model{}
	store := openTestStore(t, newTestOptions(filesystem, manualLimits))
	writeFragments(store, model, 60, 700)
	require.NoError(t, store.Checkpoint())
	key := makeFragmentKey(3)
	source := parseLocation(store.Get(key))
	image := filesystem.cutPower(0, 0)
	flipBit(t, image, store.directory.getSegmentPath(source.address.getSegment()), source.address.getOffset())
	expected, fragment := maps.Clone(model), []byte(model[string(key)])
	fragment[0] ^= 4
	expected[string(key)] = string(fragment)

	store = openTestStore(t, newTestOptions(image, manualLimits))
	require.Equal(t, expected, kvtest.LoadModel(t, store))
	store.options.VerifyFragment = func(key, fragment []byte) bool { return model[string(key)] == string(fragment) }
	store.Write([]kv.Mutation{{Key: makeFragmentKey(99)}})
	require.NoError(t, store.Compact())
	require.Equal(t, source, parseLocation(store.Get(key)), "a wrong read must not replace the stored bytes")
	require.Equal(t, expected, kvtest.LoadModel(t, store))

	store.Write([]kv.Mutation{{Key: key, Value: []byte(model[string(key)])}})
	require.NoError(t, store.Compact())
	require.Nil(t, store.segments.getSegment(source.address.getSegment()))
	require.Equal(t, model, kvtest.LoadModel(t, store))
}

func TestTruncatedOldSegmentAffectsOnlyItsFragments(t *testing.T) {
	filesystem, model := newCrashableFS(), kvtest.Model{}
	store := openTestStore(t, newTestOptions(filesystem, manualLimits))
	writeFragments(store, model, 60, 700)
	require.NoError(t, store.Checkpoint())
	image := filesystem.cutPower(0, 0)
	require.NoError(t, (&directory{fs: image}).writeFile(store.directory.getSegmentPath(firstLogSegment), ""))

	store = openTestStore(t, newTestOptions(image, manualLimits))
	require.NoError(t, store.Compact())
	for index := range 60 {
		key := makeFragmentKey(index)
		if parseLocation(store.Get(key)).address.getSegment() == firstLogSegment {
			_, err := store.ReadFragment(key)
			require.ErrorIs(t, err, kv.ErrFragmentDamaged)
			store.Write([]kv.Mutation{{Key: key, Value: []byte(model[string(key)])}})
		}
	}
	require.NoError(t, store.Compact())
	require.Nil(t, store.segments.getSegment(firstLogSegment))
	require.Equal(t, model, kvtest.LoadModel(t, store))
}

// failingOpenFS fails to open a segment while errno is not 0.
type failingOpenFS struct {
	vfs.FS
	errno atomic.Uintptr
}

func (f *failingOpenFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if errno := syscall.Errno(f.errno.Load()); errno != 0 && strings.Contains(name, segmentDirectoryName) {
		return nil, &fs.PathError{Op: "open", Path: name, Err: errno}
	}
	return f.FS.Open(name, options...)
}

func TestFailureToOpenASegmentIsNotDamage(t *testing.T) {
	filesystem, model := &failingOpenFS{FS: newCrashableFS()}, kvtest.Model{}
	store := openTestStore(t, newTestOptions(filesystem, manualLimits))
	writeFragments(store, model, 60, 700)
	require.NoError(t, store.segments.getSegment(firstLogSegment).closeFile(false))
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EACCES} {
		filesystem.errno.Store(uintptr(errno))
		_, err := store.ReadFragment(makeFragmentKey(0))
		require.ErrorIs(t, err, errno)
		require.NotErrorIs(t, err, kv.ErrFragmentDamaged)
	}
	filesystem.errno.Store(0)
	require.Equal(t, model, kvtest.LoadModel(t, store))
}
