package storage

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fullXFSFile refuses each preallocation, also of blocks that the file has.
type fullXFSFile struct{ vfs.File }

func (fullXFSFile) Preallocate(int64, int64) error { return syscall.ENOSPC }

func TestLogFindsTheHeadroomOfAnEarlierProcessOnAFullXFS(t *testing.T) {
	const headroom = 1 << 20
	file, err := vfs.Default.Create(filepath.Join(t.TempDir(), "log"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Preallocate(0, headroom))
	writer := &segmentWriter{file: fullXFSFile{file}, segment: &segment{device: &device{directory: &directory{fs: vfs.Default}}}}
	require.NoError(t, writer.allocateBlocks(headroom/2))
	require.ErrorIs(t, writer.allocateBlocks(2*headroom), syscall.ENOSPC)
}
