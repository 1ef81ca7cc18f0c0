package content

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/diskcache"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// memoryStore is a Stager, and the Download of a Source.
type memoryStore struct {
	mutex           sync.Mutex
	blobs           map[history.Blob][]byte
	lastSequence    uint64
	downloadedBytes int64
	err             error
}

func (s *memoryStore) StageContent(_ context.Context, data *io.SectionReader, _ int64) (*engine.PreparedBody, error) {
	staged := make([]byte, data.Size())
	_, err := data.ReadAt(staged, 0)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err = errors.Join(err, s.err); err != nil {
		return nil, err
	}
	// A save that fills holes could otherwise exhaust the memory of the machine.
	if s.getStoredSize() > 1<<30 {
		return nil, engine.ErrNoSpace
	}
	s.lastSequence++
	blob := history.Blob{ID: cluster.UniqueID{Sequence: s.lastSequence}, Size: data.Size()}
	s.blobs[blob] = staged
	return &engine.PreparedBody{Content: history.Content{Size: blob.Size, Staged: []history.Blob{blob}}}, nil
}

func (s *memoryStore) AbortContent(body *engine.PreparedBody) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.blobs, body.Content.Staged[0])
}

func (s *memoryStore) downloadExtent(extent, _ history.Extent) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.downloadedBytes += extent.Length
	return s.blobs[extent.Blob][extent.Offset:][:extent.Length], s.err
}

func (s *memoryStore) setError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = err
}

func newTestSource(cache *Cache) (*memoryStore, Source) {
	store := &memoryStore{blobs: map[history.Blob][]byte{}}
	return store, Source{Cache: cache, Download: store.downloadExtent}
}

func makeData(seed, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

func saveDraft(t *testing.T, d *Draft, shared *Version) (*Version, *Prepared) {
	prepared, err := d.Prepare(t.Context(), shared)
	require.NoError(t, err)
	d.Finish(prepared)
	return prepared.MakeVersion(d.source), prepared
}

func requireContent(t *testing.T, expected []byte, actual interface {
	GetSize() int64
	ReadAt(context.Context, []byte, int64) error
},
) {
	t.Helper()
	data := bytes.Repeat([]byte{1}, int(actual.GetSize()))
	const readSize = 100_000
	for offset := 0; offset < len(data); offset += readSize {
		require.NoError(t, actual.ReadAt(t.Context(), data[offset:min(offset+readSize, len(data))], int64(offset)))
	}
	require.True(t, bytes.Equal(expected, data))
}

func TestRandomChangesMatchAByteSlice(t *testing.T) {
	for _, memoryBytes := range []int64{3 * pageSize, 1 << 30} {
		store, source := newTestSource(NewCache(2<<20, nil))
		space, random := &SpoolSpace{Directory: t.TempDir(), MaxMemoryBytes: memoryBytes}, rand.New(rand.NewPCG(1, uint64(memoryBytes)))
		base := NewVersion(source, nil)
		d := NewDraft(base, store, space)
		var expected []byte
		growTo := func(size int) { expected = append(expected, make([]byte, max(size-len(expected), 0))...) }
		for step := range 150 {
			offset, length := random.IntN(1<<(10+random.IntN(13))), random.IntN(1<<(10+random.IntN(13)))
			switch random.IntN(10) {
			case 0:
				growTo(offset)
				expected = expected[:offset]
				d.Truncate(int64(offset))
			case 1:
				clear(expected[min(offset, len(expected)):min(offset+length, len(expected))])
				d.PunchHole(int64(offset), int64(offset+length))
			case 2:
				base, _ = saveDraft(t, d, []*Version{base, base, nil}[step%3])
				require.Zero(t, space.GetMemorySize())
				d = NewDraft(base, store, space)
			default:
				growTo(offset + length)
				copy(expected[offset:], makeData(step, length))
				require.NoError(t, errors.Join(d.WaitForSpace(t.Context()), d.WriteAt(expected[offset:][:length], int64(offset))))
			}
			requireContent(t, expected, d)
			require.LessOrEqual(t, space.GetMemorySize(), memoryBytes)
		}
		d.Discard()
	}
}

type discardingWriter struct{}

func (discardingWriter) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }

func TestStreamSurvivesFailedUploadsInBoundedMemory(t *testing.T) {
	store, source := newTestSource(NewCache(8<<20, nil))
	space, data := &SpoolSpace{MaxMemoryBytes: 1 << 30}, makeData(1, 1<<20)
	d := NewDraft(NewVersion(source, nil), store, space)
	store.setError(io.ErrClosedPipe)
	for d.WaitForSpace(t.Context()) == nil {
		require.NoError(t, d.WriteAt(data, d.size))
	}
	store.setError(nil)
	for d.size < 2*RetainedBytes {
		require.NoError(t, errors.Join(d.WaitForSpace(t.Context()), d.WriteAt(data, d.size)))
		require.Less(t, space.GetMemorySize(), int64(100<<20))
	}
	requireContent(t, bytes.Repeat(data, int(d.size>>20)), d)
	missing, err := d.Export(discardingWriter{})
	require.NoError(t, err)
	require.True(t, len(missing) == 1 && missing[0].Start == 0, missing)
	d.Discard()
	require.Empty(t, store.blobs)
}

func TestLargestFileFitsTheExtentLimit(t *testing.T) {
	segmentCount := 0
	for size := int64(0); size < history.MaxFileSize; size += getSegmentCapacity(size) {
		segmentCount++
	}
	require.Less(t, segmentCount, history.MaxExtents)
}

func TestCompactionBoundsTheExtents(t *testing.T) {
	store, source := newTestSource(NewCache(8<<20, nil))
	space, base := &SpoolSpace{MaxMemoryBytes: 1 << 30}, NewVersion(source, nil)
	var expected []byte
	for index := range 1000 {
		d, line := NewDraft(base, store, space), fmt.Appendf(nil, "%1000d\n", index)
		require.NoError(t, d.WriteAt(line, d.size))
		base, _ = saveDraft(t, d, base)
		expected = append(expected, line...)
		require.Less(t, len(base.parts), minRemovedExtents+10)
	}
	requireContent(t, expected, base)

	d := NewDraft(base, store, space)
	for offset := 0; offset < len(expected); offset += 100 {
		expected[offset] = 0
		d.PunchHole(int64(offset), int64(offset+1))
	}
	base, prepared := saveDraft(t, d, base)
	require.LessOrEqual(t, len(prepared.Pieces), baseExtentLimit)
	requireContent(t, expected, base)
}

func TestCachesFetchOnlyMissingBlocks(t *testing.T) {
	directory := t.TempDir()
	disk, err := diskcache.Open(directory, "cluster", 5<<20)
	require.NoError(t, err)
	defer disk.WaitForWrites()
	store, source := newTestSource(NewCache(2<<20, disk))
	d, data := NewDraft(NewVersion(source, nil), store, &SpoolSpace{MaxMemoryBytes: 1 << 30}), makeData(1, 4<<20)
	require.NoError(t, d.WriteAt(data, 0))
	version, _ := saveDraft(t, d, nil)
	require.NoError(t, version.ReadAt(t.Context(), make([]byte, 10), 0))
	require.EqualValues(t, blockSize, store.downloadedBytes)

	requireContent(t, data, version)
	disk.WaitForWrites()
	requireContent(t, data, version)
	require.EqualValues(t, len(data), store.downloadedBytes)
	require.LessOrEqual(t, source.Cache.GetMemorySize(), int64(2<<20))

	cached, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range cached {
		require.NoError(t, os.WriteFile(filepath.Join(directory, entry.Name()), make([]byte, blockSize+diskcache.ChecksumSize), 0o600))
	}
	store.setError(io.ErrClosedPipe)
	require.ErrorIs(t, version.ReadAt(t.Context(), make([]byte, 10), 0), io.ErrClosedPipe)
	store.setError(nil)
	requireContent(t, data, version)
}

func TestWriteFailsIfNeitherMemoryNorDiskHasSpace(t *testing.T) {
	store, source := newTestSource(nil)
	space := &SpoolSpace{Directory: t.TempDir() + "/absent", MaxMemoryBytes: pageSize}
	d := NewDraft(NewVersion(source, nil), store, space)
	require.NoError(t, d.WriteAt([]byte("kept"), 0))
	require.ErrorContains(t, d.WriteAt(make([]byte, pageSize), 4), "cache directory")
	requireContent(t, []byte("kept"), d)
	d.Discard()
	require.Zero(t, space.GetMemorySize())
}
