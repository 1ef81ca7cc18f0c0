package storage

import (
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// directBufferSize is large enough for the runtime to allocate whole pages, which gives the alignment that O_DIRECT needs.
const directBufferSize = 4 << 20

var directBuffers = sync.Pool{New: func() any { return new([directBufferSize]byte) }}

// writeDirect writes a prefix of data past the page cache, and returns its length. offset and len(data) are multiples
// of directAlignment. The caller writes the rest normally, which also reports a failure of the disk again.
// An error means that file is unusable.
func writeDirect(file vfs.File, data []byte, offset int64) (length int, err error) {
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags|unix.O_DIRECT)
	}
	if errors.Is(err, unix.EINVAL) {
		return 0, nil // The filesystem has no direct I/O.
	} else if err != nil {
		return 0, err
	}
	buffer := directBuffers.Get().(*[directBufferSize]byte)
	defer directBuffers.Put(buffer)
	for piece := range slices.Chunk(data, directBufferSize) {
		if _, err := file.WriteAt(buffer[:copy(buffer[:], piece)], offset+int64(length)); err != nil {
			break
		}
		length += len(piece)
	}
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
	return length, err
}
