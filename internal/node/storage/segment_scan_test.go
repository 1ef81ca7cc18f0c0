package storage

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

func finishScan(scan kv.SegmentScan) (byteCount int64) {
	for !scan.IsFinished() {
		byteCount += scan.VerifyNextRun()
	}
	return byteCount
}

func TestSegmentScanReadsSequentiallyAndResumes(t *testing.T) {
	store, disk := openOnHardDisk(t)
	writeInterleavedBlobs(t, store, 32, 8)
	require.NoError(t, store.Compact())
	value, storedBytes := store.Get(listBlobKeys(31, 8)[7]), store.bulk.segmentBytes.Load()

	scan := store.OpenSegmentScan(nil)
	require.False(t, scan.IsVerified(value))
	work := disk.MeasureWork(func() { require.Equal(t, storedBytes, finishScan(scan)) })
	require.True(t, scan.IsVerified(value))
	require.Equal(t, []int64{1, storedBytes}, []int64{work.ReadSeekCount, work.ReadBytes})

	scan = store.OpenSegmentScan(nil)
	for readBytes := int64(0); readBytes < storedBytes/2; {
		runBytes := scan.VerifyNextRun()
		require.LessOrEqual(t, runBytes, int64(2*maxRunSize))
		readBytes += runBytes
	}
	scan = store.OpenSegmentScan(scan.EncodeProgress())
	require.InDelta(t, storedBytes/2, finishScan(scan), 2*maxRunSize)
	require.True(t, store.OpenSegmentScan(scan.EncodeProgress()).IsVerified(value))
}

func TestSegmentScanVerifiesNoFragmentOfADamagedSegment(t *testing.T) {
	const fragmentCount, size = 40, 4000
	overwrite := func(t *testing.T, store *Store, start address, data []byte) {
		file, err := store.options.FS.OpenReadWrite(store.segments.getSegment(start.getSegment()).getPath(), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.WriteAt(data, start.getOffset())
		require.NoError(t, err)
	}
	for name, damage := range map[string]func(t *testing.T, store *Store, source location){
		"WrongByte": func(t *testing.T, store *Store, source location) {
			overwrite(t, store, source.address, []byte("wrong"))
		},
		"LostWriteAfterASeal": func(t *testing.T, store *Store, source location) {
			seal := newFrame(source.address.getSegment().getStart(), nil)
			seal.writeHeader(store.salt)
			overwrite(t, store, seal.address, seal.data)
		},
		"DeletedFile": func(t *testing.T, store *Store, source location) {
			require.NoError(t, store.options.FS.Remove(store.segments.getSegment(source.address.getSegment()).getPath()))
		},
		"InvalidFragmentInAValidFrame": func(_ *testing.T, store *Store, _ location) {
			store.options.VerifyFragment = func(key, _ []byte) bool { return !bytes.Equal(key, makeFragmentKey(fragmentCount/2)) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := newTestOptions(vfs.NewMem(), manualLimits)
			options.VerifyFragment = func(_, _ []byte) bool { return true }
			store := openTestStore(t, options)
			writeFragments(store, kvtest.Model{}, fragmentCount, size)
			damaged := parseLocation(store.Get(makeFragmentKey(fragmentCount / 2)))
			damage(t, store, damaged)
			scan := store.OpenSegmentScan(nil)
			finishScan(scan)
			scan = store.OpenSegmentScan(scan.EncodeProgress())
			_, logEnd := store.log.getPendingRange()
			for index := range fragmentCount {
				value := store.Get(makeFragmentKey(index))
				id := parseLocation(value).address.getSegment()
				require.Equal(t, id != damaged.address.getSegment() && id != logEnd.getSegment(), scan.IsVerified(value), "fragment %d", index)
			}
			require.True(t, scan.IsVerified(store.Get(makeFragmentKey(0))))
		})
	}
}

func TestInvalidFragmentThatMovesDuringAScanIsNotVerified(t *testing.T) {
	invalidKey := listBlobKeys(1, 1)[0]
	store, _ := openOnHardDisk(t)
	store.options.VerifyFragment = func(key, _ []byte) bool { return !bytes.Equal(key, invalidKey) }
	writeInterleavedBlobs(t, store, 2, 1)
	scan := store.OpenSegmentScan(nil)
	require.NoError(t, store.Compact())
	require.Zero(t, finishScan(scan))
	require.False(t, scan.IsVerified(store.Get(invalidKey)))
}
