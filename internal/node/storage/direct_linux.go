package storage

import (
	"cmp"
	"errors"
	"reflect"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	hugePageSize     = 2 << 20
	directBufferSize = 2 * hugePageSize
)

var directBuffers sync.Pool

// directBuffer is aligned as O_DIRECT needs, and lies in huge pages if the kernel provides them. A request then has
// one segment for each 2 MiB instead of each 4 KiB, which doubles the bandwidth of a virtio disk (journal/large-files.md).
type directBuffer struct{ data []byte }

// acquireDirectBuffer maps memory outside the Go heap, whose pages may already be small ones.
func acquireDirectBuffer() (*directBuffer, error) {
	if pooled, ok := directBuffers.Get().(*directBuffer); ok {
		return pooled, nil
	}
	mapping, err := unix.Mmap(-1, 0, directBufferSize+hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	padding := -reflect.ValueOf(mapping).Pointer() % hugePageSize
	buffer := &directBuffer{data: mapping[padding:][:directBufferSize]}
	_ = unix.Madvise(buffer.data, unix.MADV_HUGEPAGE) // Small pages are only slower.
	runtime.AddCleanup(buffer, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
	return buffer, nil
}

// writeDirect writes a prefix of data past the page cache, and returns its length. offset and len(data) are multiples
// of directAlignment. The caller writes the rest normally, which also reports a failure of the disk again.
// An error means that file is unusable.
func writeDirect(file vfs.File, data []byte, offset int64) (length int, err error) {
	buffer, err := acquireDirectBuffer()
	if err != nil {
		return 0, nil //nolint:nilerr // A normal write needs no buffer.
	}
	defer directBuffers.Put(buffer)
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags|unix.O_DIRECT)
	}
	if errors.Is(err, unix.EINVAL) {
		return 0, nil // The filesystem has no direct I/O.
	} else if err != nil {
		return 0, err
	}
	for piece := range slices.Chunk(data, directBufferSize) {
		if _, err := file.WriteAt(buffer.data[:copy(buffer.data, piece)], offset+int64(length)); err != nil {
			break
		}
		length += len(piece)
	}
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
	return length, err
}

// readDirect fills data past the page cache. Without direct I/O, it returns errors.ErrUnsupported, and only then file remains usable.
func readDirect(file vfs.File, data []byte, offset int64) error {
	buffer, err := acquireDirectBuffer()
	if err != nil {
		return errors.ErrUnsupported
	}
	defer directBuffers.Put(buffer)
	start := int(offset % directAlignment)
	end := start + len(data)
	if end > directBufferSize {
		return errors.ErrUnsupported
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return errors.ErrUnsupported
	}
	alignedEnd := (end + directAlignment - 1) / directAlignment * directAlignment
	length, err := file.ReadAt(buffer.data[:alignedEnd], offset-int64(start))
	if errors.Is(err, unix.EINVAL) {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, 0)
		return cmp.Or(err, errors.ErrUnsupported)
	}
	if length < end {
		return err
	}
	copy(data, buffer.data[start:end])
	return nil
}

// evictCachedPages covers the whole file, because the kernel keeps a large folio that a range covers only in part.
func evictCachedPages(file vfs.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }
